# 708: Transactions were forgotten early

**Found by** an independent tester (a model), on real processes. A retry got `ID_TOO_OLD` after 460,000 transactions, where 1,400,000 outcomes are promised.

**Cause.** An outcome was weighed by its size when decoded, although it is kept encoded. Each page of 64 also counted for 8 more.

**Fix.** From cluster version 3 on, a small outcome of any kind counts once, and a full page nothing more. The raise weighs the table afresh, and so does each start, so no row changes.

**Cost.** A table of transactions holds over three times as many, and one of plain appends an eighth more. The memory was not measured.

**What is left.** A large outcome counts as several. That is a known issue, and `a_large_outcome_counts_once` is expected to fail.
No cure fits a replica's memory: a failed append names up to 1,000 positions, and 1,400,000 of those take gigabytes however they are encoded.
Dropping the details of large outcomes first would spare the small ones. On paper, that needs either a second table as large as the first, for which the bound on memory has no room, or it forgets large outcomes sooner than now. It was not built.

**Test.** `a_small_outcome_of_any_kind_counts_once_even_if_it_is_from_before_the_raise`.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
