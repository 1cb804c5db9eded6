# 724: `member replace` kept a member that had just died

**Found by** an independent tester (a model), trying to break [the fix of 118](118-a-repeated-replace-removed-the-new-member.md) on real processes. No release had this bug.

**How it showed.** Right after `kill -9`, a replacement under the same name said that the member was running, and exited with 0, in five tries of six.

**Cause.** The command believed its first look at the status, when no replica had missed the member yet.

**Fix.** A member counts as running only if it is still heard 3 s after the first look. It counts as down after 3 s of silence, as before.

**Cost.** A repeat that finds the new member running takes 3 s longer.

**What is left.** This relies on a replica missing a dead peer within 3 s. The status does not say when a peer was last heard.

**Test.** `a_repeated_replacement_under_the_same_name_spares_the_new_member_until_that_is_lost_too` no longer waits until the member is missed. So changed, it failed before.
