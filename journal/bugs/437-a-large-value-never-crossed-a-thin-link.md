# 437: A value of 1 MB never crossed a link of 1 Mbit/s

**Found by** an independent tester (a model), on real processes behind a link of 1 Mbit/s and 40 ms, with a queue of 200 ms. Release 0.2.0 has it too.

**How it showed.** A get, an append, a transaction and a page of 1 MB each failed after 60 s and 7.5 MB on the wire. curl took 8.5 s.

**Cause.** Only a whole message counted as hearing from a replica. After 4 s without one the client hung up, and the next attempt was cut at the same point.
[432](432-a-slow-answer-was-asked-for-without-end.md) made that wait double, which ends such a call in time only if its patience covers the wasted attempts.

**Fix.** The client now sees that a message is moving. If it asks with a header, a node cuts each response of over 24 KiB into fragments, and reports a large request while
that arrives. The wait before a hang-up counts from the last fragment, and a call that may be large is not hedged while fragments keep coming.
[PORTING.md](../../clients/PORTING.md#large-messages) has the rules, which also cure [438](438-a-subscriber-stuck-at-a-large-value.md) and [439](439-hedged-pages-never-arrived.md).
With three replicas, each of the tester's calls now takes 8.5 to 8.8 s and 1.1 MB, as do a put and a transaction through a follower.

A follower also gave up a read that it had passed on as soon as no source was serving, which the answer itself can cause. It now waits while a message is in transit. That was found by reading, and has no test.

| option, weighed on paper | verdict |
|---|---|
| Count the socket's bytes | Python's gRPC gives us no socket, and an upload's progress would need the kernel's counters, which a proxy falsifies. |
| Announce a large answer's size | It tells nothing of progress, so a replica that died midway would hold the call for as long as the thinnest link needs. |
| Take a fragment for a heartbeat | The replica would stay the favourite, and renewals would queue behind the value. |
| Smaller pages | One value can have 1 MiB. |
| **Fragments** | Chosen. The node copies nothing, and the first has 1 KiB, so that it crosses before a heartbeat is missed. |

**Cost.** A client handles one message for each 16 KiB, and copies a large response once more. Python's get of 1 MB took 10 to 16 ms on loopback, against 3 to 4 ms, and 170 ms either way
at 96 Mbit/s and 80 ms (medians of three alternating runs, on a busy machine). We did not measure Rust, Go or subscriptions.
If a replica stops in the middle of a large message, the reads, transactions and large appends
that it holds move after 250 ms and a round trip, or up to 2 s more if the transfer was slow. Small appends and renewals move as before.

**What is left.** A node of 0.2.0 sends no fragments, so only the doubling helps there. The fix caused [442](442-one-thin-replica-held-calls.md).

**Tests.** `a_large_append_crosses_a_thin_link_once` and `a_large_page_crosses_a_thin_link_once` in all three libraries, the router's `tests/transit.rs`, and the recording `fragments.txt`.
Against nodes without fragments, Rust's append of 750 kB took 11 MB and Go's page 5.8 MB, and both lost their lock.
