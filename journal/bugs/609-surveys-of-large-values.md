# 609: A nearly full disk hardly freed deleted large values

**Found by** an independent tester (a model), on repairs and low disks, with real processes. Release 0.2.0 has it too.

**How it showed.** 400 values of 1 MB were deleted from a low disk. After 45 s, 19 MB were free, and the replica had read 264 GB.

**Cause.** A low disk takes 256 samples of each segment to find garbage, and each sample read a whole entry, the same few again and again. Each move of the log made it forget its surveys, and begin again with the oldest segment.

**Fix.** An entry is read once for all samples that fall in it, and a survey begins after the last find.

**Cost.** None. While the log of a low disk moves, maintenance still surveys all the time.

**Test.** `a_nearly_full_disk_frees_large_values_with_few_reads_while_the_log_moves` read 8,000 segments' worth before, against a limit of 200. The tester's script now frees 391 MB in 2 s.
