# T0 (b): A test took a proven fork for a failure

**How it showed.** In about one run of twenty, `a_store_that_nobody_can_check_is_set_aside_and_copied_again` waited in vain for a replica
that had exited with 65, "by slot 5 it differs".

**Cause.** The test was wrong. It took its store from a staging copy that had run and written nothing. Such a copy still decides a few empty
slots as it starts and stops, and timing decides how many. We printed the peers' judgement in six failed runs. In none did they have the checksum. In
all, the copy had reached the slot of the original's first write (slots 5, 6 and 8 against 5, 5 and 7), so the lineage proved that the logs differ.
Exit 65 is then the right answer.

**Fix.** The test now takes the replica's own store, left behind by the others. That always fits the lineage, so the one outcome that it
expects is the only right one. The old steps live on in `the_store_of_a_staging_copy_that_wrote_nothing_is_never_used_without_its_wal`,
which allows the two safe outcomes and checks each. The system is unchanged.
