# A misled lagger could mislead every replica

**How it showed.** In an attack on [the hearsay](bug-chain-of-laggers.md), before it was released. A current replica took a lagger's word that some third replica was far ahead, noted that one's batches as applied, would have
proposed them, and passed the word on. If a majority does that, it decides a slot that names batches which nobody has, and no restart undoes that. If the word names a later run, the replica also votes for that member's real batches without holding them.
It was shown on one replica that was fed by hand, and not on a cluster.

**Cause.** A status is believed only after the two logs have been compared, and hearsay had no such check. The guarantees allow a lagger to be misled, by a copy's disk that reaches nobody else or by a member whose removal it has missed.
The receiver refused a source that it knew to be removed or of another history. But it may never have met the copy's disk, and a removed member can name any source.

**Fix.** A replica takes no hearsay that its own knowledge puts in doubt:

- The cut must cover what it has applied, and name no later run of a voter that it hears. In a copy, each lane either stops at the parting or goes on in a run of the copy's own.
- Word that has passed through others counts only from a peer that has applied every removal that the receiver has. That holds at each hop, so nothing from a removed member reaches a replica that has removed it.
- Nothing is passed on from a peer that is said to be removed, or has diverged, although its last status still counts.

**Tests.** `it_takes_no_word_of_a_log_that_cannot_be_ours`, `it_takes_no_second_hand_word_from_a_peer_that_has_missed_a_removal` and `it_passes_on_nothing_from_a_peer_once_another_says_that_it_is_removed` failed before.

**Cost.** The third lagger of a chain waits for a neighbour's copy, as it did before there was hearsay, if it has applied a removal that the second has not. Where members' IDs have gaps, any change of members may count as one.

**What is left.** The cut is evidence, and no checksum. A replica that stands before the parting, or whose log has gone on only in the lanes of members that it does not hear, can still believe a copy's log at second hand.
