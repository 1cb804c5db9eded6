# The roll call found no witness just after a removal

**Cured** by [signed lists](../signed-lists.md). [The roll call](../roll-call.md) brought it: the wait of 2 s that it replaced believed any peer in the end.

**How it showed.** History 196 of the 300 in `no_other_history_of_the_world_with_the_removed_member_stalls` commits nothing for 130 s.

**Cause.** Of four voters, 1 is removed. Replicas 1 and 4 have applied that, 2 has not, and 3 is down. Only 4 has links to the other two. By the new list, 2 and 4 are a majority.
But 2 believes 4 only with one more witness by the old list, or with another key's signature on the new one.

- 1 would be that witness, but 4 relays nothing for a member that it has removed.
- 4 has no signature to show, since it takes one only from a member that stays and has applied the removal.

So to 2, replica 4 looks just like a thief that has invented a list.

| option | verdict |
|---|---|
| Relay roll calls to and from removed members | Would cure this history, but not one in which 1 is down as well. It also has a replica decode and forward what a stolen key sends. Not built. |
| Have voters sign the new list when they vote for the change, and keep that as the reference | Every replica that applies a removal could then prove it. It changes the votes' format. Not built. |
| **Have voters sign the new list before it is proposed, and carry the signatures in the change** | Chosen. It proves the same, and leaves votes as they are. |
| Believe the peer after a while | That is the forgery which the roll call cured. |

That test finds the case by chance, so its passing proves little. `a_bare_majority_of_those_that_stay_commits_from_the_moment_that_one_has_applied_a_removal`
constructs it, and fails without the fix.
