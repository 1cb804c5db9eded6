# 1110: A stall of 200 ms cut every link to the replica

**Found in** [our runs with withheld processor time](../withheld-time.md).

**How it showed.** After a short stall at a high rate, a replica lagged for seconds, and its votes were missing meanwhile. In `weather-50k` with stopped threads, one site's links were under 25 MB/s in seven seconds of a run.

**Cause.** At 55 MB/s a socket holds about 130 ms, and the rest of a stall is lost in one piece. The senders left such a report out as an outage only if it covered over 200 ms. A shorter one was taken for congestion,
and the rate was cut to the share that had arrived, which is less than the lane. The loss then ended, so the cut seemed to have helped. Both shorter and longer stalls were harmless.

**Fix.** Twice the usual spacing of reports is enough. A full wire never stops delivering, so its reports are not that far apart. As before, only the first report with heavy loss is left out.

**Its own gain.** Seven replicas in the player at the bytes of `weather-50k`, with four stalls of 170 to 310 ms in 10 s: the median wait fell from 208 ms to 176, which is that without stalls.

**Test.** `a_link_keeps_its_rate_when_a_short_stall_of_the_receiver_overflows_its_socket`.
