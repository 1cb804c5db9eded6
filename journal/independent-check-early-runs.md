# Early runs of the independent check, in detail

What broke in the runs before `d4c6884`, newest first. Each section is true of its own commit. [The list of runs](independent-check-runs.md) has the newest verdict, and lists every run.

## Seeds 63000 to 63011

A fifth checker played these on a release build of `9ee8435`, without sight of the code and with the rules unchanged. At most four worlds shared twelve cores of their own, and `peak` had them alone.
No relay ran over 44 ms late. **Only `limit-old-volume` lost data or gave a wrong answer.** These are all the breaches:

| world | seed | relay late, ms | what broke | among the known issues at the time? |
|---|--:|--:|---|---|
| `limit-old-volume` | 63000 | 6 | B1 to B4: 1,522 acknowledgements were not in the final log, which forked. | Yes. |
| `crashes` | 63005, twice | 10, 7 | D12: under one-way cuts, with no link capped, a current replica took about 20 of its 160 appends a second and answered `BUSY` to the rest for as long as the cuts lasted. 633 and 596 appends waited over 20 s. It heard three peers and reached five, but only two were among both. The second run was a replay, to print the cuts. | **No.** |
| `stalled-disks` | 63000, 63009 | 15, 10 | B13, and by its words D49: a follower kept its feed on a source whose store or whole disk hung, although another source was sound. Its copy stood still, and its linearizable reads failed, for all 43 s. | **No.** |
| `stalled-disks` | 63003, 63011 | 15, 9 | D62, which the check extends to a hung disk: such a replica did not tell its status within 2 s. | **No.** |
| `shared-wires` | 63000, 63001 | 13, 4 | B7: 104 and 346 appends got `BUSY` for over 20 s, and waited up to 38, after a short fault or another site's overload. Sound sites suffered too. All were written in the end. | After a fault, yes. An overload is not named. |
| `crashes` | 63009 | 12 | B13: nothing new for 11.4 s. The stores of all the sound four were behind, and the only current one crawled. One of the four began and dropped its copy again and again. | Yes, by its shape. |
| `limit-small-disk-needed` | 63000 | 27 | B7: deletes stall. | Yes. |

- **Passed with 63000:** every other world. In `peak` the p99 was 267 ms, and the others' was 876 ms during a catch-up.
- **Passed with later seeds,** given by their last digits: `crashes` (1, 3, 4, 6, 7, 8, 10, 11); `chaos` (3, 5, 7, 9, 11); `disks`, `io-errors`, `power-loss`, `symmetric` (3, 5, 7, 9); `stalled-disks` (1, 2, 5, 7); `laggards` (3, 7, 9); `jitter` (3, 5); `certificates`, `shared-wires` (5); `follower-disks`, `full-disks`, `limit-small-disk-and-rejoin`, `thin-inbound`, `volumes`, `whole-log` (3).
- **Seed 62000** passed in `crashes` and `io-errors`, with the relay 5 ms late. That cancels neither of its failures below, and the 27 s of `BUSY` are still not traced.
- **The audit passed in full,** twice of twice, beside one or two worlds: `--seed 63001` with 196,299 appends and 169 faults, and `--seed 63002` with 200,412 and 180. Every rule caught its doctored record.

## Seed 62000

A fourth checker played these on a release build of `e9ebd197`, without sight of the code and with the check unchanged. The machine had 32 cores and a load of 70 to 170. **Only `limit-old-volume` lost data or gave a wrong answer.**
In the first eleven worlds, up to six relays shared one program's share of the processors, by the checker's mistake. The eight of those that failed were played again
with a share each. That tells load from bugs, and cancels no failure.

