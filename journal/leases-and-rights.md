# Leases and rights are entries

**Leases.** A lease is a key, and its token is the position that wrote it. Any later entry for the key ends the lease
(until [revoked leases](revoked-leases.md) changed that).
We considered a lease as a separate object with keys attached, but then deleting the lock's key lets a second holder
acquire it while the first token still passes its check.

Expiry needs a clock, and there is no leader to own one. Options:

- *Timestamps in the log.* One replica whose clock jumps forward ends every lease, and after an outage they have all
  run out.
- *Every replica times every lease, and stops while it has no majority.* That misses outages which look like health,
  such as every disk stalling.
- *Count only time in which commits are seen to work.* We do this. While any lease exists, each replica repeats: sleep
  200 ms, pass a barrier, take the elapsed time off each lease, but never more than a second or a quarter of its time to
  live. An expiry names the count of renewals that its proposer saw, so the log settles any race with a renewal.

The price: a cluster that holds a lease is never silent (each replica commits two to five barriers a second), and where a
barrier takes longer than a quarter of a short lease, the lease runs long.

**Rights.** They are the values of keys under `.rights/`, so they needed no call of their own, and got conditions,
history and backups for free. Writes are judged when applied, because a replica that is cut off would otherwise accept a
revoked service's append and commit it later. Reads are judged after the data is fetched, so the rights are never older
than the data.

We began with reads that filter out what a service may not see, and dropped that. A page token would have had to hide
the keys that it skipped, and a subscriber granted more rights midway would silently hold an incomplete snapshot. A read
now needs the right to its whole prefix.
