# 705: Requests that only etcd takes (open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** etcd took four requests that we refused, and the list of differences had none of them. Each has a test
that is expected to fail.

| request | cause | test |
|---|---|---|
| Compressed with gzip | We have no decompressor | `a_request_may_be_compressed_with_gzip` |
| 30 nested transactions of 50 puts | A transaction has 1,000 operations in all | `nested_transactions_may_have_1500_puts_in_all` |
| Comparing six values of 1 MB | The stored values count as its size | `a_transaction_may_compare_six_large_values` |
| `ignore_value` for six such values | The same | `a_transaction_may_keep_six_large_values` |

**No fix was tried.** The limits bound the work of one command at every replica, so raising them needs measurements and a
cluster version. Inflated bytes would have to be charged to their connection.

The list of differences also lacked three of the five that the random comparison with etcd leaves out. It now has them.
