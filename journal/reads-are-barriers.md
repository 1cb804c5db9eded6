# A linearizable read is an empty append

**Problem.** A read must include every append acknowledged before it began, with no clock and no leader.

**The plan** was to ask a majority for the highest slot that each had touched in every era not known to
be void, then wait for all of those to be applied or void, drive them if nobody does, and ask again if
the voters changed meanwhile. That is a second protocol, with its own races against eras and membership,
and its wait is a round trip to a majority *plus* the time for the touched slots to be applied.

**Chosen.** The replica puts an empty command in its lane and reads its own state once that is applied.
Every slot that was decided before the read began names a cut made before the command existed, so the
command is applied after all of them. Reads that arrive together share one command.

Nothing else is needed. A removed replica can't serve such a read even if it never heard of its removal,
because no era applies its lane. A replica that is catching up can't either. Relays, handover and repair
work for reads because they work for appends.

**The price.** A read waits as long as an append does, where the plan might have saved a far site a few
tens of milliseconds, and reads alone keep an otherwise idle cluster syncing. We did not build the plan
to measure the difference.

## Reads that nobody waits for

A pipeline has no way to cancel a call, so a cut-off replica [collected linearizable reads](real-machines.md) up to its
limit of 65,536, and then refused stale ones too. A pipeline's own limit of 4,096 did the same to one client much sooner.
Tests had cut replicas off for seconds, and the limit takes minutes to reach. Each consistency now has its own limits,
which is all that stale reads need. For the memory:

| option | why not |
|---|---|
| A message that cancels a call | exact, but three clients must send it, and a careless one brings the trouble back |
| Refuse while no majority is connected | "connected" is a timeout, so a slow enough network would never be read |
| A fixed deadline | likewise |
| **A deadline of 10 s plus four times the last barrier's wait** | chosen |

The read is refused but its barrier goes on, so on any network one passes and stretches the deadline to fit. A client that
still wants the answer retries, as after any `UNAVAILABLE`. With 14 s added to every link of one replica, a read there was
refused twice and then answered. Cut off under 1,000 reads a second, a replica had 57 MiB after 10 s and 69 after a minute,
where it had had 260.
