# A request from before the upgrade could be seen in part (open for subscribers)

[Format 6](../store-format-6.md#batches-whose-ends-are-unknown) has since moved the marking to `store/migrate`, and cured the two wrong answers that are called open below. Subscribers are still refused in a long unmarked log.

**How it showed.** Entries that `4bda1e4` wrote have [no marks](w2-half-a-batch.md). A follower's folder from then may stand within a batch, and so may each page of the old entries that it still lacks.

**Fix, for followers.** A follower's note goes to version 2. With an older one it answers nothing until it has passed a barrier, like a new follower. That barrier lies beyond every unmarked entry.
`a_copy_from_before_requests_were_marked_is_not_read_until_it_has_caught_up` failed before.

**Cost.** An upgraded follower needs a source, and room to catch up, once before it serves again.

**Fix, for replicas.** The old format has more evidence than we first thought. At its first start, or when it restores an old backup, a replica marks the old log from it (`store/upkeep/old_requests.rs`).

| evidence | what it shows |
|---|---|
| The outcomes of the last 1.4 million requests | Each has the position where its request begins. |
| Epochs, and the log's end | Each is the border of a slot. |
| Two neighbours that are charged to different services | A request has one author. |
| The ends of segments | Nothing: a long checkpoint, or a fetch from a peer, cuts them anywhere. |
| Times, and slots' numbers | The store kept none. The WAL has only the last seconds, which are applied anew. |

What lies between two known starts is marked as one request, if a batch could be that large. Joining several shows none in part. Segments are replaced one at a time, and a note lets a start after a crash go on.

**Tests.** `a_batch_from_before_requests_were_marked_is_restored_whole` reads a real backup of `4bda1e4`. A real data folder with 300 batches of 700 entries was upgraded by hand, and no read ended within one.
`old_requests_are_marked_exactly_by_their_outcomes_though_the_marking_is_cut_short` and `old_requests_whose_outcomes_are_forgotten_are_joined` have the crashes and the joining. `old_requests_of_two_services_are_told_apart_without_their_outcomes` has the third kind of evidence.

**Cost.** That one start reads the whole log, and rewrites each segment that has a batch. It took 1.7 s for 220 MB of batches, in one run of a debug build on a busy host. Without room for a copy of one segment, the rest is left to the next start.

**Fix, for what cannot be marked.** One batch and separate appends left the same bytes, so no exact marks exist in a stretch without a known start. One that is larger than any batch (4 MiB, with 128 bytes for each entry) is
not joined on the disk, where it would keep the log from being trimmed. Nor is a follower's own old log, or what a full disk has left. Instead the manifest says how far the log is unmarked, and backups and transfers pass that on.

- A read gives every such entry as `continued`, so it never claims an end that it does not know. All of them can still be read by their positions.
- A subscriber or follower gets them as one request if no more than a batch is left, and otherwise `TRIMMED`, so that it takes a snapshot.
- Where the log is trimmed within them, `TRIMMED` and a read from the oldest position point to the first entry that is kept. They pass on to the first whole request only if all before it could be the rest of one batch.

`a_long_stretch_of_forgotten_requests_from_before_the_upgrade_is_read_whole` and four tests beside it failed before: a full disk, a follower, a backup and a peer, and a log that begins within a request.

**Cost.** The manifest goes to version 5. Until retention has trimmed the unmarked entries, a subscriber that is more than a batch before their end needs a snapshot.
At a follower that is all of its log from before the upgrade. A replica reads its log at each start until it has had room to mark it.

**What is open.** A store that a build from `f0e09e4` to `9ee8435` has upgraded does not say where its old entries end. It holds the same bytes as one that such a build began, and in which each of those entries was a request.
So the only cure is to treat both as unmarked, and send the subscribers of every such cluster to a snapshot, though nothing is wrong with most. We judged that worse, and did not build it. It ends when retention has trimmed them.
`a_log_that_an_earlier_upgrade_has_left_undelimited_is_read_whole` is expected to fail. A follower that is upgraded before its sources takes their unmarked entries for whole requests too, so keep to [the order](../../journal/upgrading-to-0.1.0.md).

**Attacked.** Three real replicas of `4bda1e4`, one of them far behind, held 200,000 entries in batches of 1 to 1,000. Each was killed six or seven times while it marked them. Then they, a replica that had lost its store
and a new follower all had exactly the entries and the ends that were sent. `no_power_loss_or_full_disk_during_the_marking_changes_an_entry` adds four kinds of fault at each step.
One hole: each start rewrote the segments that an earlier one had done, so a supervisor that always killed it after the same time did so for ever. Those are now passed over, though the log is still read each time.
`the_marking_ends_though_every_start_is_killed_after_the_same_work` failed before. By reading: the checksums that replicas compare do not cover marks, so marking differently is no fork.

**Attacked, for what cannot be marked.** Three real replicas and three followers of `4bda1e4` (one chained, with a prefix) took 2.04 million entries, 367 MB: four streams of single appends, and 135 batches of up to 1,000. Two replicas and a follower had trimmed.
After the upgrade, the log was read at those, at a rejoined replica and at restores of an old and a new backup, and subscribed to at replicas and followers, with and without a prefix. No request ended early anywhere. But there was **a new wrong answer**:
where the log was trimmed, a read from the oldest position passed over all unmarked entries without a word, and `TRIMMED` named the same place as the first that is kept. That hid 553,669 of 1,829,805 entries at a replica, and all 638,248 old ones at the follower.

It now passes over fewer than 1,000, and only if they reach to a known start: `a_read_from_the_oldest_position_passes_over_no_more_than_the_rest_of_a_batch` failed before, and the same folders then gave every entry. Two things stay open, each with a test that is expected to fail:

- A longer unmarked log may begin with the rest of one request. At a replica that takes a segment which a transfer has cut, since others end at checkpoints. `a_long_old_log_that_was_trimmed_within_a_request_is_not_read_from_there`
- Subscribers are told `TRIMMED` of entries that are retained, even where the log begins at 1: here before position 767,867 at a replica, and anywhere but in the last 4 MiB of a follower's old log. So a new follower got a snapshot and no log.
  That is an error and no silent gap, and the alternative is half a request. `a_subscriber_can_begin_anywhere_in_a_long_old_log`

`a_marking_that_is_tried_again_on_a_log_with_a_hole_shows_no_request_in_part` found nothing. The upgrade was not tried on a real disk that was too full to mark.

**Attacked.** Where a read from the oldest position begins (`Store::oldest_from`) was only read. It never goes back, passes over fewer entries than one batch may have, and changes nothing in a log
without unmarked entries. A short unmarked stretch and a long request after it can together reach that limit, and the read then begins within a request, as the known issues say.
