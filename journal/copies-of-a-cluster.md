# A disk from a copy of the cluster

**The problem.** People copy a cluster's folders for staging. The copy has the original's certificates and disk IDs, and then
gets a history of its own. A review started one replica of the original on such a disk, and found two failures.

- With one write in the copy and 21 in the original, and the other two replicas restarted, it voted and was ready. Linearizable reads gave
  two values for one position, with no alert. [Checksums](forks.md) can be compared only at a slot that both sides have in memory, and a restart empties that.
- With five writes in each, it stopped as it should. But its first report had already told the others of later runs of their own disks,
  so both took themselves for old disks and gave up their votes.

We wrote four tests on real processes: behind, level, ahead, and a copy that ran and wrote nothing. All four failed. In two the replica never
stopped, and in two it answered a read first. Both failures have one cause: a peer was believed until it was shown to differ.

**Comparing logs at any distance.** The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Keep every slot's checksum | 8 bytes at 250 slots a second is 170 MB a day, for ever. |
| Keep checksums at exponentially thinning slots | It finds only a fork that is older than the distance between the replicas. One write against 21 would pass. |
| Copy the whole state whenever the checksum is out of reach | Safe, but every honest return would fetch up to 8 GB, and nobody would be told. |
| Notice the copy by the folder's inode | A block snapshot keeps it, and an honest move to a new disk changes it. |
| **List, in the checkpoint, the runs that have written and from which slot** | Chosen. A copy can write only through runs of its own, which have random nonces. It grows with restarts and not with slots. It is kept for each member, so one that crashes in a loop pushes out only its own. |

**Believing nobody until then.** A process now sends only hellos until a voting peer or a majority has verified it, and nothing in an unverified hello is merged.
The price is about one round trip at each start, one more `start_grace` for a replica that is ahead of the others when a cluster starts with a voter missing, and no stale reads from a replica that has
reached no majority since it started. Ordinary messages do not name their process, so the sender holds them back too. Tagging each would have ended the one
encoding that serves a batch as both message and record.

**A copy that has applied nothing of its own** has our log, and a WAL of foreign votes, lanes and counts. Its claim that a peer's disk is old looks just like an honest
witness's. What tells them apart is that an old disk does not vote. So each count now keeps its earlier runs, and a disk that is voting, or has voted in two lives, refutes the claim.

**What went wrong.** The simulator now copies a world and brings disks back (`testing/sim/src/world/twin.rs`). It, the ordinary seeds and the real processes found each of these in our first versions.

| what happened | what changed |
|---|---|
| A foreign store that was behind began a catch-up before any handshake, which would have put our checkpoint on top of its entries. | Only a verified replica copies a peer. |
| A foreign disk passed as an old one, took a new ID, and could then spread its lanes and counts. | An unverified old disk drops all that it has not applied. |
| A replica that had been down since the copy vouched for it, in the moment after its own start. | Only a peer that votes may vouch. |
| An overtaken hello from before that drop was merged. | Only a verified hello is, and only for our own disk. |
| A copy decided a slot with no batch of a new run, so the list of runs fitted. Four remembered runs of each disk did not reach back to the copy. | Replicas remember 64 runs and send four. A disk that has voted in two lives is evidence by itself, and nobody alone vouches for a process that a verified peer rejects. |
| On real processes, a copy that was ahead of an idle original took a new ID before any peer had seen its counts, and so dropped the only evidence. The original then adopted its log. | An unverified process listens to a peer only after that peer has checked its whole log. |
| A copy's claim kept an honest replica from voting after the copy had stopped. | Such a claim lapses when its sender falls silent. |
| In a star or a chain, a leaf never heard of enough supporters, because verified replicas stop exchanging hellos. | After two seconds the support of one verified peer is enough. |

We first expected the list of runs to settle everything. It settled the reported cases, and nearly all the work went into disks that had applied little or nothing.

**A copy that only settled its open slots.** Such a copy can decide them in its own way with no batch from a run of its own, so its cut fits our list. Seed 7109 passed as an old disk,
and our first draw left such disks out. We put them back, and made the twin idle in half of its seeds. Three of the first 300 then failed.

| option | verdict |
|---|---|
| A first batch from every run | It narrows the window to one commit after the copy starts, and does not close it. |
| Mark each store with the run that fed it, and feed it only once that run is in the log | Exact, but a store could then take nothing until a majority commits, and a full disk needs its store to move before it can commit. |
| Empty every store whose checksum is out of reach | An honest store may be one of the two that hold an acknowledged entry, so this would turn a restart into a lost disk. |
| **Empty it only if the disk is old or unknown** | Chosen. Such a disk already counts among the lost minority. The price is a full copy where an incremental one would have done. |

