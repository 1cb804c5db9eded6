# How far the independent check's harnesses were folded

## The problem

[The check](../audit/README.md) grew as two programs by two testers. `worlds/` and `torn/` each had a relay, a wrapper for processes and a
set-up of TLS. [The draft of a check at 50,000 appends a second](independent-check-mirrors-and-succession.md#the-bulk-check) had a third
relay and a third cluster, and was not in the tree. A fault that one relay could make, such as a repeated packet, the others could not.

## Options

| option | verdict |
|---|---|
| One cluster, one client, one record and one set of rules | Not done. `torn-disks` would be written anew, and only runs on quiet cores could show that its 50-odd rules were still as strict. There were none before the release. |
| One relay and one way to run processes and connect, under two sets of clients and rules | **Chosen** |
| The bulk check as a third program | Rejected. As a world it needs no founding, processes or relay of its own, and gains the usual probes of exits and memory. |
| The bulk check on the usual record | Rejected unmeasured. That takes a goroutine and several allocations for each append, and builds its model again for each forgery. |

## What is shared now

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

## What is left

- `torn/` still has its own cluster, clients, record and rules, about 4,500 lines. Most of its rules have a twin in `worlds/`. The next step is to make
  its FUSE disk one more kind of disk in a `plan`, and to move its episodes over one at a time.
- Keep its clients when that is done. They are the only ones under faults that use stock gRPC with TLS.
