# A new disk asked for its vote without end

**How it showed.** Seed 1606 passed the simulator's limit on work, on a version of [another fix](chain-of-laggers.md). No majority could vote for 1,340 s, since a WAL was stalled. No client was writing, yet two lanes grew by a batch
every 15 to 30 s, and over 70 slots were open. Each was asked about in every retry delay, and walked at every turn.

**Cause.** Those two replicas lacked their votes. The backstop asked for them at each look, with a new batch each time, although the first request was still in the lane. Among equals each new batch opens a slot.
On a quick network that is a batch every 2 s, for as long as there is no majority.

**Fix.** A replica does not ask while the same request is unapplied in its lane. A later batch could be applied no sooner.

**Test.** `a_new_disk_does_not_ask_for_its_vote_again_while_its_request_waits_for_a_majority` made 99 requests before, and now makes one. It costs nothing.

**Attacked.** By reading only, and nothing was found. A request holds back another only while the same change is in our present lane and unapplied, and the backstop has such a batch proposed.
It asks again if that batch had no effect, if the members have changed, or in a new run.
