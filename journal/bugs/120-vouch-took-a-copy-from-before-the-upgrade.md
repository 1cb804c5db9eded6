# `vouch` accepted a copy from before the upgrade from 0.1.0

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** A folder was copied under 0.1.0. The original was upgraded and took appends. `vouch` accepted the copy without `--accept-data-loss`, and an acknowledged append was lost.

**Cause.** A copy is compared with the host's other anchors by its note, and a folder of 0.1.0 has none. So it counted as merely moved.

**Fix.** A folder without a note is old if the host has an anchor for any folder of the same replica (`anchor/verdict.rs`). This is also the fix of [121](121-a-founding-folder-at-another-path.md).

**What it costs.** If a copy from 0.1.0 is started with the new release before its original is, the original counts as old. On another host nothing can be known, as before.

**Test.** `a_copy_from_before_the_first_anchored_start_is_old_at_any_path` failed before. It imitates a copy from 0.1.0 by its stamp, and does not run that release.
