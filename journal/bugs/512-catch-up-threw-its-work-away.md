# 512: A catch-up threw its work away

**Open.** Partly fixed. **Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** With a purge every five seconds, 320 MB arrived for a state of 40, and the replica never served. Once a source had
trimmed past the catch-up's head, the copy stood still on a full link.

| cause | fix |
|---|---|
| A purge after the head had erased a value in the tail, and all was dropped. | The tail is fetched to its end and kept, and another round moves the head past the purge. The new rows must show that purge, or the tail came from a clone and is fetched again. |
| Each reply named the history up to the source's first position, which kept rising. Two replies that lengthen one history differently cannot both be taken. | While the source can read the keys as of the head, a reply names only that head. The source keeps it readable from when it names it. |
| The same, at a source that has given up that head. | After 16 such replies the catch-up takes a new head, and keeps what is staged. |
| A new source that was slightly behind refused 64 times, and all was dropped. | The count starts again whenever that source's log has grown. |

Keeping only the staged keys after a purge was rejected. The tail can be as large as they are, and regular purges always meet its
end.

**What is left.** If every head has a live value that is purged sooner than one short round takes, no round is exact. A source
on a low disk keeps no head readable, so replies from it can still be wasted. A source of 0.2.0 gets only the third cure.

Seed 21 of `catch_ups_converge_under_full_load_with_a_kibibyte_retained` had a catch-up that never ended, with the fix for 103 and
without this one. It passed afterwards, but other changes had come between, and we did not trace it.

**Cost.** One more round for a purge that meets the tail, and one more loading of the rows. No message changes.

**Tests.** `purges_that_keep_meeting_the_tail_cost_a_catch_up_none_of_its_work`,
`a_round_goes_on_after_its_source_has_trimmed_past_its_head` and `a_catch_up_keeps_what_it_has_while_its_new_source_gains_on_its_head`
failed before. `a_value_that_only_a_copy_of_the_cluster_has_purged_is_not_erased` guards what the old rule gave.

What is left has two expected failures: `a_catch_up_ends_although_every_head_has_a_value_that_is_purged_within_a_round`, and `a_round_wastes_little_although_its_sources_disk_is_low`,
in which 671 KB arrive for about 64. Neither cure was built. The source would have to put off erasing a purged value, or keep old values on a disk that deletes must free.

## Why 0.4.0 has no cure

Both expected failures still fail as described. The rows and the entries come in separate requests, so a purge between them erases a value that the head needs.

| option, all on paper | verdict |
|---|---|
| The source puts off erasing the value | It breaks the promise of a purge, for as long as any peer asks. |
| The receiver takes the head with the value erased | A slot between the head and the purge may compare that value, and would get another outcome than at the peers. |
| The last round's rows, entries and tail come in one reply, made at one instant | It would end the stall, if one reply can hold what a round trip writes. It is a new message and a second way to end a catch-up, for a load that purges live values several times a second without a pause. |
| For the low disk: take two replies that lengthen the history within one epoch | It would save most of the waste, but loosens the guard against clones to save only bytes. The test, which has an epoch for each entry, would still fail. |

## In 0.5.0 purges are carried out together

The first option above need not break the promise. Erasing may take 10 s, and only a pass that *begins* during a round spoils it. So while a catch-up holds an earlier head, passes begin at least five
checkpoints apart, and a shorter round fits between two. A lone purge waits for nothing.

**Cost.** During a catch-up, a purge that follows another is erased up to 5 s later. Under heavy load checkpoints come several times a second, and the gap is that much shorter.

**Tests.** `a_short_round_fits_between_the_erasures_although_each_checkpoint_purges_a_live_value` and `a_catch_up_that_never_ends_puts_off_no_purge_for_more_than_five_checkpoints`.

## What a user still meets

- **From a source whose disk is low, a catch-up can fetch the same ten times over.** `a_round_wastes_little_although_its_sources_disk_is_low`
- With purges of live values in every second, a catch-up still needs one round that is shorter than five checkpoints. It keeps what it has fetched.
  `a_catch_up_ends_although_every_head_has_a_value_that_is_purged_within_a_round`
