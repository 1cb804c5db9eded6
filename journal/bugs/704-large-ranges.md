# 704: Large ranges were cut off, refused, or took too much memory

**Found by** an independent tester (a model), on real processes of 0.2.0.

| how it showed | cause | fix |
|---|---|---|
| Six ranges of 100 MB at once lost connections | A reservation counted for a third of the pool at most, so three of any size ran together. | One response at a time may be larger than that. |
| One of 33 MB was refused as over 128 MiB | Its million keys were held decoded. | A plain range encodes each page as it is read. |
| One through the gateway took over 1 GiB | The whole response was decoded by reflection. | A large message is printed field by field, as the client takes it. |

Counting a reservation in full was rejected on paper: one service could then keep every other's large reads waiting.

**Cost.** Responses of over 32 MiB take turns. A JSON response of over 2 MiB is chunked. Neither was timed.

**Limits.** A range that sorts, filters or is in a transaction is still held decoded.

**Tests.** `the_largest_ranges_of_several_connections_wait_their_turn`, `a_range_of_a_million_small_keys_is_not_too_large`. No test of the project measures the gateway's memory.

**Slow readers, fixed later.** A reservation lapses after 10 s, so several very slow readers still lost a connection. Over gRPC a plain range now leaves page by page. If pages are unsent after 5 s
and the port is half full, they are dropped, and read again at the same position as the client takes them. If that position is gone by then, or a key was purged, that call alone fails.
Its client may then report an incomplete message, and not the cause.

| option, weighed on paper | verdict |
|---|---|
| A reservation that lasts while its reader makes progress | One slow reader would keep every other service's large ranges waiting for minutes. |
| Always read twice, once for the length | Every large range would pay for the second read, and could fail at it. |

`slow_readers_of_the_largest_ranges_keep_their_connections` was an expected failure. `a_range_that_is_read_again_after_a_purge_fails_and_leaves_out_no_key` is new.

**Still open** for the ranges that are held decoded, and by reading for the gateway. `slow_readers_of_the_largest_sorted_ranges_keep_their_connections` is expected to fail.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
