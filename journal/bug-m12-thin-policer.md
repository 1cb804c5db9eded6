# M12: A very thin link without a queue carries no large append (open)

**How it showed.** A link of 256 kbit/s that drops what it cannot send at once never carried an append of 200 KB, which blocked those behind it.

**Cause.** Loss without a queue may be random, so it never cuts the estimate below 1 Mbit/s. Three quarters of the packets are then lost, and no
batch of 16 KiB arrives whole.

**Test.** `a_very_thin_link_without_a_queue_carries_large_batches` is expected to fail: none of the 120 batches that would fit a minute arrives.

**What failed.** Lowering the floor is not enough: the loss then counts as normal, and the rate soon grows past the wire again. Each attempt also
slowed the return from 20 s of 70 to 90% random loss. None was kept.

| | batches in a minute | seconds to return |
|---|---|---|
| as it is | 0 | 1 to 2 |
| no floor for a cut if the floor itself loses over 65% | 7 | 3 to 5 |
| no floor from then on, until the link carries 1 Mbit/s | 11 | 3 to 5 |
| the same, and growing four times more slowly meanwhile | 10 | 12 to 16 |
