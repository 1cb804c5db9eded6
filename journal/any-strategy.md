# Showing that any strategy is safe, and that none stalls a majority

**The problem.** Agreement claims that every move of a strategy is safe, and that its *backstop* does whatever a strategy leaves
undone. The shipped strategy nearly always acts first, so no seed tested either claim.

## Options

| option | |
|---|---|
| A small world of its own around `Agreement` | Not built. It would have no store, catch-up or disk faults, and the checks would be written twice. |
| Bad moves beside the shipped strategy's | Not built. That tests safety only, since the shipped strategy would make the progress. |
| The shipped strategy runs, and its moves are ignored | Not built. It would still relay lanes and decide when to send, and it loops until a hedge takes effect. |
| A *stand-in* makes the moves and decides when to send, and the shipped strategy only watches the peers | **Chosen.** It costs one trait and one branch in the replica. |

The last thousand of every ten thousand seeds play stand-ins, so the first 2,000 are as they were. The backstop acts after 2 to 64 s,
so these seeds have round trips of 0.1 or 1 s, an hour more for each phase, and four times the bound on work. The last came after a
failure: seed 9792 ran out of work while it was making progress with 200 slots open, and finished when the bound was lifted.

## What they found

No strategy forked the log, in 1,000 seeds with 302,108 slots.

**A strategy could cancel the backstop.** Five of the first 100 seeds got stuck. A peer keeps one request for each lane, so a strategy's
request for nothing replaced the backstop's. Reading that code showed that the backstop did the same to itself: its request for the
batch that a vote needs, which may have died with its owner, replaced its request for the batch that applying needs. Its requests
are now kept apart from the strategy's, and one names both gaps. Those five seeds then passed.

**A link that drops the same messages every time breaks the claim.** Seeds 9554 and 9562 stayed stuck at `0f432bb`. Their links
reorder by up to a second, which the throttle took for a thin link. Under its cap it let through the first few messages of each
transmission and dropped the rest, and a status or a requested batch always came after the strategy's questions. Both passed with
the throttle switched off. Agreement can survive any loss but a selective one, so a link must give each kind of message a share.
With [the scheduler](../docs/architecture.md#flow-control) that has replaced the throttle, seeds 9,000 to 9,999 all passed.

## What the claim does not cover

- Sending the batches that a peer has asked for, and choosing whose state to copy, are not moves. The shipped code does both in
  every seed.
- A strategy can ask without limit. One that fills a link, or the 4,096 places for messages to a peer, is a fault of that link.
