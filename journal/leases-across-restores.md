# Leases across a restore

**The problem.** A backup knows nothing of the leases that were granted after it. A restored cluster granted those keys at once, while their holders could act for another
0.9 × TTL. Only a sentence in the manual told the operator to wait. And two restores of one backup, both left running, gave out the same token.

## How long to hold leases back

| option | result |
|---|---|
| The longest TTL allowed, one day | The only choice that is always safe. It turns every restore into a day without locks, so everyone would override it. |
| The longest TTL among the leases in the backup | Misses a nightly job whose lock was not held at that moment. |
| **The longest TTL ever granted, and at least 30 s** | Safe unless a longer TTL first came into use after the backup. The floor is the command line's default TTL, for a backup from before the first lease. |
| The same for each service | One tenant's long lease would not delay the others. But services can share a key. Not built. |

**The hole in that choice** was a program that first ran after the backup, with a TTL of an hour. Its old holder could act for 54 minutes, and its new one got the lock after 30 s.
The request itself has the missing number: contenders for a key nearly always run one program, and so ask for one TTL. So a lease now also waits until its own TTL has passed since the restore.

| how to know that time | verdict |
|---|---|
| The wall clock, against the history's beginning | One clock that is set forward lets the lease through. The restore is also made before the old cluster is stopped. |
| Count the lease ticks | They are a lower bound that runs about a fifth slow, which would lengthen the ordinary 30 s too. |
| **Let the hold-back go on in stages**, each a quarter of the time so far | Uses the timers that leases have. 36 stages reach a day. A lease waits at most a quarter too long. |

At first this held for plain leases too. But a script that ran `lease acquire --ttl 1h` straight after a restore, as it could with release 0.1.0, then waited for an hour.
A plain lease is a token, whose holder is stopped by fencing. A lock promises that its holder stops by itself. So the stages apply to locks alone.

We weighed that again for the last release, and kept it. Release 0.1.0 said that a plain lease can end early, and that only writes which name it are fenced. A restore is one more early end,
and the fence holds. Holding plain leases back would break scripts that follow that manual, and would still leave the case below.
`a_long_lease_that_the_backup_lacks_can_be_granted_again_and_its_old_holder_is_fenced` shows both cases.

Release 0.3.0 reversed that, and holds back etcd's leases and the renewals of the backup's leases too: see [its entry](bugs/218-two-holders-after-a-restore.md).

What stays is a key whose old holder had a longer TTL than both the backup and the new holder know. Only a day without locks covers that.
`a_new_history_holds_a_longer_lock_back_for_its_own_time_to_live` fails without the stages.

The price: one lease of a day, long ago, makes the default a day. So the error names the way out, `lease resume`, and `restore` takes `--hold-leases`.

The hold-back is a [revoked lease](revoked-leases.md) with token 0. It thereby gets its row, its timers, its expiry, its release and its behaviour under restarts from code that existed.
It costs other appends nothing.

## What a refused acquire is told

`BUSY` has the right meaning, but the clients' routers take it for overload, and would slow the same client's other appends for the whole time. A follower retries `UNAVAILABLE`
by itself, so its caller would get an unknown outcome in place of the cause. `CONDITION_FAILED` is final and recorded, and every loop around a lock already handles it. Its `current` is empty,
since no key is at fault. The libraries' `acquire` waits on that for as long as its patience lasts. These were settled by reading the routers, not by a trial.

Up to 0.2.0, leases in the backup could still be renewed. That left one hole: a plain lease that the old cluster has since passed on,
whose first holder takes it up again after its own deadline. The libraries' locks never do.

## The fence

No single number can order two logs that both keep growing without knowing of each other. A pair can: the time at which the history began, then the position. It is a string of two
fixed-width numbers, since 128 bits fit in no JSON number, and every store can compare strings.

The fence is part of the recorded outcome. Looking it up when answering would have changed less, but a replica that is behind answers with outcomes that its peers send, and may not
have reached the new history itself.

From cluster version 4 on, the backup's own leases no longer outlive a restore: see [a loss ends every lease](a-loss-ends-every-lease.md).
