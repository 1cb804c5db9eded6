# The edge and its bytes, line by line

Each of these aims was checked on the frozen code of 0.4.0. The runs are single ones, on four cores of a host with a load average of over 300, so only their counts mean much.

| aim | verdict | where it was seen |
|---|---|---|
| The last of 240 followers within 1 s at p99 | **Missed:** 1.6 to 1.7 s | [At full size](leaving-a-late-source.md) |
| Each byte enters a site once | Holds if the site's followers have a hub there | Below |
| 2,000 subscribers take a snapshot at once, on four cores | Holds | 2,000 connections over HTTP, with 500 different prefixes, each got all of its 800 kB within 6.8 s. The replica peaked at 165 MiB, and shared the cores with them. `watchers_that_all_start_from_a_snapshot_at_once_wait_their_turn` does it over gRPC. |
| Feeds take half the bytes | Holds for JSON: a third | Below, and `a_follower_that_takes_packs_gets_the_same_log_and_snapshot_in_under_half_of_the_bytes`. Kubernetes' objects were [measured earlier](compression.md), and not again. |
| So do copies and backups | By test, from cluster version 4 | `copies_and_backups_of_configuration_shrink_by_over_half_once_no_member_can_be_of_an_earlier_release` |
| A page is compressed once for all readers | By test, for those that want the same entries of it | `followers_share_the_pack_of_what_they_both_want_and_random_pages_stay_as_they_are` |
| Random values cost next to nothing | By test, zstd is not called | `random_values_and_those_of_no_author_are_not_packed`. The test for randomness was 4 to 6% of a source's time in two profiles of a fill. |
| One service's bytes do not reveal another's | By test | `a_right_guess_at_another_services_value_or_key_is_no_shorter_than_a_wrong_one` for feeds, and `their_sizes_do_not_show_whether_two_services_wrote_the_same` for copies and backups |
| Compression is tried for the lanes | **Not built.** Its gain is estimated | Below |
| Followers of 0.3.0 work with new sources, and the reverse | By test | `a_cluster_of_the_last_release_and_its_followers_are_upgraded_under_load` |

## Bytes that enter a site

`weather`'s network without loss or faults, for 20 s, with values of 2.0 Mbit/s. Each site has a hub, and one more follower of all keys. The figure is all that the mean site gets across the links beside the replicas' own traffic, so it includes keys,
metadata, headers and probes.

| | Mbit/s |
|---|--:|
| No followers | 0.0 |
| The second follower may use its site's hub | **2.7** |
| It may not, so that two copies must enter | 5.0 |
| As the second row, with JSON | **0.87** |

The 14 followers opened 38 to 49 further streams in a run, its end included. Each can bring again what was in flight. We did not sort them by cause, so "once" is shown only to about a tenth.

## The lanes

The player does not compress, so we halved its values, which is a smaller saving than [zstd makes on JSON](compression.md) even one value at a time. That leaves out the cost in processor time, and also halves what subscribers and disks get. One seed, in ms:

| | the appends' p50, p99 | with half the bytes |
|---|--:|--:|
| `narrow`: each link carries two and a half lanes | 201, 364 | 195, 339 |
| `shared-uplink`: a site's own appends need 36 of its 60 Mbit/s | 207, 520 | **169, 309** |

So it would win on a shared uplink, where it would meet the missed aim of 450, and hardly on thin links. It would cost the sender about 7 µs an entry, so it should be on only while a wire is nearly full. A batch's bytes are
stored, relayed and counted as they are sent, so this is a new format with a cluster version of its own, and did not fit before the release.
