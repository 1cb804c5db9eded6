# Histories, and bookmarks for callers without a session

**The problem.** A copy of a cluster [answered for a bare position](bugs/bare-positions.md) of its original, and HTTP and the command line had nothing but bare positions. A follower that stood before the parting
[could go with the copy](bugs/follower-before-the-parting.md). Both had tests that were expected to fail.

## Histories

A restore, and a move that an operator confirms, each begin a *history*: a random ID, a time that exceeds its predecessor's, and a jump in positions to that time in microseconds. The original's later positions then lie in the
copy's gap, and the copy's lie far beyond the original's end, so each refuses the other's bare numbers. The list is never trimmed, since each item takes an operator's command.

We had rejected a jump for moves, because a follower crossed a gap only by a snapshot: each would have dropped its log, and cut off its subscribers. The cause was small. Gaps came only with snapshots. They now come with the
response that crosses them, and are stored atomically with its entries.

## Bookmarks

A clone of whole machines does not know that it is one, and so does not jump. For that, the caller must say more than a number.

| option | verdict |
|---|---|
| Print the history with every position by default | Scripts pass what `append` prints to `--if-at` and to arithmetic, and parse "as of position 12". It would break them all. |
| Put the history in the ETag | A condition is judged inside the log, where a bare position is exact. Caches would also see two tags for one entry once its epoch is merged. |
| A session file for the command line | It needs locking between commands, and does not pass from one host to another. |
| **One word of text, accepted wherever a reader gives a position** | Chosen. HTTP always sends it, in a header, and the command line prints it with `--bookmark`. |

The text is what the IDs of server-sent events already were, so old IDs are bookmarks. We first meant it to be just a mark. But a follower acknowledges a write before its own store has it, and so cannot name the epoch at that position.
Waiting for the feed would have slowed every write. So a bookmark is a position and, apart from it, the latest mark.

It costs an HTTP answer one lookup in the table of epochs, and about 50 bytes. An append over gRPC pays nothing.

Writing this showed a sibling. A read waits until the store has reached its session, and so always checks it, but a subscription from an earlier position did not. A copy whose log ended before the session's epoch fed it.
A subscription now settles its marks as an append does (`a_copy_that_ends_before_a_sessions_epoch_feeds_none_of_its_subscriptions`). The price is that a node which is cut off *and* behind a session refuses that session's subscriptions, as it does its reads.

## Followers

A follower goes along with a move once its sources agree on it. They used to report a *count* of moves, so a copy that had been vouched for once agreed with an original that had truly moved once, and the follower took whichever was nearer.
They now report which history they have, and only equal ones count. `a_follower_that_stands_before_the_parting_does_not_go_with_the_copy` now plays that. Our first version of it passed with counts too, because the follower met the copy before its other sources had connected, and shunned it for that. Its old scenario, a lone source that is swapped for a clone, has no cure,
and is `a_follower_that_stands_before_the_parting_and_reaches_only_a_clone_takes_it_for_a_restart`. `a_move_is_taken_only_from_more_than_half_of_the_sources` gave its sources different counts, and now gives them one history.

The count was also a field of the follower's note. The store's own history replaces it.
