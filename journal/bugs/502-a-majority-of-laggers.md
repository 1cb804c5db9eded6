# A bare majority of lagging replicas commits nothing (open)

**Found by** the independent check's `crashes`. An independent tester (a model) traced it on real processes.

**How it shows.** c returns as b dies, and commits with a for 45 s while it copies the state. Then a dies and b returns. Nothing commits for 28 s, until b has fetched those slots from c's WAL.

**Cause.** A replica proposes only within 1,024 slots of the last that it has applied (`OPEN_SLOTS_MAX`). Neither b nor c is that near.

**Why it is open.** No fix was built. By reading, a wider limit is not enough. A proposer must know the era and the members of its slot, and a change of members shows only when its batch is applied. An append's outcome also needs
a store that has applied every slot before it, and here no store has. So the wait can shrink to the time that the link needs for the missed slots, about half of what it is, but it cannot vanish while outcomes are part of the answer.

**Test.** `a_bare_majority_commits_at_once_however_far_its_replicas_lag` plays this on a virtual clock, and is expected to fail. The first answer came after about 27 s.
