# A budget for each site's redundant traffic (tried, and reverted)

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

## What to try next

None of this was tried.

1. Make the normal overhead a share of the useful bytes, paid from the budget at all times. Then a policer at twice the values drops nothing, and needs no detecting.
2. Tell a policer from random loss without sending less. A policer drops the packets of one instant on all links together, and random loss does not. Reports would have to say which packets were lost before repair.
3. Let the budget replace the uplink estimate's test for random loss (`normal_share`), `LOSS_OF_TWO_COPIES` and `SCATTERED_RUNS_MIN`, which guess at the same thing.
4. Leave loss that comes with a queue to the estimates.
5. Charge forwarded calls and displaced subscribers to the same budget.
