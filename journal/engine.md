# Driving the consensus: threads, queues and stopping

**The problem.** The consensus does no I/O, so something must feed it, and that something sits on every append's path
twice. It must add little delay, stay bounded when a disk hangs, and never let a slow local disk hold up sending or
applying.

**One thread, one mailbox.** The loop runs on a plain thread and sleeps on a condition variable. Slots are 4 ms apart and
Tokio's timers round up to a millisecond, so a task would have stretched every gap. We reasoned this and did not measure
the alternative. All inputs sit behind one lock and are taken in one swap, so a burst costs one wake-up and leaves as one
WAL write and one transmit for each peer. A single channel would have given every input the same answer to overflow, and
they need different ones:

| input | when there is too much |
|---|---|
| a peer's messages | dropped; the protocol resends from its state |
| our commands | refused, before anything is promised |
| "synced up to", "durable up to" | only the latest is kept, so they can never be lost or block a writer |

**A hung disk makes the replica deaf.** Whatever it hears waits in memory for the WAL. Past 96 MiB it stops listening,
which the others already know how to handle: it looks like a cut link.

**Catch-up runs on the apply thread.** It is a job in the same queue as the slots, so the Store cannot have two writers
and no lock has to say so.

**Repair is a restart.** Damage found while running could be mended in place, by resetting the Store under its readers
and telling the consensus. That is a second recovery path, taken rarely and under load. Instead the replica stops, renames
`store/`, and starts again in the same process, by the path that every start takes. It costs its clients one failover, and
starting is quick: with a full 2 GB log, three replicas killed at once each opened their ports in 84 to 134 ms, and all took
appends again within 0.47 s (three runs; loopback, a warm page cache, a busy machine).

**An empty folder is refused, a damaged one is not.** Both are safe to rejoin. But an empty folder is also what an
unmounted disk looks like, and rejoining would then fill the root file system and retire a good disk's votes. So emptiness
needs one command from a person, and damage needs none.

**Liveness ignores the cluster.** If `/livez` failed without a majority, a supervisor would restart every replica in the
middle of an outage. `/readyz` also waits for the vote, since a rolling restart uses it to decide when to take the next one.

## Bugs that real processes found

- **Damage taken for a torn tail.** Flipping a bit every 500 bytes of a lone replica's WAL hit the newer mark and the group
  that it covered. Recovery fell back to the older mark, cut the group off, and started without an acknowledged append. The
  WAL's own test flipped every bit, but one at a time. No crash breaks a mark, so a broken mark beside a broken frame is now
  damage.
- **A removal that stopped the cluster.** With one of three killed 100 ms earlier, removing a second was allowed: the check
  counted every peer that had not been silent for long. It now counts only those that are on time, and the server retries a
  refusal for 3 s so that one late heartbeat does not turn an operator away.
- **A catch-up that asked only the dead.** A wiped founder's configuration listed only founders, all since removed. The new
  members dialled it, but the transfer's sources had been fixed when it began.
- **Entries on no disk.** Killing all seven three times within five seconds left a range of the log that no backfill could
  find. A replica had copied a peer's state before that peer had synced it, and the peer then had to jump as well. It took
  a loaded machine to show, once in nine runs; the simulator found it at the same time.

## Under systemd

The unit was run once by hand, under systemd 252 as PID 1 of its own namespaces, as one replica of three with TLS. It ran
without privileges on a read-only root, came back after `kill -9`, took up new certificates, kept retrying on a full disk
until there was room, and stopped with 0 in 50 ms. `systemctl start` returns a moment before the port is open, so a script
must wait for `/readyz`. CI does not run it.
