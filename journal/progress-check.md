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
recovered 2 s after the overload's peak. [lab-reports.md](../docs/lab-reports.md) lists the resources. Subscribers, retries and catch-up are
not counted as work, because they can wait and appends must not wait for them. An excused append is still counted, and the verdict shows the count.

**Testing the check.** `testing/lab/src/check/tests/progress.rs` doctors a good history, and expects a breach for
a refusal with no overload, a throttle on another site's links, and a refusal just before an overload or two seconds after it.

**Its weak points.** The machine's capacity, 12,500 appends a second for each core of a replica, is our target and not a measurement. The usable 90% of a link
is an estimate. And during an overload the check still asks only that a site gets *some* answers; how many is left to the report's figures.
A second reader [mended four wrong verdicts](relaxed-tests.md#the-check-of-progress), and lists what is left.
