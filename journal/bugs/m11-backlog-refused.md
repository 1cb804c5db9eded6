# M11: A short fault gets appends refused when each site has one wire

**How it showed.** In 2 of 60 drawn worlds with a capped uplink and downlink at each site, appends were refused although a majority had been in reach
for 10 s of their wait. On real processes, [5 s of overload from another site](../independent-check-early-runs.md#seeds-63000-to-63011) did the same.

**Cause.** Replicas that lag fill their downlinks with catching up. Appends that were refused once get only a small share beside that and
fresh appends, so the backlog drains too slowly, and its calls give up.

**Test.** `appends_that_waited_out_a_short_fault_are_not_refused` is expected to fail. It has three sites, and a log that takes two thirds of each
downlink. In seven variants of its seed, load and fault, 314 to 631 of about 6,000 appends went unanswered.

**What failed.** Withholding lanes from replicas that lag was worse, and so was braking admission. Nor does it help to change who goes first. These are single runs of a scenario like the test's:

| | appends refused, of about 6,200 |
|---|---|
| as it is | 430 |
| the backlog's least share grows with its age, from a fifth to two thirds | 456 |
| the same, to nine tenths | 470 |
| a call that has used half of its time is sent as a fresh one | 424 |
| the same, and it does not wait while fresh calls are refused | 385 |
| the same, and clients serve their oldest calls first | 359 |
| all of these together | 401 |

Each also doubled or tripled the median wait, and none was kept.

**Toward a cure.** The wire is short, whatever the order. While the backlog drains, the busy site's lane gets about 10 Mbit/s of a downlink of 20, and its fresh appends need 9 of those. Calls that are
hedged to the other site take 2 to 9 Mbit/s of that same downlink, and batches that arrive twice take 1 to 4.

**Removing second copies failed too.** A tenth of the bytes of batches arrived twice. We stopped sending a queued batch that the peer had been sent on request, or had since said that it held. In three seeds, the unanswered
appends went from 506, 596 and 490 to 474, 431 and 448. It also took `thin_neighbours_that_hold_a_batch_do_not_delay_its_fetch` past its bound, although twelve other seeds of that case got quicker, so it was not kept. Nearly all the other
second copies are requests that cross their batch, or the link's own resending of it. The clients' hedges were not changed.

**[One rate for each wire](../one-rate.md) does not cure it.** On one seed of a scenario like the test's, 334 went unanswered before, 288 partway through that work, and 468 at `06b05808`. That rise is not traced, and is within the spread of the variants above.
The traces show three causes. A site that returns waits 2 s for the roll call. Calls that cross to other sites take 20 to 40% of the wire.
And a client closes its backlog's window whenever a fresh call is refused.

**Cured later, in the clients,** by [promoting old calls](../promoted-calls.md) and by not copying retries. The test passes unchanged.
