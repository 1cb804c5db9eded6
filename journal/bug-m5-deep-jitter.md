# M5: Jitter that reorders packets gets appends refused (open)

**How it showed.** With jitter of 200 to 300 ms that lets packets overtake each other, and no loss, 70 to 95% of the appends were refused. 100 ms passes.

**Cause.** QUIC drops a packet that arrives more than 128 behind the newest. A link that is probed under jitter stays slow. And a packet that is
over 100 ms late counts as lost.

**Test.** `a_link_that_starts_under_deep_jitter_sheds_nothing` is expected to fail: at 200, 300 and 1,000 ms, 43, 64 and 71% of the batches do not
arrive. It runs flow control alone, so it shows the last two causes. No test shows QUIC's part.

**A cure.** Spread datagrams over several connections, and measure how late packets come in place of assuming it. Neither has been tried.
