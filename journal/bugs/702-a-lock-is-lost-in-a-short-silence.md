# 702: A lock was lost in a short silence

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** All packets were dropped for 0.42 of a time to live of 5 s, where a holder is to survive 0.56. Pausing the
replicas for as long did no harm.

**Cause.** TCP doubles its pause before each resending, so the renewal stayed unsent after the silence. The libraries replaced a
silent connection only after 4 s, and dialled only once a second. We took no packet trace, but fresh connections cure it.

| option | verdict |
|---|---|
| Hang up sooner | Rejected on paper. It drops connections that a spike has only delayed, and the new one's first packet is lost too. |
| Cap TCP's pause with a socket option | Rejected on paper. Python's gRPC does not give us the socket. |
| Send the renewal on connections of its own | Rejected on paper. A client with a thousand locks would open tens of thousands. |
| **Dial beside the silent connection, ever more often** | Chosen. All locks of a client share the attempts, and the router's decisions stay as they were. |

**Fix.** While a renewal is open and no replica serves, each silent link dials whenever a quarter of the remaining time has passed.
The first connection that is answered replaces the old one. Rust aims first at 0.8 of the time to live, where `quorumline lock`
sends SIGTERM. Granted leases that a library keeps alive had the same mistake, by reading, and have the same cure.

**Cost.** About 20 attempts for each address in a silence that outlasts a lock of 5 s, and 30 in Rust. At most 45 are open for one
address. After the silence a renewal needs a handshake too, so across an ocean about three round trips of the 0.56 go to that.

**Test.** `a_lock_outlasts_a_loss_of_all_packets_for_half_of_its_time_to_live` was an expected failure in all three languages. A
socket filter drops the packets, which takes no privileges. Granted leases have no such test.

**Since then.** These handshakes swamped paused replicas, so they are now made [only after a loss](735-hurried-dials-swamped-paused-replicas.md).

**What is left.** A TCP proxy accepts every dial, so a loss behind it looks like a pause, and the renewal waits for the proxy's TCP.
`a_lock_outlasts_a_loss_of_all_packets_behind_a_proxy` is expected to fail. By reading, the same holds for a loss that begins during a pause.
So is `a_lock_outlasts_a_loss_of_all_packets_on_a_long_link`, for the round trips of the handshake. Only a connection that is open already could save those, and no fix was built.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
