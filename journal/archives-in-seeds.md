# Backups and restores in seeds

**The problem.** Testers found 26 bugs in continuous backups, and no simulator ran that code. Its decisions lay among the command line's sockets and timers.

**Now** `Job` decides where to go on, what is a hole, when a snapshot is due and what to delete. `Archive` lists, checks, verifies and replays through two small traits. `crates/disk/archive/tests/restores` plays both on real stores and real pieces: one or two jobs that pause and die, restarts, three kinds of succession, purges, roles, revoked keys, clocks that are a month ahead, and a store that is down, full, tampered with, or changing while it is read. A quarter of the seeds write pieces as 0.4.0 did.

The oracle has what the cluster answered after each request: values, and what three services may do with five keys. Within one history it is exact. Across histories it demands a right only if nothing near it was removed, and demands a removal only if the archive has seen the removed rules in that history. Its first version demanded more, and failed in 6 of 150 seeds. Five were its own faults, such as a later, wider grant that it took for no grant, or else rules that the successor never had. The sixth is [4110](bugs/4110-a-successors-start-is-not-in-the-archive.md).

It does not run the replica's side, S3's client, or the tasks that carry out the job's decisions. Tests of real processes do.
