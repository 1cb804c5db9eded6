# Lanes and votes go around a slow link

**Problem.** A replica can apply a slot only when it has every lane, and learn it only from a majority's
votes. One link at 3 s would hold up both of its ends.

**Options**, in commit `6da9ed8`. The p99 in ms over the two seconds after a link goes to 3 s, in virtual
time, where a healthy cluster's is 272:

| | iad to lhr | iad to gru | iad stopped, gru to fra |
|---|---|---|---|
| ask a neighbour for each gap (`no-relays`) | 390 | 821 | 689 |
| a neighbour relays the lane (`direct-votes`) | 272 | 287 | 345 |
| **and statuses pass on others' votes** | **272** | **274** | **285** |

Sending every lane over two routes all the time would need no detection, but costs 12 bytes for each
payload byte where 9 is the limit.

**Choosing the relay needs no map.** We meant to compute routes from the measured round trips. But a
spike shows in a round trip only after 1.5 s, and a thin or one-way link hardly at all. Instead, on
silence we ask the nearest peer, who can start soonest; after that, whoever's status shows batches well
before we have them has proved a better route.

**Votes.** We first thought that telling peers "slot n is decided" would do. The lab's list of the slowest
appends said otherwise: in `weather`, 37% of them were São Paulo's while one replica was paused and its
link to Frankfurt was slow, for as long as that lasted. It needed Frankfurt's vote, and no neighbour
could decide without a vote from far away. Passing votes on takes about 50 bytes a status. The p99 of
`weather` went from 357 to 324 ms (one run each).

**What failed: relays fed on a busy processor.** With the lab and all seven replicas squeezed onto four
cores, every link looked slow, every lane was relayed, and the copies took the processor that was short.
The same sank one run in six of `tenfold`, to a p99 of 13.7 s. `steady` on four cores, 16 s:

| | p99 ms | peer bytes a payload byte |
|---|---|---|
| relays at will | 1,607 | 11.0 |
| no relays | 524 | 8.5 |
| **at most a third of the lanes doubled; a relay that was not quicker is dropped at once** | **329, 344** | **9.1, 8.7** |
