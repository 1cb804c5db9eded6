# Request IDs in bounded memory

**The problem.** A copy of an append can be decided a quarter of an hour late, from the lane of a replica that was cut
off. It must not be appended twice, and remembering every ID would take about 10 GB a day.

**What we do.** An ID is a client identity and a sequence number, and the identity carries a position that the log had
reached. The table forgets, but records what it may have forgotten: a floor for each client, and a horizon for each
service. Anything at or below them that is not in the table is refused.

Options that we reasoned about and did not build:

- *The highest sequence number of each client.* It needs a client's appends to apply in order. Hedging over several
  lanes reorders them, and one busy client has tens of thousands in flight.
- *The client says what it has seen acknowledged, and we drop that.* The table would be tiny. But a restarted service
  that retries from its own records, or a second copy still on its way, would hear "too old" seconds after the append.
  The first outcome is worth 40 bytes.
- *A fixed window for each client.* Big enough for 50,000 a second, times 50,000 clients, bounds nothing. One budget for
  all, taken from whichever service holds the most, does, and a flood then flushes only its own service's IDs.
- *One stored row for each outcome.* That doubles the writes to the keyed state. Outcomes are kept in pages of 64
  sequence numbers, and a checkpoint writes the pages that changed: one or two for each client at ordinary rates.

Two traps showed up on paper, and each has a test. An identity that claims a position in the future would, once
evicted, put the horizon beyond every honest identity, so it is refused. And failed conditions fill the table without
moving the log: evicting a client born at the log's last position would leave nobody able to make a valid identity, and
so nobody able to move the log, for good. Such a client is not evicted, and until the log moves, only requests that
write may add another. That refused renewals on a quiet log, so [the machine now moves the log itself](bugs/110-quiet-log-refuses-renewals.md).

The fingerprint that tells "same ID, other content" is a 64-bit hash that is not cryptographic. IDs are scoped by
service, so a forged collision could only fool its forger.

**"Too old" after a catch-up.** A client takes `ID_TOO_OLD` to mean that this attempt wrote nothing. A replica that copies a peer's state skips
slots, which may hold an append that is waiting there, and the copied table may have forgotten its ID. So such an append is answered "unknown" instead.
Deleting the one call that arranges this once passed every test. The simulator now checks that a request which is called too old was not written
while it waited, and without the call that fails on seed 17. A test of a whole replica pins it too (`tests/together/skipped.rs`).

**A minute at 150,000 appends a second** is nine million outcomes. At 40 bytes in the table and 17 more in the store's rows, that was over 500 MB. A page now keeps its outcomes encoded, and after a checkpoint
shares those bytes with its row, which leaves about 22 bytes an outcome. The rows did not change. Even so, the test that adds up a replica's bounds had 3 MiB to spare under 1 GiB, so the default could not grow.

| option | verdict |
|---|---|
| A larger default, and forget by age above the old one | The worst case passes 1 GiB, and a cluster that exists would keep its old limit. |
| Fingerprints of 32 bits, and positions as differences | 7 bytes an outcome, but the pages' own overhead still does not fit, and it needs a new format. |
| Outcomes on disk | A lookup for every request. |
| **A setting in the log** | Chosen. It decides outcomes, so it cannot be in a replica's configuration. |
