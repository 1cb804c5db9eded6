# Dropping cluster version 2

**Decision.** A node runs only at cluster versions 3 and 4. It refuses an older folder until `quorumline migrate` has run on that
folder. The replicas then finish the migration themselves: they recover as after any crash, and raise the version through the log
before they take an append.

## The problem

Release 0.3.0 listed 33 bugs that lasted for as long as a cluster stayed at version 2, among them two holders of one lock. Nothing made
an operator raise the version, and the server carried workarounds for that state. Two of those had bugs of their own (242, 263).

Version 2 cannot simply be deleted, because stored data must open in every later release:

- A crashed replica's WAL holds acknowledged commands that its store lacks. Other replicas have applied them by the old rules.
- The record that a slot is decided waits for the next sync. So the last acknowledged command may be on disk only as votes, and no single
  folder shows that it was decided.
- The raise starts the lease stopwatch and fixes the revisions of streams, from the state at its slot. Replicas that raised at
  different slots would hold different rows.

## The options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Each folder replays its own WAL, and raises by itself | It loses the command that only a majority's votes show, and replicas raise at different slots. |
| One offline tool reads a majority of the folders, and rewrites them | The operator must carry gigabytes between continents and back. Each copy counts as a moved disk, so it needs `vouch` and begins a new history. The tool needs its own driver for consensus and for catch-up, which would run once in a cluster's life, and never in the simulator. |
| The same tool writes a backup, which `restore` founds a cluster from | Positions jump, leases end, and every follower starts over. |
| `migrate` joins its peers over the network, and exits after the raise | No replica knows when it may exit: a peer may still need it to learn the decision, or to catch up. |
| The first command in version 3's format implies the raise | A replica of 0.3.0 would apply that command without raising, and the logs would differ. |
| `serve` raises without being asked | A new member would raise a running cluster, which cannot be undone, and stop its members of 0.2.0. |
| **`migrate` marks and converts one folder, and the replicas raise through the log** | Chosen. |

The chosen design adds no rule to the state machine. A raise lists the members whose releases it checks, and a migrated replica lists only
itself. Releases 0.2.0 and 0.3.0 judge that command in the same way. Undecided slots, lagging replicas and damaged stores take the paths
that every crash takes.

**Its cost.** `migrate` sees one folder, so it cannot tell whether enough others exist. The replica says that instead: in its log, in
`status`, in `/readyz` and in each refused append. Between its start and the raise, a replica applies slots and answers reads with a
state machine at version 2. It sends version 3's messages from the start, and proposes no client's command and no expiry.

## What the plan got wrong

The plan was to delete these too. Each turned out to be needed at version 3.

| kept | why |
|---|---|
| Proposing lease ticks | Version 3's rules read them. Only ticks age the wait after a restore for a replica that restarts. They also stop a lock's handover to a dead waiter while the log's time stands still. |
| The followers' audit | It guards stored data, not old programs. A follower of 0.1.0 that a later release has fed holds wrong revisions and purged values (203), and only a source can tell such a folder from a sound one. Replacing every old copy would drop the sound ones' logs. A follower of 0.3.0 can also be at version 3 with its audit unfinished, and never meets `migrate`. |
| Decoding version 2's messages | A replica of 0.3.0 with an empty store sends them, even in a cluster at version 3. Batches have that format at every version. |
| The decoders of old store files, in `store` | They fill the store's private types, `restore` needs them, and a conversion that ran out of space goes on at a later start. Moving them would have made the store's blocks, segments and index public. |

An empty store also counted as version 2. So a replica under repair encoded its clients' appends by version 2's rules, whatever the
cluster's version. It now uses version 3's.

The simulator had the same fault in two places, and the change mended only one. Half of its seeds then failed with "nobody submitted
this command", because the change had been checked with the unit tests and real processes, and not with the seeds.

## What went

The server's own wait for leases after a restore (`unless_held_back`, `unrecorded_hold_back`), its refusal of forwarded appends at a
lagging replica, the guess of where a request ends in a feed (`infer_stop`), the followers' filter of streams, version 2's
branches in disk space, transfers, removal notices and link probes, and the libraries' fallbacks for uploads and for dating responses.

## The tests

| test | shows |
|---|---|
| `cluster/formats.rs` | Folders of eleven builds are refused unchanged, and open whole after `migrate`. |
| `cluster/migrations.rs` | Real folders of 0.1.0, 0.2.0 and 0.3.0 that crashed at different points lose nothing, whichever majority starts first. Also a minority, a killed `migrate`, a damaged store, and bugs 203, 208 and 209 on data of 0.1.0. |
| `upgrades/last_release.rs` | The real 0.3.0 and its followers roll up, back and up again under load. |
