# No minority sets a client's timers

**The problem.** The client judged each replica by that replica's own word and own timing. It hedged after four times the wait that the *holder* expected, called
a pulse late by the *holder's* latest round trip, and rested for as long as the *refuser* said. In `seesaw` a message that sat out a cut was taken for a
round trip of seconds, so a dead replica looked alive at the next cut, and one append waited 7 s.

That was the mild case. We gave three of seven replicas in the router's test world the power to pause, go deaf, lose or refuse calls, hang up, and claim any wait.
Eight of ten attacks that we wrote by hand left calls unanswered for the whole 24 s, even when only one replica took part. A replica that promised 1 ms and never
answered stayed the favourite for good, and the hedging budget let only a fifth of the calls leave it.

## What we built

Each call has a deadline that rests on the fourth-lowest cost of seven, which three replicas cannot raise. At the deadline it goes to a replica that it has not tried, and
the replica that held it is distrusted. The hedge does not wait for budget if the new replica has answered a later call, since that shows that the cluster commits.
The timers' round trip follows Karn's rule. [The rules](../clients/PORTING.md#overdue-calls) replace three constants: the Rust client has 36, and had 39.

A majority's round trip would not have cured `seesaw`, where the replica that changes sides is one of the majority. So these are two mechanisms, though we had hoped for one.

| worst wait in ms, at 200 calls a second | before, with the replica at the client's site | the nearest replica does it | the three nearest | the one at the client's site |
|---|---|---|---|---|
| Promises 1 ms and never answers | no answer | 1,553 | 1,723 | 1,513 |
| Stutters and never answers | no answer | 1,342 | 1,512 | 1,322 |
| Holds calls and hangs up | no answer | 1,288 | 1,445 | 1,513 |
| Takes calls and is then stranded | no answer | 1,137 | 1,298 | 1,113 |
| Says `overloaded`, and expects ten minutes | no answer | 1,507 | 1,660 | 4,757 |
| Says `BUSY` always, mostly, or for a minute | no answer | 1,301 | 1,990 | 4,531 |

A search draws attacks and mutates each twelve times (`routing/tests/minority.rs`). On the old router, the median of twelve searches found a wait of 10.8 s, and the worst a call that was never answered.
Now the median of 400 finds 1.5 s and the worst 5.7 s, and each is within `grace + 4.75 × cost`. Where no replica at the client's site says that it is full, that bound is 2.7 s from a central site.

| the worst of twelve searches, with one part left out | |
|---|---|
| Nothing left out | within the bound |
| The deadline uses the holder's cost, and not the majority's | 8.4 s |
| An overdue call needs the budget | no answer |
| Nobody is distrusted | within the bound, but every new call goes to the faulty replica and waits for its deadline |

## Every timer, and what bounds it

| timer | who can move it | its bound |
|---|---|---|
| A pulse is late | its replica, by jitter and round trips | Slack is 250 ms at most. The round trip at most doubles in each round trip. A call's deadline does not depend on it. |
| A replica is gone | the same | 250 ms after that |
| Hanging up | its replica | 4 s or eight allowed round trips. No call waits for it. |
| The hedge to the favourite | the holder, by its expected wait | the deadline |
| The deadline | no minority | the grace, and 1.25 × the majority's cost for each replica tried |
| The deadline without a sound majority | the holder | None is owed. It is 4 s and 1.25 × the holder's cost. |
| The wait for hedging budget | a minority can spend it | the deadline |
| The rest after `BUSY`, and the closed backlog | the refuser | 750 ms, and the deadline |
| The wait for a turn in the backlog | the refuser | the deadline |
| The back-off after other refusals | the refuser | 500 ms, and the deadline while a replica is untried |
| How early a shed call ends | the refuser, by its expected wait | the majority's cost, and half the caller's patience |
| Distrust | the distrusted replica | It delays no call, and covers at most half of the replicas. |
| Probes | nobody, but for the least round trip ever measured | 100 ms, 3 s or 30 s. A sound replica may be counted 3 s late. |
| A handshake, redialling | its replica | They concern that one connection only. |
| A subscriber's doubt | its source, by the usual gap | 1.25 s |
| A subscriber's detour, an identity's life, a lock's renewal, the caller's patience | nobody | fixed |

The pulse interval is a constant of the protocol, which no replica advertises.

## What went wrong

**The first version broke `thin-link`.** It gave every replica 750 ms. The overloaded site's clients all left, their calls crowded their own replica's traffic off its thin links,
and the p99 went from 816 ms to 9 s, with 143 appends unanswered. A client cannot tell that from a home replica that is overloaded for no good reason, and trying costs the
same collapse, since some 57 clients that each try a few calls are the site's whole load. So a full replica at the client's own site gets 4 s. That is the last column above, and it is a miss.

**It also distrusted a replica for slow reads.** In `thin-inbound` the lagging replica's appends then left too, and its site's p99 was about a second and not 330 ms. Only appends count now.

**The search broke our first rule for hedges on credit.** An overdue call always asked the cheapest untried replica, so two that refused at once could each keep it waiting for their one such hedge: 2.8 s.
It now prefers a replica that takes it on credit. At first those hedges were not charged at all, and the ports' tests of the budget failed with 1,517 copies against 1,500. They now leave a debt.

## In the player

One run each, before and after, and from before the hedges on credit were charged: the p99 and the worst wait, in ms.

| | `seesaw` | `pause` | `three-down` | `weather` | `thin-link` | `thin-inbound` | `narrow` |
|---|---|---|---|---|---|---|---|
| before | 698, 6,987 | 280, 412 | 415, 993 | 317, 526 | 816, 2,679 | 319, 408 | 373, 823 |
| after | 688, **919** | 279, 411 | 415, 994 | 313, 521 | 834, 2,553 | 327, 408 | 389, 841 |

| p99 stretch of world | 31000 | 31001 | 31002 | 31003 | 31004 | 31005 | 31006 | 31007 |
|---|---|---|---|---|---|---|---|---|
| an earlier commit with the old router | 11.20 | 6.91 | 2.14 | 1.71 | 4.31 | 3.42 | 1.71 | 2.15 |
| before | 8.81 | 4.65 | 2.06 | 1.71 | 4.70 | 3.45 | 1.71 | 2.14 |
| after | 10.29 | 7.23 | 2.03 | 1.71 | 5.10 | 3.56 | 1.71 | 2.14 |

These worlds show no gain. The first two rows have the same router, and differ about as much as the last two.
With four other seeds, world 31001 gave 5.3, 5.5, 3.1 and 3.4 before, and 4.0, 8.0, 3.8 and 3.7 after.

## Limits

A subscription stays with a favourite that pulses while its store lags. A follower hands `BUSY` back, and so stays with a source that refuses it.
A client that is given only some of the replicas has only their majority to go by.
