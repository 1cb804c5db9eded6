# Deep reordering could take a replica past 1 GiB

**How it showed.** By adding up. Since [M5](m5-deep-jitter.md), each link could keep 8,192 symbols to send again and as many pieces of unfinished messages, about 28 MiB. Six such links were not in the sum of 790 MiB,
and with an attack on the peer port would have passed the limit.

**Fix.** The links share one bound of 20 MiB, and the one that keeps the most forgets its oldest symbol or message. That is safe, since any message may be lost. A kept piece is now a copy, so it pins no receive buffer.
With 1.25 MiB for the rest of each link, which is an estimate, the sum is 817 MiB, and 1,019 under attack.

**Tests.** `links_that_all_reorder_deeply_keep_a_bounded_sum_and_spare_the_one_that_keeps_little` failed before. `what_cannot_be_given_up_fits_the_default_limit_with_a_fifth_to_spare` counts the links.

**Cost.** One more copy of each message that spans several packets. If all six links reorder deeply, each remembers about 2,000 symbols in place of 8,192, so more lost batches must be asked for. Neither was timed.

**Attacked.** Seven sites wrote 16 MB/s in values of 32 KiB for 8 s, with 1% of loss and every link reordering. With 70% of packets 300 ms late, every append was answered within about 5 s. With 30% of them 2 s late, 12 of 3,945 were refused and the rest
were answered, and `9ee8435` refuses 169 there. So no lane starved for good. These are single runs in the player, which does not say how often the bound was reached. A run with 80% of packets 1 s late was stopped for want of time.
