# 4024: A longest key could not be rolled back

**Fixed.** **Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** `rollback KEY` of 4,089 to 4,096 bytes was refused for the size of a range's bound.

**Cause.** Both planners read the range `KEY/.object/`, which is 9 bytes longer.

**Fix.** `ObjectPart::objects_cut_by` leaves out a key that is too long to have parts. It costs nothing.

**Test.** `a_dry_run_counts_the_keys_that_the_rollback_changes`.
