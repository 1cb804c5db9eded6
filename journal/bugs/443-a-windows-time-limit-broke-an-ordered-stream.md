# 443: The time limit of a follower's window broke an ordered stream

**Found by** an independent tester (a model), on real processes: a follower with one source and an uplink of 8.5 Mbit/s.

**How it showed.** An ordered stream sent 100 kB twenty times a second for 17 s. Between 66 and 82 of its 340 appends ended in
`OUTCOME_UNKNOWN`. Before [the windows](321-bulk-writer-stalled-a-follower.md), all were written.

**Cause.** The window refused the one append that had waited for 10 s, and went on sending its successors. Those crossed the link only
to be `OUT_OF_ORDER`, while the client's retry of the whole stream waited behind them.

**Fix.** The window remembers which appends of a connection it has refused, and refuses a waiting one that names such an append in
`after`. Sending the retry clears the mark. It keeps no more marks than the connection has calls waiting.

**Rejected**, by reasoning alone: refusing all that the connection has waiting, which would hit its other streams and its renewals.

**Measured** with the tester's script and a development build: all 340 were written, with 35 MB on the link, in both runs. Without the
fix, run beside the first, 69 failed and the link carried 39 MB.

**Cost.** The client sends the refused rest to the follower again, as it did before.

**Test.** `the_rest_of_a_stream_is_refused_with_an_append_and_its_retry_is_not` fails without the fix.
