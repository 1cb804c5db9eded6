# Heavy loss under jitter cut good links to nothing

**How it showed.** In [the check of the promises](../independent-check-runs.md), a replica whose links had been lossy for 7 s answered `BUSY` for 27 s more. In the player, 70% of loss alone does little. With 30 ms of jitter as well, a link
of 1 Gbit/s took up to 10 s to carry 300 kB/s again, and appends were refused. That this is what the check met is an inference: its 27 s were not reproduced.

**Cause.** A cut leaves the share of the rate that arrived. Loss without a queue may be random, so such cuts stop at 1 Mbit/s. But one sample with 15 ms of jitter passed for a queue, and the rate fell to 16 kB/s. There, the
32 symbols by which loss is judged take seconds, so the link went on cutting, and sending two repairs for each symbol, long after the loss had ended.

**Fix.** While much is lost, a cut goes below 1 Mbit/s only if eight samples in a row show a queue. A wire that drops so much for want of room has a full queue all the time.

**Tests.** `heavy_loss_under_jitter_does_not_cut_a_good_link_to_nothing` and `a_replica_whose_links_were_lossy_under_jitter_soon_takes_appends_again`.

**Cost.** A link that suddenly carries less than 1 Mbit/s is sent that much for eight reports more.

**What is left.** Over 65% of loss still cuts a good link to 1 Mbit/s, so its replica falls behind. If the majority needs it just as the loss ends, nothing is answered for up to 3 s, in about one seed of three.
`a_majority_that_needs_a_replica_just_after_heavy_loss_does_not_stall` is expected to fail. A link could take its old rate back at once when a loss ends that its cuts had not ended. That was not tried.
`a_burst_that_overflows_every_link_is_soon_forgotten` failed too, until each batch had [one supplier](../one-supplier.md).

**Attacked.** The cases of M5 and M12 still pass on real processes. In the player, links fell at once to 0.8, 0.4 and 0.15 Mbit/s: all links, those of a busy site, and those of a site that the majority needed. The verdicts were those of `9ee8435` in all nine.
Both versions break the promise of progress when all links fall to 0.15, with 8 and 9 of 430 appends unanswered, and there the longest gap rose from 3.3 to 6.2 s. At a busy site with 0.15, 31 of 6,506 appends went unanswered, against none.

The sweep of fresh worlds was small, since the machine was overloaded. All 13 kept every promise, so none was compared with `9ee8435`. One was 771002, with `--site-caps --calm 90` at its full load, on `e5b60d3`. The others had 0.15 times their load,
which leaves the wires far emptier, and no [holding through spikes](spikes-of-delay.md): 3 with those same options from 775000, 2 with `--reordering` from 772000, 5 plain from 773000, and 2 with `--shifts` from 774000. **A sweep at full load is still owed.**

**Cured later.** A cut that does not end the loss is now [undone](../one-rate.md), so the floor and the eight samples are gone, and the last test passes.
