# A replica that was away during a `vouch` cannot be the fourth of a restart (open)

**How it shows.** Folders are copied to new hosts and vouched for while *w* is down, and the cluster runs. Later *a*, *b* and *c* restart beside *w*, with the rest down. The four are connected, and wait for a fifth or for an operator.
`a_replica_that_was_away_during_a_move_completes_a_majority` shows it, and is expected to fail.

**Cause.** It is the price of [the mark that `vouch` leaves](vouched-staging-volumes.md).

**Why it stays.** Take a second world that differs in one thing: the source folders were not deleted. They went on as the cluster, and acknowledged appends, while the copies ran as staging. Now staging's volumes *a*, *b* and *c* are
attached in the originals' places, and *w* returns. No copy ever heard from the originals, and *w* was down, so the four hold the same bytes and hear the same messages in both worlds. Whatever makes them commit in the first
makes them replace the log in the second, which is [L8](l8-staging-disks.md). A wait does not help, since the originals may be slow for any time. One of the two promises must give, and we keep the data.

**What was considered.** Only something from outside those four can differ, and all that exists is the operator's word.

- Letting the first `vouch` stand for *w* too is what we did before the mark. In the second world that word was false, which is just the mistake that lost the log.
- A disk that was never copied, and has run since the move, would show that the original is the cluster that moved. That covers no move of all the running replicas, so the exception would stay, with more rules.

**Way round.** Start *w* once while the moved cluster runs. Otherwise vouch for it, as its status says, or start a fifth.

**Attacked.** A second reader looked for a byte or a message that differs between the two worlds, and found none: a copy does not change when its source runs on, and *w* saw neither. The argument needs *a*, *b* and *c* all to be copies, as the second point above admits.
