# What a rebooted voter's word is worth

**Problem.** After a reboot [the anchor](anchor.md) proves nothing: a machine that was restored from an image has an anchor that fits its old data. Release 0.1.0 gave the peers 400 ms to
object, after every restart. That was too short to be safe, and needless after a mere crash.

**Decision.** Each vote says the smallest quorum in which it counts. A proven disk asks for a majority, and a rebooted one for all voters. The tally tries each size that
is asked for, with the unchanged proposer. After `start_grace_ms` a rebooted disk asks only for the voters that have answered it, and then for one fewer in each tenth of the grace, since a voter may answer and never vote.
A voter that says that its own disk is lost is not waited for: it is part of the minority that may be wrong.

A model of one slot among seven, 100,000 seeds a row:

| rule | wrong disks | forks |
|---|--:|--:|
| Trust the disk | 1 | 12,056 |
| Read four proven peers, and then count as proven | 1 | 6 |
| Four proven, or any five | 1; 2 | 0; 5,100 |
| Four proven, or any six | 2; 3 | 0; 2,106 |
| Four proven, or all seven | 3; 4 | 0; 1,356 |

**How a disk is proven again.** The plan was a new disk ID, as for a lost disk. But the replica must keep its old ID until the new one is named, or an honest reboot would count as a loss. After a
second reboot it would need three, since the second may be named at any time, and so on without bound. The log already names a fresh random identity at each start: the *run*.
Nobody votes in an era of members that are not yet decided. So any change of members that is applied after a batch of the present run begins slots in which no earlier process can have voted. The replica asks for a change
that changes nothing, and one such change proves all who have asked by then. No disk ID changes.

**Also rejected.**

- *Let the handshake wait for all, and then vote as usual.* That rests on the peers' counts. A replica acknowledges before it has synced the counts that it heard, so a power loss of all, with one machine restored, would lose the last appends.
- *Let each tally keep the timer.* The end of a chain cannot see who has answered, and a slot may have been open for hours when the rebooted voter arrives. The voter knows both.

**How long to wait.** Any four must commit, so the wait has a bound: 7 s. The first choice was 10 s, half of the clients' patience, but the independent check allows a sound majority no gap of 10 s, and a start takes several round trips more. Among seven, voters that answer and never vote add at most 2.1 s. `wait_for_all_voters` makes it endless.
That loses nothing with any minority of restored machines (seeds 6,000 to 6,499), but six healthy replicas then stand still if three have rebooted and the seventh is away, so it is off.
A lone voter knows nobody to wait for, and keeps its 3.2 s for members that joined later, now only after a reboot.

**What it costs.** A restart within one boot saves 400 ms, or 3.2 s for a lone voter. An append pays nothing but 7 bytes in each status. A reboot costs one change of members, which voids the slots that are open: their
appends wait for one more round trip to a majority. A first start counts as a reboot, so a cluster that is founded without some members waits for 7 s once.

**Found afterwards.** A replica told subscribers that it had no more to send whenever it heard a majority of processes. Some of those may be rebooted, and then it can lack acknowledged appends for the whole grace.
Subscriptions and `/readyz` now count only the votes that count. And in seed 8046 a full WAL spent the room that is left for votes on the counts of its restarting peers, so it no longer writes them.
In seed 6036 an endless wait was for a lost disk whose replica, a slot ahead of both peers, was not verified and so could not say so. Its hello now says it.

**Where the rest of a 10.2 s stall went.** The independent check saw that once, with 9.3 s after the last start. The player gives the same shape when four far sites reboot and three stay down:

| | before | after |
|---|--:|--:|
| From the start until the grace begins | 1.0 s | 0.4 s |
| The grace | 7.0 s | 7.0 s |
| Until the votes are sent again, with their smaller quorum, and the open slots are decided | 0.7 s | 0.7 s |
| First acknowledgement | 8.7 s | 8.1 s |

The grace began once a majority had compared its counts of votes, which is three round trips after they first hear each other. The absent voters were being called all that time, so it now begins at the first hellos. At most a quarter of it can pass
that way, since whatever holds up a handshake for longer may also keep a witness out. And a replica repeats its open votes as soon as its quorum shrinks, where it waited for the next retry. The two were measured together. With four near sites, 7.8 s became 7.5 s.

*Counting from the boot* is not sound. A restored machine can be up for hours before its replica starts, and would then wait for nobody. Counting from the process's start has the same flaw where the replica has waited alone.

**The seeds** used to write the anchor back before every power loss that could matter, and played restored machines only with the endless wait. They now roll a volume back after a power loss in every kind of seed, provided that the anchor still shows it.
Where it does not, the seeds with images play it. Those also end with the default grace: a bare majority commits, up to a minority of it is restored, and one witness returns in time while the rest stay away.
In seed 500006171 the endless wait was for a voter that had retired a slot and then lost the only store that had it, so it could never vote there. It now counts as a lost disk.
**Seed 6145 forked the log.** A voter had been in doubt, was repaired, and then witnessed the votes that a restored machine lost. A late hello from its time of doubt reached that machine, which took it for a lost disk and did not wait for it.
A voter's word that its disk is lost now counts only once it has answered the present process. Asking that of its latest hello stalled seeds 6001 and 6028, where that one answered a late hello of an earlier process.
Seed 500006343 showed a fault of the checker, which called a restored machine whole before its witnesses had compared their counts.

**The limit** is `a_restored_machine_can_lose_an_append_if_every_witness_stays_away_for_the_whole_grace`. No protocol can cure it: the four hold the same bytes as if the machine had lost power before it voted.

**Voters that answer and then die.** The independent check saw 10.4 s without a commit, where it allows 10. All seven had rebooted and answered each other, and three died within a second. The other four waited out the grace, and then
0.7 s more for each of the three. Those steps are for a voter that is there and slow to vote. One that is silent has already compared its counts of votes, so it is a smaller risk than one that never came. Now only voters that are still heard are waited for.
A shorter grace would have weakened the guard, and shorter steps would have cut off a live voter. `voters_that_answer_and_then_die_do_not_lengthen_the_grace` has the old test's story, which demanded the longer wait. That test now uses voters that speak and never vote.
