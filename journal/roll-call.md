# The roll call

**The problem.** A replica that had missed a removal still believed the removed member. Whoever had that member's key could
[forge slots for it](bugs/m16-members-and-slow-sources.md), and [through it for everyone](bugs/lagger-carries-forgeries.md). The guard was a wait of 2 s
for a majority's lists of members, after which the replica believed whoever it heard, since the end of a chain must commit. Three tests played the attack, and were expected to fail.

**The decision.** A process of a peer is believed once half of the other voters have answered a fresh random number with lists that still name that peer. Answers that are
relayed are signed with the keys of the peer certificates. A removal is [reported only once a majority of the others have it on disk](bugs/removal-answered-too-soon.md), so any such half
includes one that knows. The code is `agreement/src/roll_call`.

## What calls for a roll call

| option | verdict |
|---|---|
| Sign every vote and batch | A signature and several checks on the path of each append, and new formats for the WAL. Not built. |
| A lease on belief, renewed all the time | A round trip longer than the lease stops the cluster. Not built. |
| Each new connection | A link dials another after any silence, while the old one may still work. So every short cut would cost a round trip to a majority. Not built. |
| Each new process of the peer | A thief who has the disk and the key must start one. Every datagram already names its sender's process by a random 32-bit number that is stored nowhere, so this costs no byte. A wrong guess at it counts as a new process. |
| **The same, and a process that returns after 3 s of silence** | Chosen. The tests' attacker runs the very same process, as one resumed from an image of its memory would, and the old wait guarded against that after a pause. |

A peer that keeps pausing is called once, and not again until it has been present for 5 s. A call under way is never begun afresh. Both rules are
[from the old wait](bugs/stutter-never-in-touch.md).

## How answers travel

| option | verdict |
|---|---|
| Flood each call, and send answers back the way that it first came | A quick relay that speaks and does not hear is always first, and would starve the caller. Rejected by argument. |
| Flood the answers too | About 180 signed answers of 600 bytes for one call among seven, and a table at each relay. Rejected by argument. |
| **Messages carry their route.** The caller asks each member that answers to relay to those that have not. | Chosen. A relay keeps nothing, and sends one message for one. Only routes that have just worked both ways are extended. The end of a chain of four waits 1 + 2 + 3 round trips of one link. |

Each nonce is derived from the call's number and a secret. A list of recent nonces would let a peer that keeps restarting push out those whose answers are slow.
A direct answer is not signed, since TLS has proved the same key.

## A replica that lags

The first idea was to count by any later list that a majority of that list has signed. That is worthless: a thief invents the list of itself and its victim. But a replica that has missed a
change from four members to three must commit with one peer, which looks the same.

| option | verdict |
|---|---|
| A chain of lists, each signed by a majority of the one before | Safe against three keys. But it is about 4 KB for each change, must be kept and transferred for good, dies with the authority, and does not exist for folders of 0.1.0. Not built. |
| Require two peers that show a later list | A bare majority in which only one has applied the change then never commits. |
| **Count by a later list if any key but the peer's own has signed it** | Chosen. Once a member has been removed, each replica keeps one *reference* in its WAL: another member's signature on its list. It is renewed each minute, so it follows a move to a new authority. |

So one stolen key was not enough, and two keys that were removed during one absence of the victim were. [Signed lists](signed-lists.md) have since replaced the reference.

**One delay remains.** Among three voters, a replica and its peer are a majority, so no witness can be required. The third gets 2 s to object, as it did before.
Without that, `a_removed_member_alone_is_no_majority_for_a_replica_that_missed_several_changes` would be a race. A later list with fewer than two witnesses waits as long.

## What it costs

Nothing for each vote, and a status is 4 to 13 bytes shorter. In the player, whose clock is virtual:

| p99 and the longest wait, in ms | `weather` | `pause` | `three-down` |
|---|--:|--:|--:|
| The wait of 2 s | 316, 560 | 279, 411 | 415, 1,029 |
| The roll call, dropping what comes meanwhile | 317, 708 | 279, 610 | 415, 1,029 |
| **The roll call, setting batches aside** | 314, 507 | 280, 414 | 415, 1,028 |

