# A mark of the WAL whose own sync had failed was trusted

**Found by** an independent tester (a model), from what [an earlier entry](refused-overwrites-closed-the-ports.md) had left open.

**How it showed.** The sync of a replica's mark failed, after the vote under it was synced. The replica restarted on a file system that refused even to overwrite, read the mark from the page cache, and showed the vote, which
completed a majority. A power loss took the mark, and a flipped bit in the vote's group then passed for a torn tail. The replica voted again, and the acknowledged append was lost.

**Cause.** Recovery writes the mark again, since it cannot know whether its last sync failed. If that write was refused, `Wal::settle` synced the file and answered yes. A sync after a failed one saves nothing.
It did so because a replica with an unsettled WAL hung up on its peers, and so could not even answer stale reads.

**Fix.** `settle` says yes only once the mark has been written again. By itself that would have silenced every replica that starts on such a file system. So the rule moved to where votes are shown: a process neither shows nor counts
the votes that it found at its start until a write of its own is synced. That write comes after the WAL has settled, and is reported after the anchor has it. Everything else that recovery reads is as good as a running
replica's unsynced records, which it already speaks of. The hanging up is gone, and so is the lone voter's wait with closed ports.

**What it costs.** Nothing on an append's path. A start already waited for that sync before it cast new votes. A replica that cannot write no longer helps to finish a slot with its old votes.

**Where else we looked.** Votes leave a replica in its status, in answers to questions, in retries and after a sync, and its own tally counts them. The last two ways out already waited for the start's sync, as did reports of kept batches and answers to reads.
A start also gave the anchor the end of a WAL that had not settled, so a power loss could have made an honest folder look old. The anchor now keeps its own figure until it is told of a sync.

**Tests.** `a_mark_whose_sync_may_have_failed_settles_nothing_until_it_is_written_again` and `a_vote_that_a_start_has_found_is_neither_shown_nor_counted_until_that_start_has_synced` both failed before.
`a_replica_that_cannot_mark_its_last_votes_serves_stale_reads_and_votes_when_it_can` replaces the test of the hanging up. One assertion of `a_disk_that_refuses_even_to_overwrite_only_makes_the_log_wait` said that a mark is never in doubt, and is gone.
