# 4320: Two requests brought each batch twice

**Fixed.** **Found by** us, in the player, while tracing [502](502-a-majority-of-laggers.md).

**How it showed.** A replica that fetched missed batches over a link of 3 Mbit/s got each of them twice for 10 s, so half of the link was wasted.

**Cause.** The first missing batch had waited for eight retry delays, so the backstop asked for the next 256. A peer keeps that request apart from the strategy's, so that no strategy can cancel it, and
answered both in full. The backstop asks just when a link is slow, and so made it slower.

**Fix.** A batch that is sent for one of the two requests is struck from the other. The backstop's is still answered in full: only a copy that leaves after it has arrived counts.

**Cost.** None that we know of.

**Test.** `a_batch_that_the_strategy_and_the_backstop_both_ask_for_is_sent_once`.