Each is one run of the scenario's own seed.

**A wrong guess.** The first version dropped whatever an unconfirmed peer sent, as the old wait had. But both ends now wait, and not equally long. In `pause`, iad confirmed lhr after 90 ms and sent its lane,
and lhr needed longer to confirm iad. The slowest append waited about 350 ms more before a slot named it. So up to 1 MiB of a waiting process's batches is now set aside, and taken once it is confirmed.

**Another.** The first version sent no batch to a peer that had been silent for 3 s. Over a one-way link that peer still hears our statuses, and would wait for the batches that they announce.
We blamed that for a gap of 2.7 s in `a_link_that_has_had_spikes_goes_on_sending_while_its_reports_are_overdue`, wrongly: its case broke the promise of progress in 8 of 12 seeds, with the roll call and without it.
The rule was changed all the same. A silent peer now gets batches while we hear any other. So a thief who connects and sends no
datagram at all can still be pushed new values, by a replica that has missed the removal without restarting, and hears only others that have missed it too. That is [closed now](signed-lists.md#a-silent-thief).

The stuttering majorities of `absences.rs` now wait at most 2.3 s, with all links or as a chain, where the journal had 4.5 and 5.9 s. The chain with round trips of 6 s came to answer the
appends of the four seconds that its test looked at. It is not cured: the test now looks at 32 s, and still fails.

**What is given up.** A replica that has just started no longer catches up from a minority, which could all have been removed.
`a_replica_whose_known_peers_are_all_gone_learns_from_members_that_it_never_heard_of` had two of four do so. It now requires that they do not, and that three of five do, and commit.

## Hellos

The handshake runs beside the roll call, since one after the other would add a round trip to every restart. But one hello could make a replica that had just started stop as forked, or give up its data.
That now takes a peer that is confirmed, or two peers. Confirmation alone would not do: a disk from a copy of the cluster may list members that do not exist here, and can then confirm nobody.

An unconfirmed peer can still cost time. It can tell a replica that hears no majority that it is removed, which makes that refuse stale reads until it hears one. And it can accuse a starting replica's
disk of being old, which costs that its vote until a majority works without it. Ignoring that accusation could lose an entry.

## Outcomes after a pause

Outcomes, marks and reports of room do not pass through agreement. The replica asked whether it believed their sender before it had told agreement the time, so the first message after a pause was judged
as of before it. `Consensus::believes` now takes the time. Test: `a_replica_believes_no_outcome_by_the_time_from_before_its_pause`.

The simulator had the same fault. In seed 9290 it asked by the old time, took a replica that had dropped a status for a witness of it, and then reported that an old disk voted. `handle_process` now sets the time too.

## Tests

The attacker's twin of the cluster at first signed with every member's key, and so still won. It now has the stolen key alone. The seeds restart a removed member beside a replica that has missed the removal,
and cut that replica's other links. In the first 2,000 such a replica heard one 797 times, and never confirmed it.

The six tests of `rolls.rs` went with it.

| old test | successor |
|---|---|
| `a_majority_ends_the_wait_at_once_and_a_single_peer_in_the_end` | `any_four_of_seven_that_are_connected_confirm_a_peer_with_no_time_passing` |
| `a_peer_that_is_dead_or_deaf_keeps_us_from_no_vote_that_we_may_need`, `a_deaf_peer_does_not_renew_its_word_by_flapping` | `one_of_three_waits_a_little_for_the_third_and_for_as_long_as_that_objects`. An objection is an answer, which a deaf peer cannot give. |
| `a_replica_waits_once_while_it_stutters_and_again_after_it_has_been_steady` | `a_peer_is_called_once_while_it_stutters_and_again_after_it_has_been_steady` |
| `members_that_tell_of_their_own_removal_can_hand_it_over` | The same name. They now hand it over only to a majority of those that stay. Counting one removed member as a witness for another would let a thief borrow that word. |
| `a_removed_member_gains_nothing_by_saying_the_same_of_the_others` | `a_removed_member_gains_nothing_by_saying_that_the_others_were_removed` |
