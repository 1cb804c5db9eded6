# Twelve troubles, measured on the new data path

**The problem.** A study of release 0.3.0 (`f901489a`) found twelve ways to make it slow or stall, and we set a target for each. The cures were measured one by one, and most of them before the data path was rebuilt. This is every row on one
commit, `86b7a30c`, with one run each. Times are in ms unless marked.

    cargo xtask sim play scenarios/NAME.toml --out runs/it                             # the player
    cargo run --profile sim -p quorumline-lab -- run scenarios/NAME.toml --disks /dev/shm --out runs/it   # the lab, on 32 cores
    scenarios/strain/seconds.py runs/it                                                # the answers and waits in each second

| trouble | `NAME` | 0.3.0 | target | now | |
|---|---|---|---|---|---|
| The MTU falls to 1,400 | `shrinking-mtu` | a gap of 5 to 8 s | a gap under 1 s | 383 | met |
| A policer of bytes | `policed-bytes` | p99 13 s | all answered, p99 under 1 s | all, 917 | met |
| A policer of packets | `policed-packets` | some unanswered | the same | all, 2,325 | **missed** |
| Short of processors (lab) | `strain/tenth-core`, `quarter-core`, `one-core` | a fifth of the peak; gaps of 6 to 10 s | nine tenths; gaps under 1 s | no collapse; 808, 897, 211 | partly, see below |
| Values of 1 MiB | `strain/one-large-value` | the others' p99 doubles; the value 1,155 | a tenth more; no slower | 291 against 277; 777 | met |
| One tenant over its uplink | `strain/one-tenant` | some unknown outcomes | its excess refused; the others a tenth more | 780 against 279. [Since then](one-tenant.md) 584, with 946 refused and none unknown | **missed** |
| Capped uplinks | `shared-uplink` | p99 466; subscribers 7.7 s | 400; 1.5 s | 520; 7.0 s. In the lab 575; 7.1 s | **missed** |
| Thin links out of one site | `strain/thin-outbound` | p99 11.6 s | 1.5 s | 11.8 s | **missed** |
| Wires 80% full, a pause | `strain/full-pause` | p99 1.3 s | other sites under 500; none refused | 586 to 984; none | **missed** |
| … a cut | `strain/full-cut` | p99 2.4 s | the same | 574 to 1,232, and 3.7 s over all sites; none | **missed** |
| A lagger's subscriber | `strain/thin-for-good` | 2% of the log | nine tenths of the wire's 64% | 1% | **missed** |
| A dead site's four subscribers | `strain/site-subscribers` | almost nothing | nine tenths of the wire's 78% | the slowest 11% | **missed** |
| A disk hangs for good | `strain/hung-disk` | first for 41 s | 2 s | 5 to 6 s | **missed**, by choice |
| No majority for 20 s, at 5,000 a second | `strain/no-majority` | not measured | normal 2 s later | normal 1 s later | met |
| … at 50,000 (lab) | `strain/no-majority-50k` | not measured | the same | p99 over 3 s for 15 s, and refusals | **missed**: [1140](bugs/1140-a-backlog-outlasts-its-patience.md) |
| 24 worlds with `--site-caps` | | median stretch 2.8, worst 4.1 | 2.2; 4 | WORLDS | **missed** |

The player's runs all kept every promise, and so did the lab's, except at 50,000 a second. The study's runs with a policer, a falling MTU or few processors were on real processes, and its others in the player.

## The misses