That left the copy of a replica that has been down since, and so has forgotten nothing. We aimed 402 seeds at it, 27 of them started on such a disk, and one passed (127816). The copy knew that another disk had
restarted, but not that it had voted, and a third replica supported it as a witness. Now a disk whose checksum is out of reach gets no support while it contradicts our counts. After 1.75 s, when no status
from before its start counts any more, it is refused if the disk that it contradicts is voting, and is otherwise taken for a witness. All 402 then passed.

**A hello on each new connection.** A process's first hello leaves before it has a connection, and the next waited for the retry after 100 ms. It now leaves when the connection is made.
On loopback, on a busy machine, the median of 21 starts until ready and voting fell from 144 ms to 55 ms. The round trip itself stays: a peer must see our hello before it can vouch for it.

**Not covered.** The disk of a replica that has been down since the copy is still judged by its counts of votes, which are evidence and not proof. Proof would take a catch-up that replaces the whole store
and keeps the old one until then. The draw also always lets the original commit first, so only the real processes test an idle one.

Other cases are the same, bit for bit, as honest ones. [The guarantees](../docs/guarantees.md#cloned-clusters) list them.

## A follower's folder

An independent check then found the sibling. A follower that had followed a staging copy was restarted against the original, went on from its position, and answered a linearizable read
with the copy's value. It knows a cluster only by its identity, which the copy shares.

Our first answer compared a sample of its latest entries with the source's at each start. [Epochs](epochs.md) have replaced that.

## A false alert

Seed 200413 raised `peers_diverged` with no copy in sight. A rolled-back replica had just been told of the run that it had forgotten, and had not yet renamed its disk. It counted that run's votes as its
own, so the next peer's account seemed to show a disk that had voted in two lives. A disk's own account now ends at its present run.

## What fresh seeds found later

Each of these has a direct test in `agreement/tests/handshake.rs` or `witnesses.rs`, which we saw fail. No seed came to a fork, but in two a disk passed that could have caused one.

| seed | what happened | what changed |
|---|---|---|
| 307355 | Two of five replicas suspected a copy's disk for its counts of votes. The others verified it as an old disk, which it was. The two kept their suspicion for the life of the process, so three voters with one log could not make a majority. | Only a proven difference of logs lasts. A suspicion ends once the process is verified, as it would if we restarted. |
| 607418 | A copy's disk and a replica that had just started with an old WAL verified each other, although the third had objected. The copy's counts then cost the third its vote, and nothing committed again. | If a verified peer differs, a majority's support must last for two seconds. The supporter hears the objector's counts meanwhile. |
| 727421 | An old disk voted although two witnesses were up. Once they had heard of its new run, their accounts ended in that run, and seemed to show no lost vote. So it took them for a copy's disks. The wait above exposed this, by keeping the witnesses from telling the others. | An account has lost votes if any of its runs has, and not only its latest. |
| 547108 | A removed member objected to a copy's disk, and the voters did not. It neither stopped nor listened to them, for good. | A majority that has checked its log, and has not objected for two seconds, outweighs one peer. |
| 827973 | The original restarted before it had synced its first applied slot. A copy's store without its WAL was ahead, had no counts to give it away, and was verified unchecked. | A disk without a vote is verified only once some peer has checked its log. |
| 167 | Four of seven restarted and were left as a chain, in which each must count supporters that it cannot reach. Each had kept a hello that came just before a link failed, and took the missing answer for a refusal. None was ever verified. The tests are in `chain.rs`. | A peer that has not answered 1.75 s after its first hello may be counted on another's word. One that has refused us, differs from us or accuses our disk still may not. |
| 1020830 | One of two voters applied its own removal, and the other lost that slot in a crash. After a restart the first had no vote, so by the rule from seed 827973 it waited for a check of its log. The second was behind, and needed it to get further. | A disk counts as a voter's for that rule while any peer still names it as one. |
| none | A joiner gave up its disk on the word of one peer that had not heard of it. That peer may only have been cut off while the joiner became a voter, and the disk's votes were then lost. | A disk that has voted is given up as unknown only on a majority's word, since it could vote only after a majority had heard of it. One witness still shows that a disk is old. |

A joiner still asks for its vote on a majority's word. Waiting for more would let a minority keep it out.

Seed 537247 let an old disk vote, and we changed the draw and not the replica. Both peers had heard of the lost votes about 5 ms before they were killed, and had not synced that.
That is [the documented window](../docs/guarantees.md#disks), and closing it would add a sync to every commit. The draw of rollbacks already required a witness with a synced record, and now the twin's does too.

In seed 737143 all three start at once, and one whose WAL had heard almost nothing since the copy supports both a copy's disk and the replica that objects to it. The copy's disk then votes. We tried waiting for
an unverified objector too. That held back honest majorities until the copy's disk was verified second-hand, and 9 of 6,000 seeds failed. We undid it. [A later entry](two-lives.md) has the cure, and what cannot be cured.

Seed 637870 was stuck through the simulator's own doing, and we left that. It lets a rolled-back replica hear only its witnesses, and the only one had been removed.
