# A start in a crowded pool trimmed acknowledged entries

**How it showed.** By reading the fix of [L4](l4-low-disk-trimmed-the-log.md), and then on a tmpfs that was remounted smaller. On ZFS a file system's size is its own files
plus what is free in the pool. A replica that started while others had borrowed that space fixed a lower retention, and trimmed its log for good.

**Cause.** The size was taken to be independent of other programs.

**Fix.** The retention is fitted to the largest size that any start has seen. An empty file in the data folder bears that in its name. It lies outside the store,
so that it outlasts a discard. A disk that has really shrunk then refuses values, and the log says what to do.

**Not chosen.** Telling ZFS by its type misses it behind NFS or FUSE. Keeping just what the log holds at start would fix the retention at that figure, however short the log is.

**Test.** `a_start_while_the_file_system_says_that_it_is_smaller_costs_no_entry`. It was not run on ZFS itself.

**Cost.** After a move to a file system that is too small for the retention, an operator must lower it or remove that file. A folder's first start cannot tell a crowded pool from
a small disk. It warns, and the next start with more room raises the figure.

**Attacked.** By reading alone: a crash or a full disk can only leave the earlier figure or none, and a follower's store does not take the file for a leftover. Nothing was found beyond the cost above.
