# 3004: A `set-retention` that was called off trimmed the log

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** `set-retention 1MiB --accept-data-loss` timed out at a replica that was cut off, with exit code 1. `set-retention 2GB` elsewhere succeeded. When the link healed the retention was 1 MiB, and entries from after both were trimmed.

**Cause.** Setting the value in force wrote nothing, so the count of changes that guards the waiting command stayed.

**Fix.** Every such command writes a change, also one that is refused. From version 5 on a change also lapses by the log's time, so one that passed its check while the log was short cannot trim a long one. A command without an answer exits with 6. `raise-version` and `quota` had the same faults, and [got the same rule](../late-commands.md).

**Cost.** One more slot for a command that changes nothing. At version 4 a change does not lapse, and a refusal voids nothing while the cluster has no retention yet.

**Tests.** `a_later_command_voids_a_change_of_the_retention_wherever_it_waits`, `a_retention_that_has_waited_is_not_set_on_a_check_from_before_later_writes`, `a_later_command_voids_a_raise_wherever_it_waits`, `a_late_setting_of_the_compaction_does_not_undo_a_later_one` and `a_command_without_an_answer_has_an_unknown_outcome`.
