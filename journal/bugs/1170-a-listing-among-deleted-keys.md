# 1170: A listing among deleted keys cost fifty times what it returned

- **Found by** the first run of `cargo xtask scale deleted`. A thousand keys, with 299 deleted after each, took 6.1 s to list at first and 583 ms from then on. With none deleted they took 12 ms. The cores were busy.
- **Cause.** [613](613-emptied-prefix-stays-slow.md) was tested with one emptied range, in files. A reader stopped after every 128 deleted keys to look for a jump, whether or not there was one. Each new start copied a whole page's
  worth of keys from the memtables, up to 16,384, and searched every run again. A count jumped only between its steps of 2,048 keys. And where such a step had ended inside a gap, the gap's first part was never remembered.
- **Fix.** A reader looks for a jump after 4 deleted keys and then after every 128, and stops only if there is one. After a jump it copies 16 keys, and twice as many each time that it needs more. Counts jump as listings do. A jump that
  came late widens its range.
- **What stays.** The first read of a range after its deletes, or after a restart, walks them once. Gaps of under 256 keys are always walked.
- **Test.** `keys_that_are_left_among_deleted_ones_each_cost_one_search_after_the_first_read` counts the reads of the index. Nothing counts the copies from the memtables: `scale deleted` shows those as time.

Afterwards, on four quiet cores, once each:

| keys, of which 1,000 are left | first listing | later ones | after a restart | with none deleted |
|--:|--:|--:|--:|--:|
| 300,000 | 151 ms | 14.5 ms | 174 ms | 2.6 ms |
| 5 million | 728 ms | 10.4 ms | 696 ms | 3.0 ms |

So a later read costs about 10 µs for each key that it returns, however many were deleted, and the first 0.14 µs for each deleted key. Curing the first would take a mark on index nodes that hold only deletes, which is a new format.
