# A stream in pieces took a follower past 1 GiB

**How it showed.** Whoever answered UDP at a source's address, with no certificate, took a follower to 1,300 MiB in under two seconds, where we stopped it. At a client port
the same took 4.7 MiB for each connection, which was charged 0.5.

**Cause.** When quinn-proto has too many pieces of a stream, it copies the short ones into one new buffer and leaves the long ones where they are. The attacker withholds the
first byte, sends short pieces, and then lengthens one between any two copies. Each buffer stays for that one piece, so the memory grows with the square of the window.

**Fix.** A port's window is 8 KiB and no longer 32, which makes the square small. A follower needs its 8 MiB, so it counts: each copy takes a thousand pieces, and reading makes
up for one piece and one more for each 512 bytes. At 12,288 it drops the connection. By estimate that leaves 70 MiB to a stranger and 200 to a source with a certificate. [All sources together](many-hostile-sources.md) get twice that.

Reading the sending side found a sibling. A caller that opens its window a byte at a time, and never acknowledges the first, makes QUIC keep a record of 32 bytes for each byte. Those records are
now counted and charged. That attack was not played.

**Tests.** `a_source_cannot_make_its_follower_keep_a_buffer_for_each_piece_of_its_stream`, `a_caller_cannot_make_a_port_keep_a_buffer_for_each_piece_of_its_stream` and
`the_meter_hears_of_each_small_write_until_it_is_acknowledged`. With 1,400 such connections in a minute, and the peer port full of handshakes, a replica peaked at 305 MiB and a follower at 195.

**Cost.** An allocation for each write. A follower's request of more than 8 KiB takes more round trips. By reading, a follower whose messages are tiny and are often repeated or held up, as on a
long and lossy path, can reach the count after some tens of minutes, and then dials again. The wire is unchanged.

**Attacked.** By reading alone: a partial write goes on at the right byte, and each piece that is read makes up for at least itself, so only repeated or merged pieces add up. Nothing was found beyond the cost above.
