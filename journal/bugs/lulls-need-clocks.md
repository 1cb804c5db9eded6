# Transfers from machines whose clocks disagree fill a link's queue (open)

**How it showed.** In a model, while [the lulls](drifting-delay.md) were tried. With 2 to 12 windows on one full link, each with a clock of its own, the queue's p99 was 146 ms in the mean, against 20 with clocks
within 20 ms. Before the lulls it was 88 and 82. Windows of one process always agree, and no answer is wrong.

**Cause.** A window that holds its lull alone finds its neighbours' queue, and takes it for a stranger's. To that window the two are the same. A process sets its windows' clock once, so a clock that is corrected later counts as wrong until a restart.

**Test.** `transfers_from_machines_whose_clocks_disagree_keep_the_queue_short` is expected to fail.

**Toward a cure.** None was tried. The receiver could tell its sources its own time, since a link that several machines fill is mostly the receiver's.
