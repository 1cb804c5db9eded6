# At a replica that could not catch up, appends that the log refused kept their credit

**How it showed.** Seed 94008590 with `--copied-files`, at `d4c6884`. Three of seven disks were too small for the keys. Those replicas answered every append with `BUSY` for 270 s, although their WALs had room.
The other four went on committing, but the simulator's operator, which sends to any replica, did not delete every key in time.

**Cause.** Peers [sent a lagging replica its outcomes](../outcomes-ahead-of-values.md), except those that are not recorded under the request's ID: denied, too old, or ahead of a predecessor. Nor did they send one with over 16 numbers in it.
Such an append was answered only once the replica had caught up, and kept its disk credit until then, since it might be submitted again. Once they filled the lane's window, about 9 MB with seven disks of 256 MB, nothing else was admitted.

**Tried first.** Releasing the credit as soon as a peer has applied the append. But the credit is what bounds these appends, and after the catch-up all of them would enter the lane again, unpaid.

**Fix.** Peers now send every outcome, in messages that are cut by size. A message names a command by its place in the lane, so a refusal answers just that caller, as it does when the replica applies the slot itself.

One case needs care. A command whose outcome is overdue enters the lane again, so one copy can be refused and the other written. A refusal of such a command is answered as "outcome unknown".

**Tests.** `a_replica_without_room_to_catch_up_takes_appends_after_some_were_refused_in_the_log` failed before. `a_peers_refusal_answers_only_its_own_copy_and_only_if_that_was_in_the_lane_once` covers the case above.
