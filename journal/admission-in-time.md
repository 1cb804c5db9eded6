# Admission sized in time, and credit for clients

**The problem.** A lane held 4 to 28 MiB whatever the cluster could do. With a tenth of a core for each replica, seven such lanes are over 20 s of work, which is a client's
whole patience. Late calls went to other sites too, and refusing the rest took a third of the processor time. Offered ten times its capacity, the cluster answered almost nothing
([bug 503](bugs/503-stalls-on-busy-hosts.md)).

## The design

- **A ceiling** (`admission/ceiling.rs`) replaces the constant `ADMITTED_BYTES_MAX`, overrides the window's floor of 4 MiB, and sizes the queue. It falls to what was decided in the last
  *horizon*: three round trips to a majority, and at least 750 ms.
- **It falls only on evidence**: a process that stood still for over 30% of the last 750 ms. Otherwise it rests at 28 MiB, so a healthy
  cluster admits exactly what it did before.
- **Credit.** While the process is starved and the lane is near a lowered ceiling, each heartbeat gives a writer its equal share of the room that is left. The Rust client treats an append without credit as
  refused with `BUSY`, and does not send it. That reuses the whole of its backlog, and adds no queue.
- **A starved process says that its links are busy.** Peers then stop hedging, and it sends no needless repairs. If most peers say so too, it tells clients that it is overloaded,
  which keeps them at home.

| option that was not built | why not |
|---|---|
| A window that is always a few times what was lately decided | In the first commit of a burst, nothing has been decided. A floor that is safe at a tenth of a core (256 KiB) makes a step to 50,000 a second wait two more commits, on every healthy cluster. |
| Late decisions as the only evidence | They come after the damage. In 750 ms at ten times the capacity, 7 s of work enter. A process knows of its own stalls within 100 ms, and usually before the overload begins. |
| Admit nothing while the oldest command is late | A spike of delay looks the same, and would refuse appends. With many writers it also swings between all and nothing. |

## Real replicas

Seven replicas in the lab on 32 cores, three alternating runs of each build. The load is 500 a second, then the overload for 9 s, then 500 again for 9 s. The three rows ran side by side.
The host withheld 0.2 to 1.1 core-seconds of a run. Answers are the range over the 3 s spans of the overload, in all runs.

| cores, offered | | answers a second | longest gap of the cluster, s | of one site, s | median wait 3 to 6 s afterwards, s | unanswered |
|---|---|--:|--:|--:|--:|--:|
| 0.1, 4,000 | before | 0 to 255 | 4.3 to 6.5 | 7.7 to 9.8 | 6.3 to 7.7 | 4,977 to 11,932 |
| | after | 1,293 to 1,917 | 0.2 to 0.6 | 1.5 to 2.4 | 0.7 to 0.8 | 6 to 320 |
| 0.1, 20,000 | before | 0 to 120 | 1.3 to 12.5 | 6.2 to 13.7 | 7.0 to 9.4 | 50,387 to 113,636 |
| | after | 1,288 to 2,348 | 0.4 to 0.8 | 1.8 to 2.8 | 0.8 to 0.9 | 26,886 to 32,176 |
| 0.25, 60,000 | before | 0 to 4,565 | 10.5 to 11.4 | 11.4 to 13.3 | 5.8 to 11.3 | 366,363 to 413,526 |
| | after | 5,319 to 10,184 | 0.5 to 0.9 | 1.4 to 2.1 | 0.5 to 0.6 | 18,996 to 31,211 |

Every run before broke Progress, and none after. After the change every unanswered append was cleanly refused. The limit on the processors ends with the scenario, so calls that were still
in a client's backlog then count as answered. The lowest rate of each "after" row is that of the first 3 s, which include the first commit's wait. The later spans have 1,615 or more at a tenth
of a core, and 8,195 or more at a quarter. Before the overload, the median wait was 0.4 to 0.5 s at a tenth of a core (0.6 to 1.5 before the change), and 0.23 s at a quarter.

## Each step, in the player

A tenth of a core, and 2,500 a second for 8 s. The player [does not show](processor-limit.md) goodput falling, so it could judge only the waits. One run each.

| step | commit | what changed |
|---|---|---|
| The ceiling and credit | "Try a ceiling in time, credit, and turns for links, behind switches" | Commits take 435 ms, and no gap passes 0.5 s. Offered 14,000, the rate stays the same. |
| Turns of 25 ms for a starved process | the same | Lost: the median at a light load was 503 ms with them, and 414 in the next commit. A message that misses the 10 ms in which the process runs waits for 90. |
| "Overloaded" if most peers are starved too | "Try saving as a trial that is lifted under random loss" | At a light load, no call leaves its site. Before, a tenth did, and second entries took 2.6 Mbit/s. |
| A starved process is busy | the same, `X_STARVED=0` | No difference that one run shows. It stays, because the step above needs it. |
| No promotions while credit is short | "Try promoting no call while credit is short" | No clear difference. It stays, because a promoted call spends a new call's credit by construction. |

Credit was at first given whenever the ceiling was low. After a pause on wires that were 80% full, clients then kept appends that the replica's queue would have taken, and one waited 8 s where
`wires_that_are_four_fifths_full_carry_every_append_through_a_pause` allows 5.

The ceiling at first also fell when commands waited for longer than the horizon. That same test still failed with it, at 5.3 s. So only
starvation lowers it now. The figures above were measured with both kinds of evidence.

## What is left

- A healthy replica beside a starved majority admits as much as it did before.
- **Waits are not quite normal 3 s afterwards.** Clients keep refused calls for up to 18 s, and that backlog keeps the processors full. New calls then take about twice their usual time, and a few percent
  of them wait for seconds, since a call that is refused once queues behind the oldest.
- **One site can go without an answer for up to 2.8 s.** We did not trace when.
- The Go and Python libraries ignore credit, and so do plain HTTP and etcd callers. They get `BUSY` from a queue that is now small.
- A service with many connections is one writer, and each connection is told the whole writer's credit.
- A limit of one core was not run. All figures here are from before [the floors were raised](bugs/533-the-ceiling-refused-light-loads.md).
