# Vouched volumes from staging replaced the log beside a replica that was away

**How it showed.** A copy of the folders was vouched for and ran as staging. Three of its volumes were attached in place of the original's, and a replica that had been down since the copy
returned. The four made a majority, and the original's log was lost (the world `limit-copy-volumes-attached`, seed 48124).

**Cause.** Those files had true stamps, and `vouch` left nothing behind. To the replica that was away, they were a cluster that had gone on without it.

**Fix.** `vouch` raises a count of moves in the WAL, which every replica takes over from verified peers (`agreement/src/vouching.rs`). A replica does not support an unverified peer with a higher count,
unless a majority works without that peer. A folder that has been vouched for, and has not voted since, starts with any peers. So one `vouch` still suffices beside three folders that never moved,
and a second one lets in a replica that missed the move.

A count is enough, and needs no name for each move: a majority of staging includes a disk with the original's latest count, so staging's is above that of any replica which has been away since.

**Tests.** Without the rule, `a_vouched_volume_from_staging_and_a_replica_that_was_away_do_not_replace_the_log` read staging's value. `a_replica_that_missed_a_move_completes_no_majority…` and
`an_operators_word_lets_a_disk_start_with_any_peers_only_once` failed too. The seeds never vouch, so they do not cover this.

**Cost.** A replica that was away during a true move holds the same bytes and hears the same messages. So until it has met the moved cluster once, it [cannot be the fourth of a restart](away-during-a-vouch.md) without `vouch`.
A hello and a report are two bytes longer, and the WAL has two new records, in wire version 7 and consensus format 3.

**What remains.** Staging that ran on [snapshots](snapshot-of-a-volume.md) was never vouched for, and has no mark. And the guard is lifted by vouching for the replica that was away.
A vouched folder that had never run [lifted it too](vouched-folder-that-never-ran.md).

**Attacked.** By reading alone, against restarts, an upgrade, a rejoin, a new member, a repeated `vouch` and a trimmed WAL: none of them waits for an operator, since a disk hears the count from the
peers that let it vote. The cost above is real, and follows a `vouch` of even one folder: three marked replicas that restart beside one that missed it wait for a fifth, or for an operator.
