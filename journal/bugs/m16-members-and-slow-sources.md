# M16: A removed member can forge slots for a replica that hears nobody else

[The roll call](../roll-call.md) has since fixed this, and replaced the rules below. The argument under "No protocol closes it" still stands.

M16's other parts are fixed: [a silent member](m16-silent-member-removed.md), [a hung WAL](m16-hung-wal-counted-as-live.md) and [a source that trickles](m16-trickling-source.md).

**How it showed.** Found by reading. A replica was away while a member was removed. Whoever held that member's key could then make it apply a command that no other replica had, even with every true member in reach.

**Cause.** A replica believes any one member's word that a slot is decided, and it learnt of a removal only by applying that slot. The forger had only to be quicker than the catch-up.

**Fix, for a replica that can hear a true member** (`agreement/src/rolls.rs`). Each status lists its sender's members.

- A member that a peer calls removed is not believed, and not copied. If the forger says the same of the others, neither side is believed until one is the larger and makes a majority with us.
- After a start, a pause or 1.75 s without any peer, nobody is believed until a majority has shown its list. A change needs a live majority of the new members, so one of those knows of it.
  A hello that lists all our voters counts too. What waited in a paused replica's socket does not count. After a start or a pause, one peer of two is not enough either.

The promise that a connected majority commits limits both rules. The wait ends after 2 s. A peer's word lapses once it is silent or deaf, since the others may need the removed member's vote to decide that
slot again. And the word of a member that admits its own removal does not count: it may be alone in holding the slot, which stalled two of the first 200 seeds.

**Tests.** In `trust/removals.rs` the forger runs a twin of the cluster, and answers the replica live. Five tests failed with the rules turned off, and each rule has one that fails without it alone.

**Cost.** A replica that returns takes nothing until it has heard a majority, and not only its nearest peer. A restart of all seven took about 50 ms longer in the player. After a pause it takes a round trip. At the end of a chain or star it takes 2 s, and so does a start
or a pause of one of three replicas while another is down. A status is 4 bytes longer, and about 13 once seven members have ever changed, in wire version 8.

**What remains, and why.** Let replica *a* hear only *x*. In one world *x* is a member, *a* is the end of a chain or star of four, and *x* passes on the others' votes. There *a* must apply what *x* tells it, however long the other links
stay cut. In the other world *x* was removed, and runs the first world in a simulator. It can, since no message carries anything that only its author could have made. So *a* holds the same bytes and hears the
same messages, and applies them there too. No wait, and no rule about whom to believe, tells the two apart. `a_removed_member_cannot_forge_a_slot_for_a_replica_that_hears_nobody_else` plays exactly that, and is expected to fail.

That argument needs the promise about stars and chains, and messages without signatures. This one needs neither.

**No protocol closes it.** Let *a* miss the replacement of *x*, *y* and *z*, which the others must be able to make without it. Whoever keeps those three disks and keys starts them as they were when *a* left. The four are
then connected, and a majority of the members that *a* knows. They hold the same bytes and hear the same messages as if nobody had been replaced and the other three had died, where they must commit. So *a* applies another
slot than the cluster did, and every signature on it is genuine. One key does as well while three replicas have missed its removal: *x* decides that slot with *d*, *e* and *f*, forgets its vote, and decides it again with *a*, *b* and *c*.
The two majorities share only *x*, and this is [the proof for a snapshot](snapshot-of-a-volume.md). Outvoting one such member takes five of seven, and four must commit.

**What signatures would buy.** A forgery would then take a majority of *a*'s members that are each either in hostile hands or ignorant of the removal. If a removal also counted only once a majority of the others had applied it,
one stolen key would not be enough, and the test above could pass. So they would narrow this, and not cure it. The votes need not be signed for that, since members are trusted: it would do if *a* held each word from *x* until a majority
had signed a later nonce of *a*'s, with lists that still name *x*. That puts keys into the consensus, and a round trip through the chain into each of its steps. **It was not built.** Without signatures, *a* can get the same
only by hearing a majority itself, which would end stars and chains.

**It does not stop at that replica,** which [carries forged batches and votes to the others](lagger-carries-forgeries.md).

**What is promised.** The five promises assume that replicas do not lie, and a removed member that runs our code forges nothing. [The guarantees](../../docs/guarantees.md#members) promise to ignore one from the moment that a replica has applied its removal.

The one failure of `a_dead_member_is_replaced_and_answers_nothing_if_it_returns` is still unexplained. It left no output, and twenty more runs on a very busy machine all passed.

**Attacked.** In the player, with four of seven up, 48 patterns of pauses, cuts and round trips of 6 s were played with the wait and without it. The wait [stopped a majority whose member kept pausing](stutter-never-in-touch.md), which is
fixed at some cost to this guard. With the end of a chain on a link that kept jumping to a round trip of 6 s, appends went unanswered with the wait and without it; that [now has a test](chains-are-slow.md).
By reading: an honest list is never wrong, since no ID is used twice, and a copy's list counts only while the handshake believes that copy. A *hostile* removed member that calls the others removed can keep a replica that missed
the removal from believing anyone, for as long as it talks and too few peers contradict it. Before, it could forge slots there.
