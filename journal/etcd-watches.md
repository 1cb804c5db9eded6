# etcd's watches

**The problem.** One gRPC stream carries thousands of watches. A response must not split a revision, and the answer to a progress request speaks for every watch of the stream.
Kubernetes serves consistent reads from its cache by that answer, so one that comes too early is a wrong read, and one that comes late is a slow one.

| option | verdict |
|---|---|
| One of our subscriptions for each watch | 6 KiB and a wake-up every second for each, and 26,000 at most for a service. A progress request would wait for the next heartbeat of every one. Previous values would be read once for each. |
| One table of watches for the node, as in etcd | The task that reads the log would build every response, outside its owners' shares of the threads. Slow streams need a second path. |
| One cursor for each stream, which goes back for a watch from an old revision | The other watches starve during a replay, and for ever if such watches keep coming. |
| **A live cursor and a replay cursor for each stream** | A watch costs about 500 bytes. Progress is the live cursor's revision. |

They were weighed on paper. The cursors use the [shared tail](shared-tail.md), and the live one sleeps under the prefix that all of its watches share.
Watches are indexed by their own common prefix, so an entry costs one lookup for each length of prefix in use. An interval tree would also be quick for ranges that share no prefix, which no known client uses in numbers.

**A replay reads the whole log, and not its prefix.** A page of one prefix can end in the middle of a request whose other entries it skips. A watch with a wider prefix that joined at that moment
would lose them. Whole pages also are the same for all of a service's streams, so they share one read. etcd scans all revisions for a replay too.

**Events are copied out of the pages.** A slice would let a client that does not read keep 256 KiB alive for each small event, and nobody would be charged for it.

**Progress.** etcd drops a request while any watch is catching up, and clients ask again every 100 ms. We keep it until it can be answered. It is still dropped while a watch's first revision lies in the future,
because Go's client would resume that watch too early. Notifications come every second, where etcd's default is ten minutes and Kubernetes' installers set five seconds.
A setting would have been one more thing to get wrong. The interval grows by 5 ms for each watch, so a stream gets at most 200 a second.

**A node that is cut off** ends our own subscriptions after 5 s. Go's client would then move a watch to another endpoint by itself, but several others report an error. So we do as etcd does, and end only the streams that require a leader.

## A wrong guess

Replays later came to read "every user's key" in place of the whole log, so that they reach back to the compaction point. That looked the same, but it skips rights, and so brought the hazard above back.
A page that ended between a request's rights and its key claimed that request's revision, and the key's event was then dropped as already sent. It was found by reading, and no outside suite could have found it,
since etcd's API cannot write rights. A page of the store now vouches only for the revisions of its own entries. `a_replay_loses_no_key_that_was_written_together_with_rights` lost 4 events of 20 before.
