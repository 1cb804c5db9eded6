# A copy's disk that is far behind passed for the original's

**Fixed.** [A copy now begins a history](../moves-begin-a-history.md), which shows at any distance. The rest is as it stood in release 0.1.0.

**How it showed.** These are the last two rows of [the guarantees' table](../../docs/guarantees.md#cloned-clusters). A replica starts on a copy's volume or store, has forgotten no vote, and is too far behind for a peer to compare checksums.
It is verified and votes. What follows depends on the [epoch](../epochs.md) at its store's head.

| the peers | then | seen |
|---|---|---|
| remember that epoch | They refuse its catch-up, for ever. It says "catching up", raises no alert and answers no read. Before the fix below, its stale reads gave the copy's entries. | on real processes, in both cases |
| have had 87,500 epochs since | The catch-up adds their changes to its store, which **keeps the copy's keys and entries**. By reading, it is then ready and gives them to every read. | on two stores that remember four epochs |

**Cause.** At that distance the handshake compares only which runs have written to the log. That shows nothing if every member that wrote in the copy has since written in 64 later runs, or if the copy only settled its open slots and so wrote in no run of its own.
It takes some luck: our first try on real processes, with three replicas and a linearizable read in the copy, was refused with 65.

**Tests.** These are expected to fail.

- The handshake: `a_copy_from_before_the_runs_that_are_remembered_does_not_pass`, `a_copy_that_only_settled_its_open_slots_does_not_pass_from_far_behind`.
- The catch-up: `a_copys_store_from_before_the_epochs_that_are_remembered_keeps_no_key_of_its_own`.

Two honest cases guard against a cure that is worse: `a_voter_from_before_the_runs_that_are_remembered_makes_a_majority` and `a_store_from_before_the_epochs_that_are_remembered_keeps_the_entries_that_only_it_has`.

**Tried.** Each was built and run.

| attempt | cured | failed |
|---|---|---|
| The handshake treats a disk from before the lineage as one that may have forgotten votes. | The first case, also on real processes. Not the second. | With two of five dead, an honest voter set its WAL and store aside, and the three never made a majority. |
| A catch-up whose store's epoch is forgotten fetches every key again, and keeps its own log. | The key that only the copy had. | The store still held entries of both histories. |
| The same, and it drops its own log at the end. | The forgotten epoch. | An honest store dropped ten entries that its source had skipped, and whose other holder was lost. |
| A replica answers no read after a start until it has moved or is level with its peers. | Both stale reads. | An honest replica refused reads during its copy, and while its disk had no room for one. Two existing tests failed. |

**Fixed in part.** The last attempt stays, with one more way out: a source that gives the catch-up its rows has compared the store's epoch. So after a start a replica answers reads once it is level with its peers, applies a slot,
or is accepted by a source, or at once if its log is empty. `a_copys_volume_from_before_the_runs_that_are_remembered_answers_no_read` and `the_store_of_a_copy_that_only_settled_its_open_slots_answers_no_read` failed before.

**Cost.** A replica that starts behind refuses reads for about a round trip more, or until its catch-up's first reply. If it is cut off just then, it refuses them until it is linked again.

**Attacked.** Run on real processes: copies' volumes that were stopped, or killed idle or under load, were polled for stale reads from their start, and none gave the copy's entry. `backup --stale` is not held back, and saved the copy's log.
In 60 restarts in clusters of one, three and five, some into a bare majority, reads always came back, at most 110 ms after the status said ready. A replica that starts behind on the only full disk answered within about 2 s.
If its peers' disks were full too, it could refuse stale reads for as long as that lasted: a source writes what it has applied before it gives its rows. That showed in 5 of 13 runs, each ended after 15 or 20 s.
So it does not wait while too few voters have room to vote, and a copy's volume answers stale reads meanwhile. `a_replica_that_starts_behind_when_no_disk_has_a_free_byte_answers_stale_reads` failed in two of four runs before.
It is no longer ready before it answers: `a_replica_that_starts_behind_answers_a_stale_read_as_soon_as_it_says_that_it_is_ready` failed in four of four runs before.
Only read: subscribers and followers pass the same check, and a peer that has sent no status does not count as connected.

**Attacked again.** Run on real processes at `a6c5ebe`, with no appends after each start: one, a bare majority and all of three and five, a lone replica, a star, a chain, added and removed members, a restored cluster,
folders of `4bda1e4` with a follower, and `rejoin`. After each of 106 starts, stale reads and `/readyz` came back within 4.2 s. The 32 that were repeated on an earlier build took as long. A removed member that restarts refuses reads in both.
A first pass, with 24 clusters and six test runs on eight cores, had waits of over 12 s in both builds. The four `far_behind` tests passed 20 of 20 runs. The test with full disks passed 39 of 40:
in that overload, its replica took 12.5 s of the 15 to get a link. Not tried: delay or loss, links that change during a start, seven replicas, and full disks beyond that test.

**Left to try.** A hello that names the store's epoch would let the handshake refuse such a disk, with the alert, as far back as epochs reach. That changes the wire format.
Beyond that reach nothing tells the two stores apart but their entries. The store could set its own log aside until the backfill has fetched or compared each stretch. That changes the manifest, and where no peer has a stretch, it must still trust it or lose it.
