# A policer, a path's MTU and a limit on processor time

**The problem.** Scripts outside the lab showed that 0.3.0 stalls when the MTU shrinks, collapses behind a policer, and collapses on a starved host. They needed root, nftables and cgroups. The checker did not know of their
faults, and the player could show none of them, so no fix could have had a deterministic test.

## The policer and the MTU

Both are in the network model, so the lab and the player share them. Both spare TCP. The model's TCP has one segment size, real tunnels clamp it, and the policers that we care about are those on UDP.

The player has no QUIC between replicas. The stall comes from what happens after QUIC has lowered its packet size: the links resend old symbols, and the transport discards them. A player that only dropped large packets would
stall for ever, and for another reason. So `player/mtu.rs` models the fall, the rest and the search, with the transport's own settings.

One run each, at 1,000 appends a second. The nftables column is from the earlier scripts. The lab's runs shared a busy host.

| p99 / longest gap, ms | nftables | the lab | the player |
|---|--:|--:|--:|
| `shrinking-mtu` | gaps of 4,589 and 8,032 | 4,921 / 3,300 | 6,032 / 1,331 |
| `policed-bytes` | 13,303 / 4,104 | 14,513 / 3,201 | 5,602 / 1,181 |
| `policed-packets` | 1,405 unanswered / 2,487 | 1,665 unanswered / 4,020 | 116 unanswered / 2,165 |

The lab breaks Progress in all three, and the player only in the last. So **a fix must be judged in the player by its waits, not by its verdict.** We did not trace the difference. One candidate is that the player's
policer never drops QUIC's own acknowledgements, so heavy loss never passes there for a smaller MTU.

**The checker** counts a policer as a cap on the site's uplink, and a processor limit as a smaller machine. Neither excuses a stall, and an MTU excuses nothing. To treat them like `throttle` would have excused
the very failures that they are there to show.

## The processor limit in the lab

| option | |
|---|---|
| A cgroup | It is the real thing. But it needs root or a delegated hierarchy, differs between versions 1 and 2, and a killed lab would leave it behind. |
| Fewer cores, by affinity | It cannot go below one core, and the collapse is at a tenth. |
| **Read the process's clock each millisecond, and send SIGSTOP and SIGCONT** | Kept. It follows the kernel's rule: full speed until the share of a period of 100 ms is used, with any excess paid back later. |

Signals wake every thread twice in each period, where a cgroup wakes none. We measured 25 µs for a sleeping thread, so about 0.005 cores for a replica. On `short-of-processors` the replicas used 0.10 cores each, and collapsed:
737 answers a second, 30,142 unanswered and a gap of 7.2 s. Two runs under cgroups had left 18,623 and 38,018 unanswered, with gaps of 6.2 and 9.6 s. Our run shared its host with three other labs, and the host withheld 43 core-seconds.

## The price of work in the player

The player's work takes no time, and is paid for afterwards from the same kind of quota. Without a `starve` fault nothing is charged, so every other run replays as before.

| prices, µs | `short-of-processors` |
|---|---|
| Our first guess: turn 150, send 40, datagram 3, client's message 20, call 10, entry 12 | No overload at all: p99 475 ms |
| Fitted to real threads at 5,000 and 20,000 a second: turn 130, send 150, message 40, call 15 | Still none: p99 737 ms |
| **The same, and 5 ms for each resumption** | 5,805 unanswered |

We had guessed that prices for each unit of work would be enough. They are not, because a stopped replica batches: its turns fell from 0.16 to 0.06 an append. Real replicas carry 1,200 a second on 0.1 cores and over 7,500 on 0.25,
which is a fixed cost of about 0.06 cores. The price of a resumption stands for that. It is fitted, not measured.

| answers a second, when offered | 500 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|--:|--:|--:|--:|--:|
| Real, cgroup of 0.1 cores | 509 | 915 | 1,223 | 684 | 250 |
| The player, 0.1 | 513 | 976 | 1,373 | 1,440 | 1,703 |
| Real, 0.25 | 508 | 965 | 1,941 | 3,874 | 7,549 |
| The player, 0.25 | 512 | 978 | 1,979 | 3,962 | 3,875 |

So the player saturates, queues and refuses, and can test how admission is sized. **It does not show goodput falling beyond the peak.** Real replicas then spend 37% of their time in the service's threads, and share their
quota among threads that do useless work. A cure for that must be shown in the lab. The prices describe today's server, so fit them again when the data path changes.
