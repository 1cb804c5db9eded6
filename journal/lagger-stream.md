# One stream for a replica that lags (tried, and reverted)

**Reverted.** A replica that returned from a cut of 6 s copied the state, although four peers kept all its slots (`a_replica_that_returns_needs_no_copy_although_its_nearest_peers_have_restarted`).
That happened on four seeds of four, and on none with the stream switched off. The cause is not traced: its two nearest peers had restarted, and lacked the oldest batches. Its commits were lost when that work was
squashed into `df4194bc`, so the rest of this entry is all that is left of it.

**The problem.** A store can apply only a prefix of the log. But owners pushed their newest batches to a lagging replica at the
lane's priority, and its gap got only the spare rate. After a cut of 5 s on half-full wires, its subscriber's lag kept growing for 8 s.
With links that carried 12 of the 14 Mbit/s needed, the subscriber got about 2% of the log.

## The design

The lagging replica decides, and no message is new, so it works at cluster version 3 too. While it is over 384 slots behind, it sets the
existing `declines_lane` in its heartbeats, and asks only for batches of the decided slots up to its tip. The tip is at most 1,024 slots
ahead of the last applied one, which keeps the lanes in step. At 256 slots it takes the lanes again. A stream trails by the round trip of its
requests, so a lower threshold might never be reached, and the replica would never vote again.

It streams only while a majority of the others is current, and they have applied a slot within the last retry delay. So a majority that needs
its vote waits for one retry delay at most, and then for the undecided batches.

**Not while most links are full.** The first version streamed there too. Through spikes of delay on wires that are 80% full, a majority then answered
nothing for 2.9 s, and `wires_that_are_four_fifths_full_keep_committing_through_spikes` failed. It passed with the stream switched off. The stall was not
traced. The likely cause is that a replica which is needed again must first fetch a long backlog of undecided batches. The figures below are from before this
condition, which probably takes back the gain in the rows of wires that are 80% full.

This adds a rule and removes none. The rules for a lagging replica that the majority needs, and for one that copies a store, are still needed.

## The figures

They are from the scenario player, one run each, in ms. Both columns come from one build, except the first row's 2%.

| | lanes first | one stream |
|---|--:|--:|
| Links of 2 Mbit/s for good: the subscriber's share of the log | about 2% | 47% |
| A cut of 5 s on half-full wires: the subscribers' p99 | 10,252 | 7,349 |
| There, the worst p99 of the other sites; the cut site's | 407; 8,345 | 399; 7,961 |
| A cut of 3 s on wires that are 80% full: the p99 of all; the cut site's | 9,740; 11,736 | 5,941; 10,125 |
| There, the other sites' p99 | 608 to 1,708 | 690 to 1,708 |
| `weather`, its first 62 s: p99 | 322 | 322 |
| 50,000 a second, the first proposer paused for 3 s: p99 | 290 | 290 |

In the last two rows the runs are identical: the paused replica copies a store, and no stream begins. While that replica returned at 50,000 a
second, the other sites' p99 in each second was at most 43 ms above calm. Only syd's was higher than during the pause: 314 ms for one second, against 290.

## What was missed, and the arithmetic

- **Thin links.** Of each 2 Mbit/s, about 1.55 arrived as batches, and framing and statuses leave about 1.7. That is 64% of the log's rate.
  The subscriber got 47% in these 20 s, probably because [some lanes run up to 4 s ahead](bugs/550-a-streams-lanes-drift-apart.md).
- **Wires that are 80% full.** With framing and statuses they carry 17.0 of 17.6 Mbit/s, and the other sites' p99 is 480 to 2,000 ms *before* the
  cut. The spare rate is 95% of the wire, or 16.7, so a lagging replica cannot catch up at all. A p99 under 500 needs less overhead first.
- **`shared-uplink`.** The subscribers' p99 is still about 7 s, where the aim was 1.5. The log is 42 Mbit/s, and no uplink has more than about 22
  to spare, so no single source can feed a displaced subscriber. Six together could. That needs subscriptions that are striped across replicas,
  in three client libraries, and was not built.

## What lost

**Moving a displaced subscriber to a random other source whenever it falls further behind.** The commit is "Move a subscription that falls behind
to another remote source". Four subscribers of a dead site got about 37 Mbit/s together in place of 20, of a downlink of 50. But each move
begins a slow start on a replica's uplink. The appends' p99 rose from 344 to 412 ms, and one source's from 180 to 384 (runs of 10 and 15 s).
The slowest subscriber gained almost nothing.

**Keeping the lanes closer in step.** The guess was that one slow source holds the first batches while the others run ahead. This is the subscriber's lag in
entries, 9 s after the cut of 5 s had ended:

| | lag |
|---|--:|
| As built | 8,264 |
| An overdue request moves without budget, and a source that has failed once gets the last batches | 8,053 |
| That, with a deadline of one retry delay in place of two | 7,328 |
| That, and a first window of 16 batches in place of 64 | 8,100 |
| That, and at most 256 batches ahead in each lane | 9,791 |
| The second row, with at most 256 batches ahead | 13,116 |

None was worth a rule. A short horizon leaves the links idle.

**Keeping subscribers at a replica whenever it streams** was considered and not built. It would replace the estimate of the downlink in
`Lag::on_downlink`. But a replica that lags for want of processor time streams too, and its subscribers do better elsewhere.

## A disk that hangs

A first proposer needs no sync to open a slot, and the ranking counted its missing vote against every candidate alike. So it stayed first until its
unsynced records had filled its memory, after 41 s. A replica whose syncs take a second longer than a majority's now has no place in the order.
In the player the lead moved in the second second.
