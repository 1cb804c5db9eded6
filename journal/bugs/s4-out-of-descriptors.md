# S4: Idle connections made replicas exit

**How it showed.** With a hard limit of 4,096 open files, a stranger opened idle TCP connections to two of three replicas. Both exited, with "the disk failed".

**Cause.** The port took 4,096 connections whatever the limit was, and a replica that cannot open a file stops.

**Fix.** Once a second the process counts its descriptors, and the port may have half of what everything else leaves free (`port/descriptors.rs`). A fixed reserve
would not do, since the store keeps every file open and grows with the retention. Beyond that number the usual rule picks a connection to close. A closed
connection keeps its socket until its task has run, so the port also stops accepting while an eighth more sockets than that exist. Followers share the code.

**Test.** `idle_connections_leave_descriptors_for_the_disk`, with a limit of 256.

**Cost.** Under a hard limit of about 8,400 files the port takes fewer connections than before, and says so at start. A limit that is too low for the store's own
files still stops the replica.

**Attacked.** A replica and a follower with a limit of 128 files took 455,000 connections in 40 s, which were idle, began HTTP/2 or asked for metrics and never read. Neither ended, and neither was seen
with more than 85 files open. That port was open, so callers had no shares: with 53 places and a flood from 200 addresses, only 24 of 250 large appends got through.
