# 4003: Removals gave up the entries that a small disk lacked

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Two large disks held the whole log, and a small one half of it. Both large members were removed with no flag, and the older half was gone for good.

**Cause.** A store counted as having the whole log if it had nothing left to fetch, even if it had trimmed for its own size.

**Fix.** A removal is refused if a majority of the remaining disks can hold less than a majority holds now. No flag is new: `set-retention --accept-data-loss` gives the entries up, and `--lost` is for a leaver that is gone.

**Cost.** Beside a small disk, a sound member is replaced by adding first and removing then.

**Test.** `no_voter_is_removed_while_a_majority_of_the_rest_cannot_hold_the_log`

**The first fix believed `--lost` of a member that was up** (4202, found by another independent tester). The flag now counts only for a leaver that is silent, and the same test shows it.
