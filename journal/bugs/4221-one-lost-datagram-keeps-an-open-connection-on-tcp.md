# 4221: Without TLS, one lost datagram kept a connection on TCP

**Fixed.** It came with the fix of 2210, and was never released.

**Found by** an independent tester (a model), who tried to break that fix.

**How it showed.** If the client's first datagram was lost, its calls stayed on TCP for the connection's life. All succeeded. Clusters with TLS were not affected, since a handshake fills the 512 bytes that are compared.

**Cause.** The client froze the head of its stream when it opened the shortcut. The server opens its end at the first datagram that arrives, by when it may have read more. Its proof was then of more bytes than the client had kept.

**Fix.** An end goes on adding what it writes to that head until the peer's proof has matched, in Rust and in Go. The other direction had no such gap: a proof is always of bytes that the peer has written already.

**Cost.** None. The format is unchanged.

**Test.** `a_server_that_opens_its_end_after_further_calls_is_believed`, and `TestANodeThatOpensItsEndAfterFurtherCallsIsBelieved` in Go. Both failed without the fix.
