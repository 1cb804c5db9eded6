# 1079: A follower lagged and kept changing its source on an overloaded host

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

On an overloaded host, a follower has lagged, changed its source every few seconds, and answered no linearizable read for
90 s, in [two worlds of the independent check](../independent-check-runs.md#an-early-build-of-040-a-selection). It is not traced.

[The final check](../independent-check-final-0.4.0.md) met it twice more, in `limit-follower-folder` and `limit-small-disk-needed`, at a load average of over 200. Both times the follower
had no UDP to its sources, and so used TCP. The check carries TCP inside its clients' process, whose timers ran 144 and 284 ms late, so the check itself may have been the thin link.
Neither world showed it on less crowded cores, and nor did the first two.

The first run of `busy-trims` met it again, with all on two cores and the clients' timers 129 ms late. The follower of the whole log used TCP, and took in 300 entries a second of 3,000, which is under 100 KB.
It was trimmed past after 30 s, and then began a snapshot four times in 100 s without finishing one. Our guess is that the feed's pacing takes the relay's lateness for a queue.
