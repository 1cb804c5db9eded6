# Names and comments that a stranger can read

A review by a reader who knew etcd found the crates' borders clear and the insides of files not. The code had coined words where the
field has its own, "copy" and "mark" each meant four things, and many comments had a pronoun for a subject.

## The words

| was | is | meaning |
|---|---|---|
| run | incarnation | One process of one member. A sorted run of the index, and a run of a test, keep the word. |
| pulse | heartbeat | What a replica tells a client about itself. The API's message is still `Pulse`. |
| roll, roll call | membership view, membership check | A replica's list of members, and asking a majority for theirs |
| notary, petition | keyring, endorsement | What signs for a member, and a majority's signatures on a new list |
| room | free space | Of a disk |
| room | capacity | Of a link |
| room | memory pool | Of the subscriptions |
| horizon | compaction point | The position from which a store can read every key |
| horizon | watermark | The oldest client identity that the table of request IDs still accepts |
| thinned | compacted | A segment with only the entries that keys need. Its files are still named `thinned-N`. |
| upkeep | maintenance | Checkpoints, compaction, purging and scrubbing |
| shelf, stowed | spilled range, spilled | Slots that a replica keeps only in its WAL |
| shelf | page cache | Pages that subscribers read from the store |
| lull, leap | RTT probe, RTT jump | A pause that measures a path without our queue, and a path that has grown longer |
| copy | clone | A second cluster on copied disks |
| copy | catch-up | Fetching a peer's state |
| copy | mirror | A follower's store |
| copy | attempt | One sending of a request |
| mark | threshold | Of the disk budget |
| mark | sync point | The record at the head of a WAL segment that says what is synced |
| mark | seek point | A position's offset in a segment |
| unmarked | undelimited | Old entries whose batches' ends are unknown |
| mark | mark | A session's position and epoch. This one is in the API. |
| course | pending barrier | A read index that a follower has committed to reach |
| debt, appetite, purse, parcel | awaited, demand, lane budget, batch reference | |
| glance, sieve, lacks, books | overview, retention filter, missing ranges, accounts | |

API fields, flags, settings, metrics, log messages, file names and signed prefixes stay as they were, since users rely on them.
"Upkeep" was to become "compaction", but it also covers checkpoints and scrubbing, so only one of its modules has that name.

## How

A search and replace would not do: "run" and "room" are also plain words, and each had several meanings. So a script split the Rust
source into identifiers, strings and comments, and applied rules that each held for some paths. It left strings alone but for the
names in their braces, and reported each file in which a new name already existed, since a shadowed variable still compiles.

The golden files show that no byte changed: 70 of their descriptions differ, and none of their hexadecimal lines.

The rules for prose were the weak part. They turned "has last run on another host" into "has last incarnation", the name of a journal
entry into one that does not exist, and one "copy" that meant a clone into "mirror". Reading the comments found those.

## The comments

In `agreement`, `replica`, `storage`, `flow` and `strategy`, each comment was read beside the lines that follow it. In the other crates,
only those that a pattern picked were read, such as comments that begin with a pronoun. About 1,200 of the least clear were rewritten by
these rules. Many short ones that say "it" for their own struct remain.

- The first sentence says what the item is or does. The reason comes second.
- The subject is named. "It" and "the same" do not reach back to another comment.
- A rule with numbers is given as a formula.

| was | is |
|---|---|
| The last resort takes the room of a copy. Not that of a replay. | As a last resort the WAL may use the space reserved for a catch-up. It never uses the space for applying decided slots. |
| A tree without versions is no tree. | Finishes the tree, or returns `None` if it is empty. |
| It wakes nobody. | Queues a call without waking the replica loop. |

"We" stays, for the local replica, as in etcd's Raft. The comments of tests and of `testing/` were not reviewed.
