# A power loss just after the folders were copied into place lost the whole log

**How it showed.** The check of the promises founded a cluster as the documents say: `init`, `cp -a` of each folder to its disk, and `serve`. After 34 s of acknowledged appends all seven lost power, on ext4. Each came back with an empty
`identity`, set its data aside, and waited for ever. A move by `cp -a` and `vouch` ended the same way.

**Cause.** A replica synced what it wrote itself, and took whatever it found at its start for durable. `cp` syncs nothing, and the kernel takes about 30 s to write it back. The simulator and the lab synced their disks after each copy.

**Fix.** Taking hold of a folder syncs each file in it, the folder, and the folders above it on that file system. That covers a replica's three folders, a follower's, `vouch` and `rejoin`. A replica syncs its configuration and certificates too.

**Test.** `a_power_loss_just_after_every_folder_was_copied_into_place_loses_nothing`, which failed before.

**Cost.** A start makes one more sync for each file, and after a copy it waits until that has reached the disk.

**Attacked.** A second reader went through every place that writes a file, and found four holes. Each has a test that failed before.

- `init` did not sync the names of the folders that hold keys, so a power loss took the authority: `the_authority_that_init_has_written_outlasts_a_power_loss`. `certify` and `new-authority` write through the same function.
- `backup` said "saved" of a file in a folder that `mkdir` had just made and nobody had synced: `a_backup_that_was_saved_in_a_new_folder_outlasts_a_power_loss`.
- A symbolic link on the way to a folder was followed and not synced. One that had just been turned to a new folder could turn back to the old votes: `every_link_on_the_way_to_a_folder_is_synced`. It checks what is synced, since the lab's disk has no links.
- The new syncs made an honest start fail, if the folder held a link to a file system that takes no sync: `a_link_to_a_file_system_that_takes_no_sync_does_not_keep_a_folder_from_being_held`.

The three worlds `power-loss-after-…` pass. Files are opened one at a time, and an unreadable parent is passed over. A follower's certificates, and those that are copied in while a process
runs, were left out at first. They are now synced before they are used: `certificates_that_a_follower_has_taken_up_outlast_a_power_loss` failed before.

The excuse for a file system that takes no sync first covered the data folder too. The check of the promises then saw a replica start after seven syncs had failed with `EROFS`. It now covers only what lies outside:
`a_sync_of_our_own_that_finds_the_file_system_read_only_has_failed` failed before.

**Attacked, for the certificates.** A real replica and a follower started with theirs on read-only mounts, laid out as Kubernetes does a secret. The follower reloaded both of its pairs when `..data` was turned to new ones.
A replica's reload was not tried there, nor a file system that refuses syncs; by reading, their errors are ignored.
