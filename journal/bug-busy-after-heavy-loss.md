# Heavy loss under jitter cut good links to nothing (open)

**How it showed.** In [the check of the promises](../audit/promises/RESULTS.md), a replica whose links had been lossy for 7 s answered `BUSY` for 27 s more. In the player, 70% of loss alone does little. With 30 ms of jitter as well, a link
of 1 Gbit/s took up to 10 s to carry 300 kB/s again, and appends were refused. That this is what the check met is an inference: its 27 s were not reproduced.

**Cause.** A cut leaves the share of the rate that arrived. Loss without a queue may be random, so such cuts stop at 1 Mbit/s. But one sample with 15 ms of jitter passed for a queue, and the rate fell to 16 kB/s. There, the
32 symbols by which loss is judged take seconds, so the link went on cutting, and sending two repairs for each symbol, long after the loss had ended.

**Fix.** While much is lost, a cut goes below 1 Mbit/s only if eight samples in a row show a queue. A wire that drops so much for want of room has a full queue all the time.

**Tests.** `heavy_loss_under_jitter_does_not_cut_a_good_link_to_nothing` and `a_replica_whose_links_were_lossy_under_jitter_soon_takes_appends_again`.

**Cost.** A link that suddenly carries less than 1 Mbit/s is sent that much for eight reports more.

**What is left.** Over 65% of loss still cuts a good link to 1 Mbit/s, so its replica falls behind. If the majority needs it just as the loss ends, nothing is answered for up to 3 s, in about one seed of three.
`a_majority_that_needs_a_replica_just_after_heavy_loss_does_not_stall` is expected to fail. A link could take its old rate back at once when a loss ends that its cuts had not ended. That was not tried.
`a_burst_that_overflows_every_link_is_soon_forgotten` still fails too.
