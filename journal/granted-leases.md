# Leases without a key

**The problem.** A lease was a lock's key, lasted a day at most, and cost a command for each renewal. Every replica copied all leases five times a second, under the store's lock.
The target is 130,000 leases that are renewed every 10 s, and etcd's API needs leases with IDs of the client's choice.

## Names

A client may choose the ID 7, and the lock at position 7 has the token 7. With one space of names, an acquire would have to fail whenever somebody had been granted the next position, so any service could block all locks.
So there are two, and `LeaseId` says which. A key's own time to live is a lease with a token that reserves nothing. That took a dozen lines, where a table of deadlines would have needed its own expiry.

An ID can be granted again, and a late expiry must not end the second lease. So a granted lease's count of renewals is the machine's count of requests, which never repeats.

## Renewals

| option | verdict |
|---|---|
| In one replica's memory, as etcd's leader does | There is no leader. Any replica may propose an expiry, so a majority would have to promise not to, which is a round trip and a second protocol. |
| A command for each | 13,000 requests a second, each with a row in the table of outcomes. |
| **A replica joins one service's keep-alives** | The first goes at once, and the rest gather until it is answered, or for 20 ms. A renewal takes 2 µs to apply. |

A lease that has ended, or is another's, answers 0 and does not fail the others.

## Keep-alives that need no commit

Joining helps a crowd. A lone caller still paid a commit for each keep-alive, and ran at a twentieth of etcd's rate. Two things must hold: a lease never ends before the time that its holder was told,
and a lease whose revocation was acknowledged is never reported alive.

| option | verdict |
|---|---|
| Answer first, and commit afterwards | If the replica dies in between, the lease ends a third of its time early. |
| Answer with the time that is really left | Safe, and the API allows it. But etcd always answers with the whole, and programs compare. |
| Renew in a majority's memory, by a probe | An expiry would need a majority's consent, and a replica that restarts could not give it for a whole time to live. Replicas that restart in turn would again [keep a lease for ever](lease-clock.md). |
| Each renewal buys 100 ms of slack, and keep-alives within it are answered from the store | It rests on a clock that a paused virtual machine may stop, and every lease ends later. |
| The same with no read of a majority, which is the only way to etcd's rate | A replica that has missed a revocation says that the lease is alive. Making revocations wait for that replica would be a pause whenever it stops. |
| **Answer by a linearizable read while no replica has begun to time the last renewal** | No clock, no new command and no stored state. |

Every replica already commits an empty command before each step of its timers, five times a second. A granted lease's timer now starts only at a step whose command was submitted after the renewal was applied.
So if a linearizable read finds no empty command and no tick after the lease's last renewal, every timer will start later than the keep-alive did, and committing it would change nothing.
A lease thus costs at most one renewal for each step of any replica, however often it is kept alive. The price is that a renewal which lands during a step's commit is timed from the next step, 0.2 s and a commit later.

This bounds what an eager client costs. It does not speed up an ordinary one, which renews after a third of the time to live.

## Expiry without a scan

The machine keeps leases in the order of their last renewal, so a step reads only those that were renewed since the last one. That order is replicated, so a cursor survives a catch-up.
A step takes at most a quarter of its time to live off a lease, which made each lease's timer run at its own speed. Leases now fall into four classes, of 1, 2, 3 and more seconds, and each class has one clock and one sorted set.

Ticks in the log tell a replica that restarts how old a lease is. They come about every 1.3 s and stand for one, which would make a lease of a year last three and a half months too long.
So a lease of more than a day goes by the log's time, up to twice its age in ticks. Wrong clocks on a majority can then halve it, but not end it at once.

## The table

Raising the limit from 50,000 to 300,000 made the worst case 1.1 GB, which the test of the memory bound showed. The table is now also bounded in bytes, at what 50,000 keys of 1 KiB took before.
A share is a promise, so only the 50,000 that fit at any length are shared out among services with the default quota.

## Measured

Seven replicas, the client and every other job on one busy machine, in the tests' build. Each lease has one key and is renewed by a call of its own, and three replicas are killed in the fourth round.
None ended early. The command is `cargo xtask scale leases`.

| leases | cores at a replica | its peak memory | the last one ended late by | another writer's p99: before, while renewing, with three killed, while they end |
|---|---|---|---|---|
| 2,000 | 0.23 | 66 MiB | 0.2 s | 115, 49, 39 and 93 ms |
| 130,000 | 0.60 | 337 MiB | 8.2 s | 21, 19, 25 and 34 ms |

The waits mostly show what else the machine was doing. Leases end late when more than 2,048 are due in one step: every replica proposes the same ones, so about 7,000 end in a second.
