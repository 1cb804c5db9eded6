# Appends are refused when most packets are seconds late (open)

**How it showed.** In the simulator, with three sites at 2,000 appends a second, 90% of packets overtaken by 2 s and 1% lost. It is what is left of [M5](bug-m5-deep-jitter.md).

**Cause.** Not traced. Repairs are as late as the rest, so a lost symbol is replaced only after the wait for late ones and a round trip, about 6 s, and holds up its lane meanwhile. Probably the lane's window then fills.

**Test.** `appends_are_not_refused_when_most_packets_are_seconds_late` is expected to fail.

**What was tried.** Keeping lost symbols for longer cured a lateness of 1 s. A receiver that kept more than 256 symbols for its repairs could use late ones too, which was not tried.
