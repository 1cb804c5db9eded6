# Applying through slow syncs

**The problem.** In `weather-50k` every sync of one replica takes 300 ms for 20 s. [An earlier entry](applying-in-pages.md) worked out that applying would then wait, and nobody had measured it. The
player cannot: its checkpoints take no time. So we ran the store's `measure` example at 50,000 appends a second, with the lab's sizes, 2 GB retained and trimming under way, under a preloaded library that
holds each sync for 300 ms during 20 s. **Applying stood still for 70% of that time, for up to 2 s at once.**

There were two causes.

- **A checkpoint made six syncs in a row**: the rows, the log, the index, the folder, the manifest and the folder again. The anchor's follows. Entries stay in memory until their checkpoint has ended, so up to two
  checkpoints' worth and one commit of maintenance must fit 128 MiB. At this rate that is 2 s, or fewer than seven syncs.
- **Maintenance did about one job a second, and every sixth was a trim.** The log needs 1.7 trims a second. It may grow 630 MB beyond its retention, which lasted 11 s.

## The options

One run each, on a busy machine. The example has no anchor.

| | stalled, in the two worst stretches of about 10 s | longest stall | |
|---|--:|--:|---|
| Before | 67%, 78% | 2 s | |
| A commit's syncs overlap | 7%, 38% | 4 s | The log now reaches its limit, and a trim comes seldom. |
| **… and early trims, many in one commit** | **6%, 3%** | **0.2 s** | Chosen |
| More memory for unwritten entries | | | Not tried. A replica already takes 850 of its 1,024 MiB there. |
| Let readers see files that are written and not yet synced | | | Not built. It frees memory whatever a sync takes, but transfers, backups and the budget all take the visible files for the durable ones. |
| Let the log grow to twice its retention | | | One line. But any lasting overload would then use that disk, and the stall would only come later. |

**Overlapping.** `begin_sync` starts a sync on a thread of its own, and the commit waits for all of them just before it renames the manifest. A commit thus takes two syncs in a row. On a simulated disk
`begin_sync` syncs at once, so the order of operations is the old one and no history has moved. That also means that the simulator cannot find a missing wait. The tests in `slow_syncs.rs` therefore use a disk that
puts each sync off until it is waited for, and cut the power after every step. Without the wait, three of them fail.

**Early trims.** Once the log is 128 MiB too long, up to 16 segments are trimmed in one commit, out of turn. The other jobs are still owed five turns for each segment, and at most 32 segments may go on
credit. So a lasting overload ends with the old shares, and garbage stays bounded. We first meant to batch without credit. The 80 turns that one batch owes would take over a minute on such a disk.

## In the lab

The load of `weather-50k` for 45 s, with 1 GB retained and only the slow disk, from second 22 to 42. `sim` builds of `df4194bc` and `2d3d72b6` took turns on 32 cores. The second also has
[the door's changes](the-door-in-step.md). Every append was answered, and every promise kept.

| | before | after |
|---|---|---|
| Core-seconds that the host withheld | **139**, 8.0, 2.2 | 9.6, 0.3, 1.1 |
| p99 during the slow disk, ms | 11,264, 476, 375 | 330, 312, 311 |
| p99.9 during it | 14,459, 930, 798 | 809, 530, 633 |
| The slow replica's site, p99 of the whole run | 10,656, 723, 641 | 527, 433, 460 |
| p99 of the whole run | 9,223, 319, 304 | 305, 301, 302 |

The first run says nothing about the store: the host took a tenth of the machine, and every site was slow.

## What is left

- **That site's p99 is still 430 to 530 ms.** One peak follows the start of the fault, and is probably the handover. Others come in its last third. We did not trace them. The likely cause is the log's limit, since a retention of 1 GB leaves
  only 380 MB of room, or else the anchor's sync, which shares a lock with the WAL's.
- Such a disk is borne for about half a minute at this rate. To bear it for good, maintenance would have to hand its edits to the next checkpoint, and make no commit of its own.
- The player should charge checkpoints and maintenance for their syncs.
