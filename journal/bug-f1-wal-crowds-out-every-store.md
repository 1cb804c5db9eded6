# F1: Every WAL fills with slots that no store has room to apply (open)

**How it showed.** Seed 5058019, with seven disks of 512 KiB and only partitions, stuck for good, deletes included. The drawn seeds never give seven replicas small disks.

**Cause.** A WAL is freed only by a store that has moved on. While no peer's store is ahead, `Space::wal_room` lets the WAL take all but half a unit, and keeps nothing for
applying what it holds. Credit should keep the WAL far from that, but it counts only appends, with 32 bytes each for overhead. Barriers, votes, decisions and proposals are free.

**Test.** `seven_equal_disks_go_on_after_all_stores_have_stalled`, expected to fail. The stores stall for 10 s, each replica takes one batch of deletes, and linearizable reads do the rest:
about 900 slots fill each WAL to over 98% of its disk. It needs no crash and no other program. On a disk of real size the stall would have to last far longer.

**Towards a cure.** None was tried.

- Limit the WAL by what applying it needs, and not by who is ahead. Admission cannot do it, since the test's appends are well within their credit.
- Keeping the cost of *every* batch would keep a replica that is too small for the keys from voting on their deletes, which is why [it was not done before](waits-for-room.md#a-wal-that-crowds-out-its-store).
  It should be enough to keep the cost of the slots in the oldest segment of the WAL, since syncing those frees it. A replica that has given up and copies a peer need keep nothing.
- Votes and decisions are written whatever the room. In the test they use up the last half unit, and the WAL's writer itself then waits. The record that would free the WAL stands behind them, so it needs room of its own.
- [F2](bug-f2-replay-does-not-fit.md) needs the same reserve, held until the slot is synced.
