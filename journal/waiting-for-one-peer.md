# Never waiting for one peer

**The problem.** At `0c7d923` one replica that could speak but not hear stopped six connected ones. In
`scenarios/deaf.toml` it alone learns a decision. The others asked it for that decision, and so never sent each other the
registers from which they could have decided the slot again. In `scenarios/deaf-source.toml` it alone still has a returning
replica's next slot, so that replica saw no need to copy the state. The report of the bug gives 35 s without a commit in five
runs of nine, and 162 s and 1,157 MiB for the catch-up; we did not measure those again.

The simulator saw neither, because its minority was dead or wholly cut off, and a dead replica claims nothing.

## Options

| option | |
|---|---|
| Ignore a peer that says that it does not hear us | Not enough. A peer that crawls, flaps or has a hung disk says no such thing. We use it only to save time. |
| Always ask everyone | Not built. Every lost decision or batch would be sent six times. |
| Believe a claim for a bounded time, and then act as if it had not been made | **Chosen**, in the strategy: two retry delays. |
| Have agreement itself turn to every peer when work stays undone | **Chosen** too, so that the next such bug costs seconds: see [the backstop](any-strategy.md). |

Each of the last two is enough for progress alone. Before the links were rewritten we took the strategy's bound out, and the first 2,000 seeds still passed. With the
backstop taken out as well, 13 of them failed.

## In the lab

Other work shared the machine. The lab itself was 0.3 to 6.2 ms late at its p99.

| scenario | runs | result |
|---|---|---|
| `deaf` | 13 | Every promise was kept. The longest gap between commits was 0.9 to 1.2 s. |
| `deaf-source`, waiting two retry delays for the deaf peer | 2 | syd was current after 8.3 and 8.6 s, of which 1.1 and 1.7 s were that wait. No replica passed 280 MiB. |
| The same, not waiting for a peer that hears nobody | 2 | 8.8 and 9.1 s: no gain, since the copy took longer. |
| The same with no deaf peer | 2 | 4.4 and 5.6 s |
| **`deaf-source`, with the deaf peer last among the sources** | 2 | **6.3 and 6.5 s**, and 274 MiB at most |

Our explanation of the third row: just after a cut every peer says that it does not hear us, so a catch-up that starts at once
took the deaf peer, which is the nearest, for its best source. A peer that hears nobody now comes last.
The last row, and three of the runs of `deaf`, also have the rewritten links and a quieter machine, so they do not prove that explanation.

## Every place where we wait for one peer

We read agreement, the strategy, the store's transfers, the server, the transport and the Rust client for them. A *retry delay* is
`2 × round trip to a majority + 8 × jitter allowance + hedging delay`.

| where | waits for | the way out |
|---|---|---|
| `strategy`: `retry` | a peer that claims to have a decision | Each such peer is asked in turn. After two retry delays, or at once if they all hear nobody, we retry the slot with everyone. |
| `agreement`: `is_behind` | a peer that still has our next slot | The same moment starts a catch-up, if any peer has dropped the slot. Memory is bounded from the time that one has. |
| `strategy`: `proposer` | the first proposer | We hedge when it falls silent, or after a retry delay and a round trip if it talks but leaves a batch out. |
| the same | a peer that has more of the first proposer's lane, before an early hedge | The retry delay, as above. |
| the same | a peer that claims to have applied the tip, before proposing in it | A majority has voted in that slot, so its retry brings the slot to us. The backstop proposes whatever is claimed. |
| `agreement`: `tally` | a voter that may yet back a split opening, or propose in a symmetric round | One retry delay from when the slot was first heard of. A voter that does not hear us is not awaited. |
| `strategy`: `fetch` | the peer that was asked for a batch | Only the first missing batch buys it time. Then the next peer is asked, and in the end every one. |
| the same | a lane's owner that says that a batch is still queued for us | Its word counts only while it is not suspected. The backstop asks everyone regardless. |
| `strategy`: `routes` | the peer through which we send a batch | The receiver sees the batch in our status, and fetches it. |
| `strategy`: `supply` | the slowest link, which sets our lane's pace | Only while the links to a majority have a wait too, which the slower pace ends. |
| `strategy`: `relay` | the peer that passes on a lane | Any peer that shows batches sooner takes over, and fetching goes on beside it. |
| `strategy`: `spread` | the receivers of a lane that spreads badly | Only the best majority of those that hear us counts. The backstop overrules it. |
| `agreement`: `identity` | the last voters to confirm our disk | `start_grace` after a majority has. [An old disk can slip through](../docs/guarantees.md#disks). |
| `agreement`: `retirement` | a peer that needs our history | Only within 64 slots of us, and for 8 MiB. |
| `agreement`: `gate` | the members that we know, before we hear a stranger | Two seconds and a retry delay without evidence that we are up to date. |
| `strategy`: `catch_up` | the sources of a catch-up | Every member is among them. It is abandoned when a slot is ready, or when the furthest peer is not among them. |
| `storage`: `CatchUp`, rows | the first source in line | It goes to the back when it fails, names a head with nothing new, or outlasts the server's timeout of 10 s or more. |
| `storage`: `Fetch` | the source of a range of entries | The range is asked of a second source once later ones have overtaken it, or that source is idle. |
| `storage`: `CatchUp`, its aim | the only peer that stood at a head | After 64 refusals from the others it settles for any head. |
| `replica` | most peers, before choosing sources after a start | Two seconds. |
| `transport`: `dial` | a handshake | Attempts overlap, and each link dials for itself. |
| `client`: calls | the favourite replica | A late pulse sends the call to another. |
| `client`: subscriptions, followers | the replica that feeds them | A quiet stream has the router check that replica, and an error sends it to another. A pinned one waits by choice. |
| `server`: leases | nobody | Every replica times every lease. |

**The reading found two more bugs.** A deaf peer believes that it is current, and its heartbeats arrive, so it counted as live in a
change of members. An operator could remove a healthy member of three, and leave the deaf one as half of the majority. It now
counts only if it says that it hears us (`a_change_needs_a_majority_that_is_current_and_both_speaks_and_hears`, seen to fail).
And every symmetric round waited a whole retry delay for a deaf voter that had work of its own
(`symmetric_rounds_do_not_wait_for_a_deaf_voter`, seen to fail).

## What one peer can still cost

These come from reading, and were not measured. None stops a majority from committing.

- A source that answers every request for rows just within the timeout stays first in line, and makes a catch-up as slow as itself.
- An entry that only a deaf peer holds cannot be backfilled. While it is heard, its removal is refused if the others need its log,
  and the operator must stop it first.
- A deaf peer counts as a voter with room when we judge whether a majority's disks are nearly full.
- A peer whose WAL has hung still counts as live in a change of members, and is awaited in each symmetric round.
- A lane's owner that talks, and never sends what it has queued for us, keeps us from fetching that until the backstop acts.
