# M12: A very thin link without a queue carried no large append (open)

**How it showed.** A link of 256 kbit/s that drops what it cannot send at once never carried an append of 200 KB, which blocked those behind it.

**Cause.** Loss without a queue may be random, so it never cuts the estimate below 1 Mbit/s. Three quarters of the packets are then lost, and no
batch of 16 KiB arrives whole.

**Test.** `a_very_thin_link_without_a_queue_carries_large_batches` is expected to fail: none of the 120 batches that would fit a minute arrives.

**A cure.** Lower that floor under lasting loss.
