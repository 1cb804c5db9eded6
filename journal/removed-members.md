# A certificate outlives its membership

**The problem.** Replicas trusted any peer whose certificate the cluster's authority had signed, and removing a member did not change
that. At `0c7d923`, an attacker with a removed member's key fetched later values, made itself an admin with a forged batch and
decision, and stopped both survivors with a garbled command. Members are often removed just because their machine is lost or given away.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Move to a new authority at each removal | It is complete, and remains the answer to a stolen key. But it takes five steps on every replica, follower and service, and people would skip it. |
| Certificates that expire, or a revocation list | Either needs a clock, or a second list to be distributed beside the one that the log already holds. |
| Refuse the TLS handshake of anyone who is not a member | A removed replica that was down at the time would never learn why nobody answers. Worse, a replica that missed the addition of new members would refuse the only peers that can bring it up to date. |
| **Judge each message by the members in the applied log** | Chosen. |

Member IDs are never used twice, and the log records the highest so far. That tells two kinds of non-member apart:

- A **removed member** has an ID that has been used. Its messages are dropped before they are decoded, and the only answer is "you are removed".
- A **stranger** has a higher ID, and may have joined in a slot that we have not applied. We listen to it only after two seconds without evidence of
  being up to date, and never send it a value. `a_replica_whose_known_peers_are_all_gone_learns_from_members_that_it_never_heard_of` is the case that needs this.

**Others of its kind.**

- The consensus is not the only way to the data: a bulk request copies the whole store. The transport now closes and refuses bulk connections
  of non-members, and reads their datagrams at 5,000 a second at most.
- "You are removed" could itself be forged, to make a replica refuse its clients. So a replica believes it only while it hears no majority.
- A garbled command in a decided slot stopped every replica. All replicas now skip it alike.

**Testing a forgery.** A test that sends hand-made messages and sees nothing happen proves little, because the messages may simply be wrong. So the tests record
what a real replica sends to one that lags, and play the recording twice: with a member's key it must work, and with the removed member's it must
not. `a_removed_member_cannot_forge_a_slot` does this on a virtual clock, and `a_removed_members_key_cannot_forge_a_grant_of_rights` with real processes.
Our first version of the latter relayed a live conversation instead. With the guard taken out, the attack still failed, so that version tested nothing.

**What remains.** A replica that has not yet applied the removal needs [the roll call](roll-call.md). [The guarantees](../docs/guarantees.md#members) have the whole list.

**A removed member went on sending a heartbeat every 8 ms**, for ever, if it had a command that it could no longer commit. Seed 1606, with round trips of 30 s, used up its allowance of work on those
while it waited for a follower. A replica that has been told that it is removed no longer counts its own work as a reason for quick heartbeats.
