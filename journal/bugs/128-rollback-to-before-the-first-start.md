# 128: A rollback to before the first start lost an acknowledged append

**Found by** an independent tester (a model), on three real replicas, who was asked to break the fix of [106](106-anchor-was-not-synced.md).

**How it showed.** A volume that held its own anchor was rolled back, with no reboot, to what `init` had written. It passed for a first start, and went on with a replica that had never heard it vote.

**Cause.** The echo was ignored wherever the anchor was absent, to allow for an anchor that an operator has deleted.

**Fix.** A folder without a note is old if any stopped folder of its replica has left an echo in this boot, at whatever path. A start syncs its note before it writes an echo, so no crash makes an honest folder look like that.

**Tried.** At first the echo of a folder that still runs counted too. That stopped the case of bug 107, which imitates a cloned machine by a folder without a note, with its own ports and `anchor_dir`, beside its running original.
That is no rollback, so it passes for a cloned machine, as it did before. With the same `anchor_dir` it is old.

**Cost.** As with [120](120-vouch-took-a-copy-from-before-the-upgrade.md), a copy that starts before its original has ever had an anchor makes the original old. Until the next reboot, that now holds even if their `anchor_dir` differs.

**Tests.** `a_rollback_to_before_the_first_start_shows` failed before. `an_anchor_that_is_put_back_with_its_folder_proves_nothing` had left this snapshot out, and now includes it.
Tests that imitate another machine or an earlier release, by a folder with neither note nor anchor, now also give it a boot of its own.
