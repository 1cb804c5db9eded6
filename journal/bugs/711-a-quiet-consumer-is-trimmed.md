# 711: A consumer of a quiet prefix is trimmed (open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** `stream consume` had processed every entry, and ran on while other traffic trimmed the log. After a
restart it failed with `TRIMMED`.

**Cause.** In all three libraries, a consumer saves only the position after its last entry, and ignores the progress that
heartbeats report.

**No fix was built.** Saving progress while waiting was considered. But a wait may be cancelled, and a save that is then in
doubt moves the key, so that the next commit fails as if a rival had committed. Returning empty batches would break programs
that follow the manual, whose example reads the first entry. A cure must keep the save's request ID, and settle it before the
next commit.

**Test.** `a_consumer_of_a_quiet_prefix_can_restart_after_the_log_is_trimmed` is expected to fail in all three languages.
