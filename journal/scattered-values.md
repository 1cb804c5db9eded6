# Scattering large values

**The problem.** One site wrote a value of 1 MiB about every 2 s, beside 1,000 small appends a second, and each site's wire had
50 Mbit/s. Every site's p99 rose to between 512 and 671 ms. [A large value was sent ahead of its lane](values-ahead.md) for at most
500 ms, and six copies need 50 Mbit of uplink. So most of the value entered the lane unsent, and filled the uplink at the lane's
priority. The first proposer named its batches, and all sites waited until a majority had them.

## The options

| option | verdict |
|---|---|
| Wait outside the lane until all six copies have left | Measured as a probe. The others' p99 was 152 to 314 ms, but the value took 3,116 ms in place of 1,155. |
| Route the lane's large batches through peers | Measured as a probe: 264 to 382 ms, and 716 at the origin, whose small appends still queue behind one copy. |
| Scatter the value, sync it at a majority, and put only its digest in the lane | Not built. See below. |
| **Scatter the value in memory, and then let it enter the lane as before, with stubs** | Chosen. It joins the first two. |

**Why no digest in the log.** A digest can be decided 15 minutes after its value was stored. So the value would need a second durable
home beside the WAL, with its own rules for a change of members, a lost origin, a restart, the disk's budget, catch-up and a purge. Each of
those rules is a new way to lose an acknowledged value. It would also add a sync at a majority before the commit. What it buys is that a
vote need not wait for the WAL to write the value, which is about 1 ms for 1 MiB, and that a replica without the value can still vote.
The measurements below leave about 17 ms to gain, and that is the links' and not the WAL's.

With the chosen design agreement sees whole batches, so the value is durable by the same rule as any other. A piece that is lost
costs a second transmission. The price is that pieces, stubs and prepaid bytes stay.

## The design

- Each link pulls the first piece that its peer has not been sent. The piece carries the list of peers that it should be passed on to.
- A peer is on that list if sending it all the remaining pieces directly would take longer than a receipt takes by that way. This one
  comparison gives three behaviours. Fast links scatter nothing, and add no hop. Slow links scatter the beginning. The end always goes
  directly, while the receipts for the beginning are on their way, so the origin does not wait for a round trip.
- A piece counts as held after a receipt, or once our own link to that peer has taken it. Without a receipt the origin sends it itself.
- The fixed deadline of 500 ms is gone. What remains is for a majority behind one neighbour: the value enters the lane 500 ms after
  the first peer had it all.
- The queue is bounded in time and served by fair queueing, since a value can now wait for longer.
- A scattered piece names its origin and is not signed. It is taken only from a confirmed member, which may relay any lane's batches anyway.

The seeds' links have no limit on bandwidth, so they would never scatter. Every second process there scatters always.

## The figures

They are from the scenario player, one run each, in ms.

| one value of 1 MiB at lhr | iad | sjc | gru | lhr | fra | sin | syd | the value's median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 without large values | 113 | 181 | 218 | 167 | 179 | 254 | 280 | |
| before | 512 | 533 | 514 | 671 | 590 | 600 | 535 | 1,155 |
| scattered | 127 | 198 | 233 | 179 | 201 | 270 | 299 | 756 |
| with a direct tail of half the length | 127 | 197 | 232 | 181 | 199 | 269 | 301 | 804 |

Over all sites the p99 is 291 against 278, which is 5% more. The two sites that wait least rise by 12%, and miss the aim of a tenth.
While pieces flow the wire counts as busy, so statuses, which carry the votes, are sent 11 ms apart.

**The roofline of the value.** One copy at the 27 Mbit/s that the lanes and their overhead leave takes 340 ms. The receipts take
about 250 ms, of which the direct tail hides a part, and the commit 170.

With one such value in 4,000 appends at every site, at 2,000 a second, the p99 fell from 920 to 372 ms.

## What is left

In that last scenario the slowest 1% mostly wait in the client. A large append is overdue after 750 ms plus a commit, like a small one. The client then distrusts
its replica, sends the value to another site too, and takes its other calls along. When several values came together, three sites had a p99 of
over 2 s for some seconds. The deadline should grow with the value's size, in all three libraries.
