# Signed lists of members

**The problem.** A replica that has missed changes of members may know too few of the present voters to finish [a roll call](roll-call.md). It then counted by any later list that
one key besides the peer's had signed. That rule was both too weak and too strong:

- Two keys that were removed during one absence could invent the list of themselves and the victim, in a cluster of any size.
- A replica that had only just applied a removal had no second signature yet, so [a bare majority stalled](bugs/no-witness-after-a-removal.md).

Both have one cause: the proof was collected after the change, from one member.

**The decision.** Whoever asks for a change of voters first collects a majority's signatures on the new list (`roll_call/petition.rs`). They ride in the change, and the checkpoint keeps the
last 16 lists (`roll_call/chain.rs`). A replica that lags accepts each list that a majority of the one before has signed, beginning with its own. The reference, its WAL record
and its renewal each minute are gone.

## When to sign

| option | verdict |
|---|---|
| After applying, as a statement of fact | The first replica to apply has only its own signature, and the old majority may be gone a moment later. The stall stays. Not built. |
| With the vote | Nearly all votes are ranges of slots in a status, passed on second hand, and a slot can be learnt as decided with no votes at all. Each of those ways would have to carry signatures. Not built. |
| After the decision, but apply only with a majority's signatures | Signs only true lists. But applying would wait on something besides decisions and batches, also when a WAL is replayed. Not built. |
| **Before the proposal** | Chosen. Votes and applying stay as they are, and whoever has the change has its proof. |

The price is that a list can be signed and never decided. It is one that an operator or a joining member asked for, a step from a true one, and only the disks that held its batch have it.

A member signs or relays a request only from a peer that it believes. Otherwise a thief could ask for signatures on any list. The first sketch put the request inside the roll call, and had
a relay strip it if it did not believe the sender. A quick relay of that kind would have answered first for ever, and hidden the good route. So requests are messages of their own, and are dropped.

## Where to keep them

| option | verdict |
|---|---|
| In the WAL, as the reference was | A replica that copies a peer's state would lack them, and each trim would write them again. Not built. |
| All of them, for good | A checkpoint is encoded for each slot, and an answer must fit in one message of 64 KiB. Not built. |
| Only those that some member has yet to store | One list in a healthy cluster. But a disk that is put back needs lists that it once had. Not built. |
| **The last 16 in the checkpoint, within 36 KiB** | Chosen. A copy of the state brings them along. |

Changes that keep the voters, as after each reboot, need no signatures and add no list. Only every other call asks for the chain, so that the common answer still fits in one packet.

## What it costs

An append sends and syncs nothing more, and a status is one byte longer. A change of voters takes one more round trip to a majority. Each slot copies the chain into the encoded checkpoint, and each
of the store's checkpoints writes it: nothing in a cluster whose voters never changed, an estimated 2 KB for each change among seven, and at most 36 KiB. This was not timed.

**What is given up.** A replica that the chain does not reach must hear half of the voters that it knows. If those are gone, an operator replaces it. Two signatures used to be enough. It takes more than
16 missed changes, changes from before this design, or signatures under an authority that is no longer trusted.

An empty store has only the contacts in its configuration, which may be years old. Requiring a chain from those would make the replacement of a disk fail in an old cluster. So it also takes an unsigned list,
but now only from as many keys as would make a majority of its contacts: three of any members, past or present, where seven are configured.

## What cannot be cured

We set out to cure "one key after several missed changes" too. Three voters grow to four and lose one, while replica 1 is away. The thief and replica 1 are then a majority of the list that replica 1 has. It hears
exactly what it would if nothing had changed and the third had died, when it must commit. No signature helps, since the thief shows none. [The guarantees](../docs/guarantees.md#members) state this limit.

## A silent thief

A replica pushed batches to a silent peer while it heard any other, since a link may work one way. Two replicas that had both missed a removal thus fed a thief who connected and said nothing.

| option | verdict |
|---|---|
| No batches after 3 s of silence | The fewest rules. But the peer at the end of a one-way link would have to fetch all that our statuses announce. Not built. |
| Go on calling the roll for a silent peer | Calls without end while any member is down. Not built. |
| **Push only while half of the other voters show members no later than ours** | Chosen. It is the roll call's own argument, and each status now has the version of its sender's members. |

## Tests

Four new tests in `testing/sim/tests/trust` failed before the change: two keys against a replica that was away, two against an emptied one, the silent thief, and the stall. The attacker's twin of the cluster
now accepts any signature, or it could no longer change its own members.

We then removed 70 guards of the roll call, one at a time. One build held them all, each behind a test of an environment variable, so the run took three minutes. Tests for the guards that we could see to lack one were written first.
Sixteen removals still passed the tests of `agreement` and `trust`, and 14 of those now have a test. The wait for a durable change has its test in the `replica` crate. The last only keeps a
stranger from having a row until the next tick, which drops it anyway.
