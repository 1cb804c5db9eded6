# 1160: A follower in its source's room was sent compressed entries

**Found by** a developer (a model), in a profile of [a follower's fill](../filling-a-follower.md). No release had it.

**How it showed.** On loopback, zstd and the test for random values took over a quarter of the source's time, on the one task that makes the responses.

**Cause.** A source compresses unless the connection is from its own site. A client says that with its calls, and a follower's connection over QUIC carries none.

**Fix.** A follower does not ask a source within 5 ms for packs.

**Test.** `only_a_distant_source_is_asked_to_compress`.
