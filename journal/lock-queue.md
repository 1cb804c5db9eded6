# A queue for each lock

**The problem.** Waiters watched the lock's key, and all tried to acquire it when it was deleted. With 400 of them a handover cost 400 requests and 400 new
snapshots. That gave 1 to 3 handovers a second, in no order, and the nearest waiter could win every time.

We wanted four things: order of arrival, one commit for each handover, every promise to a holder kept, and a dead waiter gone within seconds although a lock may last for a day.

| option | why not |
|---|---|
| etcd's recipe: a leased key for each waiter, which watches the one before it | A dead waiter blocks the queue for the whole TTL. A plain `acquire` would pass the queue, and waiters need rights to more keys than the lock's. |
| A queue in the state machine, and every release hands the lock over | A dead waiter gets the lock, and keeps it for the whole TTL. |
| The same, but the handed lock lasts 5 s until its first renewal | It breaks the promise that a holder survives a silence of 0.56 × TTL, and `quorumline lock` would signal its command at once. |
| The release only reserves the key, and the first waiter acquires it | Safe and simple, but two commits. |
| The first waiter polls while it is first | 1.5 commits on average, and a request for every commit's time. |
| **Hand over only to a waiter that was heard from in the last second, and otherwise reserve** | Chosen. |

Only the last was built. Strictly, the four wishes cannot all hold: if a waiter may act for a TTL without a further commit, the cluster cannot tell its death from silence. So the
proof of life has to come *before* the release. A waiter is woken when it becomes the first in the queue, and claims again while its predecessor works. If that claim loses the race with the release,
it finds the lock free or already its own. So under fast turnover a handover is one commit, and under slow turnover the second commit does not matter.

**A place is a lease.** It has an ID among the granted leases, and a state of its own. So expiry, the ticks that survive restarts, rows, quotas and the rule that outages do not
run leases down needed no new code. The handover judges the waiter's stored claim by the same function as any request, so it respects rights, quotas, revoked locks and the hold-back after a restore.

**Waking.** A subscription to the key would have needed no new call, but it wakes all 400 at each handover, and shows nothing when a place runs out. `AwaitTurn` wakes two.
It is a call of its own and not one on the pipeline, where an open call is pulsed every 20 ms and hedged after 750 ms.

**Two traps, found on paper.** Our first plan numbered the waiters in the log. A restored cluster would give the same number to another waiter, and both would take one handover for theirs. So the client draws the ID.
And a replica that lags could report a handover from an earlier turn of the same waiter, which has run out since. The waiter would then count a dead lock's time from its newest claim. So each claim gets a ticket,
and news is for one ticket only.

**The disk's budget.** A release is priced by its few bytes, and may now write a value. So a place pays for the handover in advance, as a leased key does for its delete, and keeps at most 1 KiB.

**Measured** once, with 40 waiters on a busy machine and without optimisation: the median handover took 1.84 times a lone append's wait, and 1.11 times with a replica killed.
