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

**What failed: one thin replica held up everyone.** With all of one replica's links capped at 2 Mbit/s, the other
sites' p99 in a second reached 3 s, where 283 ms is what its being down would cost. Three things were wrong:

1. A request for missing batches counted as answered while *any* of them arrived. The thin owner trickled later
   ones, so nobody asked the neighbour that had the first. Now only the first missing batch counts.
2. That neighbour found the batch overdue and hedged in slot after slot, nearly alone, which split slots and sent
   them into the rounds. A hedge that a majority is unlikely to join now waits sixteen times as long.
3. The first proposer named batches as soon as it had them, and every slot waited for the others' repairs. For a
   lane whose owner looks unwell and in which several peers trail, it now names only what they all hold.

| `thin-link`, worst second of the other sites while the cap holds, p99 ms | |
|---|---|
| before | 3,004 |
| 3 alone (our first guess at the cause) | 1,758 |
| 1 and 2 | 727 |
| all three | 476, 494 |

Without "whose owner looks unwell", 3 cost 110 ms at p99 when 1% of all transmits were lost for good. The thin site's
own appends still wait many seconds: its links carry a third of what it is offered.

**What failed: a long split.** After 40 s with no majority anywhere, the lab once saw no commit for 25 s. Each lane had
grown by 5,000 batches that peers had to fetch in order, and meanwhile each first proposer was passed over as overdue.
A replica that hears no majority now stops its lane 128 batches on and queues the rest. In virtual time commits resume
in 0.9 s where they took 3.1; in the lab the longest gap is 1.2 s, and the clients' 20 s of backlog drains in 9 s. We
never reproduced the full 25 s, which was on an overloaded machine.

**What failed: a return from a short cut.** We played twelve random scenarios, with five to nine other cities, jitter up to 20 ms and
loss up to 2%. The worst phases had no fault in them: they were the second *after* a replica had been cut off, and every site waited.
The first proposer fetched the returning lane's backlog and named it before the recorders had it. No shipped scenario cuts a replica
off for less than three seconds, from which such a lane was already distrusted. Now 128 slots of lag suffice, if most peers have lately
missed the owner. Lag alone would not do, since our own slow link to it looks the same.

| p99 ms | before | after |
|---|---|---|
| The others, for 2 s after São Paulo returns from 2.5 s, in virtual time | 366 | 273 |
| The three worst random scenarios, whole, one run each | 507, 629, 499 | 396, 575, 380 |

The returning site's own appends still wait up to two seconds in its first half second, behind its backlog.
