# History until compaction

**The problem.** etcd keeps every version until a client compacts. Kubernetes relies on that to page a listing and to resume a watch. Our compaction point only refused reads: the past lasted until an eighth of `retained_bytes`
had been overwritten, and a catch-up dropped it. But our own clients never compact, so etcd's rule alone would fill every cluster and then refuse its writes.

## What turns it on

| option | verdict |
|---|---|
| Always on, with automatic compaction by size | Every cluster would keep and copy gigabytes that nobody reads. And history would not last until the *client* compacts. |
| A setting | etcd's users would not know to set it, and would find out in an outage. |
| A stream with the empty prefix | Streams cannot overlap, count each entry for 512 bytes, hold each position in memory, and drop the oldest when full. |
| A command that the etcd API sends first | A follower cannot see whether it is in force, so the translation would need state. |
| **A flag on each transaction** | It is another tag for the same command, so it costs no byte, and it takes effect with the very write that needs it. |

## Who is refused

A range at an old revision needs every key in it, whoever wrote that. So all keys' history is kept. We considered keeping only the common prefix of the flagged writes, but Kubernetes writes `compact_rev_key` beside `/registry/`.

With one counter, a single `etcdctl put` on a cluster at the brief's peak would fill 2 GB in 400 s, and then refuse either all 400 services or the one that had written nothing. So there are two counters.
Flagged writes are refused for what they have replaced themselves. The others have as much room again, and then push the oldest history out. When the last flagged write has gone that way, the keeping ends.

That is weaker than etcd's promise: other writers can take uncompacted history, if they replace 2 GB between two compactions. At Kubernetes' five minutes that is over 3 MB/s, since it compacts to the revision of the time before.
The client then gets the error for a compacted revision, which it must handle anyway.

## A low disk gives it up

The quota is the same on every disk. A compaction needs the same room as a delete, and deletes would free nothing while their values are kept. So a small disk could have become too full to take the compaction that would free it.

## Details

- The machine keeps one row, with a stretch for each 64th of the quota. The store takes its floor as one more pin, so trimming, catch-ups and backups needed no change.
- A watch may begin *at* the compaction point, so the stretch with that revision stays. It no longer counts, though. Otherwise one large delete would leave the quota full, and no put could make the next revision to compact to.
- A watch reads the thinned segments where the log is gone. The rest of a request may have had no keys, so it tells a request's end by the next entry's revision.

The options were weighed on paper, and none but this was built. In a third of the simulator's seeds transactions set the flag, and each store must give every entry with a key since the floor.

## A small disk could never catch up

At `edb00a96`, in seed 8079, an empty replica with a quarter of its peers' disk had no room for any catch-up, although every key had been deleted. Only the *source's* low disk gave this history up,
so a source with room sent all of it. A store whose last catch-up ran out of room now says so in each request, and the source leaves the history out. The seed passes with that change alone.
Asking only once the disk is low would come too late, since what has arrived by then stays. An index that is copied as whole files still has the old versions' items.
