# 126: A stale echo proved a volume that was rolled back

**Found by** an independent tester (a model), on three real replicas, who was asked to break the fix of [106](106-anchor-was-not-synced.md).

**How it showed.** A volume held its own anchor. After a snapshot, the data folder or the anchors' folder was renamed, and the replica acknowledged an append. The volume was rolled back with no reboot. The replica voted at once, and the append was lost.

**Cause.** The echo was named for both paths. A rename began a second echo, and the first went on matching the snapshot.

**Fix.** The echo is named for the data's path alone. When an anchor follows a renamed folder, both paths get the same echo, by a hard link. A copy that starts at the former path breaks that link, so it casts no doubt on the original.
Reading found three more ways to a stale or missing echo:

- The anchor moves off the volume after the snapshot. Now every replica's anchor has an echo.
- A copy on the same volume is vouched for, and the rollback undoes the retirement of its source. Now the source's echo is retired too.
- A start emptied the echo before it wrote it. Now it overwrites it.

| option, rejected on paper | why not |
|---|---|
| One echo for each replica, or a comparison with all of its echoes | A copy that was started by mistake, and never voted, would make the original old. |
| Name the echo by a random ID that the anchor keeps | A snapshot from before that ID, or from before the anchor was deleted, would find no echo or a stale one. |
| Delete the former echo | The rollback would pass for a reboot, and lose the append 7 s later. |

**Cost.** A replica whose anchor is on another volume now also writes 128 bytes to memory for each group of the WAL. That was not measured. The first start after `mv` no longer counts as a reboot.

**The second fix.** A run by another user, or in another container, writes its echo elsewhere. If only such runs lay between the snapshot and the rollback, the first echo still matched, and proved the old volume.
We had concluded that no rule could tell that from an honest stop, since the bytes are equal. But the kernel's marks on the files are not: [the echo now carries a seal](../own-anchor.md).
Such a start counts as a reboot, and so is a case of the restored machine. `a_volume_that_is_put_back_after_a_run_without_its_echo_is_not_proven` was an expected failure, and passes.
`a_volume_that_is_put_back_after_a_run_that_left_no_echo_counts_as_rebooted` shows it on a real process.

**Tests.** `a_rollback_to_before_a_rename_shows` and `a_rollback_to_before_a_vouched_copy_took_over_shows` failed before. `a_copy_that_starts_at_a_folders_former_path_casts_no_doubt_on_it` guards the link.
The move off the volume, and a crash between emptying and writing, have no test of their own.
