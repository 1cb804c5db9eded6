# 612: A flood of deletes once made a disk low within its bound (open)

**Found by** our last run of the case for [F7](f7-index-outgrew-the-disk.md), at `bdf540a6`, on overloaded cores.

**How it showed.** During 1.5 GB of deletes of absent keys, 21 puts got `DISK_FULL`. The folder peaked at 815 MiB, under its bound of 971.

**Not traced.** It passed in two further runs with that build, in three with `6c852e8b` and in two with 0.2.0. Those passes do not undo the failure, nor show that it is no regression. There is no test.
