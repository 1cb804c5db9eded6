# A volume that came back five seconds old after a power loss lost acknowledged appends

**Found by** an independent tester (a model), on three real replicas with loop-mounted disks.

**How it showed.** One host lost power, and its data volume came back 5 s old. Its system disk was sound. The replica started as merely rebooted, waited 7 s for the other witness,
and went on with the replica that had been down. 51 acknowledged appends were gone. With the system disk synced before the power loss, nothing was lost.

**Cause.** [The anchor](../anchor.md) was written without a sync, to save one for each append. After a power loss it was as old as the kernel's last write-back, up to half a minute.
The manual filed that with restored machines, which no protocol can tell from a reboot. That was wrong: here the host had a place that kept its word, and we did not use it.
The seeds knew. They asked the anchor whether it would notice a rollback, and dropped the fault if not.

Reading found two more ways to the same loss:

- An anchor that could not be written was emptied, and the replica went on voting. A rollback then passed for a reboot. So did one after a first start without space for the note.
- An anchor on the data's own volume is put back with it. Without a reboot the old folder was *proven*, and voted with no wait at all.

**Fix.**

- Every write of the anchor is synced, and the WAL's writer reports a sync only after that. The store's slot is synced too.
- While the anchor or the note finds no space, the votes wait, and the anchor keeps what it has. Any other error stops the replica. That removed the emptying, the timed retry, the start ID that no folder has, and the writing of
  the stand-in. A damaged anchor is overwritten in place, so only a folder's first start needs space.
- An anchor on the same device as the data gets an *echo*, a copy in `/dev/shm`, which no snapshot of a volume holds. A folder that is behind its echo is old. Such a folder without an echo counts as rebooted.
- The votes that a start finds in the WAL [wait for that start's first sync](108-unsynced-mark-was-trusted.md), and so for the anchor.

| option, rejected on paper | why not |
|---|---|
| Sync the anchor beside the WAL, at the same time | A power loss could leave the anchor ahead. An honest folder would look old, and a power loss of all would need an operator. |
| The same, and forgive the last group | A rollback by one group is then forgiven too. That is the anchor that may lag by one vote, which forked the model in 2,585 of 100,000 seeds. |
| Refuse an anchor on the data's volume | Every machine with one disk has one. |
| Count each start with such an anchor as a reboot | It detects nothing, and a bare majority would wait 7 s after any crash. |
| Compare the mount's ID | `zfs rollback` and copied files keep it. |

**What it costs.** One more `fdatasync`, of 128 bytes in place, for each group of the WAL, after the WAL's own and on the path of every append. One more for each checkpoint. A slow or hung system disk now slows that replica's votes.
A majority whose anchors all lack space commits nothing until there is some. Where the anchor shares the data's device, the first start after the upgrade, after `mv` and in each new container counts as a reboot. No format has changed.
[The fixes were timed together](../cost-of-the-fixes.md#the-fixes-after-020), and this one not alone.

**What is left.** A volume that holds its own anchor and is rolled back across a reboot is a restored machine in all that a replica can see, and gets only the wait of 7 s. The replica warns if that volume is not the root file system.
A host with no writable place for an anchor counts every start as a reboot, as before. Followers have no echo: they cast no votes, and sessions guard their readers.

**Why a new container cannot tell either.** Take two runs of replicas A, B and C, in which C is down and B is killed with the volume in state S.

1. B starts in a new container, on S. A is gone for good, and C returns.
2. B starts in another container, acknowledges an append with A, and is killed. That container is deleted, and the volume is put back to S. B starts in a new container at the same time as in the first run. A is away, and C returns.

B can write only to the volume and to its container, so it reads the same bytes in both. The boot's ID is the same, the container is new in both, and C has heard nothing in either. In the first run B and C are a majority of sound disks, and must
commit after some finite time. So they do in the second, if A stays away for that long. Only a place that outlives the container and is no part of the volume tells them apart, and that is `anchor_dir`.

A second reader (a model) checked this argument. It holds if the new container has a `/dev/shm` of its own. One that keeps the old one keeps the echo, and finds the folder old. `an_anchor_that_is_put_back_with_its_folder_proves_nothing`
shows both. Nor is the case newly outside the fault model: the guarantees of 0.2.0 list "an old volume whose anchor was deleted with its container", and "the anchor is restored with the data, without a reboot". The fix took the rest of the latter in.

That limit has the test `a_volume_that_holds_its_own_anchor_and_is_put_back_across_a_reboot_passes_for_rebooted`. [A later change](../own-anchor.md) made sure that such a volume never fares better than a restored machine.

**Tests.** These three failed before the fix: `a_power_loss_hides_no_rollback_even_by_one_record_or_slot`, `votes_wait_for_an_anchor_that_is_refused_and_it_still_shows_what_came_before`, and on real processes
`a_volume_that_is_rolled_back_with_its_anchor_inside_shows_that_it_is_old`. The fault test of the anchor used to ask only that an outdated folder is not proven, and now asks that it is old. The seeds roll a volume back after any power loss.
Four tests of a full disk asserted that a replica votes without an anchor, or by the stand-in. Their successors ask that it waits, and that a folder which has run before is not held up.
