# 303: A service without rights stopped an edge follower's writes

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** An append that named a lease token beyond the log's end was never answered through a follower of
prefixes, and was resent after its caller had left. Enough of them made every write at the edge `BUSY`, root's too.

**Causes, and their fixes.**

- The replica took the token to mean that it was itself behind, and answered `UNAVAILABLE` for ever. Followers are now
  [judged like authors](217-granted-forward-right-was-denied.md). From cluster version 3 on such a token names a lease that
  has ended, as it does for a direct caller. At version 2 it is `DENIED`, which is what that version's machine decides.
- A follower never gave up. It now does after 20 s.
- The edge is one caller of its hub. One service could have 32 MiB at the edge, which is all that the edge could have at
  the hub. Within a follower's share, what it holds for one author now counts twice, so a third stays free. The same holds
  for denied appends that wait at a replica.
- Forwarded reads took the follower's 64 MiB and counted against no caller. They now count until they end. That was found
  by reading, and has no test of its own.

**Cost.** In an outage of over 20 s, a caller that does not retry gets `OUTCOME_UNKNOWN` where it used to wait. One service
behind two followers can have 21 MiB under way, and not 32.

**Tests.** `a_token_beyond_the_log_is_answered_through_followers_as_at_a_replica` and
`a_follower_gives_up_on_an_append_that_no_source_answers` failed before the fix.
`one_author_leaves_a_part_of_its_followers_share_and_many_gain_it_no_more` covers the shares.
