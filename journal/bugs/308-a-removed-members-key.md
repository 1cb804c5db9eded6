# A removed member's key could stop stale reads, and cost a starting replica its vote

**Found by** an independent tester (a model), in what [the roll call](../roll-call.md#hellos) and [the followers' QUIC](../lossy-followers.md#what-remains) had admitted. It had no case, so we reproduced the first two parts in tests of agreement.

**A false notice of removal. Fixed.** Any member on a replica's list could say "you are removed". A replica that heard no majority then refused stale reads, also after restarts. The notice cannot wait for a membership check, since nobody answers a removed member's calls.
It now counts from a process that was confirmed earlier, or once as many voters have said it as a call would need answers: one among three, two among five, three among seven. A truly removed replica that hears fewer, and only new processes, goes on as one that is cut off.

**A false accusation. Fixed for a proven disk.** One hello that claimed to remember more votes put a starting disk in doubt for good. A proven disk has its anchor, which is [now synced](106-anchor-was-not-synced.md), so it records only the word of a confirmed peer.

**Open for a rebooted disk.** There the witness is the only guard against a restored machine, and it may be heard for a moment, with too few others up to confirm it. Two cures were worked out on paper, and neither was built. Holding back until the accuser is
confirmed or known to be removed forgets a true witness at the next restart. Lifting the doubt once the accuser turns out to be removed also lifts it after a true witness is removed. Both trade a possible loss for a delay that takes a stolen key, and that ends once a majority works without the replica.

**Open: one service's QUIC connections slow all followers.** One thread serves a port's QUIC, and learns a connection's service only from the TLS inside it. It was neither reproduced nor tried.

**What it costs.** Nothing for an append, and no message has changed.

**Tests.** `a_replica_takes_itself_for_removed_only_on_the_word_of_peers_that_cannot_all_be_removed_themselves` and `one_peer_that_no_membership_check_has_confirmed_cannot_cost_a_proven_disk_its_vote` failed before.
`a_stolen_key_cannot_cost_a_rebooted_disk_its_vote` is expected to fail.

## Still open: a true notice can be ignored

**Found by** a second reader (a model). Release 0.2.0 excuses only a removed member that has never heard of its removal (C31). Since the first fix, one that has heard it from too few new processes goes on with stale reads too.

A true notice from one restarted peer has the same bytes as a false one from a stolen key. So whatever believes the first lets the thief end a cut-off member's stale reads (C8), across restarts. That is worse, since the removed
replica's answers are only stale and name their position. The fix stays. A notice that carried the majority's signed list could tell the two apart. That changes the protocol, and was not tried.

`a_removed_replica_knows_so_once_any_restarted_peer_has_told_it` is expected to fail.

## Both are fixed at cluster version 4

**The notice** carries the signed lists up to the first one without the removed member, which follows them from its own list. So it does not matter who sends them.
The lists can have 36 KB and 64 signatures, and a notice answers every burst of packets, so only one notice in 750 ms has them. A member without a vote leaves with no signed list, and the earlier rule still covers it.

**The doubt** is `Doubt::Accused`, which names the accuser and its key, if one unconfirmed peer is all that has spoken. It ends when our own log, or a confirmed peer's answer, shuts that accuser out.
We first meant to demand a signed chain. But only every other call asks for one, and a revocation has none. A confirmed peer could forge any entry, so its word is no weaker.
The earlier objection was that the doubt also ends after a true witness is removed. That leaves the replica where it would be had the witness been away, which the guarantees already allow for.

Three things would have made the new doubt weaker than the old, and each has a test:

- A replica in doubt no longer read accusations, so a thief's could hide a true witness's. A second accuser, or a confirmed one, now makes the doubt permanent. So two stolen keys still cost the vote until a majority works without the replica.
- Doubts are ordered, and a start on another host keeps the greater. `Accused` would have swallowed `Moved`, and then ended.
- Release 0.3.0 cannot read the new record, so it is written only after the raise.

Both expected failures now pass, in `agreement/src/agreement/tests/thieves.rs`.

## The QUIC part is fixed

It was real: beside 64 busy connections of one owner, another's feed fell from about 350 MB/s to 7. Services now take turns on that thread. [Turns on the QUIC thread](../quic-turns.md) has the numbers and the test.
