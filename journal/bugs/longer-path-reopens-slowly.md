# A transfer crawls for a minute after its path has grown a second longer

Copies of the state have since moved to [the links](../one-transport.md), which cured this. The rest is as it was written before.

**How it showed.** In a packet model, while [the lulls](drifting-delay.md) were attacked. A round trip of 90 ms, on a link of 8 Mbit/s, grew for good. These are a catch-up's shares of the link over 30 s, with the lulls and before them:

| longer by | at once | two minutes later | eight minutes later |
|---|---|---|---|
| 0.3 s | 0.65, 0.86 | 0.99, 1.00 | 0.99, 1.00 |
| 1 s | 0.07, 0.41 | 0.96, 0.99 | 0.95, 0.99 |
| 3 s | 0.01, 0.02 | 0.08, 0.99 | 0.86, 0.99 |

A subscription is much the same. A follower gained: before, it never recovered from 3 s. No answer is wrong.

**Cause.** The window takes the leap for its own queue, and falls to 3 kB. It grows again only after two lulls, which are at least 2.5 round trips apart, and then from a fifth of its old least size.

**Test.** `it_opens_again_soon_after_the_path_has_grown_a_second_longer` is expected to fail. It wants 0.8 of its link, and the window used 0.94 before the lulls.

**Mended in part, and [undone](#the-attacks).** Once two lulls show that the path has grown by 0.2 s or more, the window takes its retreat back and grows at its full pace. In that test it then uses 0.72, where it used 0.41. The table is from before this.
Acting on the first lull gave 0.76, and was not kept, since one finding can be wrong. The lulls stay, since a drift starved a window for as long as it lasted, and this ends by itself.

## The attacks

**Attacked.** It broke in the model of one window, which was run over 56 mixes of thinning, leaps and spikes. A link fell to a hundredth, and 5 s later its path grew longer. The window took back that needed retreat too,
and kept a mean queue of 5 s, where it had kept 23 ms or less. It now takes back only what fitted, scaled to the longer path, and the queue is under 20 ms. The gains above remain.
`it_does_not_take_back_its_retreat_from_a_link_that_got_thinner_before_the_path_grew_longer` has those cases. Where the path is 0.4 s longer for every other 10 s, the mean queue is 90 ms, and was 10 without any taking back.

**Attacked again, and undone.** The window also took back its retreat from a link that got thinner just *after* the path grew longer, as when a route fails over. With a path 0.3 s longer and a tenth of the link 5 s later, the mean queue was 1.5 s, against 6 ms without
any taking back. We ran 540 such mixes, over all three kinds of window, for each depth of buffer. With a buffer of 1 s, 28 kept a mean queue of over 100 ms for a minute. With one of 5 s, 32 did, and 12 still did after three minutes. Without the rule none did. With 0.25 s none did either way.
That queue delays appends and may last, while the crawl delays only the transfer and ends. So the rule is gone, and the window is as it was at `e5b60d3`: it uses 0.41 in the open test again, and the table above holds.
`it_keeps_the_queue_short_on_a_link_that_got_thinner_just_after_the_path_grew_longer` fails with the rule. All of this is in the model of one window, and no real processes were run.

**Attacked,** the undoing itself. The window's code equals that of `e5b60d3`, the new test fails with the rule put back, and the tests of catch-up, lag and repair on real processes pass. The test that went with the rule asked less of the thin link
than the open one does. No path was lengthened on real processes.

## Cured for subscribers and followers

Their window no longer takes anything back. It makes an experiment (`feed/src/window/leap.rs`): if the delay has risen by 0.5 s or more, and stays within a fifth while the window shrinks to a third, then the delay is not our queue.
The window then starts again as a new one, which does no more harm than a subscriber that reconnects. The test passes for that window.

**The two tests nearly contradict each other.** With a threshold of 0.25 s, `it_keeps_the_queue_short_on_a_link_that_got_thinner_just_after_the_path_grew_longer` kept a mean queue of 9 s. Its link falls to a fiftieth, with an endless buffer,
so any window that is open at that moment has 16 s of queue. It had passed only because the window was still shut. Leaps under 0.5 s are therefore left to the lulls, which reach 0.65 of the link by themselves.
