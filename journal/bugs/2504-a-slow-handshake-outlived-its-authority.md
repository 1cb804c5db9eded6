# 2504: A slow handshake outlived its authority

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A client sent its hello, and held back the rest of its handshake. Twenty seconds after its CA had been withdrawn it went on, and acted as root until the next review of the connections.

**Cause.** The port took the trusted authorities once, before the handshake, and noted the chain as verified by them.

**Fix.** It takes them again afterwards. The earlier ones say only what the handshake has proved, and the later ones give the verdict. The chain is verified a second time only if they differ.

**Rejected.** Passing just the later authorities, which was the first idea. A chain counts as our own without a second look whenever no outside authority is trusted. So a certificate of an outside CA that names `root`, and whose CA was
distrusted during the handshake, would have become root for good.

**The same mistake elsewhere.** The peer port already looks at the chain again when its handshake ends.

**Cost.** None.

**Test.** `a_handshake_is_judged_by_the_authorities_that_are_trusted_at_its_end`, which also plays the rejected fix's case.
