# Followers

240 points of presence need the log, and the whole of it to each is 9.6 Gbit/s. They must also go on answering when cut
off, and they are the least trusted machines that we have. The choices below were made by argument: no alternative was
built, so only the chosen one has figures.

## A follower is a client in front of a store

A follower could have been a member without a vote, fed slots by the consensus. But a slot holds every service's commands,
so a follower of `flags/` would see certificates, and each follower would cost the voters state. As a subscriber it gets
rights, failover and chains from what already existed. The service is the replica's own: a `Role` says where appends and
barriers go, and little else differs.

The store needed less than expected. Thinned segments already had gaps; only the tail in memory and the end of a segment
assumed that positions are dense. The awkward part is that a snapshot arrives in order of key, and segments are in order
of position. Sending it by position would have made each new follower scan the source's whole store for its twentieth, so
the follower sorts it on its own disk instead.

## One stream, with the rights in it

With a subscription for each prefix and another for `.rights/`, a revocation could arrive after an entry that follows
it. So a subscription can name several prefixes, and a follower's copy has one position.

An ordinary subscriber to a quiet prefix learns the log's position once a second. That is too seldom for a follower,
whose linearizable reads and sessions wait for a position. It hears every 20 ms instead, which also batches its entries.
The price shows below: the second hop adds about 40 ms at the median, distance included.

## Staleness is proved

"Time since the source was last heard" is wrong behind a source that is itself cut off. Adding the source's own figure
fixes that but not a queue on the way, and timestamps need agreeing clocks. A barrier needs none of this: a copy that has
reached its position has all that was acknowledged before it was asked for. It costs the cluster two barriers a second for
each follower, shared on the way up, and it overstates: followers that were 0.27 s behind at the median said 0.56 s.

## Forwarding

Forwarding under the follower's own name would lend its rights to everyone, and put all services in one table of request
IDs. Signatures from the author would need no trust in followers, but rule out curl. So the follower names the author, and
the right `forward` limits the keys for which it is believed. Each hop adds the name of its caller and judges nothing, and
the replica checks the whole path. An ordinary service that claims to forward thus ends up on the path, and is refused.

That check is made when the replica takes the append, not when it is applied. A follower's revocation therefore does not
stop appends that it had already handed over. The author's rights are judged at the append's position, as always.

## Two bugs

**A circle denied good appends.** A path of more than eight followers was refused with `DENIED`, on the theory that only a
bad configuration makes one. But two followers that list each other as a spare source both turn to the other when their
real source pauses, and for that moment every append goes round. The test of circles only read, so it passed; with appends
added it failed at once. Now the refusal has its own code, which unwinds to the first follower and becomes `UNAVAILABLE`.

**The simulator's rot did nothing.** It flipped a bit at a random 64-bit offset, beyond the end of every file. All seeds
passed, and only the tally showed that no follower had ever found damage. The seeds' test now demands that some do.

## New certificates

A follower's service certificate was at first read only at the start. Starting its service afresh within the process would
have dropped every subscriber. Using the new certificate only for later connections would not do either: connections last
for months, and the usual reason for a change is that the old name is about to lose its rights. Hanging up at once would
let a wrong file cut off a healthy follower. So each link opens a second connection, and moves when that is accepted.

Testing this showed that the documented cure for a stolen key could not be followed: no command made a second authority
for a cluster. The transport's tests had called the library. `new-authority` now does, and a test follows the steps.

## Scale

`followers.toml` against `steady.toml` for 30 s, with the same seed. 24 followers of the whole log feed 240 of `key/7`,
which had 5.4 to 5.5% of the entries. No follower's source is at its own site. Times are in ms, from when the append was due.

| seed | append p99 without | with | change | p99.9 without | with | visible at the 24, p99 | at the 240 | to 10,000 subscribers |
|---|---|---|---|---|---|---|---|---|
| 1 | 277 | 286 | +3.3% | 455 | 379 | 352 | 383 | 384 |
| 2 | 274 | 297 | +8.4% | 282 | 410 | 356 | 405 | 404 |
| 3 | 270 | 276 | +2.2% | 272 | 410 | 346 | 372 | 374 |

These are all the runs made. Every promise was kept and every entry delivered. The followers used 300 to 340 s of CPU in a
run, start and warm-up included; the largest took 231 MiB. A replica's peak memory rose by about 100 MiB.

Read them with care:

- All ran on one machine of 32 cores, at high priority, beside other work (load average about 100), with disks in memory.
  With followers the lab's own p99 lateness was 2 to 8 ms, against 0.4 to 2 ms without. Seed 1's baseline had a stall.
- Each run with followers had one gap of 97 to 138 ms, where two of the baselines had 8 and 12 ms, and its p99.9 is worse.
  See below.
- Each subscriber has one of a hundred narrower prefixes, and gets under two entries a second. Each follower also has one
  subscriber to all that it keeps. A follower's subscribers share one connection.
- There were no faults, no TLS and no snapshots. Snapshots have been tested only at a few megabytes.

### The gaps are handovers

A gap of about 100 ms is what it costs to pass over a first proposer that has been silent for 20 ms. Stopping it for 40 ms,
with no followers, made one of 73 ms. In six more runs the four with a gap of 82 to 137 ms each had a change of the hedging
order under load, and the two with 10 and 14 ms had none after the first seconds. One of the four had no followers at all.
In the two runs where we sampled it, replicas' consensus and transport threads stood ready without a core for 14 to 29 ms
at a time, far more often in the one with gaps. So we blame the crowded machine, though we have not matched each handover
to such a wait.

Four of those runs had the 24 followers of the whole log, on cores of their own, and nothing behind them. They are all that
the replicas see of the 264. The appends' p99 was 294, 286, 276 and 334 ms, against 280 and 272 without.

### It needs more than 20 cores

The followers take eight or more, the lab four, the replicas five. Five runs of the whole scenario on 20 shared cores all
missed: the appends' p99 was 335 to 873 ms, visibility 0.6 to 15 s, and the lab itself 7 to 130 ms late. Every promise was
kept. Running the followers at `nice 19` only starved them, and that was the 15 s.

On all 32, with nothing else running (`631c94a`, three seeds), the gaps were gone: 8 or 9 ms. The appends' p99 was 272 ms each time against
270, and visibility 340 ms at the hubs and 366 behind them.
