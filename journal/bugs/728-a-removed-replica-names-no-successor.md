# 728: A removed replica did not name its successor

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** Clients had only their site's replica, which was replaced and kept running. After 5 of 25 replacements, they never
moved to the new member.

**Cause**, by reading. A replica names the members that its own log has. Peers do not send a removed replica the slot that removed it,
only a notice. So one that has not decided that slot itself knows that it is removed, but not the new members.

**Fix.** From cluster version 3 on, the notice comes with the members' addresses for clients. A replica that believes the notice passes them on.
That is one peer's word, so it keeps the other members that it knew in the list, and raises the list's version by only one. A wrong
list thus takes no other member from a client, and a later one replaces it.

**Cost.** Whoever has a removed member's key learns the members' addresses for clients. If several members were removed meanwhile, a client keeps
the others' addresses until it hears a member's list.

**What is left.** At cluster version 2 the notice is as it was, since release 0.2.0 would not understand another.

**Test.** `a_removed_replica_tells_its_clients_of_its_successor` was an expected failure.
