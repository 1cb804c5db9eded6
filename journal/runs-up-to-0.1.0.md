# What was run up to release 0.1.0

Each row speaks only for its commit.

| commit | run | result |
|---|---|---|
| `a6c5ebe` | [The check of the promises](independent-check-runs.md): all 49 worlds of real processes, 1.6 million appends | 46 passed. Only a rolled-back volume lost data or gave a wrong answer. Deletes stalled beside a small disk. During a catch-up at peak load the others' p99 was 1.8 s, not 1.5, perhaps for want of cores. |
| `a6c5ebe` | [The audit](independent-check-early-runs.md#the-audit), once: 202,672 appends, 170 faults | No breach. In a second run, which was stopped unjudged, a backfill had not ended after 100 s, so a lone founder could not be removed. The cause is not known. |
| `a6c5ebe` | [The simulator](../journal/runs-up-to-0.2.0.md#seeds-of-the-simulator): 10,000 seeds with copied files | Four stalled. None lost data or gave a wrong answer. |
| `f468917` | The simulator: 57,500 seeds | 30 failed: 29 stalled, and one let a rolled-back volume vote with no witness. |
| `f468917` | [Nine scenarios in the lab](runs-up-to-0.2.0.md#the-latest-runs) | Eight kept every promise. `shared-uplink` refused 11% of its appends. |
| `f468917` | The check of the promises: all 49 worlds of real processes, 1.6 million appends | 45 passed. Only a rolled-back volume lost data or gave a wrong answer. Deletes stalled beside a small disk, a star's leaf answered no append for over 20 s, and a replica with a full disk no stale read for 8.5 s. |
| `f468917` | The audit, twice: 410,995 appends, 350 faults | No breach. |
| `d4c6884` | The check of the promises: 110 worlds, 3.8 million appends | 103 passed. Only a rolled-back volume lost data or gave a wrong answer, twice. Deletes stalled twice beside a small disk, commits all but stopped for six minutes on shared wires, and two failures were the check's own. |
| `d4c6884` | The audit, twice: 407,137 appends, 349 faults | No breach. |
| `d4c6884` | In the simulator, 30 fresh worlds with one wire a site | Two broke progress. |
| `d4c6884` | In the simulator, the [five worlds with one wire a site](runs-up-to-0.2.0.md#one-wire-for-each-site) that once broke progress, and `overload` | No breach. Appends waited up to 11.8 s in the five, and `overload` shed 31% of its load. |
| `d4c6884` | [The upgrade from `4bda1e4`](../journal/upgrading-to-0.1.0.md) of three replicas and a follower, after a stop and after a kill | Log, keys, leases, rights and request IDs were kept. |
| `9ee8435` | [The check of the promises](../audit/README.md): 104 worlds of real processes, 4.3 million appends | 93 passed. Only a rolled-back volume lost data or gave a wrong answer. The other ten had stalls, refusals or a late status. |
| `9ee8435` | [The audit](../audit/WORLDS.md#torn-disks), twice: 396,711 appends, 349 faults | No breach. |
| `88b654b` | [The audit](independent-check-early-runs.md#the-audit), seven times: 1.3 million appends, 1,132 faults | No breach. Three runs left one rule with nothing to check. |
| `88b654b` | [An hour on separate machines](real-machines-runs.md): 16.7 million appends, 267 faults | No breach. Memory peaked at 733 MiB. |
| `88b654b` | [The simulator](../journal/runs-up-to-0.2.0.md#seeds-of-the-simulator): 260,000 seeds, 2.5 million crashes | None failed. |
| `a836830` | A second independent client and checker, through replicas that lag, also at `80f096a`: 1.37 million appends | No breach. |
| `94aa2ee` | Nearly 50,000 leases of 1 KB keys, under one service's attack | Memory peaked at 768 MiB. |
| `631c94a` | 8 to 10 GB of live keys (`scenarios/large-state.toml`) | Memory peaked at 532 MiB. |
| `6126b0e` | [2,878 mutants](mutants.md) of consensus, state and storage | Tests noticed 2,792. The other 86 change no answer. |

## The simulator

57,500 fresh seeds from 97,000,000 at `f468917`: **30 failed**. One failed a check of safety, and the others stalled.

| seeds | why |
|--:|---|
| 21 | A lagger hears only laggers in a star or a chain, a [known issue](bugs/chain-of-laggers.md). They were told by their shape, and not traced one by one. |
| 1 | A replica [loses ground under heavy loss](bugs/fetching-under-heavy-loss.md), also a known issue. |
| 1 | A rolled-back volume voted. The draw [took a peer for a witness that was none](bugs/snapshot-of-a-volume.md), and so played the known issue. |
| 5 | [Faults of the simulator itself](simulator.md#seeds-that-fail-for-the-simulators-own-sake). |
| 2 | [Not traced](bugs/three-seeds-stall.md). |

Of 10,000 seeds from 98,000,000 with copied files at `a6c5ebe`, three stalled in a chain, and one was too slow to delete its keys.

So expect about one fresh seed in two thousand to fail. At `88b654b`, with narrower draws, none of 260,000 did. [The journal](simulator.md) has the bugs that earlier runs found.
