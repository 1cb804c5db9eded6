# Agreement and strategy

**The problem.** At `0c7d923` one struct with 28 fields held the registers and the timing rules, and each of its twelve files could change every field.
The one known stall, a deaf replica that stopped six connected ones, was a line of timing policy. We were about to replace all the flow control, and did
not want each experiment to be a risk to agreement.

## The border

| option | why not, or why |
|---|---|
| Modules with private fields in one crate | `pub(crate)` makes every exception easy, and nobody sees it in a review. |
| Agreement calls a `Strategy` trait with questions such as "should I hedge?" | The questions fix the strategy's shape. Proposing every lane at agreed moments, which we may try one day, is no answer to any of them. |
| Strategy returns a list of moves | A move changes the tip, and the next move depends on that: one tick may hedge past three dead proposers. |
| **Strategy gets a handle, `Moves`, for the length of one tick** | Chosen. It derefs to a read-only view, and each method is safe at any time. |

The two dangerous rights stay behind the handle. A strategy gives a *limit* for a cut, and agreement lowers it to what it holds. A strategy asks to open the
tip, and agreement moves the tip past that slot in the same call, so there is no second value to open it with.

None of these was measured against another, since the split changes no behaviour. The WAL's format did not change.

## The backstop

Safety under any strategy is the easy half. For progress, the first idea was that agreement would keep resending whatever it owes each peer, and that a
strategy could only slow that down. But most of what a stuck replica needs is not owed by anyone in particular: it is a batch or a decision that *some*
peer has, and choosing that peer is exactly the strategy's job.

So agreement lists what it is waiting for, every eight retry delays. An item that is on two lists in a row is overdue, and agreement then makes the
strategy's own moves in the plainest way: it asks everyone, and proposes everything. The strategy sets the retry delay, but only between 250 ms and 4 s.

A peer's status is soft state that expires after 1.75 s. That is the one clock in agreement besides the backstop's, and it replaces every judgement that a
peer is dead.

## What we got wrong

- A peer kept one request for each lane, so a spiteful strategy could cancel the backstop's request by sending its own. The backstop's are now kept apart.
- We moved the code first and its unit tests later, and for some hours the hazards were guarded only by the simulator.
- Agreement first broadcast our own batches itself. That was the last rate decision hidden in it, and it went when links began to
  [pull](one-owner-for-each-link.md). If no strategy routes a lane, the peers see it in our status and their backstops ask for it.
- The border was at first kept by the compiler only in one direction. The strategy was handed all of agreement, and wrote the bytes of batches itself, so it could have forged a vote.
  Now it gets a view and a list of moves, it *names* the batches to send, and its own messages are sealed behind a tag (`crates/core/replica/src/envelope.rs`). A test that must fail to compile guards this.
