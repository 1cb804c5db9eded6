# 4221: Without TLS, one lost datagram keeps a connection on TCP

**Open**, and new in 0.5.0. **Found by** an independent tester (a model), who tried to break the fix of 2210. It was found too late for an expected failure.

If the client's first datagram is lost, its calls stay on TCP for the connection's life. All succeed. Clusters with TLS are not affected.

**Cause**, by reading. The client freezes the head of its stream when it opens the shortcut. The server opens its end later, with a longer head, so the proofs never match. An untried cure is to extend the head until it is proven, in Rust and in Go.
