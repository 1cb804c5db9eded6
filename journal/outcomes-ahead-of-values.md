# Outcomes ahead of values

**The problem.** To answer an append, a replica had to apply its slot, and for that it needed every lane's values. So a replica with thin inbound links, or one that had just returned,
answered nothing. Its site's clients then left, and their calls and subscriptions crossed the same links that it needed for catching up. `thin-inbound` had a p99 of 16 s in the lab.

## The options

| | |
|---|---|
| `values-first` | As before: a replica that lags says that it is not serving, and its clients go elsewhere. It is in commit `352fd66`, chosen by the variable `RIVAL`. |
| Headers ahead of values | IDs, keys and sizes travel first, and every replica computes positions from them. **Not built.** It splits every batch in two, gives the store entries without values, and still sends a lagging replica something for each of 5,000 appends a second. It needs the state to be current too, so it does nothing for a replica that is catching up. |
| **Outcomes ahead of values** (kept) | Whoever applies a slot sends each lane's owner the outcomes of its own commands, a few bytes each. Agreement and the store do not change. |

It is safe because an outcome is a function of the decided log, and a decided slot's values are on a majority's disks.

In the simulator, one run each; the p99 in ms.

| | `narrow` | `thin-inbound` | `thin-link` | worlds 9101 to 9106: median and worst stretch |
|---|---|---|---|---|
| `values-first` | 1,334 | 982 | 10,284, 194 unanswered | 2.67, 7.48 |
| **kept** | 500 | 316 | 812 | 2.41, 5.39 |

Of all the rivals that we measured, this one differs on the most scenarios.

## What it costs

- An outcome arrives one hop later than the owner would have computed it. Headers would have saved that hop, and would also have helped beside large values.
- Every replica sends outcomes all the time, since it cannot know in time who will need them. With the rest of the new flow control, `weather` took about a tenth more processor time in the lab.
- A replica can acknowledge an append that its own store does not show yet. Sessions allow for that, and [the page on flow control](../docs/architecture.md#when-something-fails) tells plain HTTP callers what to do.

## Wrong guesses

At first an outcome was ignored once agreement had applied its slot, on the grounds that the store would answer at once. In the simulator it does. In the lab, a replica that returned from a power loss
fetched 15 s of batches in one second, and its store needed another to apply them. Fresh appends waited behind those, and that phase of `weather` had a p99 of 488, 608 and 1,675 ms, where `0c7d923` had 290.
An outcome now counts until the store is given the command. With that fault alone, the returning site's p99 fell from 758 to 284 ms. That phase of `weather` is now 312 to 314.

The design said that a replica that cannot take in the log should step aside, and let its site's calls cross to others. With outcomes it is better for them to stay: its lane still leaves
by six links, and a call would have one. So all three clients count only a quarter of the wait of the replica at their own site.

## Later: a second copy

We sent each outcome once, since six peers send it. But the six losses are not independent: when all of a replica's links are throttled at once, they all overflow
in the same 100 ms. In a trace of `thin-link`, six peers applied an append after 0.4 s and its owner, which lagged, never learned of it. That was harmless to others until
clients began to [rescue a call after 4 s](client-timers.md) even from their own site. Then they left, their calls filled the thin links, and the site stayed slow for as long as the
fault lasted. One full run refused 129 appends.

Now each peer sends an outcome once more after a second, if the owner's status still lacks that slot. With 9 s of throttle and six seeds, the site's p99 in the sixth second of the fault
was 951, 1,184, **4,338**, 1,045, **5,691** and 1,071 ms before, and 870, 1,278, 947, 1,156, 1,672 and 965 after. Two copies are still not a guarantee. An acknowledgement would be one, at the
price of a field in every status; we have not built it. The owner now [asks for what it has missed](bugs/m15-missed-outcomes.md).

## Not taken up: two peers that agree

A sound replica passes on the first outcome that arrives, so one peer that miscomputes can reach that replica's clients too. These were weighed by reasoning, and not built.

| option | verdict |
|---|---|
| Wait for two equal outcomes | A bare majority may have only one replica that can apply, as when one of three is down and another is catching up. Appends through the second would stop. |
| Wait for two if two peers seem current | Every such append waits for the second-nearest peer, and for a timeout when one has just failed. That is the wait under faults which this design is for. The wrong answer stays possible. |

Neither helps the faulty replica's own clients. That would take a second opinion on every append and every read, which is a Byzantine protocol.
