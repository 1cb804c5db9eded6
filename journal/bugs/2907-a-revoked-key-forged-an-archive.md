# 2907: A revoked peer key forged an archive's end

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Pieces that a leaked folder signed after its key's revocation passed `backups`, and `restore` gave the forged value.

**Cause.** The check asked only whether the CA had certified a member.

**Fix.** All restrictions are read first, in order. A key is not believed from the first position at which any of them lists it. A thief can delete that evidence, or forge a piece from before it, so `--revoked` refuses all that a key has signed. The time at which a piece was stored was weighed as evidence, and dropped: copying an archive changes it.

**Cost.** If a key is revoked while its replica still signs with it, which `certificate revoke` refuses as far as it can see, those pieces must be moved away.

**Tests.** `a_missing_damaged_renamed_or_forged_piece_is_named_and_founds_nothing`, and `every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later` ([the seeds](../archives-in-seeds.md)).
