# A bare majority of lagging replicas commits nothing (partly fixed)

**Found by** the independent check's `crashes`. An independent tester (a model) traced it on real processes.

**How it showed.** c returns as b dies, and commits with a for 45 s while it copies the state. Then a dies and b returns. Nothing committed for 28 s, until b had fetched those slots from c's WAL.

**Cause.** An outcome needs a store that has applied every slot before it. b has the state and c has the slots, so one must cross the link. Two mistakes made that take far longer than the link needs.

- A peer had one request for a lane at a time, so the link was idle for a round trip between two requests. That halved its rate.
- b asked first for the batches beyond what any replica had applied, as votes need those. But c reads batches back from its WAL only once b is near them. So when c had applied a little further than b,
  b's whole window named batches that c would not send. In the simulator both then stood still for 9 s, until a came back at the end of the run.

**Fix.** If no current peer has the next batches, a request is extended once a third of it has come. And if no peer is current, or those that are lack the later batches and requests keep failing, b asks in the log's order.

**Why nothing is lost or reordered.** Only the strategy's choice of batches to ask for has changed. Agreement takes any batch at any time, and no vote, decision or record depends on that choice.

| | before | after |
|---|--:|--:|
| Processes: the first append, on a link of 4 MB/s (one run each) | 27.5 s | 17.4 s |
| The rate from c to b meanwhile | 2.1 MB/s | 3.8 MB/s |

Those figures were taken with the first change alone. Of the 17.4 s, about 14 are the link's time for the missed slots. The rest is b's start, its handshake at a round trip of 300 ms, and the commit.

**What it costs.** Three times as many requests during such a fetch.

**What failed.** At first only direct neighbours counted as current. The leaves of a star with a lagging centre then fetched old batches before those that votes needed, and `a_star_commits_although_its_centre_is_still_fetching_old_slots` failed. Peers that are heard through a tunnel now count too.

**What is left, and why no protocol can remove it.** The wait still grows with the lag. Let b's store hold values x1 to xn, and let the missed slots hold transactions that compare key i with yi and, if they are equal, write one key k. A new append has the condition that k does not exist.
Its outcome says whether any xi equals its yi. With one bit for each, that is the problem of set disjointness, for which b and c must exchange a number of bits proportional to n. So some appends must wait for a time that grows with the lag, whatever the protocol, once such a state is reached.

A protocol could avoid the state, or make the constant smaller. Neither was built.

| option | why not |
|---|---|
| c does not vote until it has the state | a and c would then commit nothing for the whole copy, which was over two minutes here. |
| a sends c every outcome and changed key too | A new append may name any other key, and a retry must be looked up in b's table of request IDs. It would take a state machine that is spread over two replicas. |
| b first applies the slots without their values | Large values would then cost little. But conditions compare values, and the store's checksums cover them. |
| A wider `OPEN_SLOTS_MAX` | Slots would be decided, and still no append answered. |

**Tests.** `a_request_for_batches_that_only_a_lagger_has_is_extended_before_the_link_falls_idle`, `while_no_peer_is_current_the_batches_that_we_apply_next_come_first` and
`a_bare_majority_of_laggers_commits_once_the_link_has_carried_the_missed_slots` failed before. `a_bare_majority_commits_at_once_however_far_its_replicas_lag` allows 10 s where its link needs 16, and is still expected to fail.

## What a user still meets in 0.4.0

- **A bare majority whose replicas all lag commits nothing** (502) until a link has carried the slots that one of them
  missed, since an append's outcome depends on those. That took 17 s for 44 MB of writes on a link of 4 MB/s. Let a
  replica become current before you stop another. `a_bare_majority_commits_at_once_however_far_its_replicas_lag`

## In 0.5.0 the link was half idle

`a_bare_majority_of_laggers_commits_once_the_link_has_carried_the_missed_slots` passed in 0.4.0, and then failed with the same load, seed and limit. c was still copying the state when a died, and the
first answers came over 30 s later, where the link needs 16. A trace of b's lanes and of each batch on the link showed two mistakes, which are both older than that.

| cause | fix | the missed slots took |
|---|---|--:|
| | | over 30 s |
| c read back one small spilled range beyond b's next slot, a second of the link in all. b's requests for more came to nothing, and halved its window. | Small ranges are read ahead up to the usual size of one. | 25 s |
| [Every batch came twice](4320-two-requests-brought-each-batch-twice.md) for 10 s. | One copy answers both requests. | 20 s |

The test passes again, unchanged, and also with the next two seeds. An append that is due 9 s after a's death waits 11.3 to 12.6 s, of the 14 allowed. We did not trace why c's copy ends later than in 0.4.0.
