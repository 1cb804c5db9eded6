# A budget for each site's redundant traffic

The first attempt was reverted. [The second](#the-second-attempt-which-is-kept) was switched off, until [a third](policers.md) replaced its trigger and its ceiling.
As first written it stalled 13 seeds at 30% random loss. With 30% of packets 3 s late, it left 4,500 to 14,600 of 16,000 appends unanswered on three seeds, against none without it.
Averaging over more bytes cured those runs, though their p99 stayed up to half higher. Three more of the player's tests had failed, on reordering and sudden loss, and were not rerun with that cure.
A rule that can refuse nearly everything needs more proof than that.

**The problem.** A policer drops what exceeds its rate, and queues nothing. Behind one that allows twice what the values need, the cluster collapses
([bug 530](bugs/530-collapse-behind-a-policer.md)): the links take the drops for random loss, and answer them with more packets.

**The aim** was that every append is answered, with a p99 under 1 s, at no cost to other networks, and with no more controllers than before.

**The result.** One budget for each site ends the collapse. But it reaches a p99 of only 0.8 to 1.3 s, it slows appends under heavy random loss, it fails three tests, and it replaces no controller. So it was
reverted. The code is in the four commits before "Revert the site's budget", from "Try a budget for each site's redundant traffic behind switches" on. The last is the best.
Environment variables named `X_…` set its constants, and `X_LOG=1` prints each decision.

## The design that came closest

`site/budget.rs` averages each link's loss over 250 ms. When the links together lose over 35%, it *cuts*:

1. The budget becomes 85% of what arrived. It is given to the uplink's estimate as a *grant*, which until now only receivers gave. So all that a grant limits follows without new rules:
   statuses, relays, hedges and catch-ups. Error correction is sent only while the grant has room, and a lost packet is resent once.
2. The uplink is paced at 95% of what arrived. That ceiling rises four times as fast as the budget, so it holds the lane back only briefly.
3. Each link sends only every 40 ms, in full packets, and the links' turns are spread evenly. Packets with only control messages are not resent.
4. The links' own estimates see no loss, and their error correction does not leap.

If three cuts in a row leave over 60% of the loss, that loss counts as random, and the budget is lifted. Otherwise the budget grows by a factor of e in 24 s, is cut again at 5% loss,
and is lifted at four times its last cut.

## What each step gained

Each figure is one run of the player on seed 1, and is the appends' p99 in ms. Runs that differ slightly move by some hundreds of ms, so do not read much into a smaller difference.
These two scenarios are `policed-bytes` and `policed-packets`, shortened to 14 s with the policer on for 10. Each row includes the rows above it, unless it begins with a dash.

| step | cut at a loss of | bytes | packets |
|---|--:|--:|--:|
| before | | 3,875 | 11,243, and 58 refused |
| the grant, and turns of 25 ms; one cut decides whether the loss is random | 35% | 4,689 | 7,248 |
| – with no error correction at all after a cut | 20% | 4,746 | 7,906 |
| links' estimates see no loss; a cut takes a tenth at most; no cut is ever undone | 15% | 966 | 7,130 |
| the uplink is paced too | 15% | 974 | 1,500 |
| – with no error correction at all after a cut | 15% | 996 | 1,896 |
| three cuts decide; a cut takes a fifth at most; turns are spread; control is not resent | 15% | 1,207 | 2,119 |
| – without pacing | 15% | | 4,340 |
| – with control resent | 15% | | 1,379 |
| turns of 40 ms | 15% | | 1,247 |
| the links' mean loss in place of their median; one copy of each resent packet | 15% | 1,081 | 922 |
| – | 30% | 982 | 1,354 |
| – | 45% | 1,577 | 1,837 |
| *for comparison: a budget of 10 Mbit/s from the start, with turns of 25 ms* | | *357* | *459* |

The whole scenarios, in which the budget left no append unanswered:

| | cut at a loss of | `policed-bytes` | `policed-packets` |
|---|--:|--:|--:|
| before | | 4,176 | about 14,000, and some refused |
| the budget grows by e in 8 s | 15% | 1,028 | 765 |
| the same | 35% | 1,262 | 1,211 |
| it grows by e in 24 s, and the ceiling faster (the last commit) | 35% | 949 | 1,205 |

Other policers, for 10 s, with cuts at 35% and growth in 8 s:

| policer | before | with the budget |
|---|--:|--:|
| all sites, 14.7 Mbit/s, a burst of 33 ms | 3,746 | 921 |
| all sites, 2,500 packets a second, a burst of 10 ms | 2,761 | 929 |
| iad alone, 14.7 Mbit/s, a burst of 100 ms | 435 | 348 |
| gru alone, 1,500 packets a second, a burst of 200 ms | 1,785 | 298 |
| all sites, 44 Mbit/s, at 3,000 appends a second, for 6 s | 273 | 273 |

## What it costs

A cut is an experiment, and under random loss it takes error correction away just when that is needed. These runs last 9 s, of which 5 are lossy. The figures 643 and 382
are from the second commit, and the others from the third.

| random loss | before | cut at 15% | at 30% | at 45% |
|---|--:|--:|--:|--:|
| 20% on all links | 317 | 643; 535 with two cuts in place of three | 317 | |
| 30% on iad's links | 318 | 382 | 334 | 318 |

So the threshold only chooses who pays. At 15% a policer is found in time and random loss pays. At 45% neither loss above is touched, and a policer costs 1.6 to 1.8 s.

The last commit also fails three of the player's tests that pass without it. Their causes were not traced. Of 134 tests, 104 were run, and two more of those failed without the budget too.

- `large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed`: an append waits 360 ms, where 220 are allowed.
- `a_bare_majority_of_laggers_commits_once_the_link_has_carried_the_missed_slots`: an append waits 18.2 s.
- `a_burst_that_overflows_every_link_is_soon_forgotten`

None has a policer. Probably the budget cuts for the drops of a full queue, which are the estimates' to handle. In one drawn world with capped sites (seed 1,000,001), which has three spells
of 30% loss, it never cut. `weather`, `weather-50k`, `lossy` and the tests of `quorumline-flow` were not run with it.

## What we learned

- **The steady state is easy, and the first second is the problem.** With the budget fixed beforehand, the p99 is 357 and 459 ms. A cut comes 0.1 to 0.5 s after the first drop. By then
  error correction has leapt, and what was lost needs two more round trips. The appends of that second wait 1.1 to 1.6 s, and they are about 1% of a run.
- **Our own overhead causes the first drop.** At 1,000 appends a second a site sends 20.4 Mbit/s for 7.5 of values: 6.9 are error correction, and 4.5 control. With turns of 25 ms and the fixed
  budget it sends 9.4, and the median wait rises from 167 to 222 ms. At 3,000 appends a second, a policer at twice the values did no harm.
- **Less redundancy is not enough**, which was our first wrong guess. A backlog is resent at the link's full rate, and loses most of its packets again. The uplink must be paced as well.
- **Links' own estimates must not see the site's loss.** Each would cut its own rate for it. The step that hid the loss, and that undid no cut, took `bytes` from 4.7 s to 1.
- **A policer of packets needs fewer packets, not fewer bytes.** A replica sends about 3,200 datagrams a second at this load, and its values would fill 650.
- **Waits of over about a second bring a second feedback.** Clients then send their calls to other sites (2 to 4 Mbit/s), appends enter two lanes (up to 4.9), and subscribers
  leave (up to 3.4). All of that crosses the same policers, and the budget sees none of it.
- **One cut cannot tell a policer from random loss.** What arrived before it includes the policer's saved burst: 17 to 19 Mbit/s were measured behind a limit of 14.7. So the first cut is too small.
- **Probing a deep bucket fails late.** With a burst of 1 s, a budget that grew by e in 8 s met the policer again after 14 s, and appends waited 1.4 s once more.

## What we meant to try next

1. Make the normal overhead a share of the useful bytes, paid from the budget at all times. Then a policer at twice the values drops nothing, and needs no detecting.
2. Tell a policer from random loss without sending less. A policer drops the packets of one instant on all links together, and random loss does not. Reports would have to say which packets were lost before repair.
3. Let the budget replace the uplink estimate's test for random loss (`normal_share`), `LOSS_OF_TWO_COPIES` and `SCATTERED_RUNS_MIN`, which guess at the same thing.
4. Leave loss that comes with a queue to the estimates.
5. Charge forwarded calls and displaced subscribers to the same budget.

## The second attempt, which is kept

It is `site/overhead.rs` and `link/turns.rs`. The steps are the four commits from "Try a ceiling in time, credit, and turns for links, behind switches" on. The figures are the player's p99 in ms, one run each, at
1,000 appends a second. A run lasts 8 s, and the fault its last 6, so the first second of the fault decides the figure. Runs that differ slightly move by some hundreds of ms.

| step | packets | bytes | 20% random loss | 35% |
|---|--:|--:|--:|--:|
| no budget (the first figure is from a run of 12 s) | 7,301 | | 354 | 461 |
| 1. Turns that lengthen with the median link's loss, and nothing else | 6,828 | 5,725 | 388 | |
| 2. A trial from 26% loss: turns, and repairs and resends together at most 0.4 of the new packets | 8,426 | 6,691 | | 814 |
| 3. The same trial, but the whole uplink is paced at 90% of what arrived, and resends go first | 1,590 | 2,985 | | |
| - from 15% loss | 1,273 | 890 | | |
| 4. After a relapse, only 3 s of lasting loss lift the budget | 1,283 | 998 | 354 | 832 |
| - a higher floor: 1.9 times the batches, and not 1.6 | 1,421 | 1,065 | | |
| - the same, with more repairs and with hedges | 1,161 | 1,395 | | |
| 5. **Turns of 25 ms and not 35, and a link with a backlog may take three shares** | 1,307 | 941 | | |

With step 4, the whole scenarios have these p99s by second, from the first drop on. Every append was answered.

| `policed-packets` | 3,316 | 2,774 | 1,762 | 2,377 | 664 | then 350 to 580 |
|---|--:|--:|--:|--:|--:|---|
| `policed-bytes` | 1,657 | 1,866 | 1,405 | 495 | 388 | then 280 to 390, and 620 to 920 for the 5 s of a relapse |

**So the collapse is gone, and the target of 1 s is missed in a policer's first seconds.**

**Wrong guesses.**

- *That full packets alone would do.* On paper they do: with sources at 1.3 times the values and a policer at twice, the repairs that a loss calls for cause less loss than that, so they die away. But the estimate
  of loss leaps and then freezes, each link cuts its own rate, and the first backlog leaves at the link's full rate.
- *That redundancy bounded as a share of new packets would do* (step 2). It starves the resends, which are the one thing that is certainly needed. And a backlog's own batches, relays and fetches are bursts too.
  Both attempts found that the uplink must be paced.

**Why the overhead is not bounded from the start.** That would need no trial, and a policer at twice the values would drop nothing. At 1,000 appends a second it means turns of 10 ms and a quarter of today's
repairs, by arithmetic: 233 packets a second on each link, of the 250 allowed. An append waits for three turns, so we expect about 12 ms more on every median wait, on every network. At lighter loads no turn is long
enough. We did not build it.

**What it costs.** Loss under 26%, loss on a minority of the links, and loss with a queue never start a trial, where the first attempt paid for 20% or was late. Random loss above that costs one trial of about
0.4 s without repairs, and afterwards runs as before. It removes no controller. The uplink's estimate, the grants and the hedges' bucket remain, and the budget acts through them.

**What is left.** Subscribers that leave their site cross the same policer outside the budget. In step 3 they took 20 Mbit/s at one site, and caused its 2,985.
