# Appends stall on hosts that are short of processors (partly fixed)

**Open.** Partly fixed. **Found by** the independent check, and by [our runs at 50,000 appends a second](../fifty-thousand.md#it-collapses-when-the-host-is-short).

**How it showed.** In `peak`, with seed 60412, the p99 during a catch-up was 62 s at 5,000 appends a second. The check's own relay was 361 ms late. `shared-wires` once never recovered. At 50,000 a second most appends were refused while the load lasted.
On quiet cores, an independent tester (a model) measured 0.6 s at 5,000 a second, with three replicas catching up and a fourth killed.

We made processors scarce by stopping and continuing each of three real replicas for 20 s, at a round trip of 80 ms. Each figure is one run.

| each replica runs | appends a second | before | after |
|---|--:|---|---|
| 15% of about every 0.1 s | 5,100 | longest wait 0.8 s | not run |
| 15% of about every 0.6 s | 5,100 | 16 s, with refusals | 2.8 s, with none |
| 5% of about every 0.1 s | 15,000 | 18 s, with refusals | the same |

So the share of the processor was enough in the second row, and the length of the stalls did the harm. Every run recovered within seconds once the limit ended.

**Cause.** A packet is timed when it is read. If the sender stalls too, no fresh packet follows those that waited for the receiver, and their wait passes for a standing queue. The link was then cut to its mean rate, although it had sent only while its host ran.
It got that rate only while the host ran, so the next cut was lower again. In the player, links without any limit fell from 122 MB/s to 0.28.

**Fix.** A report that shows a queue and no loss measures nothing if the sender was silent for over 0.2 s within it.

**What it costs.** On such a host, a link that really is too thin is cut only once it drops packets, or shows its queue between two stalls.

**Wrong guesses.** They are in the commit "Try cures for thin links and stalled hosts behind switches". Leaving a replica's own stall out of the time after which it counts as cut off changed nothing, nor did ignoring that state. A lane window of 20 MB left the longest wait at 12 s.
An earlier attempt played delays in place of a late host, and showed nothing.

**Test.** `appends_keep_flowing_while_each_replica_runs_only_now_and_then` plays short pauses. Its longest wait fell from 12.1 s to 1.4.

**What is left open.** In the third row the stalls are shorter than 0.2 s, links still fall to 0.4 MB/s, and a site can get no answer for about 4 s. That load is probably beyond such processors, but we have not shown how much they could carry.
The player shows such a stall although its work takes no time. With 10 ms of running in about every 170, between 29% and 73% of the appends waited for over 5 s, on eight seeds.
With slices of 30 ms the longest wait was 1.7 s, on one seed. **That stall has since gone:** replicas take [each packet's time from the kernel](../one-core-thread.md), and now the player does too.
`appends_keep_flowing_while_each_replica_runs_in_short_slices` passes on all five seeds that we tried, with a p99 of 0.5 to 0.75 s in each second of the first. The third row was not run again.
We did not repeat the runs that first showed the bug, so we do not know that they had this cause.

## What a user still meets in 0.4.0

- **Under far more load than the processors can carry** (503), a site can get no answer for [up to
  3 s](../admission-in-time.md), and the client libraries retry the excess for 18 s before they report `BUSY`.
- **Three rejoins took over a minute, and half of the appends got no answer** (503), in one run on three cores in which the
  other voters were killed in turn. It is not traced.

No test is expected to fail for these. Only real processes on starved cores have shown them.
