# A check that caused its own stalls

**Decision.** [The independent check](../audit/README.md) relays the replicas' packets in a process of their own, and keeps the priority of the session that started it.

## The problem

In [one run](independent-check-runs.md), nine of 25 worlds stalled, each with the relay 91 ms to 19 s late. Nobody could say whether the product or the machine was at fault.
Earlier runs had the same doubt in `peak` and `shared-wires`, and had put it down to a lack of cores.

## What was tried

All figures are from single runs of `a70d0df7` on a busy machine, with a load average of 90 to 230 on 32 cores.

| change | result |
|---|---|
| Raise the priority of the run's session | It could have no effect by itself: each world and replica began a new session, and Linux gives those the default priority. |
| Also keep them in that session | `reboots`, `revocation`, `shared-wires`, `model-streams` and the upgrades did not stall, with the relay 9 to 25 ms late. **`peak` still collapsed**: the relay was 1.4 s late, the p99 was 35 s, and it did not recover in three minutes. |
| Give the relay a process, with one sender for each site, and raise the priority further | `peak` passed with the same seed. The relay was 20 ms late, the p99 was 262 ms, and 413 ms during a catch-up. |
| Run under `chrt -r 1` | **Worse.** Each replica took 85 to 100% of a core in place of 20%, and the machine spent 39% of its time in the kernel. Two worlds took about 20 cores, and three that ran beside them stalled. |

The third row changed two things at once, so it does not prove the cause. But the new relay used a whole core in `peak`, and the old one sent every packet from one goroutine, under one lock, through an unbounded queue.
It also shared Go's scheduler with the clients. Once appends were late, the clients got 30,000 `BUSY` answers a second and retried them all, which left the relay still less time.
The wrong guess was that priority alone would do.

The two processes share the links' state in memory, so a fault still takes effect at once, and clients' TCP still shares each site's wire with the replicas' packets. No load, fault, seed or limit changed.

One stall remained. In `model-power`, all seven replicas nearly stopped for 16 s with no fault in force, and five resumed within 17 ms of each other.
Their disks are loop devices, whose kernel threads did not share the run's priority. That is a guess, so the worlds on ext4 now also time the syncs of an idle disk.

## Rules that changed

| rule | what was wrong | now |
|---|---|---|
| D30 in the upgrades | The worlds skipped the changelog's `QUORUMLINE_FOUNDED_BY`, got the documented `TRIMMED` from a follower, and repeated that read for a minute. | Three worlds set the variable, and keep the old rule. `upgrade-in-repair` does not, and must get every entry from the error's `first_position` on. |
| D17, D20 | They expected rights in a listing without a prefix, which 0.2.0 leaves out. | They demand exactly the other keys. |
| D20 | It counted 22 bytes beside each key and value, where format 7 stores about 36. So `refills`, with small entries, seemed to keep 93% of the retention. | It counts those 14 bytes more, and demands 97% of the retention in place of 95%. For the usual entries that is the same limit. |
| D7 | It counted only plain appends' identities towards the 50,000. In the first soak, transactions' and locks' identities filled the table sooner. | It counts those too. |

## A second reading of four earlier changes

| rule | verdict |
|---|---|
| A35 | Stricter: it now binds followers. |
| A49 | As strict: each event still has one right previous value. |
| A32 | **Weaker.** It excused the revision 0 whenever a second query gave another answer. It now also objects if the node gave that entry just before and after the first query. |
| D62 | Stricter than before, but any longer name, or any text at either kind of node, counted as the metric. It now needs the exact name at the right kind of node. |
