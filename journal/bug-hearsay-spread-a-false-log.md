# A misled lagger can mislead every replica (open)

**How it showed.** In an attack on [the hearsay](bug-chain-of-laggers.md), before it was released. A current replica took a lagger's word that some third replica was far ahead, noted that one's batches as applied, would have
proposed them, and passed the word on. If a majority does that, it decides a slot that names batches which nobody has, and no restart undoes that. If the word names a later run, the replica also votes for that member's real batches without holding them.
It was shown on one replica that was fed by hand, and not on a cluster.

**Cause.** A status is believed only after the two logs have been compared, and hearsay had no such check. The guarantees allow a lagger to be misled, by a copy's disk that reaches nobody else or by a member whose removal it has missed.
The receiver refused a source that it knew to be removed or of another history. But it may never have met the copy's disk, and a removed member can name any source.

**Fix.** A replica takes no hearsay that its own knowledge puts in doubt:

- The cut must cover what it has applied, and name no later run of a voter that it hears. In a copy, each lane either stops at the parting or goes on in a run of the copy's own.
- Word that has passed through others counts only from a peer that has applied every removal that the receiver has. It must have shown that before its word came. That holds at each hop.
- Nothing is passed on from a peer that is said to be removed, or has diverged, although its last status still counts.

**Tests.** `it_takes_no_word_of_a_log_that_cannot_be_ours`, `it_takes_no_second_hand_word_from_a_peer_that_has_missed_a_removal` and `it_passes_on_nothing_from_a_peer_once_another_says_that_it_is_removed` failed before.

**Cost.** The third lagger of a chain waits for a neighbour's copy, as it did before there was hearsay, if it has applied a removal that the second has not. Where members' IDs have gaps, any change of members may count as one.

**Attacked.** One replica was again fed by hand, and the second rule broke. Word is kept for 1.75 s, and was judged by its teller's latest status. So a forged word became good as soon as the teller had applied the removal, which a
lagger does just after its links return, and it was then passed on to everybody. It is now also judged by the status that came before it. `word_from_a_peer_that_had_missed_a_removal_does_not_count_once_it_has_caught_up` failed before.

**Why it is open.** The cut is evidence, and no checksum. In these cases a replica is less safe than at `9ee8435`, where it believed only peers whose logs it had compared. None has been shown on a cluster.

- It stands before the parting, or its log has gone on only in the lanes of members that it does not hear, or that the copy's cut leaves out. It then believes a copy's log at second hand.
  `a_replica_that_has_applied_nothing_since_a_copy_takes_no_word_of_the_copys_log` is expected to fail.
- A forged word is overtaken by the status in which its teller has applied the removal. `word_from_a_peer_that_had_missed_a_removal_does_not_count_however_late_it_comes` is expected to fail.
  By reading, it also gets through if the teller has just lost its disk, and we still have its old status, or if the source is a second lagger that has applied forged slots.

**Left to try.** Neither of these was built. Each changes what laggers send or believe, and so needs the sweeps of stars and chains.

- The word could carry its teller's members, and count only if those show every removal, even at first hand. A lagger would then wait for a neighbour's copy a little more often.
- A replica that hears a working majority could take no hearsay, since that majority must commit without it. But a minority that is heard and does not work must not count, or it stalls a chain again.
