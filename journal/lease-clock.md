# Ticks in the log, for replicas that restart

**The problem.** Each replica timed each lease in memory, and a restart began again at the whole TTL. With three replicas that each restarted every 9 s, a lease of 10 s that
nobody renewed never ended, although a majority was always up. Reading the loop showed two more causes of the kind: any failed barrier reset every timer, and an expiry that the
replica's own queue refused was never proposed again.

| option | result |
|---|---|
| Save the timers on the local disk | A new file to sync, and it is lost with the disk. |
| Put the time of day in each renewal | A clock that jumps ends leases early, and outages would count. |
| Put each lease's remaining time in the log, as etcd's checkpoints do | The cost grows with the number of leases, and the interval must be shorter than the time between restarts. |
| Ask the peers for their timers at a start | A new message, as large as the table. |
| **One count of seconds in the log** | Three bytes or so a second from each replica while any lease exists, and one number in each lease's row. |

Only the last was built.

**Why it is never early.** A tick names the count that its proposer saw, and is void if the count has moved. The proposer waited a second after it saw that count, so the seconds of
two ticks never overlap. Our first sketch took the difference of the counts as the lease's age. That is wrong: the first tick after a renewal may have begun long before it. So one tick is left out.

An outage of any length yields one tick at most, and a tick takes no more off a lease than a step does. The count runs slow, by about a step and a commit in each second, so
it only sets the timer of a lease that a replica sees for the first time. Replicas that stay up are as punctual as before.

`a_lease_ends_while_replicas_restart_in_turn_and_never_early` plays 969 combinations of TTL, time between restarts and moment of renewal, and requires a life of 1 to 2 × TTL.
With real processes, the lease of 10 s above ended after 12 s, in one run on a busy machine.
An append pays nothing. A cluster with a lease already committed several barriers a second from each replica.
