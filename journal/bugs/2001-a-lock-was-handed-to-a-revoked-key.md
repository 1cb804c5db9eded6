# 2001: A lock was handed to a revoked key

**Fixed** from cluster version 5 on. The rules of version 4 cannot change. **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A waiter's key was revoked, and the lock was released within a second of its last claim. The waiter got the lock, for the 20 hours that it had chosen, and its value was written after the revocation.

**Cause.** A release repeats the first waiter's claim from its place in the queue. The place keeps the service and the followers, but no key.

**Fix.** From cluster version 5 on, a change of the revocations or of the rules for identities drops the values of all places. A place without a value gets no handover, as was already so for long values.
Its waiter is woken and claims again, with its keys.

**Rejected.** Keeping the prints in the place. That is a new format of rows, and up to 9 KB for each waiter that the table's limit does not count.

**Cost.** After a revocation, a lock's next handover takes two commits unless its waiter has claimed it since. The revocation visits every waiter.

**At version 4** a replica holds the revocation's answer back until no earlier claim is recent enough for a handover, which takes up to three seconds, and no time if nobody waits. So no lock is handed to the key once the
command has returned. One can still be between the entry and the answer. A stamp or a tick behind the revocation would age the claims at once, but would misdate entries or shorten leases. Holding releases back would miss those
that are in a lane already. `at_version_4_a_lock_is_not_handed_to_a_revoked_key` shows that window, and is expected to fail.

**Tests.** `a_lock_is_not_handed_to_a_claim_from_before_a_revocation`, `at_version_4_a_lock_is_handed_to_a_revoked_key_only_while_the_machine_says_that_it_might_be` and
`once_a_revocation_is_answered_no_lock_is_handed_to_an_earlier_claim`.
