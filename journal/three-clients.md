# Three clients that must behave as one

**The problem.** What makes a client fast under faults is its router: a few hundred lines of rules about pulses, hedges and turns.
A Go or Python client with plain retries would give right answers and lose the tail latency, and no test of answers would show it.

**Ports, not bindings.** Wrapping the Rust client would have kept one router, but would put cgo in every Go service and a wheel for each
platform behind every Python one. We did not build that. Each port has its own router, free of I/O like the original. The price is that a change
to the rules must be made three times, and at first nothing failed if one was forgotten. [Recordings](recorded-routing.md) now see to that.

## Two kinds of test

A test against real processes may not assert times, so it cannot tell a hedge after 50 ms from a hang-up after 4 s. So the conformance suite
checks only promises, and each router also runs on a virtual clock, in five of the Rust router's weathers with the same bounds:

| on the virtual clock | Rust | Go | Python |
|---|---|---|---|
| home pauses: worst wait in ms of open calls, and of later ones | 402, 252 | 402, 252 | 402, 252 |
| overload: resends, and answers | 1,073, 3,275 | 1,078, 3,275 | 860, 3,275 |

Python reviews its open calls a quarter as often, on a guess at how much slower it is. At the others' pace it resends 1,068.

The suite's adapters only translate, so the assertions exist once. We broke each port in six ways (no `min_position`, no check of the cluster,
doubt reported as "not written", resuming one position early, no `after`, a retry without its ID), and the suite failed all twelve times.

## What a second language found

**Errors were not gRPC's.** The replica put its `Error` straight into a status's details. Tonic treats those as opaque bytes, so every Rust test
passed. Other libraries expect a `google.rpc.Status` there: Go's read our code as that message's code, saw that it differed from the outer one, and reported `INTERNAL`.
Both ports retried a refused subscription for ever. The error now travels in the standard envelope.

**`SIGSTOP` is not instant.** In one of 18 runs of the suite on a busy machine, a replica acknowledged an append that was made after its pause. Sending
the signal does not wait for the threads to stop, which is the only explanation that we have. The harness now waits until the kernel reports the stop.

**A client is slow to come home after a short pause.** We first shortened the pause in the ported test from 30 s to 3 s, and both ports failed it, as did the Rust
router when we tried: calls made 200 ms after the replica woke still went to its neighbour. After 30 s the connection is new. After 3 s it is the old one, and its last
probe took the whole pause; our reading is that the pulses for the calls that it still holds keep putting off the next probe. It costs those calls the neighbour's round trip, and is not fixed.

**A bound with too much room.** The overload test allowed as many resends as answers, three times the real figure. A window that each answer widened
by two (1,982 resends) passed it. It now allows two fifths.
