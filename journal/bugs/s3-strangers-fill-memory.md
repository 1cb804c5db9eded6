# S3: Strangers' QUIC packets filled a replica's memory

**How it showed.** With no certificate, 48 packets a second at the peer port took 1.2 GiB.

**Cause.** A first packet that closes its own handshake sets no timer, so the connection stayed for 20 minutes, and we had stopped counting it. Each byte of
CRYPTO data after a gap kept its whole datagram, of up to 64 KB.

**Fix.** [Our own driver](s1-drained-twice.md) forgets any closed connection within a second, drops datagrams of more than 1,472 bytes, and gives each
an allocation of its own. Reading the library for siblings found four more, which `endpoint/usage.rs` and `endpoint/state.rs` bound:

| a caller | made us keep | now |
|---|---|---|
| retires connection IDs without end | each new ID | 256 such frames end the connection |
| makes us answer, and never acknowledges | a record of each packet: millions on a live connection | counted; 1 MiB for a removed member, and charged to the caller at a client port |
| sends a stream in single bytes with gaps | 2,048 records, twice what the port charged for a whole connection | counted and charged too |
| sends one-byte DATAGRAM frames in full packets | the packet, while one byte was counted | small datagrams are copied; a removed member's inbox is 1 MiB |

A bulk message that comes in more than 262,144 pieces is refused too, since each gap has a record.

So that the count of records holds, a packet is now also lost once one 256 later is acknowledged. The receiver drops it from 128 on anyway.

**Tests.** `a_handshake_whose_first_packet_closes_it_is_forgotten`, `a_byte_of_a_handshake_does_not_pin_a_huge_datagram`,
`a_caller_that_retires_connection_ids_without_end_is_cut_off`, `a_removed_member_that_acknowledges_nothing_is_cut_off` and
`the_meter_hears_of_packets_that_are_not_acknowledged`. The last two rows and the bound on pieces have `a_caller_is_charged_for_each_gap_in_its_stream`,
`a_small_datagram_does_not_pin_its_packet` and `a_bulk_request_in_too_many_pieces_is_refused`.
For 70 s, strangers filled every handshake at the peer port and sent gapped streams to the client port, as fast as handshakes are answered. The replica peaked at 330 MiB, and a follower at 218.

**Cost.** A goodbye that is lost is not repeated after a second, so the peer logs a reset in place of the reason. A live connection with about 390,000
unacknowledged packets is replaced, however small they are. A connection that changes its address a hundred times is replaced. Strangers' 512 unfinished
handshakes can still hold about 130 MiB, by estimate.

**Attacked.** A follower answers the original attacks only with a Retry, and stayed at 19 MiB. With 512 handshakes as full as we could make them, a replica grew by 139 MiB. The sum of
bounds in `memory.rs` had left that out, and now has it. Streams were [not bounded as claimed](stream-pins-buffers.md): a source took its follower past 1 GiB.
