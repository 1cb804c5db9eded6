# M16: A silent member was removed while its log was needed

**How it showed.** Found by reading. Of four members, two were still fetching the older log. The removal of a third was refused, and accepted after a cut of 5 s. The old entries were then on one disk.

**Cause.** A dead member must be removable, so the check spared only a member that somebody heard. A short silence passed for death.

**Fix.** The same check now holds however long the member has been silent. Its error says to bring the member back, or to add `--lost` if the disk is gone. That word counts only for a member that nobody hears.
A dead member whose log is not needed goes as before, with no flag.

**Test.** `a_member_whose_log_is_needed_stays_through_any_silence_until_it_is_called_lost` failed before, and `a_dead_member_whose_log_is_needed_goes_only_once_it_is_called_lost` plays it on real processes. The seeds now excuse entries that left with a member only after `--lost`, and no longer whenever it was unheard.

**Cost.** If a majority of those that stay are down or fetching, the removal of a dead member takes a second command. `ChangeMembersRequest` has a new field.

**Attacked.** By reading only, and nothing was found. Without `--lost`, a removal passes only if every majority of those that stay has a heard, whole store whose report is from after the last change. Two removals cannot pass on one check,
since each names the version that it changes. `replace` makes the same check, and its newcomer counts for nothing. The scripts of the audit and the lab replace dead members without `--lost`, so they would notice if that were refused without need.
