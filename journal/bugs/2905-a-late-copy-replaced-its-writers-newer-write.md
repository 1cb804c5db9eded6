# 2905: At a successor, a late copy replaced its writer's newer write

**Open** for a client that has sent nothing since, and otherwise fixed from cluster version 5 on, at which every successor is founded. **Found by** an independent tester (a model). The audit had met it before, and excused it as `isSentAgain`.

**How it showed.** A writer put "old" through a proxy that stalled, and again directly, which was acknowledged. The successor lacked that write. The writer put "new" under its next ID, and then the proxy delivered the first copy. The key was "old" for good.

**Cause.** The ID was lost with the write, so the copy looked new, and a client's requests may be applied in any order.

**Fix.** A request of a client that was born before the last jump gets `ID_TOO_OLD` if one of its keys has been written since a later request of that client.

| option, weighed on paper | verdict |
|---|---|
| Refuse every unknown sequence below one that the client has written | The tester's cure. But a pipelining client's open writes arrive in any order just after a succession, and all but the highest would end with an unknown outcome. |
| Compare with the key's latest entry | Half of it. The ledger does not show a delete, so a late put would undo its client's later delete. |
| Remember each old client's keys | 300,000 rows at the brief's load, until the libraries draw new identities |
| **The latest entry, and 16,384 buckets with the last delete of a key by that old client** | Chosen. It is bounded with no eviction, and a collision can only refuse more. |

**The seeds found two mistakes in our first version.** Guesses were exempt from the rule, so a second succession wrote a late copy that the first successor had refused. And a bucket held every old client's deletes, which a replay could not reproduce.

A late copy whose client has sent nothing since is still written, as any open write is. Nothing tells the two apart.

**Cost.** One new kind of row. A client from before a restore or a move that sends two overlapping writes of one key may get `ID_TOO_OLD` for the earlier one, where it would have been written last. The check costs other clients one comparison.

**Tests.** `a_late_copy_of_a_lost_request_undoes_no_later_write_of_its_client` and `a_delete_from_before_version_5_still_stops_a_late_copy_from_then_on`.

**What is left.** If the lost write's own client has sent nothing since, its late copy can replace another client's later write. Its bytes, and all that the successor knows, are those of an open write's retry, or of an idle client's first write since, which must be written. Refusing all three for every key that has been written since the jump would give healthy clients unknown outcomes. [4241](4241-a-late-copy-brings-back-a-deleted-key.md) has the rest of the fix.

We called that a limit, and [a second reader](../second-reading-0.5.0.md#two-claims-that-no-fix-is-possible) showed that it need not be. The bytes are the same only at a request's first arrival. A successor could answer a request that was sent
before its client saw the jump with "send it again", which a waiting client does and a proxy's old copy cannot. That is untried.
`a_late_copy_from_a_client_that_has_sent_nothing_since_replaces_no_later_write_of_another` is expected to fail.

**The first fix did not record its refusal.** `ID_TOO_OLD` promises that no retry is written, but one was, once the evidence of the later write had gone. Seed 3041 of `a_move_of_a_majority_ends_the_leases_only_if_it_is_a_loss` found that. The refusal is now remembered like any outcome.
