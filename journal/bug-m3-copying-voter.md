# M3: A voter that copied for long stopped voting

**How it showed.** At peak load, a voter that had been copying a peer's state for about 70 s stopped voting. The majority needed it, so nothing
committed for a minute or more. And with a downlink of twice the log's rate, a copy never ended under load, even with all seven up.

**Cause.** The voter kept every batch in memory until the stores of a majority, not counting its own, had passed it. In a bare majority one store too few advances.
At 384 MiB it took no more batches, and it votes only for batches that it holds. When a majority did advance, it kept only 96 MiB. So a copy that took
over 17 s could not be joined to the slots, and the next took as long.

**Fix.** The batches were in the WAL all along. A replica that is behind now divides its slots into *shelves* of about 16 MiB, which end at points that a peer's store
has synced. All but the newest three leave memory, with their registers and with the decisions that peers have announced. It takes no part in a slot that is out of memory. A shelf is read back when the replica's
own store gets to it, or a peer that may have nobody else to ask. Nothing is retired sooner than before, so a vote's batches still outlive every restart. The WAL records each shelf's bounds, and a start reads it
in parts, so a restart needs no more memory than a run.

With that came five smaller changes.

- A replica with shelves puts off retiring, so that its copy is not too old when it arrives.
- While it copies, it fetches the recent batches that it has missed, though no vote needs them. One gap would cost a second copy.
- A copy is installed after its first exact round. Later rounds fetched what the WAL already had, and kept one more store from advancing.
- The backstop no longer asks all peers for batches that would be dropped on arrival.
- If only the store is behind, agreement stops applying at 128 MiB, since applied slots cannot be shelved.

Three more were proposed, to make copies rarer or let them be older: three times the batches in memory, twice the history for a peer that is catching up, and four times the patience
before a copy. We left them out without measuring them. Two cost memory, and the third would prolong the wait for a peer that crawls.

**Tests.** `a_copying_voter_that_a_bare_majority_needs_takes_batches_for_as_long_as_it_copies`, and those in `agreement/tests/shelves.rs`.
In `a_copy_that_is_slower_than_the_writes_ends_under_load_whether_or_not_the_majority_needs_its_replica` the copy ends after 13 s; without shelves it never did.
`shelves_keep_every_promise` plays seeds with a short history. The simulator's witness carries each vote and batch that leaves memory as owed, and checks it when it returns.

**Cost.** During a copy the WAL grows by what is written meanwhile: up to 3 GiB if the majority does without this replica, and never beyond the share of the disk that a lagging store's WAL may take.
The bound on disk use says so now. A start reads a WAL of over 128 MiB three times. The record of a shelf makes version 4 of the consensus format. A replica has one more thread.

**What is left.** We played the long case twice: 200 s at 5 MB/s, with a bare majority and downlinks of twice that. The voter never stopped voting, and the longest gap was under a second. But about 75 s into the copy,
waits rose for some seconds. One run, before the code was final, kept every promise. The other refused 37 appends as overloaded, which breaks the promise of progress, and its store was
copying in the last second too. The cause is not traced, and no test shows it yet.

The rest is by reading.

- A copy that outlasts those 3 GiB, and is slower than the writes, still does not end under load.
- The replica's own answered appends keep 64 bytes each of its lane's 32 MiB until its store has them. After half a million in one copy it refuses appends, and clients go elsewhere. It still votes.
- A replica with an empty store has no shelves until its first copy has arrived. It does not vote until then either.
