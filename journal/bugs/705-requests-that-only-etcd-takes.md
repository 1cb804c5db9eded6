# 705: Requests that only etcd takes

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** etcd took four requests that we refused, and the list of differences had none of them.

| request | cause | now |
|---|---|---|
| Compressed with gzip | We had no decompressor | Taken, on streams too. The inflated size is limited and charged as a plain request's is. |
| 30 nested transactions of 50 puts | A transaction had 1,000 operations in all | Nested ones may have 4,000, and 2,000 comparisons |
| Comparing six values of 1 MB | Stored values came from an allowance of 4 MiB | Without ranges it is 6 MiB, less the transaction's own size |
| `ignore_value` for six such values | The same | The same |

Writes get the new bounds from cluster version 3 on. The first change only listed the last three as limits, without an attempt.

**Why these bounds.** They come from reading the code. Nothing was timed, and no memory was measured.

| resource | argument |
|---|---|
| Time at every replica | 6,000 lookups are fewer than the 8,192 that admission prices in full, and than the 50,000 keys of a range delete. Ranges gain nothing, so 307 is no worse. Comparisons may read 8 MiB of values for free, where it was 4. |
| Memory | A transaction could write 4 MiB of its own and keep 4. One that uses the higher allowance writes 6 in all. |
| Disk credit | The allowance is in the command and is priced as before. The highest is half as large again, and is asked for only after 4 MiB have failed. |
| Messages | An outcome must fit 4,096 words to be sent to a lagging replica, which ruled out 5,000 operations. A subscriber takes messages of 8 MiB and gets a transaction whole, which ruled out an allowance of 8 or 16 MiB. Long transactions have 2 MiB and 256 ranges, so that their results' marks fit a message. |

**What is left.** etcd has no such bounds, so larger requests are still refused, with their cause. The list of differences says so.
It also lacked three of the five differences that the random comparison with etcd leaves out, and now has them.

**Cost.** A dependency on `flate2`. A write that needs over 4 MiB takes one more commit. `Subscribe` keeps 6 MiB of a request together, not 5.

**Tests.** `crates/quorumline/tests/etcd/refused.rs`, where four were expected failures. `crates/core/state/tests/machine/transactions.rs` checks
that version 2 keeps its bounds.
`a_transaction_may_keep_any_number_of_large_values` is expected to fail. Without a bound, no subscriber could get such a transaction [in one message](264-subscribe-split-a-transaction.md).

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
