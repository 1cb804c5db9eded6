# One holder, whoever writes or deletes the key

**The problem.** Any entry for a lease's key ended the lease and freed the key. The holder heard of it only at its next renewal, up to TTL / 3 later.
With a 30 s lock, deleting the key let two commands run together for 9.9 s. A leader that updated its own value with `lease=L` caused the same. With only
`holding(L)` the key became permanent, `unlock()` succeeded, and nobody could lead again. Our tests checked that two holders never both *write*, which held
all along. Most holders act outside the log.

## What a stranger's write does

| option | result |
|---|---|
| Refuse it | Safe, and no new state. But deleting the key is the documented way to stop a holder, and one leased key would fail a whole batch of deletes on a full disk. Not built. |
| Keep the lease as an object apart from its key, as etcd does | The holder's renewals go on succeeding, so it never learns, and either has a rival or blocks the key for ever. Not built. |
| **Revoke: end the lease, and reserve the key until the lease would have run out** | Every documented answer stays. A revoked lease keeps its token and its count of renewals, so the timers that were already running for it end the reservation, with no new command. |

Three siblings came out of listing every way in which a lease can end.

- **A release by someone else** is a delete under another name, and tokens are public. We first designed a secret for the holder. But an operator needs a way
  to free the lock of a dead holder with a TTL of a day, and beside such a `force` a secret protects nothing. Two flags do the same job: a lock is acquired as
  `guarded`, and its own unlock says `force`. A plain lease is meant to be handed between processes, so any release by its own service frees it. The client's identity
  in the request ID could not stand for the holder, since it changes when the client idles.
- **A reservation takes memory.** If the delete refunded the leased key, one service could acquire and delete its way through the table's 50,000 rows, for a day. So the
  charge stays until the reservation ends. A holder's update, on the other hand, counted as a new leased key, and was refused when the table was full.
  Our first version judged a batch by its last write of each key, and a property test then found that an update followed by a delete moved the reservation to a service with no quota left.
- **Observers took an entry's position for the leader's token.** Once an update keeps the lease, that would show a token above the leader's own, and a system
  that trusted the observer would fence the true leader out. Asking the table of leases fails at followers, which have none. So the entry itself carries the
  token and fence: 16 bytes, only on writes of a lease's own key.

**What we left.** A put that names no lease still makes the key permanent, until anyone deletes it. Deleting that value when the reservation ends would spare an operator
a command, but it would remove an acknowledged write that is documented to stay.

**Waiters poll** a reserved key every 500 ms. A second delete entry could mark the end of the reservation, but a waiter's snapshot would not show whether it had missed that entry,
and the disk budget has paid in advance for only one delete.

## Cost and checks

An append without leases makes one look-up in the table of leased keys for each key, where it made one or two. Nothing is added to its command or its entry. We did not time it.

The simulator's `holders.rs` works out from the commands alone who may still be acting, and fails a seed that grants such a key or reserves one for nobody.
With the reservation taken out, 6 of 40 seeds failed. With it, none of 1,600 failed a check of leases. Two of those stalled: in one the majority needed a disk that was
too small for the keys, and in the other two replicas did not catch up in a star that lost 30% of its messages. We did not trace the second.