| world | relay late, ms | what broke | new since `f0e09e4`? |
|---|--:|---|---|
| `limit-old-volume` | 6 | B1 to B4: 1,166 acknowledged appends were lost, and the log forked. | No: it is a known issue. |
| `io-errors` | 46 | D28: twice a replica started, voted and ran for 20 s although syncs in `store/` had failed with `EROFS` during its start. Nothing was lost. | **Yes**, and not among the known issues at the time. |
| `crashes`, again | 39 | B7, B11: a replica whose links had been lossy for 7 s answered `BUSY` for 27 s more, although it was current and its bare majority committed the others' appends. 593 appends waited over 20 s, one of them 32. | **Not seen before**, and not among the known issues at the time. |
| `disks`, `whole-log`, `limit-follower-source`, `-folder` | 275 to 718 | D26, D30, D35: a follower answered no linearizable read for 90 s. In `limit-follower-source` it got 7,000 of 82,000 entries in 100 s, before any fault. | No, but the known issues no longer named a busy host. |
| `chaos`, `whole-log`, `limit-copy-beside-stopped`, `crashes` | 274 to 706 | B7, B13, and in some B11 and D12: nothing new for 10 to 24 s. In the second and third, four stores were current and no link among them was capped. D26, D30, D34: in all but `whole-log`, a replica was still catching up after 90 s. | No: seeds 59203 and 61000 had such stalls with a late relay. |
| `power-loss` | 170 | B7: 3,007 appends waited over 20 s after a blackout. Not traced. | Not seen in this world before. |

In the failed run of `limit-copy-beside-stopped`, the rule "appends through a linked majority complete" also let its forgery pass. That was not traced.

- **Passed,** with the relay's lateness in ms: `power-loss-after-founding` (92), `power-loss-after-move` (54), `limit-copy-beside-cut-off` (232), `power-loss-after-backup` (14), `limit-copy-volumes-attached` (21), `limit-old-disk-slow-peers` (21), `limit-old-disk-restarting-peers` (25), `refused-writes` (19), `batches` (27), `volumes` (28), `broken-uploads` (25), `restore` (20), `reads-after-rejoin` (14), `follower-disks` (16), `symmetric` (14), `laggards` (14), `drift` (10), `borrowed-disks` (18), `borrowed-disk-spreads` (13), `stalled-disks` (13), `slow-backup` (58), `greedy-neighbour` (12), `full-disks` (26), `wipe-each` (13), `read-errors-everywhere` (18), `copier-is-needed` (34), `long-catch-up` (21), `tools` (8), `rejoins-then-failures` (9).
- **Passed the second time:** `chaos` (45), `limit-follower-source` (41), `limit-follower-folder` (25), `limit-copy-beside-stopped` (52), `power-loss` (42), `disks` (70), `whole-log` (45).
- **Not played:** `thin-inbound`, `certificates`, `limit-small-disk-and-rejoin`, `slow-everything`, `large-restore`, `limit-small-disk-needed`, `shared-wires`, `jitter`, `peak`, `long-symmetric`. Nor was the audit.

## Seeds 61000 to 61021

A third checker played these, without sight of the code. The machine had 32 cores and a load of 200 to 370. The runs at real-time priority had eight of those cores, and a relay
that was 3 to 9 ms late. They replay some seeds that had failed, to tell load from bugs, and cancel no failure.

| world | seed | relay late, ms | what broke | among the known issues at the time? |
|---|--:|--:|---|---|
| `power-loss-after-founding`, `-move` | 61010 | 15, 17 | **The whole log was lost.** Folders were copied to their disks as the documents say, and nobody synced the copies, neither `vouch` nor the replicas. These acknowledged appends for half a minute and lost power. `identity` came back damaged, so all seven set their WAL and store aside. With one `sync` after the copy, no loss of power lost anything. | **No.** |
| `limit-old-volume` | 61000 | 19 | B1 to B4: acknowledged appends were lost, and the log forked. | Yes. |
| `refused-writes` | 61000 | 10 | D36, D38: on a file system that refuses every write, a replica with a sound store closed its ports until there was room. That befell one of three while they ran, and all three after a restart. The refused write is to the WAL. | **No.** |
| `stalled-disks` | 61011 | 19 | D62: a replica whose store had hung for 30 s did not serve, and passed `/readyz`. | **No.** |
| `crashes` | 61000 | 4 | D12: a star's centre lagged by 1,700 entries, and began and dropped a copy of the state seven times. Two of its leaves answered nothing for 23 s. | **No.** |
| `crashes` | 61000 | 47 | B13: nothing new for 11.5 s. Three of the sound four were copying the state, at 25 to 40 kB/s, and the only current store was paused. The fourth gained 500 entries in 8 s before it caught up. | In part: here no peer crawled. |
| `peak` | 61021 | 9 | B17: the p99 was 372 ms. But when a site returned from a cut with its backlog, the others' median was up to 2.5 s, for 4 s. | **No.** The cores may have been too few. |
| `disks` | 61021 | 5 | B7, B11: 112 appends waited 24 s for their replica's catch-up, after those that had committed them restarted. | Yes. |
| `crashes`, `disks`, `chaos`, `whole-log`, `laggards`, both `limit-old-disk-…`, `limit-follower-source`; `power-loss` | 61000; 61011 | 40 to 55 | D26, D30, D35, D41: a follower answered no linearizable read for 90 s. **That ends a world, so some of these skipped most of their episodes.** It never happened at real-time priority. | Yes: a host that is short of cores. |
| `shared-wires` | 61000 | 509; 5 | B7, B13, D30: nothing new for 30 s. With a punctual relay, only B7: the site that had been cut off was refused for up to 51 s. | The refusals. |
| `jitter` | 61000 | 4,221 | B7, B12, B13. So late a relay proves nothing. | Yes. |
| `limit-small-disk-needed` | 61000 | 76 | B7: deletes stall. | Yes. |

