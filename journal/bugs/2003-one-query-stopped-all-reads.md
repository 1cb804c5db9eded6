# 2003: One query made its replica refuse all reads

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** A query as of an early position had 1,000 comparisons of a range with 600,000 later keys. From 10 s on, its replica answered every read with "waiting for its disk" and failed `/readyz`, for two minutes after the caller had gone.

**Causes.** All comparisons were made in one read of the store, and only keys that exist count against the allowance. And any read that had taken 10 s counted as a hung disk.

**Fix.**

- Comparisons go in turns of 20 ms, and end with their caller. The state's evaluation cannot be paused, and is the same code that applying runs. So each turn begins it again, and answers from memory what it has asked before. The allowance bounds those answers, and the caller is charged for them.
- The watch for a hung disk times each read of a file, and each wait for applying, which reads files too. It no longer times a whole read.

Charging the passed keys to the allowance would have been shorter. But it refuses a sound query for what others wrote later, and leaves value comparisons on a slow disk in one turn.

**Cost.** Each read of a file on a store thread takes two uncontended locks twice. Reads that are served in place, and appends, take none.

**Tests.** `keys_that_were_written_later_are_passed_a_few_in_each_turn`, `the_turns_change_no_verdict`, `a_read_is_an_obstacle_only_while_it_hangs_on_the_disk` and `only_the_reads_of_files_are_watched`. Two older tests of a hung read blocked in the read's own code, and now block in the disk. [The survey](../bounded-turns.md) lists the other loops.