**A policer of packets.** It is the first three seconds: the worst p99 is 2,848, 2,672 and 2,296, then 952, and then 350 to 500. Over 60% is lost, each link cuts its own rate first, and so [the site's evidence comes late](policers.md#what-is-left).
Any design that waits for evidence needs about 1 s. To avoid the loss, a site would have to send in turns at all times, for about 12 ms on every append on every network. We did not take that trade.

**Short of processors.** The overload lasts for 9 s. The lab cannot offer ten times one core's capacity, since its clients take 100 µs for an append.

| cores | offered a second | answered, from the third second on | a site's longest gap | refused | median 3 to 8 s afterwards, and before |
|--:|--:|--:|--:|--:|---|
| 0.1 | 25,000 | 2,118 to 3,317 | 3,715 | 22,860 | 650 to 800; 350 to 470 |
| 0.25 | 80,000 | 8,358 to 12,734 | 1,319 | 32,734 | 550 to 650; 210 to 230 |
| 1 | 130,000 | 45,426 to 59,100 | 625 | 0 | 410 to 480; 174 |

While the backlog drains, and no excess arrives, the three carry about 2,700, 13,300 and 65,500 a second. Those seconds of the overload average 103%, 82% and 76% of that, and the lab's host withheld time during the last.
The excess is *not* refused at once, and waits are not normal 3 s afterwards. Both have one cause: the libraries keep a refused call for 18 s, so 9 s at ten times the capacity leave a backlog that keeps the processors full until it expires. A caller that
wants a quick refusal sets a shorter patience. The long gap of one site at a tenth of a core is not traced.

**`shared-uplink`.** The slowest 1% are the clients of a paused replica. The neighbour that takes them over needs 72 Mbit/s for six copies of both sites' appends, and has 60, so its lane waits and takes detours. The subscriber that moves there needs 42 more. Its lag
grows by 4,000 to 5,000 entries a second, which is nearly the whole log. No other uplink has more than 22 to spare, so one source could bring at most half of the log. A pause of 6 s then leaves a lag of 3 s at best. The target needs subscriptions that are
[striped across replicas](lagger-stream.md#what-was-missed-and-the-arithmetic).

**`thin-outbound`.** The six links carry 450 kB/s, or about 380 after framing and statuses, and the lane is 310. For the first 3 s almost none of it arrives, while [the links find their rates](bugs/505-thin-links-and-spikes.md#appends-on-thin-links-open).
That backlog would need 13 s at the 70 kB/s that are spare, and the slowest 1% wait 11.6 s in the client. Then overdue calls offer those links 3 to 6 Mbit/s. Even if the links learnt their rates in 1 s and served strictly in order, the wait would be that second plus
a commit of 0.9 s. Keeping the clients at home and letting the backlog take detours, as we [tried for one tenant](one-tenant.md), gave 10.1 s.

**Wires 80% full.** With keys, framing and statuses they carry 41.2 of 44 Mbit/s before any fault, and the p99 of single seconds is up to 460. A cut of 3 s leaves that site 110 Mbit to send, which is 40 s of its spare uplink. We count a refusal as worse than a wait, so
its backlog takes a share and detours, and those fill the neighbours' wires. Under 500 would need that backlog to be refused. [An earlier sweep](full-wires-measured.md) had 1.8 to 2.2 s over all sites after a cut. Its scenario was not kept, so we cannot say whether 3.7 s is worse.

**Subscribers.** A lagging replica still gets the newest batches first, and the four subscribers of a dead site all go to the nearest replica. [One stream in log order](lagger-stream.md) gave the first 47%, and was reverted. Neither cure was tried again.

**A hung disk.** The limit is 5 s at light load, since a disk of 300 ms [passed a shorter one by turns](bugs/1011-a-slow-disk-lost-the-first-place.md). Staying first costs the writers nothing, because an opening needs no sync. In the five seconds in which it stayed, the
sites' p99 was 146 to 305, and after the handover 200 to 354. Only the two European sites gained by it. So we left the limit alone.

## Loss on wires that are 60 to 75% full

`strain/loss-on-full-wires` has 2% loss on ten long links from second 6, with wires of 35, 31 and 28 Mbit/s. The worst second's p99 was 479, 640 and 777 ms, against 310 to 450 before. Second copies leapt once, to 2.2 Mbit/s for one second on the
roomiest wires. The waits of 1 to 2 s that had been reported did not show, as in [an earlier try](one-tenant.md#what-is-left).

## ECN

We no longer claim it. Each of the three places in the transport that build a packet for the socket sets no codepoint, and `packets_do_not_claim_to_respond_to_ecn` reads a real packet's ([521](bugs/521-ecn-was-claimed.md)). The manual does not mention ECN.

## The controllers and constants that are gone

**No controller is gone.** The plan was to replace seventeen with fewer. We added to them: [a ceiling and credit](admission-in-time.md), [a detector of policers with a budget for overhead](policers.md), and a rule for hung disks. Large values are
[scattered](scattered-values.md), but still enter the lane. What `policers.md` lists as gone had been added after 0.3.0.

| named constants, outside files of tests | `f901489a` | `86b7a30c` | gone |
|---|--:|--:|---|
| `flow` | 160 | 185 | `UNCOPIED_BYTES_MIN` |
| `strategy` | 67 | 71 | none |
| `feed` | 42 | 42 | none |
| the client | 96 | 105 | `INPUTS_MAX`, `NOT_SERVING` |

None of those three belonged to a controller. The cure for one tenant has since added one more, `HEAVY_WAIT_MAX`.
