# A slot that trickles in ends a copy of the state

**How it showed.** With processes, the centre of a star lagged by 1,700 entries. It began a copy seven times, gave each up after about 3 s, and two of its leaves had no answers for 23 s. In the simulator, a replica that returned
during [M3](m3-copying-voter.md)'s long case, before its causes were fixed, stopped a transfer about 40 times in 130 s.

**Cause, by reading.** A copy was given up as soon as the store's next slot was at hand (`should_abandon`), and a store that has moved on takes nothing that was staged for where it stood. The next copy begins a retry delay later. Neither run was traced to this rule.

**Fix.** A slot no longer ends a copy while the replica stays far behind: a peer has dropped its next slot, and one that is not deaf is over 64 slots ahead. The store could answer no recent append by taking it. Agreement goes on applying, so if
the slots do bring it near, the copy ends and the store takes them all. It also ends if agreement is waiting for the store to free memory or disk.

The peers that are ahead may be unable to serve, and be waiting for this store. So a slot waits for at most 10 s, and each copy that ends so doubles that for the next, until the replica is current. A copy of any length therefore ends, and those before it take at most twice as long together.

**Tests.** `a_slot_that_trickles_in_does_not_end_the_copy_of_a_replica_that_stays_far_behind` failed before. `a_copy_outlasts_slots_from_a_peer_that_lags_but_does_not_keep_the_store_from_them_for_ever` has both halves of the rule.
They show the rule, and not the stall.

**Cost.** A store that is far behind can stand still for 10 s or more beside slots that it could take. If slots flow again after a copy has begun, the two share the links until one has brought the replica near.

**What was left**, by reading. No copy *began* while slots kept coming from a peer that lags. [That is fixed](510-laggers-lane-filled.md).

**Attacked.** The check's world `crashes` passed with seed 63009, in which a replica had dropped its copy again and again. That is one run, and a seed does not fix the timing. Seeds with small disks are among [the sweeps](chain-of-laggers.md).
By reading, a pressed disk ends the copy at once, so the wait holds back no store that must free space. A slow supplier that keeps a copy from beginning was not played.
