# A link to a peer that did not hear the replica shut its lane

**How it showed.** In [the check of the promises](../independent-check-runs.md) (`crashes`, seed 63005), a replica's links crawled for 5 s, and then a third of all links were cut one way. It was current, and admitted 17 of
160 appends a second for 25 s, until the cuts ended.

**Cause.** It heard three peers, so admission waited for the links to all three. One of them did not hear it. No report came on that link, so its estimate stayed where the crawl had left it, and it was always full.
A [spell of heavy loss](busy-after-heavy-loss.md) leaves a low estimate too, so this may also be what kept a replica `BUSY` for 27 s there.

**Fix.** Admission leaves out a link whose peer says that it does not hear us and has not reported for a second, unless its batches go through a neighbour. If all links are like that, they count as before, so a mute replica's lane stays paced.

**Test.** `a_link_to_a_peer_that_does_not_hear_us_holds_back_no_append` failed before, with most appends refused. They now wait under 300 ms.

**Cost.** None known.

**What is left.** Found by reading: a link that carries our packets while its reports are cut keeps its old estimate too. Admission does not count it, since that peer is not heard.

**Attacked.** Five scenarios of seven sites kept every promise: one, two and all of the peers that a replica hears were deaf to it; one was deaf while the link to another carried 1 Mbit/s and three were down; one was deaf for 1.5 s in every 3.
The ignored link cannot hoard: its queue holds at most 16,384 names of batches, and drops those that are applied. With five sites and 3 MB/s for 40 s, the player's own memory peaked at 831 MiB with a deaf peer and 824 without.
On real processes, `crashes` with seed 63005 passed, in one run. It had failed in both of two.
