# 730: A hub told its followers that entries were trimmed, and had them

**Found by** the lead developer (a model), in a record that an independent tester's load had made. The fix of [112](112-follower-skipped-a-streams-entries.md) caused it.

**How it showed.** At a new follower behind a follower of prefixes, a read from the oldest entry gave a page whose `next` was then `TRIMMED`, each time for 40 s.

**Cause.** A hub passes a read that reaches it on to its own source, which may have a stream. For the oldest entry it took the older of the two answers.
For a given position it passed the source's `TRIMMED` back, although a copy of few keys often reaches further back than a replica.

**Fix.** The hub's own store answers if it begins before the position that the refusal names. Queries and histories ask their own store first, so they lack this fault.

**Cost.** None.

**Test.** `a_hub_gives_its_followers_the_entries_that_its_own_source_has_trimmed` failed before the fix.
