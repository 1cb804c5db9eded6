# The independent check of 0.4.0

A tester (a model) who wrote none of the code listed the promises, recorded what clients sent and got while nodes failed under load, and checked the record against each promise.

## The promises

The five of the requirements are unchanged: an acknowledged append survives, there is one order, reads are as fresh as they say, a connected majority commits, and a request ID is appended at most once.
So are those on keys, transactions, leases, locks, subscriptions, followers and etcd's API. [The audit's list](../audit/PROMISES.md) has them. These are new or changed:

| | promise | checked by |
|---|---|---|
| N1 | Each entry gives the length of its request. | The recorder |
| N2 | A read of the past names the end of a request, at every kind of node. Only a next page does not. | The recorder |
| N3 | A read by time never changes its answer, even if it is stale. | The recorder, against the final log |
| N4 | A time over a second ahead is refused, and a nearer one is not. | The recorder |
| N5 | A query within a transaction is `INVALID` without `is_next_page`. One within a batch is not. | The recorder |
| N6 | The cluster has one retention: at first the largest in the members' files, then what `set-retention` says. Every replica keeps that much, through repairs too. | The recorder |
| N7 | A rollback leaves an object readable. | The recorder |
| N8 | A restore, or a move with a loss, ends every lock and granted lease and holds new ones back. It asks before it deletes a long lease's keys. A clean move touches none. | The recorder and the audit |
| N9 | Revisions after a restore jump, and have at most 14 digits. The past before it stays readable and right. | The recorder |
| N10 | A keep-alive tells renewed, denied and ended leases apart. | The recorder, with TLS and rights |
| N11 | A cluster of 0.3.0 is upgraded and raised under load. | The audit |
| N12 | A revoked peer key gets no later value, and a purge reaches the WAL and damaged stores. | Only in part |

## The recorder's runs

All had the `sim` profile and four cores, mostly shared with a second job. The host has 32 cores. No rule was excused.
A is commit `7c35d3ee`, and B is `90bf3ee9` with the fix of 340. *Extended* runs add the rules N1 to N10, quiet spells, `set-retention` under faults, and a restore.

| run | build | seconds | operations | faults | reads that got `TRIMMED` | host's load | verdict |
|---|---|--:|--:|--:|--:|--:|---|
| 3 replicas | A | 180 | 147,251 | 125 | 1,516 | 49 | Pass |
| 3, no writes through etcd's API | A | 180 | 101,190 | 115 | 972 | 77 | Pass |
| Extended, 3 | A | 40 | 16,259 | 27 | 6 | 82 | **Fail**: N1, N4, N5 |
| 5, symmetric | B | 60 | 48,876 | 49 | 276 | 85 | Pass |
| 7, delays of 20 to 60 ms | B | 60 | 21,104 | 50 | 30 | 97 | Pass |
| 3, uneven retentions | B | 60 | 46,383 | 48 | 130 | 54 | Pass, and 20 of 20 forgeries caught |
| Extended, 3, no writes through etcd's API | B | 60 | 62,077 | 41 | 1,009 | 76 | Pass, and 25 of 25 forgeries caught |
| Extended, 3 | B | 60 | 73,268 | 54 | 897 | 58 | Pass |
| Extended, 5, uneven retentions | B | 60 | 22,105 | 42 | 4 | 69 | Pass, but too slow to trim the replicas' 5 MiB |
| Extended, 3, bad disks and cuts | B | 60 | 31,911 | 47 | 212 | 62 | Pass |
| Keep-alives with TLS and rights | B | 20 | 31,234 | 9 | | 78 | Pass |

[The audit's earlier verdicts](independent-check-runs.md#an-early-build-of-040-a-selection) have the worlds that were played, of which three failed.

## The failed run

- **N1 was a bug**, [340](bugs/340-an-emptied-replica-wrote-by-old-rules.md). The simulator's model expected the faulty behaviour, so it was changed too.
- **N4's rule was wrong.** It took a follower's `INVALID` for a prefix that it does not keep as a refusal of the time.
- **N5: the manual promised more than the product does, and the manual and the rule were narrowed.** A node that holds no later entry of a request cannot tell a transaction from a batch.
  It answers as of the request's end, where its keys are the same. The rule now demands a refusal wherever the node must hold such an entry.

## Not checked

Revoked peer keys, purges without a majority or of damaged stores, wrong clocks and standstills, restored founders, anchors on the data's volume, a follower's first cluster,
`migrate`, imports, the quota of uncompacted history, full disks, the Rust and Python libraries, and any rate above about 400 appends a second.
