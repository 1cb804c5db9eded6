# A follower that stands before the parting goes with a copy of the cluster

**Fixed as far as it can be.** The sources now vote on [a history, and not a count](../bookmarks.md#followers). What has no cure, below, is a limit of the fault model. The rest is from before that.

**How it showed.** A follower had a cluster and a vouched copy of it as sources, and nothing from after the copy was made. It reached the copy first, read from it and forwarded to it.

**Cause.** Its log is a prefix of both, so epochs show it nothing.

**Fix, for a copy among its sources.** `vouch` [raises a count of moves](vouched-staging-volumes.md). Each barrier and each part of the feed now carries that count, and the follower's note keeps the one that it has gone along with.
It takes nothing with a higher count until more than half of its sources have it (`follower/src/moves.rs`). After a true move they all come to, so nobody has to tell the follower.
Followers that are each other's sources would wait for each other, so one that has had no other source for 5 s says which count it awaits, and that counts.

**Tests.** `a_follower_that_reaches_a_vouched_copy_first_stays_with_its_other_source` failed before. `followers_that_are_among_each_others_sources_go_along_with_a_move` guards the true move.

**Cost.** After a `vouch`, even of one folder, a follower stays behind while half of its sources are away, until they return or are taken out of `--sources`. A copy among the sources is tried again every 5 s, which can cost a linearizable read a retry.
Two fields are added to the API, and one to version 3 of the note.

**Fix, for a copy at most of its sources.** The argument below did not cover that, if another source still led to the original. After a true move, no source goes on passing barriers with the old count. So a count that only most
sources have is now taken once no other has passed one for 5 s. `a_follower_stays_with_a_live_original_though_most_of_its_sources_are_a_vouched_copy` failed before. It costs a follower that missed a move 5 to 10 s if one of its sources is down.

**What has no cure.** Let the cluster stop, and a vouched copy of it run at most of the follower's sources, while the rest are silent. No wait tells those from dead ones. Whether the original runs on elsewhere changes no byte that the follower holds or hears. If it does not, this is a true move,
and a follower is promised never to refuse a source of its own history, and to catch up by itself. So it must go along in both cases. The same holds at any one source for a copy that ran on snapshots, which is a restart
to whoever hears only from it, and for a follower that is empty or has just been upgraded, which has no count to stay with. A source that awaits the copy's count during an outage of the original counts for the copy too.

Demanding an operator's word at each follower would stop the vouched case. We did not build that: it would stop every follower at every true move, against both promises, to guard against an operator who has already vouched that no other copy will run.

`a_follower_that_stands_before_the_parting_and_reaches_only_a_clone_takes_it_for_a_restart` shows it.

**Attacked.** On real processes, the fix stopped a follower of a sound majority for good. One of its two sources was down, a third replica was vouched for, and it refused the source that it had followed all along.
Now a count is taken from one replica alone if that has passed a barrier over the same connection before, since a process does not change its cluster. A follower's word is not enough for that.
`a_follower_stays_with_a_replica_that_hears_of_a_move_while_it_is_connected` failed before. Followers that are each other's sources, and were both stopped during a move, do go along.

A follower that was not connected when the count rose still waits while half of its sources are down. It holds the same bytes and hears the same messages as in the first test above, where it must not go along.
`a_follower_that_was_away_during_a_move_goes_on_with_half_of_its_sources` is expected to fail. By reading, it also waits if that half are followers whose own folders were copied, since those answer nothing yet.
And it exits, as if all its sources differed, if it has only one that does and one that it is waiting to confirm.

**Attacked, for a copy at most of its sources.** Two of three real replicas were twice moved by copying and vouched for, and the third stayed dead. Four followers had three sources each, among them the dead replica and each other, two in a cycle.
Whether they ran through the move or were down for it, all answered linearizable reads again within 3 to 11 s, and none stuck. The wait adds up along a chain. By reading, only a source that passes barriers with the old count prolongs it.
