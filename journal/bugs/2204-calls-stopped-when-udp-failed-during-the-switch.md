# 2204: Calls stopped when UDP failed during the switch to frames

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** Behind a firewall that passes the first two to six datagrams of a flow, every connection of a distant client fell silent, and appends ended as unknown.

**Cause.** Each end named over UDP the offset at which its TCP stream would switch to frames, and wrote nothing until that was confirmed. It could not give up, since the
peer might know the offset and take plain bytes for a frame.

**Fix.** TCP itself now says what happened: a marker with the token stands at that offset if frames follow. So an end that has no confirmation when the circuit breaker
trips just writes plain bytes, and may name a later offset. The client's kernel also probes the TCP connection after 45 s of silence, so that a NAT keeps it while UDP
carries the calls. Go's dialler already did.

**What else we tried.** By argument: announcing the offset inside TLS cannot work, since the answer must cross a stream that is waiting. Staying on TCP after a connection
has died costs each client a stall of 4 s, again and again. One of the new tests at first gave the ends a second to finish, on a path with round trips of 2 s. The breaker
needs five there.

**Cost.** The format has changed. An end of 0.4.0 and a newer one ignore each other's datagrams, and stay on TCP, as all did before 0.4.0. Keeping the old format for old
clients would have kept this bug and 2210, by which one of them can wedge a balancer's connection for all. When UDP fails, calls still wait for the breaker: 2.5 round
trips of UDP, and 60 ms.

**Test.** `tcp_carries_on_behind_a_firewall_that_passes_only_the_first_datagrams`, its like in Go, the other tests of `opening.rs`, and
`a_clients_tcp_connection_is_kept_alive`. The fuzz target `calls_over_udp` is new.
