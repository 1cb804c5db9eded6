# At a replica that cannot catch up, appends that the log refused kept their credit

**How it showed.** Seed 94008590 with `--copied-files`, at `d4c6884`. Three of seven disks were too small for the keys. Those replicas answered every append with `BUSY` for 270 s, although their WALs had room.
The other four went on committing, but the simulator's operator, which sends to any replica, did not delete every key in time.

**Cause.** Peers [send a lagging replica its outcomes](../outcomes-ahead-of-values.md), except those that are not recorded under the request's ID: denied, too old, or ahead of a predecessor. Nor do they send the failure of a batch with over 16 conditions.
Such an append is answered only once the replica has caught up, and keeps its disk credit until then, since it may be submitted again. Once they fill the lane's window, nothing else is admitted.
That window is about 9 MB with seven disks of 256 MB, and larger with larger ones. Nothing is lost, and no answer is wrong.

**Test.** `a_replica_without_space_to_catch_up_takes_appends_after_some_were_refused_in_the_log` failed before the fix.

**Tried.** Releasing the credit as soon as a peer has applied the append. The test and the seed then pass. But by reading, the credit is what bounds these appends, and after the catch-up all of them would enter the lane again, unpaid.
The replica would also have to give them up as unknown, and keep them from being submitted again. That changes how laggers forward, and was not built.

**Built, and taken back unproved** in `a50720cb`. Peers send every outcome, in messages that are cut by size. A message names a command by its place in the lane, so a refusal answers
just that caller. A command that has entered the lane twice gets "outcome unknown" instead, since its other copy may be written. Its unit tests passed. But the test above then fails with "makes up Early": the simulator accepts
only a request's *final* outcome ahead of the store. To go on, let it accept a refusal that some slot since the call gave that request, have that change reviewed, and sweep the seeds.

**Fixed** that way in `07d6e5a2`. The simulator accepts a refusal ahead of the store only if a slot since the attempt gave it to a command in that replica's own lane. "Too old" is passed on as "outcome unknown",
since another copy may have been written in a slot that the replica has not seen. The second reader found that the new check would have accepted it, and it no longer does.
