# Reads of the past named wrong revisions

The independent check found 46 queries whose keys were right, but whose revision was too low, by up to 404, or whose position lay within a request.

The revision at a position was taken from the last entry before it that the store still had. That is right in a whole log. It is a guess after trimming, and at a follower that keeps only some prefixes.
A time was turned into the position of the stream's last entry before it, although that request might have gone on with other keys.

| option | verdict |
|---|---|
| Keep each position's revision for as long as any stream reaches back | At least a bit for each entry of every service: 16 GB for 30 days at 50,000 a second. Others' traffic would decide what a stream costs. |
| Refuse a read whose revision is unknown | The keys are known, and a stream promises them. |
| Answer as of an earlier position, whose revision is known | The caller has named the position, and pages of one listing must agree on it. |
| **Give the exact revision, or 0** | No log has the revision 0. A follower first asks its source. |

It is exact wherever an entry is kept, between two kept entries of one revision, and at each position that a follower has lately stood at.
A stream now also notes how far each request went on after the stream's last entry of it. That takes two bytes, and only for such a request. So a time stands for the end of a request, whose revision is known.
Pages that were written earlier lack the note, and read as before.

## Its siblings

Each use of the guess was then read.

- A follower took a response's entries and its revision under two locks. A read between the two saw the new position with the old revision.
- After a snapshot, a follower had the highest revision among its keys, until the next response came.
- A follower that fetched a stream from its source gave the page's last entry's revision, although the page might end later.
- The position at the end of a restore's gap got the revision from before the jump.
- A follower of prefixes turned a time into the position before its own next entry, which can be later than that time. The new test found this one, in one run of three. Such a follower now asks its source.

The store's random test had allowed any answer for a trimmed position. It now allows only the true revision, or none.

The simulator's new check then found a wrong revision in the fix itself. By reading, the fix assumed that a store has every entry that its streams list. After a catch-up from a source that was further on it may not,
and an earlier request's revision was then named. The entry that is found must now itself belong to the request.

## Played again

The author of the fix played the check's two worlds again. No query named a wrong revision, or a position within a request. But 180 gave the revision 0, and the check's rule, which is unchanged, demands the exact one.

In one of two runs of `model-streams`, the follower of prefixes again gave no page of its log from the oldest position. **That is not traced.** Such a read first asks the sources whether the prefix is a stream, and has no deadline.
We guessed that a second attempt, still open at a slow source, turned the refusal into "outcome unknown", but a test with delayed links passed. Another guess is untried: the router waits for a source that is serving but unchecked, to which it never sends.

**One more, at a follower.** It passed on its source's revision of 0, which means unknown, although it held the entry itself. It now fills that in: `a_follower_fills_in_a_revision_that_its_source_no_longer_knows`.
