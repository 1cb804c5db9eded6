# Retention for each prefix, and the keys' history

## The problem

One byte count retained everything. At peak 2 GB is 400 s of log, so one noisy service erased every other's history and unread messages. Reading a prefix scanned the whole log.
Nobody could ask who had changed a key.

## The design

A *stream* is a row of the state machine: a prefix, an owner, two limits and a *floor*. The log decides the floor, so it is the same everywhere. The store already had one rule for which old versions trimming,
merging and catch-up keep, and the floor is one more input to it. So a stream's entries stay where they were written, and move into thinned segments with the live keys. Backups and restores needed no change.

To find those entries, the machine notes each one's position and time in pages of 256, at about four bytes each. A read takes the next positions from there, and fetches just those frames.

| option | why not |
|---|---|
| A second entry for each retained write, under a key of the stream's | It doubles the bytes, and takes positions. |
| A second key in the index for each entry | No key is free, since keys are any bytes, and every path of the store would have to know of it. |
| A link in each frame to the stream's previous entry | It cannot be read forward. |
| Scanning the thinned segments for the prefix | It costs what all live keys cost, which may be gigabytes. |

All four were rejected on paper, and none was measured.

**An entry counts for at least 512 bytes.** Its position takes four bytes of every replica's memory, so the positions stay under 1% of what the streams are charged. The price is that a stream of tiny entries holds fewer than its bytes suggest.

**The whole limit is charged at once**, to the owner. Charging for use would refuse one service's write for another's quota, or trim early. The values that were live at the floor are kept too, and are not charged: they are at most what the
prefix's writers once held within their quotas.

**Requests are told apart by revision.** A stream lacks the other keys of a batch, so a frame's own mark cannot say whether the stream has more of that request. Equal revisions can. Rights and quotas raise no revision, which is why no stream may cover them.

## Followers

A follower applies no commands, so it has no streams. Feeding it floors and pinning its copy would cover only what it has seen: after a snapshot it would still lack the past. So it asks its source whenever its copy
says "trimmed". It asks in its own name and judges the caller's rights itself, and shows nothing beyond its own position.

The source answers such a read only from a stream. Otherwise each slow subscriber of each follower would move its scan of the whole log to the replicas, which is the load that followers exist to take.

## Rolling back

| option | why not |
|---|---|
| A command that the machine carries out | Replicas keep different amounts of the past, so they would not agree on its outcome. |
| Each client builds the transaction | It would be written three times, and not at all for `curl`. |
| The server builds it from the present keys | A retry would have other content, and fail with `ID_REUSED`. |

So the server builds it from two positions that the request names. One comparison says that no key of the range is later than the seen position. That misses a deletion, since a deleted key is no longer in the range,
so keys are also compared one by one, up to the limit of 1,000 comparisons.

## A consumer's position

It is an ordinary key. A table of consumers would need its own rights, quotas and listing, and could not be written in one batch with the consumer's results. A consumer does not hold the floor back, or a dead one would use its owner's whole limit for ever.

## How it is checked

The simulator's model follows each stream from the commands alone. It checks that an entry leaves only when it is beyond a limit, and that every store, after any crash or catch-up, reads all that its machine retains.
`crates/quorumline/tests/history` takes a stream through a flood, both kinds of catch-up, a restart, a backup, a restore and a chain of two new followers.
