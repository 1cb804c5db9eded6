# 1012: The slowest append of `weather-50k` waited 1.3 s

**Found in** [our own runs](../the-longest-waits.md#what-is-left), near the end of the slow disk. It did not show in every run.

**Cause.** A store that runs out of room waits for a checkpoint. Peers' outcomes answered only the commands that it had not been given, since agreement gives up a ticket with its slot. The rest waited until their client moved them, after 1.1 s.
[922](922-a-slow-disk-made-a-replica-deaf.md) had made them few, by giving a stalled store less.

**Fix.** The replica keeps the tickets of the slots that its store holds. Outcomes that two peers agree on answer them once the store has had the slot for 25 ms. That wait keeps a healthy replica answering from its own store, so that a plain read there
still finds the write. The smaller share for a stalled store is gone.

Seven replicas in the player at the bytes of `weather-50k`, with one disk that takes 900 ms for a group:

| the slow disk's site | the longest wait before, ms | after |
|---|--:|--:|
| The first proposer's | 1,111 | 319 |
| London | 1,103 | 283 |
| San Jose | 1,071 | 296 |

**Test.** `a_replica_whose_syncs_take_300_ms_keeps_answering_at_the_bytes_of_50_000_appends_a_second` allowed 2% of the appends to be late, and now allows none.

This record also had the p99 of 720 ms on a busy host, which has [other causes](../withheld-time.md).
