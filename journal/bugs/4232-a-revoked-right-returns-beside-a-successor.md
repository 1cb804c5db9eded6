# 4232: A right that a successor revoked can return in a restore

**Open** beside a successor of 0.4.0, or after 4,096 changes of rights without a job. Otherwise it is fixed. **Found by** an independent tester (a model), who tried to break the fixes of 3014 and 3015.

**How it showed.** A restore went to a point that a successor from a single backup had given up. A right came back in silence if the successor had granted and revoked it within one piece, or revoked it before its first piece. One that the successor had granted again before its first piece was removed.

**Cause.** What a successor had changed was inferred from the differences between its pieces. The seeds' oracle had been loosened to spare just these cases, so they hid a broken promise.

**Fix.** From cluster version 5 on the log remembers its latest changes of rights, and each piece of restrictions carries them. [The entry on the design](../restrictions-across-histories.md#the-log-remembers-its-changes) has the options. A right that a successor took from one service also came back if the restored point gave it by a role. That rule of the role now goes.

Where the changes are not known, `restore` names the keys that depend on them. That is at a successor which release 0.4.0 founded, or after more changes than the table holds while no job ran. Nothing in the archive has those changes.

**Cost.** Up to 512 KiB of rows at each replica and in each piece of restrictions, which a full disk cannot free. One more lookup for each write of a right.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later`, [with a strict oracle again](../archives-in-seeds.md#the-oracle-was-too-loose), `a_successor_takes_away_what_it_removed_before_its_first_piece_and_not_what_it_never_had` and `a_right_is_called_open_if_a_successor_lacks_it_and_has_forgotten_some_of_its_changes`.
