# Saying why appends are slow

**Problem.** The page showed the wait and 42 round trips, and left the diagnosis to the reader. A slow disk at a peer showed nowhere.

**Options.** Timing each append's stages would cost time on the main path, and the stages at other replicas are not known here anyway. Listing every fault would be wrong, since the point of the system is that most faults cost nothing.
So a task takes two samples a second of what the replica already knows, including the sync times that peers report for the hedging order. A pure function first decides whether appends are slow, and then names
each delay that is at least a quarter of the excess. It finds what coincides with the slowness, and does not prove a cause.

**Under the lab's faults**, with three sites 10 to 18 ms apart, on a busy machine:

| fault | expected wait | it said |
|---|---|---|
| None | 15 ms | nothing |
| Both peers' syncs take 300 ms more | 1,170 ms | "Slow disks: fra 1157 ms, lhr 1157 ms." That is a vote's whole wait for the disk, of about four syncs. |
| Both links at 400 ms | 407 ms | "Slow links: ams to fra 404 ms (usually 13 ms), ams to lhr 404 ms (usually 15 ms)." |
| 30% loss on every link | 16 to 20 ms | nothing |
| Every link at 0.5 Mbit/s | up to 6 s | "More is appended than the links carry", and the service with the most bytes |

**Wrong guesses.**

- The usual floor was the least ever seen. One replica had seen 75 ms where the truth was 140, probably just after its start, and then called a calm cluster slow. It now comes from each link's least round trip.
- Twice the usual floor seemed threshold enough. With three of seven paused, London's wait rose from about 160 to 280 ms, and the page said nothing. A floor that has grown by half now counts too.
- For two seconds after a fault, the mean was still high and its cause was gone. The last half second must now be slow as well.
- The throttled links were blamed on the writer alone. The links' rates are now given beside it.

**`dev --wan`** was the first test bed. It has a relay of its own, of 30 lines, that only delays packets. The lab's models loss, queues and TCP, and would have put a testing crate into the shipped binary.
