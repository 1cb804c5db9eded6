# The retention belongs to the cluster

## The problem

Each replica had its own `retained_bytes`, and the guarantees promised that much *of that replica*. So an entry could be promised while one disk held it. Nothing that replicates can keep such a promise, and we kept finding out:

| bug | what happened |
|---|---|
| [A discard](bugs/discard-lost-the-longest-log.md) | A crowded replica deleted its store, with entries that only it retained. |
| [The longest log](bugs/longest-log-must-go-first.md), [601](bugs/601-replicas-without-room.md) | The fix for that made two old stores wait for each other, so nothing committed. |
| [142](bugs/142-a-repair-dropped-a-sound-log.md), [146](bugs/146-a-repair-beside-a-source-that-was-behind.md) | A repair dropped sound files, in five different ways. |
| [151](bugs/151-a-default-setting-trimmed-a-longer-log.md) | A restored or new member started with the default, and trimmed a longer log. |

Each fix protected the single copy in one more situation. By 0.3.0 a discard needed a peer that retained as much, an estimate of the bytes written since, an exception for lost disks, and a handshake that proved a tied peer knew our setting.

## The design

The log holds one retention, and the cluster promises as much of it as a majority of the disks can hold.

A store is discarded only if a majority of the *other* voters is ahead of it and has all that each retains. Two majorities intersect, so one of those has a disk of the promised size. That is the whole argument, and it needs no report of any retention.
`space/ties.rs` is gone, and so are the estimate and the flag that silenced a replica before its discard.

## Where the first value comes from

`init` writes the stores before the operator edits `config.toml`, so the value has to enter the log at run time. These options were judged on paper:

| option | why, or why not |
|---|---|
| A control key, as for a quota | It would be audited for free. But a replica's own write of it takes position 1 of every new cluster, needs a request ID, and `rollback` or `delete` could trim the log. |
| The first replica to start decides | With unequal lines, the result depends on a race. |
| Always the largest line of the present members | It needs no new command, and 0.3.0's runbook stays true. But a new member has the default line, so replacing the hosts one by one still cuts the log. So does any tool that writes the files afresh. |
| A line may raise the value, and only a command lowers it | Safe, but a lowered value is raised again by the next new member's default. Two sources of truth need a rule for every order of events. |
| **Each member offers its line once, and the largest is final** | Chosen. The same two commands serve a new cluster, a restore and the raise to version 4. The raise needs no new format at version 3, since the offers follow it. |

A founder that never starts must not block anything. So until all have offered, every store uses the largest offer so far, which the final value cannot be below.

**A line that is edited later is ignored.** That is the price, and it must not be silent. Warning whenever the line differs from the cluster's value would warn at every replica after every `set-retention`.
So the offers stay in the table, and a replica warns only if its line is neither its offer, nor the default, nor the cluster's value.

**A restore reopens the choice**, because the manual told operators to edit the line before the first start. A default line stands for the old cluster's value, and the backup's length is a floor.
The floor is capped at the old retention. A log is up to a segment longer than that, so each restore would otherwise add 3%.

## What changing it at run time needed

- **Applying waits** once the log is a quarter plus 128 MiB beyond the retention. A restart met that at one replica at a time. A command would meet it at all replicas in the same slot: lowering 100 GB to 2 would stop the cluster until 97 GB were trimmed.
  So the surplus that a change creates does not count, and shrinks as it is trimmed. The log still cannot grow by more than the old margin.
- **A delayed command** from a replica that was cut off could lower the retention after an operator had raised it again. Each names the number of changes before it.
- **The size of a segment** follows from the retention, so it is now computed when it is needed.
- **A catch-up** must use the retention of the state that it copies. An empty store knows only its own line.

The tests of the first and the last point fail when their line is taken out. So does 146's first test without its guard, now that its unequal logs come from unequal disks.

## The raise

The largest line wins, so no replica is asked to keep less. Two things can still go wrong, and `raise-version 4` asks for `--confirm-retention` for those:

- One replica holds more than a majority of the disks can. Those entries lose their protection.
- A disk that must now retain more has too little space left for its keys, and would refuse appends.

The reports of version 3 do not carry a disk's size. They carry its budget's unit, from which the size follows. A unit that has been shrunk gives a smaller size, which errs towards asking.

`the_raise_takes_the_largest_retention` and `the_raise_must_be_confirmed_if_a_majority_of_the_disks_cannot_hold_a_replicas_log` play that on real processes.

## Costs

- No replica is an archive. A follower can be one.
- Lowering the retention on full disks now takes a commit. That needs half a unit of space, and the trim that follows needs as much.
- At version 3, one peer must still keep the whole log of a store that is discarded. But an equally old store no longer counts, since 0.3.0 breaks ties by retention and its guard is gone.
  So two crowded replicas with identical stores wait for an operator there, and so does the one with the largest retention. Both end with the raise. Keeping 75 lines for the time of an upgrade was the alternative.
- Each member of a new cluster commits one command. Applying a slot takes one more atomic swap.
