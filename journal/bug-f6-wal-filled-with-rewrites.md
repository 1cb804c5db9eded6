# F6: The WAL fills with rewrites (open)

**How it showed.** In seed 77028160 one WAL held 1.9 MB where its peers' held 0.2, and the bare majority that needed it stuck.

**Cause.** A batch behind a gap is written again whenever the WAL is trimmed, although an older record keeps its last copy there.

**Test.** `a_batch_behind_a_gap_is_not_written_again_while_an_older_record_must_stay`, expected to fail.
