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
`spilled_ranges_keep_every_promise` plays seeds with a short history. The simulator's witness looks in the WAL for each vote and batch that has left memory.

**Cost.** The old bound on disk use no longer holds during a copy: the WAL grows by what is written meanwhile. If the majority needs the replica that cannot be avoided, since its votes rest on batches that too few stores have, and the
alternative is the stall. It is then bounded only by the room that the WAL shares with the copy. If the majority does without it, up to 3 GiB or a quarter of the disk buys a copy that ends under load. That part is a choice, and [a known issue](copying-voter-outgrows-the-bound.md).
A start reads a WAL of over 128 MiB three times. The record of a shelf makes version 4 of the consensus format. A replica has one more thread.

**Attacked.** The long case is 200 s at 5 MB/s, with a bare majority and downlinks of twice that. It had 37 appends refused as overloaded, and its copy ended only after the load. There were two causes: [the copy took the link](copy-leaves-gaps.md), and
[a long round was never exact](long-round-never-exact.md). In one run since, every promise was kept, the p99 was 464 ms in place of 6.5 s, and the first round was installed.

With a full WAL, shelves were still read back for a peer, but none left memory again, so the whole WAL could come into memory. They now leave without a write: `spilled_ranges_that_were_read_for_a_peer_leave_memory_again_although_the_wal_is_full` failed before.

With shelving taken out, `a_copying_voter_that_the_majority_needs_keeps_its_slots_in_the_wal_across_a_restart` fails, but only at its wait for the log's line about a read: it writes too little to stop a voter.

No way to lose a vote or its batches was found, by reading alone: trimming under a shelf that is out of memory or being read, a start in parts, a new disk ID, sealed and removed lanes, and a read that meets damage, which stops the replica.
Versions 2 and 3 of the format still decode, and only the record of a shelf is written in 4. No folder of an earlier release was played for this.

After several faults, [replicas still stay behind for minutes](laggers-stay-behind.md).

**What is left**, by reading.

- A copy that outlasts those 3 GiB or `retained_bytes` of appends, and is slower than the writes, still does not end under load.
- The replica's own answered appends keep 64 bytes each of its lane's 32 MiB until its store has them. After half a million in one copy it refuses appends, and clients go elsewhere. It still votes.
- A replica with an empty store has no shelves until its first copy has arrived. It does not vote until then either.
