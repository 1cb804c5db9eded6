# Telling a policer from random loss

**The problem.** [Two budgets](site-budget.md) ended [the collapse behind a policer](bugs/530-collapse-behind-a-policer.md), and neither could be switched on. Both began with a *trial*: at some level of loss, send less and
see whether the loss ends. Random loss, and packets that are only late, start the same trial, and it takes their repairs away just when they need them.

**The idea.** The links already make the opposite experiment. Within a round trip of any loss they send two to four times as much. We logged each site's rate, in Mbit/s, and the percentage that arrived, for each 50 ms of sending:

| fault | rate : arrived |
|---|---|
| A policer of 14.7 Mbit/s | 19:94, 24:84, 19:86, 31:59, 24:62, 44:31, 79:16, 108:18 |
| 35% random loss | 24:95, 17:63, 26:66, 23:61, 40:61, 59:65, 65:60, 79:64 |

So the evidence is free, and a site that is not policed need do nothing at all.

## The detector

We tried these on the logs of 16 runs of the player: eight policers, seven kinds of random loss from 10% to 70%, and 30% of packets 3 s late.

| option | policed sites found in their first second | false alarms |
|---|---|---|
| Spans of 50 ms: the last two against the latest two at 1/1.3 of their rate, with the median link's share | about three quarters, after 0.4 to 0.9 s | none; the highest score was 3.5 standard errors, of 4 |
| **A line through each link's own samples, against the site's rate in that sample's time** | **all 50, 0.05 to 0.86 s after most links were lossy** | at the *end* of 50% and 70% loss |
| **The same, but only on a sample that is faster and lossier than the mean** | most within 0.7 s, and a few after 1 to 4 s | none in those two runs, nor in the unit test |
| The same, or on any lossy sample | sooner: 1,438 to 1,987 ms against 1,797 to 2,735 behind a policer of packets | one in each of those two runs |

**One false alarm got through.** A site heard three peers, and two of those links crawled at 0.1 Mbit/s. That is "most links", and sending more did deliver no more. The cut then starved its one sound link, and
`a_replica_behind_a_neighbour_takes_all_appends_although_its_other_links_crawl` lost 334 of 423 appends. So any link that lost under 2% at the same time now vetoes. The figures below are from before that.

Spans lose because reports are dropped too. A sample then covers 200 ms, and smears over four spans. A sample's own time needs no grid, and near links give their evidence early.

## The response

These are the appends' p99 in ms, at 1,000 a second, in runs of 7 to 12 s whose policer begins in second 3. So the policer's first second decides them. Seeds differ by some hundreds of ms, and by more for packets.
The steps are the commits from "Try telling a policer from random loss by how the arrived share follows the rate" on, with switches named `X_…`.

| step | 14.7 Mbit/s | 1,500 packets a second | 30 Mbit/s at 3,000 a second | 4.5 Mbit/s at 300 |
|---|--:|--:|--:|--:|
| No budget | 3,713 | 9,895 | 7,673 | 9,574 |
| 1. The detector starts the second attempt's saving, with its ceiling | 1,349 | 4,274 | 2,769 | 2,995 |
| 2. The rate goes to the uplink's estimate. Admission ignores the loss, and subscribers stay | 1,003 | 1,698 | 2,639 | 2,806 |
| 3. A second cut, to what arrives while the site saves | 893 | 2,341 | 1,823 | 3,110 |
| - with turns of 40 ms | 933 | 2,273 | 1,714 | 5,681 |
| 4. That cut is judged only by what was sent after the first | 1,260; 1,977 | 3,320; 2,743 | 1,681; 1,766 | 3,690; 2,936 |
| 5. The links' own cuts are taken back | 1,260; 1,062 | 2,456; 2,061 | 1,536; 1,852 | 3,652; 2,831 |
| - and a first cut of at least 2.1 times the lane, not 1.7 | 949; 1,165; 1,281 | 3,026; 1,851; 4,100 | | |
| 6. **The estimate does not slow its growth near that rate** | 862; 946; 1,227 | 2,486; 1,762; 1,641 | | |

The three parts of step 2 were not measured apart. Step 4 shows no gain, and stays because the cut of step 3 fired on the old loss at six sites of seven.

The whole scenarios, one run each, with every append answered:

| | p99 before | now | by second, from the first drop | median |
|---|--:|--:|---|--:|
| `policed-bytes` | 4,176 | 917 | 1,218, 1,208, then 320 to 390 | 235 |
| `policed-packets` | about 14,000, and some refused | 2,326 | 2,797, 2,598, 2,096, 924, then 320 to 470 | 245 |

**So the target of 1 s is met for bytes, and missed for packets.** Both tests pass on four seeds of four.

**A policer that stays** for 72 s. With a limit of bytes the p99 was 605 ms, and no later second passed 420. With one of packets, the sites' saving ran out after 32 s, and each had to find the policer afresh:
appends waited 1 to 2 s for eight seconds, and again half a minute later. So a site now goes on watching for 16 s, and a relapse makes the next return four times as slow. On two seeds no later second then passed 680 ms.

**The roofline.** The first evidence needs a round trip for the links to react, and another for the reports on that: about 0.4 s on this network. Little is delivered meanwhile. What was lost then takes a round trip to ask for, and
drains at the 3 Mbit/s that are spare. With a commit of 0.3 s, about 1 s is the least for any design that waits for evidence.

## What is gone

The estimate's separate ceiling, the remembered random loss, the rule for trials without a verdict, and three thresholds of loss. The uplink's estimate is now the only controller of the site's rate.
It is not the one budget for everything that we had aimed at: the hedges' bucket and the grants remain, and follow from that rate. Clients' calls and displaced subscribers are not charged to it.

## Wrong guesses

- *That the uplink's estimate would grow back by itself behind a policer of packets.* It crept, since it slows near a measured limit. But what arrives in small packets is no limit of bytes.
- *That a higher first cut would drain the backlog sooner.* Some site then goes on losing, and one site's lane holds up all.

## What is left

- **Behind a policer of packets, over 60% is lost, and each link cuts its own rate first.** The site then sends less, and its evidence comes late. The last row of the detector's table helps, if it can be told from the end of random loss.
- In the slowest runs, several replicas hedge against the first proposer in that first second. The contested slot then takes over a second.
- No run on real processes was made with this design.
