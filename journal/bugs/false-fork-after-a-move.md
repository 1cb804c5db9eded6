# A replica that a move left running raises a false alert of a fork

**Fixed.** In seeds 310000273 and 420001351, a majority is moved and vouched for while another replica keeps running behind slow links. That replica then counts a moved peer as diverged.

**Cause.** A peer whose log is longer and has one more move is a copy of the cluster, if a majority still works here without it. "Works" meant that statuses had arrived within 1.75 s, and went on arriving for that long
after we met the peer. But a status says nothing of when it was sent. Late ones from the stopped processes made up the majority. Our first guess, that the replica held one peer's old status against its new hello, was wrong: the statuses were the other peers'.

**Fix.** A round trip replaces the timer. Each hello names the hello that it answers. A replica that meets a peer of another history greets all the others again, and counts only those that answer.
They were running in our history after the move had been applied elsewhere, which a true move rules out at any delay. A copy is also refused sooner: after a round trip, and not after 1.75 s.

**The same cause emptied vouched disks.** In seeds 420009030 and 420009303, late statuses reached a replica that was left behind for over 10 s. It told a vouched disk that a majority works without it, and that disk set its data aside,
although the moved majority needed it. The 10 s for which one peer's word had to last were a guess at how late a status can be. That word now rests on the same round trip, so the wait is deleted, and with it the rule that a majority may say so sooner.
`late_statuses_of_stopped_processes_do_not_make_a_vouched_disk_give_up` now plays 30 s of them, and not 5.

**Test.** `a_replica_that_a_move_left_running_raises_no_alert_of_a_fork` now builds the case, and fails without the fix. It used to replay the seed, which any change of timing could make pass.
