# 320: A replica that had missed a revocation passed the later log to that key

**Found by** an independent tester (a model), on certificates and rights, on five real replicas.

**How it showed.** A peer key was revoked, and its holder went on running. Whenever another replica caught up, after an absence, a lost store, `rejoin` or `member add`, the holder got every value up to then. That happened in 12 runs of 12.

**Cause.** A revocation is an entry, and the peer port read the list from the store once a second. A replica that lacked the entry admitted the key, got the entry and all later slots together, and passed them on before its next look.

| option | why or why not |
|---|---|
| **Look after each applied slot, and before each answer to a catch-up** | Chosen, but not enough: a replica relays batches before its store has applied them. |
| Peers send each other the list when they link | It needs a new message, the list may have 1 MiB, and a thief could send one too. Rejected on paper. |
| A lagging replica relays nothing | A bare majority of laggers would stop. Rejected on paper. |
| **It relays nothing to a peer that a majority does not hear, until its store is where that majority then was** | Chosen. Heartbeats already say whom each replica hears. It ends once for each such peer, however the store trails. |

**What failed.** The first version had no limit, and stalled one of some 2,000 fresh seeds for good (996033953075, at `22930123`). A deaf replica that was ahead counted as a majority with the lagger, which then starved the one peer that it needed.
A witness must now hear us. Since its store may hang all the same, the wait also ends after 4 s in which our store has applied nothing and copied under 64 KiB.

**Cost.** A peer that only one replica reaches directly, and that the majority does not need, gets no batches while that replica's store catches up. Each report of applied slots takes one more uncontended lock. No message has changed.

**What is left.** A replica that hears only the thief cannot know, and sends it the values that its own clients submit. No protocol can prevent that, as for [a removed member's key](../../docs/guarantees.md#stolen-keys).
A replica whose store gets nowhere for 4 s relays what it has. By reading, a batch that is written within a round trip of the revocation can also leave before a replica has applied that.

**Test.** `a_replica_that_has_missed_a_revocation_passes_that_key_nothing_that_was_written_later` fails against the binary of `72d7735d`. The tester's four scripts pass.

**The first fix leaked.** An independent tester (a model) then attacked the fix on real processes, and looked into the thief's WAL, where the first script had only asked its API. A new member leaked in 8 runs of 13, since an empty store knows no voters.
Two replicas that returned together excused the key for each other. The configuration's members now stand in for the voters, only a peer that is ahead excuses a key, and a wait outlasts its reason by a second. The test reads the thief's files too.

**The second fix stalled laggers.** Seed 6501, which CI plays, no longer ended, and passed with the wait switched off. By reading, a flapping peer or a little progress began the wait again and again.
A wait that has ended now begins again only after we have lost touch with that peer or with the majority. So a store that lags while its replica stays in touch is no longer covered. [518](518-a-catch-up-waits-for-a-hung-store.md) has the other seeds.

**More is left than we said.** An independent tester (a model) restarted a replica that had missed the revocation, among five real ones with delayed links.
With everybody up, the thief's files got 2 to 11 acknowledged values, in 7 runs of 13. With two honest replicas down, they got what that replica's clients submitted, for the whole run.
By reading, one honest answer confirms the key, but the wait needs a heartbeat of a witness that hears us and a majority. That comes later in the first case, and never in the second.

**A fourth version failed.** For 2 s after a start, a peer got no batch until another peer said that it heard that one. The commit is
"Send a peer no batch after a start until another hears it", and the next undoes it.

| check | result |
|---|---|
| The tester's restarts with everybody up | No leak in 7 runs. Without the rule, 4 runs of 6 leaked. |
| The same with two replicas down | It still leaked, 156 values in one run. So did a healed cut, in a test of the consensus alone. |
| 300 ordinary seeds | All passed. |
| Seeds 6500 to 6799 | **6687 got stuck** before its laggers were current. It passes at `6c852e8b`. 6543 met [809](809-the-simulator-missed-a-refused-renewal.md). 6765 was stuck in a build without the fix of 518, and passed in one with it. |

In 6687 a replica keeps restarting, mostly within 2 s, so a wait that is bounded for each start need not be bounded at all. We did not trace whether the rule
causes that stall, or only shifts the history towards another bug. In doubt, it stays out.

For the second case we built nothing. To withhold on the word of a minority stops an honest majority that is linked only through us, as in
`the_hub_of_a_bare_majority_commits_soon_after_a_restart_although_no_peer_hears_another`. To withhold until a majority hears us, directly or through a peer, rests on the thief's own heartbeat,
which can say what the middle of an honest chain says. Signed word from the far side could tell those apart, but is a new protocol. So no fix is shown to be impossible.
Both cases, and the healed cut, have expected failures in `crates/core/replica/tests/together/shunned.rs`.

## The fifth fix: the membership check confirms the key

All four attempts guessed at a revocation from who hears whom. From cluster version 4 on, the peers say which keys are revoked, in the signed answers of the membership check.
[Revoked peer keys](../revoked-peer-keys.md) has the design. The four expected failures now pass, in `replica/tests/together/revocations.rs`.
`a_replica_that_restarts_beside_one_honest_peer_sends_a_revoked_key_nothing` plays the worst case on real processes.
Its first version passed against 0.3.0 too: it also restarted the honest peer, and wrote too little for the thief to flush its WAL.

**A sibling.** The pieces of a large append leave ahead of its batch, and the wait in `shunned.rs` did not cover them. They now pass the same gate as batches.

**Not fixed, since no message tells the cases apart:** a process that a cut-off replica had confirmed before the revocation, and a majority of the key and replicas that all missed it.
[The manual](../../docs/security.md#revoking-a-peers-key) states both, each with a test. At cluster version 3 the leaks above remain.
