# Hostile sources added up at a follower

**How it showed.** It was suspected by reading. Ten sources without a certificate, each just within [the limit on a stream's pieces](stream-pins-buffers.md), took a follower to 410 MiB.

**Cause.** A follower keeps a connection over QUIC to every source, and the limit was for each.

**Fix.** The pieces of all of them are counted together too. Beyond twice the limit of one, any connection that has more than 1,024 is dropped. The same attack now reaches 141 MiB.

**Test.** `many_sources_together_cannot_make_their_follower_keep_more_buffers_than_two`. Sources with certificates were not played, and are under the same count.

**Cost.** While two hostile sources stay at their limits, an honest one can lose its connection over QUIC after a burst of loss. The log then comes over TCP until it has dialled again.

**Attacked.** By reading only. The sum is given back when a connection is dropped, and an honest follower is fed by one source at a time, so it does not reach the joint limit by itself. Nothing was found.
