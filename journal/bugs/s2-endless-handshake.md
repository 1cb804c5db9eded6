# S2: A handshake that never ended aborted a replica

**How it showed.** A stranger pinged 2²³ times within one handshake at the peer port. After a few minutes the replica aborted.

**Cause.** At the cipher's limit quinn-proto closes the connection and records no error, and quinn asserted that there is one. Nothing of ours ended
a handshake, because no time limit is safe on a slow network.

**Fix.** A handshake may have 128 datagrams with a long header, and 128 CRYPTO frames. An honest one needs about five, and two more for each doubling of
the round trip. Datagrams with a short header do not count, since a dialler that has finished sends them at full rate while its last flight is still lost.
[Our own driver](s1-drained-twice.md) also accepts a connection that closes without a reason.

**Test.** `a_handshake_that_never_ends_is_cut_off`, at both ports and at a follower.

**Cost.** A chain of certificates of more than about 100 KB would not pass. TLS refuses it from 64 KB on.

**Attacked.** A follower answers the original attack only with a Retry, so it is the test that shows the bound there. A service's certificate changes nothing. The bound held, but two
older ones were times in disguise: [a flood kept members apart on a slow network](flood-outlasts-slow-handshake.md).
