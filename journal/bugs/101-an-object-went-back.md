# 101: An object went back to an older version

**Found by** an independent tester (a model). This entry also has the design that cures [113](113-an-upload-under-a-used-id.md) and
[225](225-a-retried-upload-was-told-not-written.md).

**How it showed.** A writer's first attempt at version 1 stayed at a replica that was cut off. The library repeated it elsewhere, and then
published version 2. When the replica came back, it finished the first attempt and deleted version 2.

**The cause.** An upload was four kinds of commit, all under IDs of the node. The caller's ID was only compared with the present manifest.

## Options

| option | verdict |
|---|---|
| Publish under the caller's ID | Not enough. The manifest names the upload's number, which differed in each attempt, so a retry would get `ID_REUSED`. And the late attempt's claim would still end another writer's upload. |
| A new command whose fingerprint is given, with an outcome that is not recorded when another attempt has taken over | Rejected on paper. It works only at cluster version 3, and a replica answers all its waiters for one request ID together, so one attempt's unrecorded outcome would be told to another. |
| Number the upload by a hash of its ID | Rejected on paper. Release 0.2.0 sweeps chunks by the order of the numbers, and would leak them. |
| **Claim under the caller's ID** | Chosen. The log then gives every attempt the same number, so the publishing transaction is the same bytes too, and the table of request IDs does the rest. No rule or format changes, so it works at cluster version 2. |

## The fix

- The claim has the caller's ID. It covers the key and the guards.
- The publication has an ID that is made from the caller's ID and the claim's position. It covers the size and the hash. We first wanted a
  sequence number of the caller's own identity, but forgetting a high one would make all that client's later IDs too old. An identity with the
  caller's `born` may be below the watermark already. One that is born at the claim never is.
- The publication cannot name an attempt. So the attempt that has written all chunks first *seals* the marker with their size and hash, and the
  publication compares that value. A later attempt takes over by rewriting the marker, unless it is sealed.
- An attempt that is cut short deletes its chunks and keeps the claim, since a retry cannot claim again.
- A chunk that is refused for a quota ends the upload with a fixed transaction under the publication's ID. A retry that gets `ID_REUSED` there
  tries that transaction, and so learns which it was.

**An attempt that nobody repeats** is not stopped by any ID. We first thought of having the caller name a position, after which the key must not
have been written. But deleting an absent object writes nothing. So the libraries now claim the key in a call of their own, and send data only once
that is answered. Any later upload or delete removes the claim.

For other callers, such as curl, a node refuses an upload if its claim took over half a second, and the key was written after the upload's
arrival, by both position and time. Position alone would refuse back-to-back uploads at any follower that is slightly behind. **A request that is
delayed before it reaches the node cannot be told from a new one**, as for a put; `if_at` guards against that.

An `id` that is no request ID keeps its documented meaning, by the manifest. It has no `born`, and a program may use a hash of the content and
return to an earlier one, which must then be published.

## What it cost

One more commit for each upload, and one more round trip from a library. That was not timed. Each upload with a request ID takes one of the 50,000
places for clients. An overtaken upload is refused only after all its data has been read, because the outcome is recorded with the hash. An upload
that is abandoned leaves its marker until the next upload or delete.

**A claim that was given up** could end a later upload that was under way, which then failed with `CONDITION_FAILED`. A library now remembers up to
1,024 unanswered claims. Before its next upload of that key it commits an empty transaction under the claim's ID, so the claim is applied before
that or never. `the_claim_of_an_upload_that_was_given_up_never_follows_a_later_one` failed in all three languages before.

For other clients, and the next run of the CLI, a node commits an empty transaction before a library's claim. One that is cut off stops there, and
drops the call when its caller leaves. That costs one more commit. `a_claim_that_was_given_up_at_a_cut_off_node_spares_another_client` fails without it.

**Left in release 0.3.0.** A node can be cut off between those two commits, and a call that the network holds back has the same bytes as a new one.
`a_claim_that_the_network_holds_back_spares_a_later_upload` and `an_upload_that_the_network_holds_back_does_not_follow_a_later_one` were expected to fail.

**Where else we looked.** Rollbacks: see [206](206-a-retried-rollback-was-told-not-done.md). Deleting an object is one transaction.

**Tests**, in `history/uploads.rs`: `a_late_attempt_gets_the_first_answer_at_any_node_and_disturbs_nothing`,
`attempts_of_one_upload_take_over_from_each_other_but_not_from_a_later_one`, `data_that_was_sent_after_its_claim_is_not_published_after_a_later_delete`
and `an_upload_that_was_held_up_while_its_key_was_written_is_not_published`. Against the binary of release 0.2.0 the second was
still waiting after 40 s, and the others fail.

## What is left is a limit

An upload that the network holds back has the bytes of a new one, and so may land later, as any unanswered put may, here and in etcd. Tickets from a first call would cure it, but would end the one-step `curl -T`, and leave puts as they are.
It is not fixed. `docs/objects.md` states it, and `an_unanswered_upload_may_land_after_a_later_one_unless_it_is_guarded` and `a_claim_that_the_network_holds_back_only_gets_a_later_upload_refused` assert the limit and its remedy.
