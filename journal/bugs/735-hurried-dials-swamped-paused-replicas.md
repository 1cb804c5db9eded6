# 735: Hurried dials swamped paused replicas

**Found by** an independent tester (a model), trying to break the fix of [702](702-a-lock-is-lost-in-a-short-silence.md).

**How it showed.** 100 Go clients held a lock of 10 s each, over TLS. Three replicas that shared one core were paused for 5 s.
About 20 locks were lost, and none with the library from before that fix. The CLI lost 48 of 200.

**Cause.** A paused replica's kernel accepts every dial. So each hurried attempt left a handshake for it, beside the renewals.

**Fix.** A hurried link first *knocks*: it opens a bare socket. If its first knock is accepted at once, no packets are being lost.
It closes that, and knocks no more in this silence. Otherwise it shakes hands when a knock is accepted, once at a time.
The first knock comes 10 ms into the renewal, so that it sees a loss that began earlier.

| option | verdict |
|---|---|
| Do not dial while an attempt has its socket | Rejected on paper. It still adds a handshake for each client and replica. |
| Knock again 2 s after an accepted knock | Built. 2,227 dials for 300 holders, and 25 locks lost against 9 before 702, in one run. |
| **Knock once in a silence, unless packets are lost** | Chosen. |

The tester's scripts, run alternately on a busy machine. The CLI was a development build.

| holders | locks lost with this fix | before 702's fix | dials now | dials before |
|---|---|---|---|---|
| 100 in Go | 0, 0, 0 | 0, 0, 0 | 426 to 493 | 152 to 175 |
| 200 of the CLI | 0, 0, 0 | 0, 0, 0 | | |
| 300 in Go, which overloads the core either way | 21, 15, 0, 25, 37 | 11, 5, 26, 18, 9 | 1,246 to 1,428 | 349 to 519 |
| 100 in Go, packets dropped | 0 | not run | 1,597 | |

With 300 holders, four pairs of five lost more than before 702. The runs vary too much to be sure, but a small cost under overload is likely.

The first build also kept Go from taking up a new key at once, which used the same signal. Its test showed that, and it now has its own.

**Cost.** One bare connection for each client and replica in a pause. A loss behind a proxy now counts as a pause, so that part of 702
is open. A connection that alone is dead is replaced after 4 s, as before 702. Python's gRPC takes no socket, so there a handshake after
a loss costs one more round trip. While a lookup of the name hangs, Python still dials in full at each step.

**Test.** `a_holder_does_not_swamp_a_paused_replica_with_handshakes` counts dials and handshakes. Without the fix it saw 24 handshakes
from Rust, and 17 each from Go and Python.

**Still open.** `a_holder_leaves_a_paused_replica_no_bare_connection` is expected to fail. It shows the probe, and not a lost lock, which no run has shown reliably. Rust and Go could ask
their kernel whether the renewal was acknowledged, and not knock. That was not built, and Python has no socket to ask.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
