# 705: Requests that only etcd takes

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** etcd took four requests that we refused, and the list of differences had none of them.

| request | cause | now |
|---|---|---|
| Compressed with gzip | We had no decompressor | Taken, on streams too. The inflated size is limited and charged as a plain request's is. |
| 30 nested transactions of 50 puts | A transaction has 1,000 operations in all | **Still refused**, with the number and the limit |
| Comparing six values of 1 MB | The stored values count as its size | **Still refused**, as `request is too large`. The reason now names the stored values. |
| `ignore_value` for six such values | The same | The same |

The three refusals are deliberate limits, and are now in the list of differences. They bound the work of one command at every
replica, and the size of one request in the log. etcd would let 128 operations keep 192 MiB. Raising the limits just beyond these
examples would only move the difference, so that was not done, and the tester's script still fails for those three. The message
stays etcd's own, since its clients recognise errors by their text.

The list of differences also lacked three of the five that the random comparison with etcd leaves out. It now has them.

**Cost.** A dependency on `flate2`.

**Tests.** `crates/quorumline/tests/etcd/refused.rs`. `a_request_may_be_compressed_with_gzip` failed before. The three expected
failures that wanted the other requests taken now check that each is refused with its cause, and writes nothing.
