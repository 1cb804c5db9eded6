# A removal was reported before it was durable, and the removed member went on answering

## The report

**How it showed.** `member remove b` succeeded in a cluster of two. Both were killed at once, and `a` came back waiting for `b`.

**Cause.** The command answered when the replica had applied the slot. The votes for that slot were synced, so the decision could not be
undone. But nothing waits for the record that says *which* value was decided, so after a crash the slot must be decided again, by a majority
of the *old* members. That is harmless for an append. After a removal, the operator has just been told to destroy one of those members.

| option | verdict |
|---|---|
| Wait until a majority has synced the WAL's record of the decision | One more sync and a round trip. But a full WAL skips that record, and a restart can apply it only if it holds every earlier batch, which a vote does not require. Not built. |
| Wait for one slot of the new members | Its votes are synced after that record, so it has the same two holes. Not built. |
| **Wait until the stores of a majority of the new voters have synced the slot** | Chosen. Peers report that point already, and a store's checkpoint holds the members themselves. A change takes up to a second longer. An append pays nothing. |

**Others of its kind.**

- A request that finds its goal met, because it repeats one whose answer was lost, waits in the same way.
- The command line said "is a member already" and "no member is named" from the list alone. It now sends an empty change first.
- A replica that is asked to remove itself hears nothing of the others' disks, so it answers `UNAVAILABLE`, and the command asks another.
- `member list` does not wait. Every other command begins with it, so a member whose store had hung could otherwise never be removed from a cluster of two.
- An append, a lease and a change of rights rest on synced votes of members that stay, so they need no such wait.

**Tests.** `a_removal_that_was_reported_outlasts_a_crash_of_all`, `a_change_is_durable_only_once_a_majority_of_those_that_stay_have_stored_it`.

## The answers

**How it showed.** A removed member gave an old secret, by a stale read, to a service whose rights had been revoked after the removal.

**Fix.** Every read, every message of a subscription and every administrative call passes `Access::check` after its data is fetched, so the
refusal is there, once. A backup passed it only at its start, and now does for each chunk, which also ends the backup of a revoked admin.

Peers send a removed member only a notice, never the slot, so its log may not say that it is removed. An empty file, `removed`, keeps the notice
across a restart. Making it final was rejected: a notice is one peer's word, and one faulty peer could then retire a replica for good. So the
file counts as the notice does, until the replica hears a majority.

**Test.** `a_member_that_knows_of_its_removal_answers_nobody_even_after_a_restart`.

## Addresses

`member replace` gave up a voter for an address that began with a space. The first fix made the check of *every* address stricter. That would have
kept a replica from starting if its configuration listed such a member, and a cluster with two of them could have removed neither. So only new
addresses get the strict check, in the command line and again in the server.
