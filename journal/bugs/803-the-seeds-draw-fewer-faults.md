# 803: The seeds draw fewer faults than they did (open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

**How it shows.** `00d43e65` stopped the seeds from failing a fourth disk before three had rejoined, which no promise covers. But it holds back every fault
in that time. By the reader's count the seeds now draw 21% fewer faults, and no kill during a rejoin. Since `44290c5f` they also bring in no clone's disk beside a stalled WAL.

**No fix was tried**, and no test shows it. The suggested cure is to hold back only a further loss of a disk.
