# 145: The only member forgot the damage that it had found

**Found by** an independent tester (a model), on the store and damage, on real processes.

**How it showed.** The scrub found a flipped bit, and the member exited, advising a restore. Each later start acknowledged writes until the scrub got there again, about 70 in three starts. No backup could save those.

**Cause.** A start reads only the end of a full segment, and the failure left no mark.

**Fix.** Damage that is found while running, and cannot be set aside, leaves the empty file `unrepaired`. A start then reads the whole store before it serves, so putting the file back still works.

**Cost.** Such a member no longer serves its sound keys between exits, unless its operator deletes that file.

**Test.** `the_only_member_does_not_serve_again_until_the_damage_that_it_has_found_is_mended` fails against the binary of `72d7735d`.
