# Revisions and transactions

**The problem.** An entry had a position and nothing else, and a batch could only compare positions. An on-call engineer could not say who had changed a flag.
etcd's API could not be served either: it needs one revision for each writing request, versions, nested transactions with reads, and range deletes.

## Two counters

| option | verdict |
|---|---|
| A second keyspace for etcd | Duplicates compaction, catch-up, backups, followers, rights and quotas. |
| A request's last position as its revision | Leaves gaps, and etcd's own model expects steps of one. |
| One position for each request | Breaks the log, and every subscriber. |
| **A position for each entry, and a revision for each request that changes a user's key** | Entries without a key, rights and quotas repeat the revision. So it never falls, and a binary search finds it. |

An empty log has revision 1, as in etcd: Kubernetes gives 0 a meaning of its own. A restore raises the revision as far as the position, and compacts there. That is what etcd's
`--bump-revision --mark-compacted` does by hand.

**Where metadata begins.** After an upgrade, one replica applies again some slots that another applied with the old binary, and both must get the same entries.
Choosing by each command's own version does not work, since a late command of the old version would make a revision fall. So the machine begins revisions at the log's first command of version 6,
which no old binary applies, and counts on from the position. `results-of-command-5.txt` holds the old build's results and hash for 4,000 commands.

## Rights and quotas

| option | verdict |
|---|---|
| Tables of their own, with new commands | Needs a migration, a second feed for followers, and new calls in three clients. Every documented command that writes `.rights/` would break or need a shim. |
| A reserved first byte for system keys | The same migration, and etcd's keys may begin with any byte. |
| **Keep the keys, and leave them out of ranges** | One function, `Keys::parts`. They stay audited, followed and backed up. |

A listing without a prefix leaves them out too, since listing every key and deleting each is how a script of release 0.1.0 deletes all. Its documents listed them only by `.rights/`, which still works.
A subscription's snapshot keeps them, because it and the tail together are the whole state.

## A transaction's reads

A retry must get the first answer, and the table of outcomes has about 40 bytes for each.

| option | verdict |
|---|---|
| Read while applying, and keep the results | Seven replicas read what one needs, under the lock that every append waits for. No table holds a minute of results. |
| Keep them only at the replica that was asked | A retry goes to another one. |
| **Record a trace: the branches taken, and each delete's count** | From it any store can tell the position of each operation, and reads there afterwards. Previous values are the same read. |

The price is that a retry after the store has dropped that position gets `expired` in place of the reads. It still learns that it committed, and which branch it took.
A replica that has the outcome from a peer, but not yet the entries, waits a second and then says `OUTCOME_UNKNOWN`, so the client asks another.

The machine turns a transaction into the batch of the writes that it makes, and then judges and carries that out as it does any batch. So locks, quotas and tables needed no second set of rules.
On the wire it is a field of `AppendRequest`, so request IDs, hedging and forwarding needed none either, in any of the three routers.

## What a range delete costs

The disks price a command from its bytes before it runs, and a range delete of 30 bytes can write megabytes.

| option | verdict |
|---|---|
| Price each at the cap | 16 MB of credit for every delete of a prefix. A nearly full disk would refuse the very deletes that free it. |
| One tombstone for the range | Every read, watch and quota would have to know of it, and the refunds need each key anyway. |
| Let the replica count first, in its own store | It may lag, and the count is stale when the command is applied. |
| **The command names an allowance** | It is outside the fingerprint. A copy that needs more leaves no trace, and the replica submits it again with 16 times as much. |

The allowance also pays for range comparisons and kept values, so admission sees that work too. A transaction on single keys has none.
We first meant the refusal to say how much was needed. But counting the rest is the very work that had not been paid for.

The cap is 4 MiB, or about 50,000 keys. Deleting 40,000 held the store's lock for 67 ms. At that rate 10 million keys would stop every append for 17 s, so no cap is high enough for "delete all".
The command line and HTTP therefore try one transaction, and go on in steps of 1,000 if that is too large. etcd's API still refuses: it promises one revision for a delete, and its clients cannot be told otherwise.

## What a plain append pays

On a busy machine. `cargo run --profile sim -p quorumline-store --example data_model` applies the same commands with and without metadata, alternately, and takes the least of 15 runs.

| | before | after |
|---|---|---|
| Applying 64 bytes | 3.17 µs | 3.24 µs |
| Applying 1,000 bytes | 4.00 µs | 4.33 µs |
| What a site sends in the simulator's `steady`, seconds 6 to 19 | 48.21 Mbit/s | 48.21 Mbit/s |
| Its p99 | 267 ms | 268 ms |

The work is the same for both sizes, so the difference between 0.07 and 0.33 µs is noise. A whole append costs a replica 21 µs or more. A compare and put takes 6 µs to apply.
Measured again once streams and history until compaction were in: 0.10 to 0.21 µs more in five of six pairs, and 0.17 less in one. That is up to 8% of applying, and 1% of those 21 µs.
With and without times and clock reports, a site sends 49.94 and 49.90 Mbit/s in `steady`, and 2.30 and 2.29 in `trickle`, where each append has a time of its own. The p50 and p99 are the same to the millisecond.
Metadata would add about 30 bytes to each entry of a subscription, which is a third of a small one. So subscribers get it only if they ask. Followers always do, and pay that.

## Wrong guesses

- **The checker, not the machine.** The simulator works out revisions, metadata and transactions a second time, in `keyspace.rs`. Seed 530008001 at `c5e14bec` failed it: a holder deleted its lock's key and put it again in one batch.
  The machine ties that put to the ended lock and deletes it, as it always has. The checker had looked for a fence on the very entry that it was checking.
  Seed 371000095 failed at the same line, and both pass on the same code with the mended checker. It does find real faults: a delete that ignores its transaction's earlier writes, and a replica that trusts its own clock, each fail within 200 seeds.
- **Ending any lease freed its key's reservation.** That was right while only locks had keys. A time to live on the key of a revoked lock would have let a second holder in.
  It was found by reading, and `a_time_to_live_on_the_key_of_a_revoked_lock_does_not_free_it` guards it.
- **"The log has judged the rights, so the reads need no check."** An admin of a prefix may write a service's rights without the right to read them, and `with_previous` showed it the old ones.
  Worse, an outcome is found by a 64-bit fingerprint that is no secure hash, so a forged retry could have named other reads. The replica now checks the author's rights after it has read.
- **Deleting a large prefix a thousand keys at a time** began each time at the prefix, and passed over all that it had deleted. A limited delete now returns its last key.
- **Each query looked like a listing to the store**, since it names its position. A few thousand of them filled the table by which real listings keep their positions. The oldest positions now win.
- The fuzzer found that skipping to revision 2⁶⁴ − 1 overflowed. The API refused that already, and now the decoder does too.

## Deleted keys

An allowance counts the keys that exist, since replicas differ in which deleted ones their indexes still hold. So a comparison or a delete over a range of a million freshly deleted keys is cheap to ask for,
and every replica scanned them under its lock, for each comparison. The store [now remembers such ranges](bugs/307-deleted-keys-stalled-every-replica.md).
