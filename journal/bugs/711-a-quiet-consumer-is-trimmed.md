# 711: A consumer of a quiet prefix was trimmed

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** `stream consume` had processed every entry, and ran on while other traffic trimmed the log. After a
restart it failed with `TRIMMED`.

**Cause.** In all three libraries, a consumer saved only the position after its last entry, and ignored the progress that
heartbeats report.

| option | verdict |
|---|---|
| Return empty batches, for the program to commit | Rejected. The manual's example reads the first entry. |
| Save at each heartbeat that shows progress | Rejected on paper. Each save is progress for the other consumers, so an idle log would never rest. |
| Keep a save's request ID, and settle it before the next commit | Rejected on paper. A second consumer of the key would still fail, although nobody had committed. |
| **Save in the background, by the log's length, and let a commit accept such a move** | Chosen. |

**Fix.** While it waits, a consumer saves its progress once that is over an eighth of the retained positions. A commit that fails
its condition reads the key. If the position there has risen but passed no entry of the prefix, it tries again. That covers a rival's
save, and one of its own whose outcome it never learned. A consumer whose key is absent saves nothing, since it would restart at the
oldest entry anyway.

**Cost.** Up to two stale reads a second for each waiting consumer while the log grows, and eight writes for each turnover of the log.
Neither was timed. A consumer with the library of 0.2.0 takes another's save for a commit, and must be opened again.

**Limit.** A consumer that is stopped while the log turns over still gets `TRIMMED` on a plain prefix, since nobody knows what was
dropped. A stream knows.

**Tests**, in three languages. `a_consumer_of_a_quiet_prefix_can_restart_after_the_log_is_trimmed` was an expected failure. It now
waits for the save, where it slept for 3 s. `a_position_that_was_moved_on_fails_no_commit_and_repeats_none` is new.
