# 517: One late heartbeat discarded the copy that regains history

**Found by** an independent tester (a model), on real processes, while trying to break the second fix of 103. No release had it.

**How it showed.** On a link of 32 Mbit/s, a copy was given up at 29.3 of 30 MB, and none followed in 80 s. The replica does not serve during an attempt.

**Cause.** The copy ran only while no needed peer's heartbeat was overdue, and it fills the link itself.

**Fix.** Once it runs, a peer counts for as long as its report of space does, which is 4 s.

**Cost.** If a peer dies during the copy, this store applies nothing for up to 4 s more.

**Test.** `a_copy_of_history_outlasts_late_heartbeats_but_not_its_peers_reports` fails without the fix.

## The replica did not serve during the copy

A lease of 3 s that was renewed through that replica ran out. And a replica whose disk could never hold the history began and gave up three copies in 15 s.

**Causes.** The copy was a catch-up, beside which nothing may be applied. And the check for room counted only the live keys, and not the history that was to be fetched.

**Fix.** The copy is now a transfer of its own, `Regain`, which runs where a backfill does. A peer sends the keys and their history up to where our head stood at the start. Our own store lacks nothing after that,
so it is the source of the rest. One commit then replaces the compacted segments and the index. No slot is skipped, and the log and the machine stay.

That removed the rules that a majority must keep up without the replica, that peers take turns, and that an attempt has a time limit.

The check for room adds the size of the uncompacted history. An attempt that runs out of room all the same doubles what the next waits for.

A floor can fall while a reader is at work. Five readers looked at the floor only after their search, and could then have taken a search of the old files for complete. They now look before it too. That was found by reading, and has no test.

| option, rejected on paper | why not |
|---|---|
| Fetch ahead, and end with a short catch-up | It would still skip slots, and end every subscription. |
| Never fetch the history, as in 0.2.0 | The keeper would have the only copy for good. |

**Cost.** Applying waits for the last few entries, a checkpoint and one commit. That was not timed. A replica whose disk could hold a peer's partial history, but not the whole, no longer fetches it.

**Tests.** `a_replica_serves_while_it_regains_history` failed before, when it waited for the history in vain. Its check that the copy outlasts the read was added after that run. `a_store_regains_its_history_while_it_applies_and_trims` and `regained_history_brings_no_purged_value_back` were written with the fix.
