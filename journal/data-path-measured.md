# The new data path in all of `weather-50k`

`7eeaf424` (before) and `9689a8a8` (after) played all 120 s in turn, three times each. Both were `--profile sim` builds under the later commit's lab and
client, unpinned on 32 cores, with the data on tmpfs. Commits after `9689a8a8` were not measured.

**No run kept every promise.** After the change, the replica `sjc` exited with status 1 in all three runs, at 49.2, 49.4 and 49.2 s. So those figures are of a cluster that had one
replica fewer from then on, and their cores for a replica are probably too low. Only the end of each run's output was kept, and it lacks the reason. Two leads, neither checked: `sjc` is the only
replica whose disk is behind FUSE, and at that moment 2.63 GB have been appended, which is the length at which applying waits for trimming.

The first run of the old commit broke `NothingLost`. Its details were not kept either, so it was unknown whether that was a loss. [It was the checker's count of bytes](bugs/920-a-false-loss-from-one-byte.md), as far as can be told.

| run | p50, p99, p99.9 in ms | worst site's p99; gap | unanswered | cores (busiest) | µs an append | MiB | bytes a byte | withheld, core-s | broken |
|---|---|---|--:|---|--:|--:|--:|--:|---|
| before 1 | 375, ∞, ∞ | ∞; 652 | 154,106 | 2.37 (2.74) | 48.6 | 928 | 8.70 | 6.8 | `NothingLost`, `Progress` |
| after 1 | 266, 555, 1,247 | 961; 518 | 0 | 1.69 (2.10) | 33.9 | 854 | 7.74 | 1.0 | `NoCrash` |
| before 2 | 319, 18,607, ∞ | ∞; 540 | 56,006 | 2.36 (2.72) | 47.6 | 924 | 8.26 | 11.7 | `Progress` |
| after 2 | 274, 643, 1,864 | 1,505; 448 | 0 | 1.86 (2.37) | 37.2 | 854 | 7.68 | 3.5 | `NoCrash` |
| before 3 | 315, ∞, ∞ | ∞; 557 | 89,103 | 2.36 (2.63) | 48.0 | 901 | 7.72 | 5.9 | `Progress` |
| after 3 | 266, 455, 900 | 799; 238 | 0 | 1.68 (2.08) | 33.6 | 893 | 7.68 | 1.1 | `NoCrash` |

| µs an append, in each run | before | after |
|---|---|---|
| `service`; after, with `door` and `streams` | 16.8, 16.2, 16.2 | 11.1, 12.4, 11.1 |
| `replica` and `transport`; after, `core` | 15.3, 15.8, 15.8 | 10.8, 11.8, 10.8 |
| `apply` | 6.7, 7.0, 7.1 | 4.5, 4.8, 4.5 |
| `maintain` | 3.4, 3.6, 3.6 | 3.4, 3.8, 3.3 |
| `checkpoint` | 2.8, 2.1, 2.2 | 1.4, 1.5, 1.4 |
| `wal` | 2.8, 2.0, 2.0 | 1.9, 2.0, 1.9 |
| The lab, in cores | 8.7, 8.5, 8.6 | 7.8, 8.5, 7.8 |

`maintain` did not gain here, although it did [in the store alone](applying-in-pages.md).

## What is left

| | target | after |
|---|---|---|
| p99; in the worst run | 335; 450 ms | 455 to 643 |
| p99.9 | 750 ms | 900 to 1,864 |
| Unanswered | none | none |
| The worst site's p99; its gap | 450; 500 ms | 799 to 1,505; 238 to 518 |
| A replica's cores | 0.7 | 1.7 to 1.9 |
| Bytes between replicas for a byte of values | 7.2 | 7.7 |
| Memory | under 1 GiB | 854 to 893 MiB |

These runs say nothing of `weather`, `sustained`, saturation, idling or the comparison with etcd.

## Why `sjc` exited

One more run kept its log: "the disk failed (Too many open files)". The other replicas then held about 550 descriptors each, of 20,000. The lab, which serves that replica's disk through FUSE, held 11,700 with six
replicas left. [It was the lab's own limit](bugs/921-the-lab-ran-out-of-files.md). The "after" rows above are therefore of six replicas from second 49 on, of which one was paused until second 50.

## Eight of the simulator's tests fail

All were traced later: see [the player's six](marginal-tests.md), [551](bugs/551-a-restored-machine-took-its-witness-for-a-clone.md) and [552](bugs/552-a-stream-kept-a-disk-low.md).

After the site's saving was switched off, the ceiling was limited to starved processes and the slower heartbeats were reverted, 152 of the tests of the player and the seeds passed and these failed. A few had not ended. None is traced.
The first two had passed on earlier commits, so those changes of history have probably exposed older bugs. No test's limit or seed was changed.

| test | how it fails |
|---|---|
| `machines_that_are_restored_from_images_lose_nothing_if_the_wait_is_endless` | Seed 6006: a replica raises a false alert of a fork |
| `three_small_full_disks_recover_in_every_history` | History 235: writes do not resume |
| `large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed` | An append waits 298 ms |
| `commits_go_on_through_spikes_of_delay_on_wires_that_are_half_full` | Probably the one that reports a gap of 4.6 s |
| `a_bare_majority_commits_at_once_however_far_its_replicas_lag` | It is an expected failure. Not read. |
| `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls` | Not read |
| `a_replica_with_thin_links_delays_the_others_only_a_little` | Not read |
| `lost_messages_are_made_up_for` | Not read |
