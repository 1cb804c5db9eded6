# 1060: Disk use passed its bound just after the retention was lowered

**Fixed.** Found by [the final independent check](../independent-check-final-0.4.0.md), first in the world `torn-disks` with the seed 38939 on `d0449176`.

**How it showed.** Three restored replicas held a log of 282,507 entries, with 187 MB of keys and values. `set-retention` lowered the retention from 2 GB to 16 MiB. All three were
killed and started again within a second, and one was then killed for good. Four writers wrote 400 MiB in 5.7 s. One replica's folder reached 339 MB, and the bound is 306. No answer was wrong.

**The cause was not established at first.** The check then kept only the peak, and neither its time nor the files. The likely cause is the old log, which was still being trimmed when the writes came.

**What was tried,** with three fresh replicas and the same writers, at 42 to 97 MB/s:

| set-up | runs | peak, MB |
|---|--:|--:|
| A retention of 16 MiB from the start | 2 | 69 and 72 |
| The same on 0.3.0 | 2 | 72 and 85 |
| That with four times the writes, here and on 0.3.0 | 1 each | 129 and 86 |
| Lowered from 2 GB with 200 values of 1 MiB in the log, and restarted | 1 | 118 |
| The same with 282,000 entries of 660 bytes | 7 | 129 to 212 |

**None passed the bound.** In two of the last seven, all 212 MB of the old log were still there when the writes began. In the other five it had gone, and the writes alone took the folder to 129 to 185 MB.
The two together would pass the bound, but no run had both. We first suspected the history that a replica stretches to 320 MiB for an absent peer, but `wal/` was under 30 MB at every peak.

**It came again** on `09335ee9`, with the seed 14821, and this time the check kept the files. The peak was 306.6 MB against a bound of 306.2, and came 1.6 s after the restart. The folder had 175 MiB of the log,
and two new compacted segments of 40 and 45 MiB, **as large as two of the segments that were being trimmed.** Those hold the floods' values, nearly all of them long replaced.

By reading, a trim of several segments writes all their copies before its one commit deletes any. That it keeps replaced values is probably the history that was kept for the old retention, which is not checked.
Our trials above had no such values. A cure would be to give up that history before the first trim, or to commit each segment by itself.

**That reading was right.** One replica was given 213 MiB of log, nearly all of it replaced values of 1 MB. Then the retention was lowered to 16 MiB, under writes. In one run of nine, release 0.4.0's store reached 444 MiB. If a trim begins before the next checkpoint has given up the old history, it keeps every entry, and it did so for all its segments before it deleted any.

**Fix.** A commit [takes no further segment](2603-trimming-stopped-every-replica.md) once it has copied 16 MiB. So little more than one segment's copy lies beside its original, and the next trim goes by the new retention. In nine runs the store peaked at 219 to 255 MiB. The audit's world was not played again.

A folder cannot shrink at the moment of the command, so the new bound holds only once the old log has been trimmed.

**Test.** `segments_that_are_costly_to_trim_are_committed_one_by_one`, in which 16 copied segments shared a commit before.
