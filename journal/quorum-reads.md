# A linearizable read asks a majority

**Problem.** A read must include every append acknowledged before it began, with no clock and no leader.

Up to release 0.1.0 the replica put an empty command in its lane, and read its own state once that was applied. That needed no new rule. But in one room a
lone caller got 220 reads a second where etcd gave 1,824, and 64 callers got a fifth of etcd's rate. Each read paid for the spacing of slots and for a sync on
a majority of the disks, and reads alone kept an idle cluster writing.

We had rejected asking a majority as a second protocol with races of its own. One would have to collect the highest slot of every era that may be live, wait until each is applied or void, drive
those that nobody drives, and ask again after a change of members.

## The rule

Most of that falls away if one asks the question the other way round. A replica has applied slot *n*, and may answer from there if **slot *n* + 1 was undecided when the read began**. It knows that slot's era and voters,
so no other era matters. It has the proof once a majority of those voters have each said, after the read began, that they had no synced vote beyond *n*. The replica keeps each voter's first answer, and tries the rule again
whenever it applies a slot. So the wait for open slots needs no code, and neither does a change of members.

| case | why it is safe |
|---|---|
| A change of members is under way | A majority of the old voters voted for it, so one answer names its slot. Once that is applied, only the new voters count. |
| A removed member | It cannot apply past its removal without learning of it, and then it confirms nothing. |
| A vote that is not yet synced | Nobody has seen it, so no decision rests on it. Leaving it out keeps a slow disk from delaying reads. |
| An append that a lagging replica acknowledged on a peer's word | That peer had applied the slot, so it was decided. |
| A voter that has dropped its registers | It answers with its applied or retired slot, if that is later. A register on a shelf is noted when the WAL is read. |
| A rebooted disk | It may have forgotten votes, so it gives no answer until it is proven. That is stricter than for votes, which count again after the grace. |
| An old, moved or new disk | It gives no answer, or one under an ID that the era does not name. |
| An answer to an earlier process | A probe carries the nonce of its run. |
| A follower's barrier | It is a linearizable read at its source, as before. |

## Progress

The probe alone would not get through wherever an append does. Too few disks may be proven. Statuses pass votes on by the quickest way, and nobody passes an answer on. A vote in a void era may name a slot that an idle log never reaches.

| option | verdict |
|---|---|
| Answers list the highest slot of each era, and are relayed | Not built. Relaying takes n² answers in each status, and it still leaves the rebooted disks. |
| Always race the probe against an empty command | Not built. It is as quick, and saves no write. |
| **An empty command only when the read is overdue** | Chosen. Overdue is 25 ms and two round trips to a majority. |

Any batch that we make after a read began proves the same once it is applied, so a replica that takes appends gets that for nothing. And while the lane keeps winning the race, each read gets its empty command at once. Only the first read pays for the wait.

The timer of leases and changes of members still commit an empty command. A lease must not run down while its holder cannot renew it, and a change must see whose disks work.

## When probes leave

A probe leaves at once, as a message of its own, if no earlier one lacks a majority's answers. It is then answered at once too. Otherwise both ride in the next status, or leave alone after 5 ms. So in one room one probe is under way at a
time, and the reads that come meanwhile share the next. Across the wide area one probe in each round trip travels alone. Neither needs a tick of agreement. Each status repeats a probe that has had no answer, so nothing else resends one.

## Figures

`weather` in the player, with 500 linearizable reads a second and no subscribers:

| | reads' p50 | p99 | p99.9 | p99 stretch | appends' p99 | control messages, Mbit/s of a site's 53 in all |
|---|--:|--:|--:|--:|--:|--:|
| An empty command | 218 ms | 313 | 373 | 1.72 | 310 | 3.68 |
| A probe | 185 ms | 290 | 341 | 1.50 | 309 | 4.01 |

We had expected to gain less than 10 ms at the median, since the wait for the voters' slots eats most of what the probe saves. That holds on calm links.
[Reads in one room](reads-in-one-room.md) has the comparison with etcd.

## What the simulator catches

A third of its requests now come with a read at another replica. The store must then have every slot that any replica had applied when the read began. Each of these broken versions played seeds 0 to 99 at most.

| broken version | caught |
|---|---|
| It does not wait for the slots in the answers | yes |
| One answer fewer than a majority | yes |
| Voters answer with their applied slot, and leave out their votes | yes |
| It does not wait for the store | yes |
| An answer to an earlier probe counts | yes |
| An answer to an earlier process counts | yes |
| A batch from before the read counts | yes |
| No empty command for an overdue read | yes, as a stall |
| A rebooted disk answers | no, nor by 200 seeds with restored machines |
| An answer counts from a disk that the era does not name | no, nor by 300 seeds with old disks |

The last two need a forgetful disk that makes a majority with laggers just as a read comes. Unit tests hold both guards.

## Reads that nobody waits for

A pipeline has no way to cancel a call, so a cut-off replica [collected linearizable reads](real-machines.md) up to its
limit of 65,536, and then refused stale ones too. A pipeline's own limit of 4,096 did the same to one client much sooner.
Tests had cut replicas off for seconds, and the limit takes minutes to reach. Each consistency now has its own limits,
which is all that stale reads need. For the memory:

| option | why not |
|---|---|
| A message that cancels a call | exact, but three clients must send it, and a careless one brings the trouble back |
| Refuse while no majority is connected | "connected" is a timeout, so a slow enough network would never be read |
| A fixed deadline | likewise |
| **A deadline of 10 s plus four times the last barrier's wait** | chosen |

The read is refused but its barrier goes on, so on any network one passes and stretches the deadline to fit. A client that
still wants the answer retries, as after any `UNAVAILABLE`. With 14 s added to every link of one replica, a read there was
refused twice and then answered. Cut off under 1,000 reads a second, a replica had 57 MiB after 10 s and 69 after a minute,
where it had had 260.
