# A majority whose stores are all behind is slow to answer again

**How it showed.** [The check of the promises](../independent-check-runs.md) saw nothing acknowledged for 18 and for 11.5 s. In the second, three of the sound four were copying the state slowly, the fourth was behind, and
the only current store was paused. The player was given that shape: three copy over links of 1 Mbit/s, and the fourth has missed 7 s of 30 appends a second.

| `history_bytes` | the longest wait, once the current stores are paused |
|---|---|
| 0 | 12 s, until the faults ended |
| 0, with [shelves](m3-copying-voter.md) switched off | 2 s |
| 1 MB | 2 s |
| 100 MB | 3 s |

Those runs came before a copy gave way to the lanes. After that the first took 8.3 to 10 s.

**Cause, in part.** An append is answered only once a store has applied it, and the fourth can get the missing slots only from the three that copy. With a short history those have them on many small
shelves, and read one back only when the fourth has come to it. It applied about 12 slots a second, which is no faster than they had been decided. Its own links to the three were offered up to four times their rate meanwhile, by their copies and by repairs.

The stalls on real processes came before there were shelves, and before [the fix of the requests for batches](lagging-majority-waits-for-a-crawler.md). So this is their shape, and need not be their cause.

**Fix.** With the shelf that a peer is at, a replica reads the next one back too, if the two together are no larger than one of the usual size. The peer's requests then no longer run into batches that are out of memory at the end of each shelf.

**Tests.** `a_majority_soon_answers_when_three_copy_the_state_and_the_fourth_has_missed_some_seconds` failed before, and now takes under 3 s. With the fourth away for twice as long, the wait fell from 6.3 to 3.6 s. Reading two or three ahead
gained little more. `a_small_spilled_range_is_read_back_before_a_peer_comes_to_it` has the rule.

**Cost.** A few more reads of the WAL. The most that shelves can take in memory is the same. The first stalls on real processes were not played again, and may have had another cause.

**Attacked.** A later stall of this shape, 11.4 s in the world `crashes` with seed 63009, did not recur in [one run](../independent-check-runs.md) of that seed. The sweeps under [the chain of laggers](chain-of-laggers.md) cover
reading ahead too, with the witness looking in the WAL. Its memory was not measured.
