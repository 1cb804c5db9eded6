# A copy took the link from the lanes, and the gaps that it left cost a second copy

**How it showed.** Once [drift](drifting-delay.md) was tolerated, the test of [M3](m3-copying-voter.md) failed: the first copy arrived, the slots after it had a gap, and a second copy began. Three of eight seeds did that.
Without the rule for drift, four of four passed.

**Cause.** There were three.

- The windows of three sources share the receiver's downlink. Each took the others' queue for noise, a drift or a longer path, and together they kept 45 ms of it. A replica's links back off at 15 ms. So the lanes waited, and their batches were dropped
  from the queues as soon as some replica had applied them.
- The receiver asked for such a batch for only two shelves' time, a third of the peers' history, and at the spare rate, of which the copy left none.
- It never asked for a decision. One that no status told, such as that of a slot that went into rounds, was a gap too.

**Fix.** While batches wait for a source's link to the receiver, those that it has asked for included, that source's window gives up a quarter in each round trip that is 15 ms above the least ever seen.
The receiver asks for a batch until its shelf is made, and a shelf with a gap waits up to twice as long if a peer still has its slots. Each time that it notes the end of a shelf, it asks one peer for the first recent decision that it lacks.

**Tests.** M3's test is unchanged. `a_batch_that_was_missed_is_wanted_and_taken_for_five_spilled_ranges_while_peers_have_it` and `a_decision_that_no_status_tells_is_asked_for_during_the_copy` each fail without their rule.
`it_gives_way_to_any_queue_while_batches_wait_and_to_no_delay_that_it_has_always_seen` is new with its rule. `a_response_gives_way_to_a_queue_while_batches_wait` shows it in QUIC. No test shows that the server's loop makes that call.

**Cost.** A copy is slower while the lanes fill the link, down to 16 kB in each round trip from each source. A replica with gaps keeps up to 48 MiB more of batches in memory, within the same bound. No format changes.

**What failed.** A narrower allowance for drift passed here and failed the tests of drift. A limit on how long a window holds still passed those, and failed other seeds here. Sending the missed batches at the rate of relays changed nothing.

**Attacked.** By reading alone. Shelves wait within a fixed count, a decision is taken from a status by the same rule as when it is stowed, and the window has a floor. The least round trip is never forgotten, so after a path has grown by 15 ms
a copy stays at that floor for as long as batches wait, even with no queue. Nothing else was found.

At first only the queue of the lanes counted as waiting. The test failed again once other commits had changed its history: a batch that was asked for waited over 4 s for the spare rate, until the peers had dropped it. So those count too.
The long case was played before that, and before the rules for shelves with gaps and for decisions.
