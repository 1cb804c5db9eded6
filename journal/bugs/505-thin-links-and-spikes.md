# Appends and stale reads wait on links that turn thin, and under spikes on full wires (open)

**Found by** our own runs of [`thin-link`](../full-wires-measured.md#what-is-still-broken) and of [storms](../storms.md).

**How it shows.** Three tests play it on a virtual clock, and are expected to fail.

| test | what happens |
|---|---|
| `appends_hardly_wait_when_the_links_of_their_site_turn_thin` | Six links that together carry the site's appends twice make them wait 10 s. |
| `stale_reads_are_answered_when_the_links_of_their_site_turn_thin` | Stale reads at that site get no answer in 20 s. Without the site's subscriber, all are answered. |
| `appends_keep_flowing_through_spikes_of_delay_on_wires_that_are_nearly_full` | Appends wait 14 s, and some are refused. |

**Cause.** Links that turn thin each resend all that they lost, so six carry the same batches for seconds. The stale reads are not traced. The spikes take more than the room that is left on the wires.

**Why it is open.** No fix was tried, for want of time. The first needs the batches to be taken back from the links and routed afresh.
