# 4112: A right that was held for a moment came back

**Fixed.** **Found by** [the archive's seeds](../archives-in-seeds.md), in seed 189. Release 0.4.0 has it too, by its code.

**How it showed.** A right was granted and revoked within one piece of log. A restore to the point in between had it.

**Cause.** Nothing had changed from piece to piece, so no restrictions lay after the point, and the restore compared with none.

**Fix.** The last restrictions hold up to the end of their log, and a restore to before that end compares with them.

**Tests.** `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later`.
