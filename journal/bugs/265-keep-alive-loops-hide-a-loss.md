# 265: The libraries' keep-alive loops do not tell of a loss

**Found by** an independent tester (a model), by reading the second fix of [130](130-move-deleted-renewed-leases.md). It was then shown on real processes.

**How it shows.** A key is tied to a granted lease, and is lost in a move that accepts a loss. The loop that keeps the lease goes on, so a program that takes the key for a lock is never told.

**Cause.** The refusal of a renewal is the only word that reaches a holder, as in [262](262-a-confirmed-lease-had-lost-its-key.md), and the loops go on through it. By reading, a session that has
seen a lost position is refused altogether, as is any session after a restore. Its loop takes that for an outage, and is as silent.

| option, weighed on paper | verdict |
|---|---|
| End the loop at the refusal | That is 130: every live holder loses its lease and its keys. |
| Compare the lease's keys before and after | The loop does not know them. Another client can tie a key after any look. |
| Report the refusal and go on | It needs a new call in three libraries, and helps no program that exists. |

**Still open.** No fix was built. The loops say that a lease may end without their saying so, and locks are told in time. `a_keep_alive_loop_ends_if_its_lease_has_lost_a_key` is expected to fail.

**Closed at cluster version 4.** Since then [a loss ends every lease](../a-loss-ends-every-lease.md), so the loop hears "ended". `a_keep_alive_loop_ends_if_its_lease_has_lost_a_key` now passes in all three libraries.
