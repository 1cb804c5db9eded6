# 728: A removed replica does not name its successor (open)

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** Clients had only their site's replica, which was replaced and kept running. After 5 of 25 replacements, they never
moved to the new member.

**Cause**, by reading. A replica names the members that its own log has. Peers do not send a removed replica the slot that removed it,
only a notice. So one that has not decided that slot itself knows that it is removed, but not the new members.

**No fix was tried**, for lack of time. The notice would have to carry the members' addresses, which changes the peers' protocol.

**Test.** `a_removed_replica_tells_its_clients_of_its_successor` is expected to fail.
