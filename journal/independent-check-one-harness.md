# Folding the independent check's harnesses into one

## The problem

[The check](../audit/README.md) grew as two programs by two testers. `worlds/` and `torn/` each had a relay, a wrapper for processes and a
set-up of TLS. [The draft of a check at 50,000 appends a second](independent-check-mirrors-and-succession.md#the-bulk-check) had a third
relay and a third cluster, and was not in the tree. A fault that one relay could make, such as a repeated packet, the others could not.

## Options

| option | verdict |
|---|---|
| One cluster, one client, one record and one set of rules | Put off at first, since `torn-disks` had to be written anew. [Done in a second step](#the-second-step). |
| One relay and one way to run processes and connect, under two sets of clients and rules | The first step |
| The bulk check as a third program | Rejected. As a world it needs no founding, processes or relay of its own, and gains the usual probes of exits and memory. |
| The bulk check on the usual record | Rejected unmeasured. That takes a goroutine and several allocations for each append, and builds its model again for each forgery. |

## The first step

`relay/` carries every packet of every world. A *climate* holds what differed between the three relays, at their old values:

| | the usual worlds | `torn-*` | `bulk` |
|---|--:|--:|--:|
| Jitter, ms | 1 | 5 | 0 |
| Constant loss, and repeats | 0 | 0.5% each | 0 |
| The queue of a narrow link, ms | 100 | 200 | |
| Runs of datagrams travel whole (UDP GRO and GSO) | No | No | Yes |

Three small things changed for the torn worlds, none of which is easier. A narrow link now charges for headers and for a packet's own time on the wire.
Packets leave on a tick of 1 ms. The distances are drawn from the same range in another order. Which packets are lost no longer follows the seed,
but it never was repeatable, since it depends on their order. All sockets now ask for 8 MiB, where the usual worlds had 4.

`rig/` has processes, certificates and stock gRPC. **The fold saved no lines.** Without `bulk`, it added about 150, since the one relay can do all that the three did.

## The world `bulk`

Its load, distances and faults are the draft's. The draft judged seven things as they arrived, so no forgery could reach them, and it planted
all its lies at once, so a rule could object to another's lie. Now everything is recorded first, at 8 bytes for each entry that anybody is shown. Each
of the 18 rules has a forgery of its own, and `--judge` reads the record again.

It is stricter than the draft in four ways. An append that is never acknowledged fails it, and a rate under 95% gives no verdict: the draft passed
two runs in which over a million appends had no outcome. Every replica's log must reach the last acknowledged append. Memory must stay under 1 GiB,
and SIGTERM must end in exit code 0.

## How it was verified

| run | before | after |
|---|---|---|
| CI's two worlds, once each, on five busy cores | Pass, in 124 s with 165 s of processor time | Pass, in 113 s with 158 s |
| `torn-short --lying-disks`, which must fail | | Fails |
| `bulk` at 3,000 a second | | Pass, and 18 of 18 rules objected to their forgeries |

[The final check of 0.4.0](independent-check-final-0.4.0.md) then played every world on it.

## The second step

`torn/` is gone. Its last state is in `86b7a30c`. A torn world is now a `plan` like any other, with the same `world`, record, model, forger and verdict. Its FUSE disk is one more kind of disk, and stock gRPC is
one more transport under the one client. Its 4,521 lines of Go became about 2,850, of which 360 are the disk and most of the rest are episodes.

| option | verdict |
|---|---|
| Play its episodes under the usual load | Rejected. That load is an open loop whose progress is judged in seconds, and CI plays `torn-short` on busy machines. It would also have been another test. |
| Apply its stricter rules to all worlds | Rejected. They assume that every writer is recorded, that nothing is trimmed, and that leases are plain. |
| **Keep its load and episodes. Drop each rule whose twin is at least as strict, and keep the rest for torn records.** | Chosen |

Of its 38 rules on the record, 13 stay in `tornrules.go`, and parts of three more. Its 18 kinds of probe are now ordinary probes.

| its rule | now |
|---|---|
| Survival, whole batches, real time, order, at most once, the first outcome, refusals, conditions, true reads, sessions, tails, snapshots, fencing and tied keys | The common rule. A snapshot's parts are now checked for one position in every world. |
| One dense log; nothing invented | The common rules, and two more. Those would have called a gap "no verdict", and excused any delete of a lease's key. |
| Fresh reads | The common rule, and one more: a linearizable read also includes what an earlier one showed. |
| Staleness | The common rule, without its millisecond of slack |
| A backlog lands at most once; the largest values never half-apply | The common rules. A run must still have drawn both. |
| Entries outlive a catch-up's source; who loses track says so | Five worlds of their own. They were side clusters with one rule each, and now meet all the rules. |
| The 13 others | As they were, each with a forgery |

A torn world still gives no verdict unless each rule that it needs has objected to a forgery of that very record. That at once showed two common forgeries to be harmless under this load, and both were sharpened.

**What changed, apart from more rules:**

- There are only eight sites for replicas. So the member that is added takes the name and addresses of the one that was replaced, which is stopped first. Before, that one ran on to the episode's end. The member that is removed next still does.
- Values are random letters, where they were a repeated tag, so feeds to followers no longer shrink. The values of the final trimming are as before.
- Its keys have the usual prefixes. The broadest subscription is to `k/`, and one to `lease/` is new.
- Probes have no forgery. Theirs only showed that a failed probe is counted.

**Our own mistakes on the way.** The callers' identities were not counted, so `torn-lost-track` broke the common rule on forgotten IDs. A negative number in a probe's value crashed the first whole run after ten minutes.
And with `--lying-disks`, a stalled world waited its five minutes once more for each log. [The final check](independent-check-final-0.4.0.md) has the runs.
