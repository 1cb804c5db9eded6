# 307: One transaction over deleted keys stalled every replica

**Found by** an independent tester (a model), from what [the entry on transactions](../transactions.md#deleted-keys) had left open. Half a million keys were written and deleted.
One transaction then compared their empty range a thousand times, and no replica applied anything for over a minute.

**Cause.** A transaction's allowance counts the keys that exist. Each comparison passed all the deleted ones for free, under the store's lock.

| option | verdict |
|---|---|
| Charge for deleted keys | Replicas differ in which their indexes still hold, so the outcome would differ, and the log would fork. |
| Refuse it before it is submitted | The deletes can land in between. It would also refuse honest queues, which always have deleted keys in front. |
| Remember each range within one transaction | A thousand ranges that overlap get round it, and so do a thousand transactions. |
| **Remember, in the store, the ranges that hold only deletes** | It changes no answer, so it works at every cluster version. |

These were weighed on paper. A scan that passes 16 deleted keys in a row notes their range, and later scans jump over it. A put into such a range splits it.

**Cost.** Up to 16 MiB, and a lookup in a map, which is usually empty, for each put of a key that is absent.

**What is left.** The first scan after a delete, a start or a catch-up still passes each deleted key once, which takes less than deleting them did. So does one after the 16 MiB were
full, when all ranges are forgotten. A transaction that only reads looks at an earlier position, so it cannot use the ranges. It holds no lock.

**Tests.** `a_thousand_comparisons_do_not_each_read_all_the_deleted_keys` counts reads of the index.
`a_key_that_is_put_among_deleted_ones_is_found` compares random puts and range deletes with the plain ledger.
