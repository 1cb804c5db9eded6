# A disk that nobody knew waited for ever if the cluster had shrunk

**Found by** an independent tester (a model), on real processes, in what [an earlier fix](unknown-disk-after-replacements.md) had left.

**Cause.** A disk that has voted gives up its data only on the word of as many peers as a majority of its own list. After five have shrunk to three, two are left, and it wants three. But this disk had not voted under its new ID: the count of votes runs on across IDs.

**Fix.** A start reads from the WAL's record of the new ID how many votes came before it. A disk that has made none since is treated like a new member's, which gives up on one peer's word. No format has changed.
Believing any two peers was rejected, since two disks from a clone that has shrunk could then empty a true voter.

That left a disk whose WAL was trimmed past the record before the crash. So a new ID now counts its votes from zero, as an emptied disk always has. Peers keep counts by ID, and a start skips every record from before the new ID, so no count seems to go back.
Only a disk that took its ID under release 0.2.0 still depends on the record.

**Tests.** `a_disk_that_has_not_voted_under_its_new_id_gives_up_its_data_to_fewer_peers_than_its_majority` and `a_new_id_is_known_not_to_have_voted_however_far_the_wal_is_trimmed` failed before.
