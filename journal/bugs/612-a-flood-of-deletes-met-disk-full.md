# 612: A flood of deletes once made a disk low within its bound

**Found by** our last run of the case for [F7](f7-index-outgrew-the-disk.md), at `bdf540a6`, on overloaded cores.

**How it showed.** During 1.5 GB of deletes of absent keys, 21 puts got `DISK_FULL`. The folder peaked at 815 MiB, under its bound of 971.

It passed in two further runs with that build, in three with `6c852e8b` and in two with 0.2.0.

**Cause: that disk was too small for the bound and the reserve together.** It had 1.5 × the retention + 768 MiB, which is 1,483. Its reserve is 558, so it turns low once the folder and the workspace take 925, which is less than the bound alone.
The failed run's 815 needed only 110 of workspace and promised writes. We had called the disk large enough because the folder was within its bound.

We ran the case three more times at `86b7a30c`, on three cores that a build kept busy, and read the budget every 50 ms.

| MiB | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| The folder's peak | 666 | 671 | 676 |
| The least available space, against the reserve of 558 | 744 | 741 | 737 |
| Workspace and promised writes at that moment | 95 | 100 | 69 |
| Puts refused | 0 | 0 | 0 |

So it does not reproduce, with 180 MiB to spare. Why the failed run's folder was 140 larger is not known, since its files were not kept. Trimming that fell behind is likely: see [1030](1030-a-long-trim-looked-up-every-entry.md) and [1120](1120-a-trim-waited-for-slots.md).

**No fix was built, and there is no test.** [The rule for sizing](../../docs/operations.md#sizing-the-disks) asks for 3 GiB more than that disk had. On such a disk this load leaves 3.5 GiB free at the bound, against a reserve of 654 MiB.
