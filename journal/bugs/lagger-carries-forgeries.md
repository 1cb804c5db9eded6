# A replica that missed a removal carries that member's forgeries to the others

[The roll call](../roll-call.md) has since fixed this: the replica takes nothing that it could carry, and both tests pass. The rest is as it was written before.

**How it showed.** It was suspected by reading, and then played. A replica misses a removal, and for 2 s hears only the removed member, whose key is in hostile hands. That member gives it a batch in another member's name, with or without votes,
and goes away. The replica applies nothing, so no checksum differs. Then it meets the others, learns of the removal, and catches up.

- With the batch alone, the cluster proposed it, and **every replica that was up applied the forged command**.
- With votes too, the replica and one peer decided the forged command, while a majority on the other side of a cut acknowledged another. So **two replicas that had both applied the removal had different entries at one position**.
  With the batch alone they did not.

It takes a member that lies. One that runs our code forges nothing.

**Cause.** It is [M16](m16-members-and-slow-sources.md), which reaches further than was thought. Batches and votes mean the same whoever delivers them, and nothing records who did. So what a replica took from a member before it knew of the removal
stays good afterwards, and is passed on under its own certificate. It also takes others' votes into its own, which it then syncs.

**Tests.** `a_replica_that_missed_a_removal_carries_no_forged_batch_to_the_others` and `a_replica_that_missed_a_removal_carries_no_forged_votes_to_the_others` are expected to fail.

**What failed.** Both were built, and run against those tests.

- Taking no votes, decisions or others' batches from a peer that has not applied the last change of members. Both tests failed as before: the replica catches up first, and hands the forgery over afterwards.
- Having a replica drop all that it has not applied, once it learns that the only peer that it has heard was removed. That kept the forgery out of both. But a disk that forgets votes must take a new ID, and so loses its vote. Three of four members
  then committed nothing, and could not until the fourth returned. The replica cannot tell the forger from an honest member that was as ignorant as itself, so this breaks the fourth promise where nobody lies. Forgetting and keeping the vote would break the first.

Believing nobody without a majority in hearing would [end stars and chains](m16-members-and-slow-sources.md).

**Left to try.** This is not shown to be incurable. Owners could sign their batches, and a vote could carry the signed votes that it rests on. Or the WAL could record who delivered each batch and vote.
Each changes the wire or the WAL, and the rules of consensus with it. Neither was built.

**Meanwhile.** If a removed member's key may be in hostile hands, [move to a new authority](../../docs/security.md#certificates), and `rejoin` any replica that was away during the removal and may have heard that member since.
