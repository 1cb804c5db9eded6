# 710: The scrub never ended a pass under load

**Found by** an independent tester (a model), on real processes of 0.2.0.

**How it showed.** At 4 MB/s of writes, a flipped bit in a cold file was not found until the load stopped.

**Cause.** A pass went through the files by number, at 2 MB/s, and new ones came faster.

**Fix.** A pass ends with the file that was newest when it began. Followers run the same scrub.

**Cost.** A file that is written during a pass waits for the next.

**Test.** `a_scrub_ends_its_pass_although_files_come_faster_than_it_reads` failed before.