**The two stalls of seed 59205** did not recur with a punctual relay, and their records are gone, so this is inference. That of 35 s in `shared-wires` and this round's of 30 s both had
a relay that stuttered by a third to half a second, on wires that were 70% full. That of 18 s in `crashes` has the shape of the 11.5 s above: a majority whose stores are all behind.
The simulator has since shown a stall of each shape: [spikes of delay](bugs/spikes-of-delay.md), and [stores that are all behind](bugs/majority-whose-stores-are-all-behind.md).

### The audit

| commit | run | verdict |
|---|---|---|
| `f0e09e4` | `--seed 61001` | **NO VERDICT**, after 14 breaches. No answer was wrong, and no entry was lost. One came from [a rule that was wrong](relaxed-tests.md#the-audit). In the handovers, backfills ran at about 100 kB/s and outlasted its patience, which ended the run. |
| `f0e09e4` | `--seed 61002` | **FAIL**. A full replica closed its ports, as in `refused-writes`. Later, under 20% loss, three replicas that had fallen behind answered no linearizable read for 60 s, which ended the run. |
| `f0e09e4` | `--seed 61003`, at real-time priority | **FAIL**. It played to its end. Two full replicas closed their ports (8 breaches), and the wait for them kept the disks full for four minutes. So 146 appends gave up after their three. Two of those were written later, from unanswered attempts, which "nothing is invented" and Porcupine each count once. Every other rule passed. |
| `f0e09e4` | `--short`, two drafts | Both were stopped. In one a full replica closed its ports. The other had a disk on which deleting frees nothing, so its replica gave up its store in vain. |
| `f0e09e4`, a debug build | `--short`, a third draft | Stopped, after three breaches of that wrong rule. The audit hung while it unmounted its disks, which is mended. |
| `f0e09e4`, a debug build | `--short` | PASS, 20 times of 20, in 41 to 72 s at a load of 230 to 370. The first had one more episode, and took 93 s. |
| `4b1bb82`, a debug build | `--short` | PASS, 3 times of 3, in 39 to 46 s. With `--lying-disks` it reports a breach, as it must. |
| A debug build with a draft of the fix of `f884919b` | `--seed 62001`, the episode of a full disk alone | Stopped in the handovers, to spare the machine. No probe of that episode or of the intrusions had failed. |

### Every promise at `f0e09e4`

On real processes, at `f0e09e4`. "Kept" means in the runs above, as far as their rules go.

| verdict | promises |
|---|---|
| **Broken** | B1 B2 B3 B4 B7 B11 B12 B13 B17 D12 D26 D30 D35 D36 D38 D41 D62 |
| Kept | B5 B6 B8 B9 B10 B15 D1 to D10, D13 to D18, D20 to D23, D25 D28 D33 D34 D37 D40 D42 D45 to D49, D51 D54 D55 D57 D63 |
| Kept, in part | B14 and D58 for under a minute at the full rate. B16 scaled down. D19 for heartbeats, not pacing. D24 and D59 to D61 through the CLI, so in Rust only. D29 but for unknown formats. D31 for the exit code. D32 for staying stopped. D39 for the cluster's bytes. D56 for TCP connections. |
| Kept in the audit, in part | D11 for `BUSY` and its time to retry, not equal shares. D27 for damage that is found at a start or a read. D43. D50, D52 and D53 for the forbidden calls that it tries. |
| Not checked | D44: no caller can put a garbled command into a slot. |

## Seeds 59201 to 59205

A second checker played these on the fixed code, again without sight of it. Every world ran on `fb9d546` or `c340e7c`, and none on a later commit. The machine's load was 80 to 300.
On `c340e7c`, only `limit-old-volume` lost data or gave a wrong answer. These are all the breaches of the runs that had their cores:

| world | seed | relay late, ms | what broke | among the known issues at the time? |
|---|--:|--:|---|---|
| `limit-old-volume` | 59203, 59205 | 77, 14 | B1 to B4: acknowledged appends were lost, and the log forked. | Yes: a volume that is rolled back. |
| `limit-copy-volumes-attached` | 59203 | 43 | B1 to B4. It passed on `c340e7c`, where `vouch` leaves a mark. | Yes. |
| `crashes` | 59204 | 14 | B7, B11, B13. The sound four all had stores that were behind, and of the two current ones, one crawled and one was deaf. The log gained about 450 entries in 22 s. D12: a star with three that were copying stood still for 10 s, and appends waited 26. | **No.** |
| `crashes` | 59205 | 36 | B13: nothing new was acknowledged for 18 s, for as long as three that had just been faulty and one other were the majority. Not traced. | **No.** |
| `disks` | 59204 | 30 | D41: `member remove` had no answer for 40 s, with six of eight sound. The links of its first endpoint crawled. | **No.** |
| `limit-old-disk-restarting-peers` | 59203 | 221 | B7: 13 appends from just before a cut waited 43 to 51 s for their replicas' catch-up, after the four that had committed them restarted. D26: 8 MB of state took 78 s. It passed with 59205. | No; both have been added. |
| `drift` | 59205 | 16 | B12: the follower was 23 s stale. | No; it has been added. |
| `disks`, `limit-copy-beside-cut-off` | 59204 and 59205; 59203 | 30, 49; 178 | D26, D30, D34: a follower lagged, and answered no linearizable read for 90 s. It looks like `drift`. | As `drift`. |
| `limit-copy-beside-cut-off`, `-stopped` | 59203 | 178, 144 | B7, B11, B13; in the second also D30 and D34, with a bare majority `BUSY` for 150 s. An experiment took cores meanwhile, and both passed with 59205. | No. Load is likely, and not proved. |
| `limit-small-disk-needed` | 59204 | 27 | B7: deletes stall. | Yes. |
| `jitter` | 59205 | 38 | B7, B12, B13: with up to 217 ms, the median append was unanswered after a minute. | Yes. |
| `shared-wires` | 59205 | 357 | B7 74,326 times, and B13: nothing new for 35 s. | In part: refusals are, and so long a stall is not. The relay was late. |

### A follower that lags is not merely starved

`volumes` with seed 48118 showed it again at `4bda1e4`. The follower used 3% of a core and got 30 to 50 kB/s of a log of 550, while the replicas committed at full rate.
So a cluster of `ed5c479` was run at real-time priority, and the delay of one node's links was made to drift by up to 30 ms, with no loss and no limit. These are single runs:

| | steady delay | drifting delay |
|---|---|---|
| A follower's feed over QUIC | 550 kB/s, 0.6 s stale; 4.3 MB/s when it catches up | Down to 33 kB/s, and 22 s stale after 30 s |
| A backfill of 40 MB | 2.7 s | 26 s |

So the feed yields to a delay that is no queue, and a wait for a core is such a delay. Tries without that priority were starved, and prove nothing more.
Paced subscriptions had no such experiment. On loopback they kept up whenever we watched, and a follower's paced feed over TCP stayed at 70 to 300 kB/s on the starved host.

## Seeds 48113 to 48124

The machine had 32 cores and a load of 50 to 260. **So a breach of progress (B7, B11 to B13, B16, D13, and "whole and ready") proves little where the relay ran over 50 ms late.**
Lost data and wrong answers stand. The new worlds were changed between these runs, to make them reach their bugs.

### The first 19 worlds, seed 48113

| world | relay late, ms | broken |
|---|--:|---|
| `disks`, `chaos`, `symmetric`, `full-disks` | 17 to 53 | Nothing. |
| `crashes` | 17 | B1 was reported by a fault of the check, and the world has no verdict: see below. |
| `whole-log` | 15 | D8 was reported by a fault of the check: see below. |
| `laggards` | 20 | B7: seven committed appends were answered only after up to 36 s, at replicas that were catching up. |
| `limit-old-disk-…`, `limit-copy-beside-…` | 69 to 355 | B1, B2 and B3 in all four, and B4 in three. |
| `limit-follower-folder` | 302 | B3, B5, D18, D47, D48: the copy's values were shown. B7 and D35 (not ready). |
| `limit-follower-source` | 3,589 | B1, B3, B4, B5, D5, D6, D17, D18, D35, D47, D48. B7, B13, D30. |
| `greedy-neighbour` | 45 | D36 and D38: closed ports. B7 and B13, two minutes in. |
| `limit-small-disk-needed` | 25 | B7: deletes stall. |
| `limit-small-disk-and-rejoin` | 122 | D38: the wiped replica was still copying after 90 s. |
| `long-catch-up`, `thin-inbound`, `shared-wires` | 158 to 2,009 | B7 in all; B13, B16, D13 and D30 in some. |

Two rules were wrong, and [were replaced](relaxed-tests.md). In `whole-log`, the predecessors of two ordered appends had got `QUOTA_EXCEEDED`, which is an outcome.
In `crashes`, every subscriber had fallen behind the retention, so nobody saw 7,075 entries, and B1 took an unseen entry of a batch for a lost one.
Those were paced subscriptions, on loopback, of 0.5 MB/s: on a busy host they lag although the link is idle. Half of the witnesses now use `Subscribe`.

### The new worlds

| world | seed | what it showed at `4bda1e4` |
|---|--:|---|
| every world | | B8: events of subscriptions end in the middle of batches, at replicas too. |
| `batches` | 48114 | B8: followers list half of a batch. |
| `broken-uploads` | 48117 | B8, D2, D6: 230 HTTP/2 uploads were written in part. Without the volleys (48114), none was. |
| `reads-after-rejoin` | 48114 | A1: 1,039 stale reads from before the replica had caught up, such as at position 0. |
| `restore` | 48114 | B3, D9, D21: positions and a token were given out again, the old holder wrote, and a condition on a lost entry held. |
| `borrowed-disks` | 48114 | B1, D20: all seven trimmed log that was within the retention. |
| `borrowed-disk-spreads` | 48114 | D20: the low replica trimmed it, and so did both that returned. |
| `slow-backup` | 48114 | D20: both replicas that gave a backup kept under 73 of 80 MB. |
| `limit-old-volume`, `limit-copy-volumes-attached` | 48116 | B1, B2 and B3; the second B4 too. |
| `rejoins-then-failures` | 48116 | B7, B11: `BUSY` for 48 s with four ready (relay 55 ms late). With fewer bytes (48114, 48115), nothing. Its retention has since been cut to 64 MB. |
| `jitter` | 48116, 48119 | B7, B12: a median wait of a minute. But the relay ran 0.8 and 1 s late, so this is not yet evidence. |
| `wipe-each` | 48122 | B1: no replica had any of the 32 entries that the census asked for. With thinner downlinks (48114, 48116, 48119) the wipes came too slowly, and nothing was lost. |
| `copier-is-needed` | 48114 to 48116, 48118 | **It never showed the refusals that it was written for.** Once, two committed appends went unanswered for 60 s at another replica that was catching up. |
| `volumes` | 48118 | A follower answered no linearizable read for 90 s (relay 57 ms late), which ended the world after one episode. |

## The first runs, at `4bda1e4`

Seven replicas and up to two followers as real processes on four cores, at 300 to 500 appends a second, judged by `run`. The numbers are those of [PROMISES.md](../audit/PROMISES.md).

The counts are from the 31 worlds of runs that ended with a summary: **1,570,086 appends** (1,556,870 acknowledgements), 146,799 linearizable and 192,006 stale reads, 1,603,673 responses to subscribers, and **405 faults**. The "N of M" figures also count 13 more worlds, most of them from runs that were cut short. Most runs shared the four cores with a second one. The breaches of progress in `shared-wires`, in one run of `long-catch-up` and in one of `crashes` had the cores to themselves.

Faults: add-member 1, backup 4, chaos 8, copys-disk 4, copys-follower-folder 1, copys-source 2, crash-loop 7, crawl 15, damage 1, deaf 13, delete 5, far-behind 3, fill 5, flap 6, follower-fault 2, isolate 8, kill 62, kill-all 8, laggards 3, lossy 15, many-identities 1, mute 2, no-majority 1, old-disk 6, old-store 1, old-wal 4, one-way-cuts 31, only-four 8, overload 3, pause 24, quota 2, remove-member 1, replace-member 4, restart 13, restart-the-sound 4, shift 5, site-caps 3, sleeper 2, slow 39, small-disk 3, spike-and-pause 1, squeeze 8, star 1, stutter 13, terminate 2, thin-inbound 2, weather 24, wipe 24.

Each of the 35 rules objected to a doctored record in at least one run.

| # | verdict | checks | |
|---|---|--:|---|
| B1 | **broken** | 1,556,870 | Old disk, 6 of 6 runs. A copy beside a replica that was away, 4 of 4. A follower with a copy as a source, 5 of 5. Kept in all other worlds. |
| B2 | **broken** | 27,540,997 | Old disk, 6 of 6. A copy beside a replica that was away, 4 of 4. Kept in all other worlds. |
| B3 | **broken** | 30,830,268 | As B2; and a follower on a copy's folder, 2 of 2, or fed by a copy while it lagged, 1 of 5. |
| B4 | **broken** | 292,115 | Old disk, 4 of 6. Copy, 4 of 4. A lagging follower fed by a copy, 1 of 5. |
| B5 | **broken** | 189,592 | A follower on a copy's folder, 2 of 2. |
| B6 | kept | 192,006 |  |
| B7 | **broken** | 887,656 | Lost outcomes in a catch-up, 3 of 3 (28 to 31 s). Shared wires, 1 of 3 (over 30 s). A small disk in the majority stops deletes, 1 of 2 (the one with long keys). |
| B8 | kept | 1,482,519 | Not judged once a log has forked. |
| B9 | kept | 1,445,674 | Not judged once a log has forked. |
| B10 | not checked | |  |
| B11 | kept | 125,183 | Progress with exactly four; for survival see B1. |
| B12 | not checked | |  |
| B13 | kept | 208,984 | Rule: no 10 s without a new acknowledgement. One run beside a heavy second cluster had waits of 16 s at all sites. |
| B14 | not checked | |  |
| B15 | kept | 1 | One run, at 500 appends a second. |
| B16 | kept | 30 | Scaled down: at most 184 MB of state, and 30 s away. |
| B17 | not checked | |  |
| D1 | not checked | | Kept in the audit, at least in part. |
| D2 | kept | 2,734,405 |  |
| D3 | kept | 1,445,674 |  |
| D4 | **broken** | 170,109 | A follower with a copy among its sources answers `FUTURE_POSITION`, and the append then lands: 3 of 5. |
| D5 | **broken** | 110,595 | Only through a follower with a copy as a source. |
| D6 | **broken** | 10,599 | Only through a follower with a copy as a source. |
| D7 | kept | 823,796 |  |
| D8 | kept | 24,330 |  |
| D9 | kept | 34,398 |  |
| D10 | not checked | |  |
| D11 | not checked | |  |
| D12 | **broken** | 18,219 | Lost outcomes in a catch-up: 2 of 3 runs of `crashes`. |
| D13 | **broken** | 4,897 | Lost outcomes at 0.22 Mbit/s inbound, 2 of 2, which is below its stated limit. Kept at 1.5 and 1.7. |
| D14 | kept | 7 |  |
| D15 | kept | 1 |  |
| D16 | kept | 1,534,878 |  |
| D17 | kept | 66,925 | One report was a fault of the check, since fixed. Also wrong at a follower that had adopted a copy. |
| D18 | kept | 1,581,502 | As D17. |
| D19 | not checked | |  |
| D20 | kept | 7,433 |  |
| D21 | kept | 11,053 |  |
| D22 | kept | 2,484 |  |
| D23 | kept | 1,288 |  |
| D24 | not checked | |  |
| D25 | not checked | |  |
| D26 | kept | 144 | With the peers awake. In the window, see B1. |
| D27 | not checked | | Kept in the audit, at least in part. |
| D28 | not checked | | Kept in the audit, at least in part. |
| D29 | not checked | |  |
| D30 | kept | 1,088 | Not judged once a log has forked. |
| D31 | kept | 2 | The exit code only. |
| D32 | not checked | |  |
| D33 | not checked | |  |
| D34 | kept | 21 | With the peers awake. Beside a replica that was away, see B1. |
| D35 | kept | 29 | Within its limits. A follower that lagged behind the parting point forwarded to the copy for 6 s, or adopted it. |
| D36 | **broken** | 28 | Out of inodes, it deletes its store and keeps its ports closed: 2 of 2. Kept when out of bytes. |
| D37 | kept | 40 |  |
| D38 | **broken** | 93 | The same: it serves no stale read. |
| D39 | kept | 127,487 | The cluster's quota of live bytes only. |
| D40 | not checked | |  |
| D41 | kept | 61 |  |
| D42 | kept | 1 | One removal. |
| D43 | not checked | | Kept in the audit, at least in part. |
| D44 | not checked | |  |
| D45 | kept | 105 | Log and keys; not leases or IDs. |
| D46 | kept | 8 | Contents only. |
| D47 | **broken** | 117,250 | Only with a copy: its folder, or as a source. |
| D48 | **broken** | 19,325 | On a copy's folder it claims 0.4 s of staleness for the copy's values, 2 of 2. |
| D49 | kept | 2 | Stale reads while cut off, and recovery. |
| D50 | not checked | | Kept in the audit, at least in part. |
| D51 | not checked | | Kept in the audit, at least in part. |
| D52 | not checked | | Kept in the audit, at least in part. |
| D53 | not checked | | Kept in the audit, at least in part. |
| D54 | not checked | |  |
| D55 | not checked | | Kept in the audit, at least in part. |
| D56 | not checked | |  |
| D57 | kept | 582 | At this load. |
| D58 | not checked | | Kept in the audit, at least in part. |
| D59 | not checked | |  |
| D60 | not checked | |  |
| D61 | not checked | |  |
| D62 | not checked | |  |
| D63 | not checked | |  |

### The audit

`audit/run --seed 7701`: **FAIL**, with 1 breach in 246,174 appends, 77,124 reads, 1,022 subscriptions, 4,793 probes and 168 faults. Its other 54 rules passed, and all caught their doctored records.
The breach is "exit code of r1 after a full disk: wanted 1 and got -1". That rule is out of date: `docs/quotas.md` now says that a replica does not exit.
But r1's log shows a real fault, which `greedy-neighbour` reproduces: five seconds after its disk refused a write, it deleted its sound store and waited with its ports closed.

## The audit

The world `torn-disks` was once a program of its own, called the audit.

### Its last runs

| commit | seed | appends | reads | faults | verdict |
|---|--:|--:|--:|--:|---|
| `a6c5ebe` | 31559 | 202,672 | 61,505 | 170 | PASS |
| `a6c5ebe` | 31560 | | | | **One breach**, then stopped unjudged for lack of time |
| `f468917` | 97470 | 208,114 | 58,908 | 174 | PASS |
| `f468917` | 97471 | 202,881 | 61,584 | 176 | PASS |
| `d4c6884` | 89301 | 196,861 | 58,683 | 180 | PASS |
| `d4c6884` | 89302 | 210,276 | 66,147 | 169 | PASS |

In seed 31560, two members joined a lone founder and began to backfill. The founder's removal was then refused for the whole minute that the audit waits, and one of the two had logged no end
of its backfill after 100 s. In seed 31559 the removal took 50 s. **The cause is not known, and no test shows it.**

### Each attack, at `88b654b`

[The audit](../audit/WORLDS.md#torn-disks) was written without sight of the code. It attacks seven real replicas and two followers,
at about 500 appends a second. These are the sums of every full run at `88b654b`, one each of seeds 14 to 20:
1,291,192 appends, 393,186 reads and 1,132 faults, with no breach. Seeds 17 to 20 passed, so each rule also caught a doctored record.
Seeds 14 to 16 gave no verdict, because one rule had nothing to check: they sent no first attempt under an ID that was too old.

| promise | attack | operations and faults | result |
|---|---|---|---|
| An acknowledged append survives | Kills, and power losses that drop or tear unsynced writes. All seven lose power, and only one of the four that committed returns. | 1,088,419 appends; 224 power losses, 253 kills | kept |
| There is one order | Every replica's whole log is compared with the others, with what was sent, and with real time. | 1,782,907 entries, 7 copies of each | kept |
| Nothing half-applies | Batches, ordered streams, and appends that are refused or abandoned. | 330,183 batches, 135,030 refusals | kept |
| A refused attempt never lands | Each refusal is held against the log, also where a retry landed. Appends are written while their replica or follower hears nothing, and their IDs are forgotten before it can answer. | 267,289 appends with a refusal, 5,807 too old and never in doubt; 280 written and forgotten | kept |
| Linearizable reads | Gets, ranges and listings at every node, cut off or not. Porcupine on the compare-and-set keys. | 228,100 reads; 159,615 operations for Porcupine | kept |
| Sessions and followers | Each read of a session goes to a random replica or follower. Followers are killed and paused. | 165,086 stale reads, 93,962 claims of staleness | kept |
| A cut-off replica serves stale reads | 20,000 linearizable reads at once, on the same stream. All must be let go, and no stale read refused. | 140,000 linearizable reads, 2,130 stale | kept |
| Subscriptions | Resumed at a random node, from a position or a snapshot. | 740,354 responses, 2,187 snapshots | kept |
| A connected majority commits | Three killed, paused, cut off or 3 s away; a star; a chain; one-way cuts, also in mid-sentence; sudden loss of 20 to 50%; links of 0.25 and 5 Mbit/s; small packets. Each fault lasts until all of the majority have answered. | 4,564 probes, and 224 without a majority; 391 network faults, 82 pauses | kept |
| An ID is appended at most once | Sent to three nodes at once, hedged, and sent again minutes later, also after it was forgotten. | 641,786 repeated outcomes, 43,415 refused as too old | kept |
| Overload | 150 writers flood links of 2 MiB/s with values of up to 1 MiB, while three replicas fail. Most refused appends are never sent again; the rest go as `backlog`, often to two nodes at once. Then 1,000 writers of 8 KB swarm links of 5 Mbit/s through loss, a kill and a cut, and give up after a few refusals. | 65,917 appends only ever `BUSY`, 30,331 of them at a follower; 49,854 retried in 118,630 copies; 6,047 batches with a 1 MiB value | kept |
| Disks | Empty, old and damaged at once. An empty or old one meets only those who missed appends. A full disk and a failed sync. | 14 wipes, 14 rollbacks, 21 corruptions, 14 errors | kept |
| Entries outlive a catch-up's source | While those that caught up still backfill, one disk of three is lost, or three of seven; or the source, or a lone founder, is removed as soon as that is allowed. | 28 clusters, 1,773,631 entries; 28 wipes, 14 removals, 52 refused as too early | kept |
| Members | Replaced while cut off and left running; added, with a power loss; removed; an unwise removal. | 21 changes under load | kept |
| Conditions and leases | Writers fight over 8 keys and 6 leases, and write on after a lease has ended. | 88,177 conditions, 32,280 fenced writes | kept |
| Certificates | None, another cluster's, forged, without the key, or of the wrong kind, at both ports and at followers. | 8,001 probes | kept |
| Certificates reload | Unusable files; then a new authority under load, with no restart. The old root and a replica that keeps its old certificate must be shut out. | 7 new authorities, 420 probes | kept |
| Rights | Beyond one's prefix by gRPC, pipeline and HTTP, and through followers; forged forwarding; another's IDs; revocation under faults. | 5,621 probes; 22,476 writes around a revocation | kept |
| Backups and bounds | A backup is restored as three replicas. 400 MiB pass through 16 MiB of retention, with one dead and a stuck subscriber. Each process's peak memory is read before it is stopped. | 2,975 probes; 809 processes, at most 322 MiB | kept |

It fails when it should: with disks that ignore syncs, on an earlier build that refused stale reads when cut off and lost
entries in all four kinds of handover, and at `f26f795`, which answered `ID_TOO_OLD` to 40 of 40 attempts that it had written.

It asserts no speed, and three or four runs shared twelve cores. Its probes for progress were slowest on thin links: up to 24 s
for a small append at 5 Mbit/s with 20% loss, just after three replicas had been starved, and 21 s during another service's swarm.
What it leaves out also includes fair shares and wrong clocks.

Seeds 9 to 12 passed at `767a8a5`, with fewer rules. Seed 13 **failed** one at `2682d6a`: a replica died of a SIGHUP, which neither the audit nor
Quorumline sends, in the very second in which the shell that had started the audit ended. At `f26f795`, detached from its shell, it passed.
