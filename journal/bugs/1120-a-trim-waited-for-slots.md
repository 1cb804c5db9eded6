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

| `saturated-even --duration 45` | before | after |
|---|--:|--:|
| Appends a second | 81,706 | **134,615** |
| In the worst second, and in the best | 12,830; 149,228 | 117,513; 152,310 |
| p50 and p99, ms | 428; 3,645 | 364; 614 |
| A replica's cores, and its µs for an append | 2.38; 29.1 | 2.61; 19.4 |
| A replica's peak memory, MiB | 922 | 654 |
| Core-seconds that the host withheld | 15 | 148 |

Each is one run of a `sim` build on 32 cores, with the data on tmpfs. They did not alternate, the first was its machine's first run, and the second has the other commits of that hour, among them cheaper lookups for applying.
Afterwards no replica copied the state. Of the 19.4 µs, `core` has 5.7, `apply` 4.4, `maintain` 4.3, `checkpoint` 1.7 and `wal` 1.4. **The target of 120,000 is met, but not on two cores,** which by that cost would carry 103,000.

**What is left.** Nothing slows a saturated cluster down to its slower stores, since two peers' outcomes answer an append. We made every store the limit with a sleep of 55 to 70 µs for each command, and kept a history of 12 MB.
Over 60 s the cluster held 12,000 appends a second, and never fell below 7,900. But its four slower replicas kept falling behind and copying the state, one of them three times, and the p99 was 1.5 s. A cure would have
admission follow a majority's stores, which would also let a few slow disks slow everyone. It was not built.

**Tests.** `in_the_middle_of_a_slot_a_trim_looks_up_and_copies_its_entries`, and the successors in `in_the_middle_of_a_slot_readers_see_the_slot_before_and_do_not_wait`.
