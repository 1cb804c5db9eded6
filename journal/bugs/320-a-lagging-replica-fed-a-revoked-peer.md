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
