# Points between requests

Keys are read only at a `Point`: the end of a request, with its position, revision and time. Only the store can make one, and only from a record. A node without a record asks its source, or refuses.

## The problem

Four fixes in a row each made the next bug.

| fix | what it broke |
|---|---|
| [224](bugs/224-half-of-a-batch.md): a position within a request stands for its end | Next pages of a transaction's results, which are as of such a position ([245](bugs/245-old-clients-lost-later-pages.md)) |
| Each node remembers the pages that it has left out | [248](bugs/248-a-remembered-page-showed-half-a-transaction.md) |
| Guess a next page from the query's form | Half of a transaction, for a query of that form |
| Search the held entries for the request's end | [260](bugs/260-a-batchs-position-without-its-first-entry.md), [268](bugs/268-a-read-names-a-position-within-a-batch.md), and with the search by time [271](bugs/271-a-time-stood-for-the-next-batch.md) |

The common cause was that a position was a bare `u64`, which meant three things: a cursor in the log, a state of the keys, and "the request that this is part of". Each search returned one meaning, and the next caller read another.
A tester's recorder showed how often: in 40 s against 0.3.0, 49 queries named a position within a request, 6 times or revisions named a position whose keys changed when it was read, and 1 query was taken for a next page.

## The design

| part | where |
|---|---|
| `Point`, made from a position, a revision, a time or the present. The store's reads of keys take only a `ReadAt`, which is a `Point` or `ReadAt::resuming`. | `crates/disk/store/src/point.rs` |
| The records of where requests end | `boundaries.rs` beside it |
| A follower asks its source for an end that it does not know. A query that could mean two things is refused. | `crates/api/service/src/locating.rs` |
| Every read by time waits until the log has passed that time | `settling.rs` beside it |

`ReadAt::resuming` is the one exception. A transaction reads between its own writes, and the next page of such a result must be as of the same position. Cursors in the log, for subscribers and a key's history, stay plain positions, since they show entries and no state.

It replaces the guess at next pages, the search for a request's end among held entries (except to follow the flags of older entries), the stops before a request, and `Moment::AfterAll`. The code is longer than before, by the table and the standstills below.

## The request's length in each entry

It costs one byte on disk for a lone entry and two or three for others, and two or three on the wire.

- A lone put needs it too. Without a mark it looks like an entry of version 2, which may be the middle of a batch.
- The state machine appended each entry before it knew how many would follow, because a write can end a lease and so add deletes. Holding back all entries would cost each batch a map and a second look-up of its new keys. Computing the deletes ahead
  would repeat the rules of leases. So the length is the number of writes, unless one of them is of a key under a lock or a time to live. Only then are entries held back. Neither of the other two was built.

## A wrong guess: that the length would be enough

We expected any held entry to give its request's end, and that to be all. But a node may hold no entry of the request: a follower of prefixes, or a replica that reads a stream where the log is trimmed. Of the recorder's 49 wrong positions, 10 were at replicas.

| option, for a position in such a request | verdict |
|---|---|
| Name the position itself, as 0.3.0 did | The keys are right, but it is no point between requests. |
| Refuse | It breaks a stream's promise to be readable at every position since its floor. |
| Name an earlier known point | It is 260 again: the next held entry may be of the same request. |
| Name a later known point with the same keys | Right, but two nodes name different positions for one query. It is the last resort. |
| Keep a stub of each request's last entry | It grows with other keys' traffic for as long as any stream is kept. |
| **One bit for each position, at replicas** | Chosen. 1 MiB covers 8 million positions, which is 28 minutes at 5,000 entries a second, or four times a log of 2 GB. A stretch without batches takes no space. |
| Send those bits to followers | Not built. It would let a cut-off follower answer too, for a field in every response. |

So a follower asks its source, with a query that has no keys, and then reads its own keys there. That works even if the source has given up those keys. A cut-off follower refuses such a position, where 0.3.0 gave the right keys.
Reads by time and revision there do not need the source, since any point with the same keys will do.

## Entries from before version 4

A replica trusts their flags and its streams' records, as before. A follower of prefixes cannot: its `continued` says only that it holds more of the request. The store did not know that it was such a mirror, and is now told.
It uses the positions at which it has stood, and the starts that version 3 recorded. Otherwise it asks its source, or refuses.

## Times

- A stale read by time used to answer from whatever its node had. It now waits like a linearizable one, but only if the node's log has not passed the time. A quiet follower of prefixes pays a round trip for each such read.
  Remembering the confirmed time at the follower was rejected: a source of 0.3.0 confirms times in the future.
- A time in the future is refused, since its answer would change. A subscription from one still begins with the next entry, as the API has always said.
- **Standstills.** The log records a span when a timestamp says that its replica's clock is a minute or more behind the log. A delayed timestamp does not say so. Followers get the spans with their feed.

| the timestamp lies | the span |
|---|---|
| In a jump that nobody measured | From the jump's start to the log's time |
| Before the log's first time | All before that: the cluster was founded with a wrong clock |
| Elsewhere | From the timestamp, for at most a day. The clocks were ahead for longer than their lead, or one was set back. Refusing all up to the log's time would let one start in 1970 end all reads by time. |

A node whose log is ahead of its own clock has a timestamp committed before it reads by time, so that the span is recorded even if nothing was written since the correction.
Standstills of under a minute, and those that ended before version 4, are not recorded.

## How we know

- The seeded model check now reads each node's past by position, revision and time, and then again at the position that the node named. One of its faults holds a follower behind a purge.
  Against the binary of 0.3.0, its first seed had 12 readers differ: 271 and 268 at both followers of a prefix, 214 at the follower of the whole log, and a time at a replica that was behind, as in 237.
- The tester's recorder passed two runs of 60 s under faults with no rule excused: 74,431 operations without etcd's API, and 84,307 with it. The cost in speed was not measured.
- `points.rs` tries every position, revision and time of random logs of versions 2, 3 and 4, in both kinds of mirror.
- The independent check no longer has rules of their own for 224, 245 and 268. Any wrong position breaks A32, and a new rule allows `INVALID` only for a query without the flag within a request. Its world `model-streams` passed.

A wrong guess on the way: the host's `wall()` is not the time since 1970, so the first build never saw that the log was ahead of the clock. The tests with a wrong clock showed that.
