# A catch-up crawls under deep jitter

Copies of the state have since moved to [the links](../one-transport.md), which cured this. The rest is as it was written before.

**How it showed.** Over real QUIC with 300 ms of jitter and no loss, a bulk request sent 2.4 MB in 15 s. Followers use the same streams, and were not measured.

**Cause.** It was as slow when the packets kept their order, so probably the first limit is the streams' window, which steers by delay. Behind that is QUIC's rule that a packet which 128
have overtaken is dropped. By arithmetic, that loses packets above 600 kB/s at this jitter. [Live connections](m5-deep-jitter.md) get round it, but a stream's bytes cannot be taken out of a packet as a datagram can.

**Test.** `a_bulk_request_keeps_its_pace_when_packets_are_overtaken` is expected to fail.

**Toward a cure.** None was tried. A stream's connection could hold early packets back until the late ones have come, since its reader must wait for those anyway.
