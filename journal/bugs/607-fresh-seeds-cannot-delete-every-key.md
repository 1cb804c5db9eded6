# 607: Some fresh seeds cannot delete every key

**Found by** our own sweep of the simulator, from seed 330987556823 on, at `697aba6c`.

| seed | how it fails | at `d41f27fe` | at `f339e5a5` |
|---|---|---|---|
| 330987558017 | "stuck before every key is deleted" | passes | passes |
| 330987558039 | the same | fails | passes |
| 330987558081 | the same | no result in 25 s | passes |
| 330987557143 | "nobody submitted this command" | fails | fails |

330987558400, 330987558413, 330987558499, 330987558508, 330987558533 stalled in the same way. The sweep was stopped after some 1,700 seeds.

## The stalls

**Cause.** The claims of [605](605-a-delete-that-fits-waits.md). A batch of deletes that exceeds its lane's share used to get `DISK_FULL`, and now waited for a claim. The cluster grants about two a second, to
its lowest member first, and nothing bounded how many waited. All eight seeds showed over a thousand `BUSY` a second and a few answers. In the six that we replayed to their end, the keys were all or nearly all gone, and the connected disks had room.

**Fix.** Once 128 attempts have waited for one claim, further batches are judged by their lane's share, as in release 0.2.0. We kept the claims, since a single large delete has no other way.

With that, 999 of the 1,000 seeds from 330987558000 passed. Seed 330987558804 was stuck behind a large slot, which a small disk of the bare majority could not pay for. That showed two more faults:

- A claim went by the best majority's space. It must now fit the voter with the least, as [values under way](602-credit-of-a-dead-disk.md) must.
- The stuck store began a catch-up every 6 s, and gave it up at once. The timeout for a slot that is at hand was as of the last tick of the consensus, before the store counted as stuck, and a busy replica takes turns between those ticks.
  The timeout now counts only while the store can take the slot.

**Cost.** A large batch that would fit can get `DISK_FULL` behind many others, or beside one crowded voter.

**Tests.** Each fails without its fix: `a_flood_of_large_batches_of_deletes_is_answered_and_starves_no_other_replica`, `no_batch_is_granted_space_that_only_a_dead_disk_has`
and `a_needed_store_that_cannot_pay_for_a_slot_gets_past_it_by_a_catch_up`.
With all three, the 1,000 fresh seeds with small disks from 552300008000 passed.

## The unknown command

In seed 330987557143, a check of safety found a command in the log that it does not know. That was a fault of the product, and is [bug 140](140-a-clone-with-more-votes-passed.md).

## Still open: those refusals

**Found by** a second reader (a model). The manual of 0.2.0 gives `DISK_FULL` to a batch only after 20 to 40 s without space (R6), and says that a minority of low disks stops no append (R10).

The fix added no refusal to that release. Its `Credit::judge` refused every batch over a lane's share at once, and ours has the same condition, but only for a batch that may not claim. So this is what is left of 605.

**Why it stays.** The two ways to take such a batch are the two states before this fix, which the first two tests above show failing. A queue without a bound starves other replicas' deletes. A batch that fits only the best majority
stops all deletes if one of those dies, since a command cannot leave its lane. Both are worse than a refusal that smaller batches get around. Granting claims in turns might cure the first. That changes what replicas agree on, and was not tried.

`a_large_batch_of_deletes_need_fit_only_a_majority` and `a_large_batch_of_deletes_waits_behind_any_number_of_others` are expected to fail.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
