# 227: Keep-alives lost their request IDs, and their replies

**Found by** an independent tester (a model). A keep-alive's retry got another outcome, other content under its ID was written, and an append that named it as `after` never applied.
And at a replica that had not yet heard of a service's rights, callers were told "shutting down" when another caller hung up.

**Cause.** A node joins one service's keep-alives into one command under its own ID, and dropped theirs. The joined command waited for its barrier in a task of the first caller's connection.

**Fix.** Only keep-alives without an ID are joined, which are those of etcd's API and of HTTP. That wait now belongs to no connection. Recording many IDs for one command
would have kept the joining for all, but needs a new kind of command, and saves nothing in the table of IDs.

**Cost.** Each keep-alive call of a client library is a command of its own, which can still name 1,000 leases. So is each that a follower has joined: its source no longer joins it with others,
or answers it with a read. This was not measured.

**Tests.** `a_keep_alive_with_an_id_is_a_request_like_any_other` and `a_joined_keep_alive_is_answered_though_its_first_caller_has_left`.
