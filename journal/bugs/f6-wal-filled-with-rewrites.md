# F6: The WAL filled with rewrites

**How it showed.** In seed 77028160 one WAL held 1.9 MB where its peers' held 0.2, and the bare majority that needed it stuck.

**Cause.** A batch behind a gap was written again at any trim once enough had been written after it, although an older record kept its last copy in the WAL. The copies counted as
written too, so a few such batches made each other due at every trim.

**Fix.** A batch is written again, or dropped, only if it is older than every record that must stay. So the trim that adds a copy also releases the last one.

Registers are still written again whatever else stays. They cannot feed on themselves, since a rewrite waits for twice its size in other records.

**Test.** `a_batch_behind_a_gap_is_not_written_again_while_an_older_record_must_stay`. Two batches of 10 KB took 401 KB of the WAL before.

**Cost.** One more pass over the batches in memory at each trim.

**Attacked.** By reading, and with the 600 seeds of [F3](f3-two-old-stores.md). Nothing broke. The WAL is still released only below every batch that is left, and only a batch that no vote names is dropped.
A batch that is passed over has an older record that stays, and is due at the first trim after that has gone.
