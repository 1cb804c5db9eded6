# Small simulated disks could not delete every key

**How it showed.** With keys of 4 KiB, seeds 8062, 18047, 18102 and 18150 were "stuck before every key is deleted". [The workload was then narrowed](../relaxed-tests.md#keys-of-4-kib-on-the-simulators-small-disks), which was wrong.
With it restored, only 18047 still stalled, since the histories had changed. A later sweep added 8044. There were three causes, and only one had to do with long keys.

| seed | cause | fix | test |
|---|---|---|---|
| 8062 | One delete of 4 KiB cost more than a lane's share of a low disk, and got `DISK_FULL` for good. | A lane may hold its window and one command more, which is two shares. One delete in an empty lane may now take both, so the bound on all lanes is the same. | `the_longest_key_can_be_deleted_from_disks_that_have_filled_since_it_was_written` |
| 18047 | A batch of 1,000 deletes of tiny keys was refused, and single deletes were too slow. Each was priced with the longest possible author's name, 64 bytes, where `root` has 4. | The price uses the real name. | `seeds_that_once_could_not_delete_every_key_can` |
| 8044 | A stream's whole limit counts as live bytes in the quota, and the size of the state was taken from there. So an empty stream of 1 MiB made a state without keys seem too large for a disk of 512 KiB, whose replica never made space for it. | The unused part of the limits is left out. | `a_stream_whose_limit_exceeds_the_disk_keeps_no_replica_from_returning` |

The third could happen on real disks. The first could not: the smallest that the manual allows has a unit of 8 MB.

A put must fit in half a share, so a key can now be deleted while about a quarter of the space that its put needed is spare. Below that, a disk of 512 KiB still refuses it.
We did not give one lane more than two shares, since several lanes could then overrun every disk at once. Seeds 18000 to 18199 passed with the second fix alone, and 8000 to 8099 pass with all three.
The seeds 18047 and 8044 were seen to fail before their fixes. The two scripted tests were written with theirs, and not run without them.
