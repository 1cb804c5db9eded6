# 3014: A second restore erased a value that nobody had purged

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** After `restore --succeed --to` had gone back too far, a restore to a later point lacked the password that had replaced a purged one, and every right granted in between.

**Cause.** A restore read only the newest restrictions. Those were the successor's, which had repeated the purge at a high position, and never had those rights.

**Fix.** Every piece of restrictions counts, for what has changed since the piece that it descends from, and a repeated purge is known as such. [The design](../restrictions-across-histories.md) has the rules.

**Cost.** A restore reads all pieces of restrictions. For a succession in an archive of 0.4.0 it also reads the successor's first snapshot.

**Tests.** `a_successor_takes_away_what_it_removed_before_its_first_piece_and_not_what_it_never_had`, and `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
