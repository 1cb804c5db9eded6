# 704: Large ranges were cut off, refused, or took too much memory

**Found by** an independent tester (a model), on real processes of 0.2.0.

| how it showed | cause | fix |
|---|---|---|
| Six ranges of 100 MB at once lost connections | A reservation counted for a third of the pool at most, so three of any size ran together. | One response at a time may be larger than that. |
| One of 33 MB was refused as over 128 MiB | Its million keys were held decoded. | A plain range encodes each page as it is read. |
| One through the gateway took over 1 GiB | The whole response was decoded by reflection. | A large message is printed field by field, as the client takes it. |

Counting a reservation in full was rejected on paper: one service could then keep every other's large reads waiting.

**Cost.** Responses of over 32 MiB take turns. A JSON response of over 2 MiB is chunked. Neither was timed.

**Limits.** A reservation lapses after 10 s, so several very slow readers of such ranges can still lose a connection. A range that sorts, filters or is in a transaction is still held decoded.

**Tests.** `the_largest_ranges_of_several_connections_wait_their_turn`, `a_range_of_a_million_small_keys_is_not_too_large`. No test of the project measures the gateway's memory.

**Still open.** `slow_readers_of_the_largest_ranges_keep_their_connections` is expected to fail. A reservation that lasts while its
reader makes progress was rejected on paper: one slow reader would keep every other service's large ranges waiting for minutes. The
cure is to hold no response whole, by reading the range once for its length and again as it is sent. That was not built.
