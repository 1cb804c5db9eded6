# 314: A running client stayed with a withdrawn authority

**Found by** an independent tester (a model), on certificates and rights.

**How it showed.** 20 s after its `authority.pem` had dropped the old authority, a client still sent values to a node that had only an old key.

**Cause.** All three libraries kept a connection until a new one worked, which is right for a renewal. With a thief at the other end, none ever does.

**Fix.** When the files lose an authority, every connection ends at once. Rust does that at the socket, since each call under way holds its channel open, and so it also covers QUIC, handshakes in progress, and followers.

**Rejected.** Verifying each open connection's chain again would spare the sound ones, but Python's gRPC does not show the chain. Ending a connection when the *server's* certificate expires would turn a forgotten renewal into an outage of running clients, which the manual promises that it is not.

**Cost.** The last step of a move to a new authority makes each client reconnect to all its nodes at once. Open calls are repeated under their IDs.

**Tests.** `a_running_client_leaves_a_node_whose_authority_it_no_longer_trusts` failed before the fix in all three languages. `a_running_client_follows_its_files_to_a_new_authority` waits for the replica to close the connection, which the client could now do first. It therefore changes the client's files only after that.
