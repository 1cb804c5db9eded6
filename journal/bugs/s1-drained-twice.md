# S1: A stranger aborted a replica with a few QUIC packets

**How it showed.** A caller with no certificate connected to the client port's UDP side, sent a stateless reset and then a packet with a reserved
bit set, and began new handshakes meanwhile. The replica aborted within a second. So did a follower, and the peer port for a holder of a certificate.

**Cause.** quinn-proto 0.11.19 goes on handling packets for a drained connection, and can report its end twice. quinn passed the reports through a
queue, so the second freed the handle of whichever connection had taken its place, and that one's next event panicked.

**Options.** No newer quinn is out. Its fork noq checks for drained connections in many more places, but moving to it would have left the bounds of
[S2](s2-endless-handshake.md) and [S3](s3-strangers-fill-memory.md) to write, with no place to put them. It was read briefly and not tried.

**Fix.** `transport/src/endpoint` drives quinn-proto itself, and quinn is left only in tests, as an independent peer. A connection leaves the table
when its task is dropped, and its own reports are ignored. Its other events are handled under the table's lock, with no queue.

The library has many more assertions that a peer's packets reach. So every call into it runs under `catch_unwind`, and a panic drops that connection. For that
release builds unwind, and the binary's panic hook aborts on every other panic, now for every command.

**Tests.** `packets_after_a_reset_do_not_harm_the_next_connection` aborts the old replica and follower. It is a race there, so it tries twelve times.
`packets_in_any_order_cost_only_their_own_connection` plays drawn packets at every port; the old code passed it too, before it changed addresses.
With 1,200 seeds for each caller it reached one of the library's debug assertions, and the replica logged that and carried on.
`a_panic_in_a_state_machine_costs_only_its_connection` and `a_panic_over_a_first_packet_costs_only_that_packet` cover the catching.

**Cost.** About 1,300 lines of our own, an allocation for each datagram where there was one for each batch, and unwinding tables in the binary. The wire is unchanged.
Three replicas at round trips of 30 s commit their first append 135 s after a cold start, as before. Peak throughput was not measured again.

**Attacked.** The original attack, aimed at a follower, aborted the old one at the first try and left the new one running for two minutes. The tests of `packets` also
pass with a service's certificate at the peer port. 1,200 new seeds at each port, and 3,000 from a hostile source at a follower's stream, ended no process. Afterwards the processes were as idle as before,
and the streams had left no task or socket. Reading the driver for lost wake-ups, loops and the order of locks found nothing. A panic outside QUIC was checked only by reading the hook.
