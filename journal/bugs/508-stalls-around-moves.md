# Stalls around moves

**Open. Found by** an independent tester (a model), among the known issues. Nothing was built for any part.

- **A replica that was away during a `vouch`** completes no majority. [It cannot tell the move from a clone](away-during-a-vouch.md). `a_replica_that_was_away_during_a_move_completes_a_majority`
- **A follower with half of its sources** forwards nothing. This was not looked into again. `a_follower_that_was_away_during_a_move_goes_on_with_half_of_its_sources`, `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`
- **`mv` after a reboot** changes the path, and the reboot may have changed the device's number. Going by the inode alone was rejected: a snapshot of the volume that is mounted elsewhere has that inode too, and would take its original's anchor.
  `a_renamed_folder_keeps_its_anchor_although_a_reboot_has_numbered_the_devices_anew`

All four tests are expected to fail.
