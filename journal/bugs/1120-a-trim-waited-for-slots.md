# 1120: A busy store trimmed only once it had stopped applying

**Found by** the first run of `saturated-even`: seven replicas, callers that batch, and 2 million keys that are all equally likely.

**How it showed.** The cluster held about 130,000 appends a second until its logs were full. Then the rate swung between 13,000 and 110,000, with a p99 of 3.6 s. Replicas fell behind, read their
WALs back and served each other's catch-ups. No append went unanswered, and no answer was wrong.

**Cause.** A trim knows from bitmaps which entries are live, except for deletes and for the puts that were superseded around the compaction point. It looks those up in the index, some hundreds
for a segment, and each lookup took the lock that applying holds for a whole slot. A busy store is nearly always in a slot, so the trim got a few lookups for each. The log outgrew its bound, applying
stopped, and only then did the trim advance. Each sample of a compacted segment took the same lock, and so did the source of a catch-up.

**How we knew.** The store alone (`examples/measure.rs`) stalled for a third of the time, while `maintain` was only half busy. We sampled the stacks at which it went to sleep
(`perf record -e context-switches`), and 93% were in that lookup. Profiles of processor time had shown it as 8%. [An earlier entry](../applying-in-pages.md#the-roofline-and-what-is-left) had
therefore guessed that `maintain` was full, and needed a second thread.

**Fix.** Those lookups use the lock that reads use, which applying takes for one entry at a time. A lookup names a position, so it does not see half a slot. The bitmaps are reached without either lock.

| the store alone, 7 million even writes of 1 KB, 2 GB retained, tmpfs | before | after |
|---|--:|--:|
| Thousands of writes a second, in each tenth once it trims | 201, 221, 167, 227, 127, 122, 179 | 212, 213, 212, 228, 230, 235, 245 |
| The longest stall, ms | 701 | 7 |
| `maintain` is busy for | 44 to 56% | 65 to 81% |

Those are single runs of `sim` builds on five cores of a busy host, and the results' hash was the same.

**Tests.** `in_the_middle_of_a_slot_a_trim_looks_up_and_copies_its_entries`, and the successors in `in_the_middle_of_a_slot_readers_see_the_slot_before_and_do_not_wait`.
