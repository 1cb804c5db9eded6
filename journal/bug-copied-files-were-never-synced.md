# A power loss just after the folders were copied into place lost the whole log

**How it showed.** The check of the promises founded a cluster as the documents say: `init`, `cp -a` of each folder to its disk, and `serve`. After 34 s of acknowledged appends all seven lost power, on ext4. Each came back with an empty
`identity`, set its data aside, and waited for ever. A move by `cp -a` and `vouch` ended the same way.

**Cause.** A replica synced what it wrote itself, and took whatever it found at its start for durable. `cp` syncs nothing, and the kernel takes about 30 s to write it back. The simulator and the lab synced their disks after each copy.

**Fix.** Taking hold of a folder syncs each file in it, the folder, and the folders above it on that file system. That covers a replica's three folders, a follower's, `vouch` and `rejoin`. A replica syncs its configuration and certificates too.

**Test.** `a_power_loss_just_after_every_folder_was_copied_into_place_loses_nothing`, which failed before.

**Cost.** A start makes one more sync for each file, and after a copy it waits until that has reached the disk.
