# A test of a retry without a majority hung once

**Symptom.** `a_retry_is_answered_even_without_a_majority` appends at one of three replicas, kills the other two, and retries. In one run of the whole suite it waited for 40 minutes.

**What we tried.** None of these brought it back:

| | runs |
|---|--:|
| As it was, on a machine with a load of 100, and twelve at a time on two cores | 914 |
| The first replica's applier sleeps for 200 ms before each slot | 3 |
| Syncs take up to 60 ms, at the first replica or at all | 32 |

A slow applier was our first guess, and it was wrong. Applying the first attempt answers every caller of that request ID, the retry too.

**Cause, by reading.** The first answer can come from a peer ([outcomes ahead of values](../outcomes-ahead-of-values.md)) before the replica has the slot.
If the peers die just then, it never gets the slot. Or it applies the slot between the retry's look at the store and its entry into the lane. Either way the retry waits for a
majority, which the promises allow. Hundreds of tests begin with the same append, and only this one then waits without a majority, so we do not suspect the first append.

**Fix.** The test assumed that an acknowledgement means "applied here". It now makes a linearizable read before the kill, and asserts the same as before.
Keeping forwarded outcomes for retries would add a second table of request IDs, for a case that nothing promises.
