# Only the offered load can excuse an append

**The problem.** The lab must tell shedding load, which is right, from stalling, which breaks a promise. Its first check excused an unanswered append
if it had been refused, or if others near it were refused and slow, or if any link anywhere was throttled. It asked only that some other append of that site
got through in the next 20 s. All but the throttle are things that the system under test does. A cluster that refused 99 appends in 100 on an idle network
would have kept "every promise".

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Excuse nothing while a majority is in reach | Scenarios that offer more than their links carry could never pass. |
| Let each scenario state how much may be shed | The number would be fitted to whatever the system did when the scenario was written. |
| Excuse by the queues or drops that the lab observed | A system that floods its own links with retries would excuse itself. |
| **Compute overload from the scenario, the faults and the appends that were due** | Chosen. Nothing that the system does enters the computation. |

Each resource is followed as an ideal queue, in steps of 100 ms, and is given only the work that any design must put through it:

    backlog = clamp(backlog + work / capacity - 100 ms, 0, 2 s)

A busy period whose backlog reaches 1 s is an overload. The limit of 2 s says that a system must shed load and not queue it, and so must have
recovered 2 s after the overload's peak. [The lab's reports](../testing/lab/REPORTS.md) list the resources. Subscribers, retries and catch-up are
not counted as work, because they can wait and appends must not wait for them. An excused append is still counted, and the verdict shows the count.

**Testing the check.** `testing/lab/src/check/tests/progress.rs` doctors a good history, and expects a breach for
a refusal with no overload, a throttle on another site's links, and a refusal just before an overload or two seconds after it.

**Its weak points.** The machine's capacity, 12,500 appends a second for each core of a replica, is our target and not a measurement. The usable 90% of a link
is an estimate.
A second reader [mended four wrong verdicts](relaxed-tests.md#the-check-of-progress), and lists what is left.

## Two things that it still let through

**A stall that ends within the clients' patience.** In `stutter.toml` four sound replicas committed nothing for 13 s in the lab, and the verdict was
"every promise kept", because every append was answered in the end. Now a gap of more than 2 s and five floors is a breach, while the same majority is sound
and linked. On the strategy of `c5c8c6f` the simulator's run reports `iad, sjc, lhr, fra were sound and linked, but no append there was answered for 15.345 s`.

| question | answer, and why |
|---|---|
| Whose answers end a gap? | Only those at the majority's own sites. Otherwise a minority that is served would hide a stall of the rest. |
| Whose floor? | That majority's alone. The report's floor may lean on the very replicas that misbehave. |
| What does a short fault of a member excuse? | Its own duration. `stutter`'s stall begins with a cut of 0.3 s, so a rule that excused any gap which a fault touches would miss it. For the same reason every part of a gap is judged by its own floor: a brief delay of 3 s must not excuse the next 15. |
| Is a throttled or lossy link sound? | A throttled one is not, since the floor ignores caps. A lossy one is, up to 10%, which is a judgement. |

**An overload in which nearly everything is refused.** On 30 cores the computed capacity is 46,875 appends a second. A history of 50,000 a second passed when it was
doctored so that 99.6% were refused. Now the answered appends go through the same formulas as the offered ones, and must come to half of the capacity
in each 10 s. They count by when they were due, not by when they were answered, so a long round trip costs nothing. The older tests of
where an overload begins and ends refused everything in it. They keep their loads and their expected counts, but now answer most of the bytes.

With both rules, 23 scenarios at a tenth of their load and five with thin links or hogs at full load still keep every promise in the simulator.
`overload.toml` does not, and did not before: appends that are due after the overload has ended are refused. It now also shows a gap of 4.1 s.

**What is left.** A stall of a majority that is not fully linked, or whose members are struck every two seconds, is caught only once appends go unanswered. And half of a
site's uplink is more than a design can reach that sends each append to six peers itself, so shedding there is a breach unless relays do the copying.
