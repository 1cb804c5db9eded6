# A move begins a history

**Problem.** A copy of a cluster has the original's keys and identities. Release 0.1.0 told them apart by three fingerprints, each of which forgot: the last 64 runs of each member (the *lineage*), the last 64 runs in each
count of votes, and a count of vouches that was gossiped outside the log. A copy on snapshots needed no `vouch`, so it left no mark, and with one replica that had been away it replaced the log.

**Decision.** [The anchor](anchor.md) lets no volume run on another host without an operator. So histories part only at a `vouch`, and the log records that.

- Vouched disks work only with each other, so a majority must be vouched for. They take no append until a change of members has been applied that carries the *move*: a random ID, and the time from which positions go on.
- Every hello and status names its sender's *side*: how many moves, and the ID of the last. Sides that differ exchange only hellos. That is one comparison, at any distance.
- A disk that is old, moved, vouched for in vain or left behind has one way back. Once a majority works without it, it takes a new ID. It keeps its store if a checksum proves it, and otherwise starts empty.

Clones of whole machines look rebooted, and stay on the original's side. But each soon asks for [a change of members](rebooted-voters.md), so a checkpoint's list of the last 64 changes shows them as the lineage did.
It grows with reboots and not with restarts, and is at most 0.8 KB in each slot's checkpoint, against 5.8 KB.

**Deleted:** the lineage, the vouch counters and their rules for folders that never ran, the earlier runs in each count of votes with the disputes over them, the rules for accusers, both graces in the handshake, and the wait before
second-hand support.

| rejected | why |
|---|---|
| One vouched disk completes a majority with disks that stayed, as in 0.1.0 | A staging folder dials the original's addresses. It would vote there a second time, and force a new history on it. |
| A new history at every cold start | Every outage would make positions jump, and a lone replica's at each reboot. |
| A replica that missed the move keeps its ID | Its registers may be from slots that the old history went on to open, and era IDs do not name the history. |
| Compare the store's hash chain in the handshake | The handshake must speak for slots that a full or stuck store has not applied. |

**Wrong guesses.** Release 0.1.0 took one peer's word that a majority works without a disk, once that peer's statuses were 1.75 s younger than the disk's process. In seed 9175, with round trips of a second, the
last statuses of the stopped majority outlasted that, and a vouched disk emptied itself. Now that majority must answer the new process itself, which is also quicker. One peer's word counted only if it lasted for 10 s, [which was wrong too](bugs/false-fork-after-a-move.md).

An empty disk fits any side, and at first "empty" meant "has not voted". In seed 155 two emptied replicas voted before their stores were filled, fell back to the founding side, were told that they
had missed the move, and emptied themselves again, for ever. The WAL now says that a disk has never had a place in a log.

**What it costs.** Nothing for an append. A replica that runs on through a move fetches its data again. One that was away [still cannot complete a majority](bugs/away-during-a-vouch.md) unless it is vouched for too.
