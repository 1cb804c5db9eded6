# At full size: three commands that failed

**The problem.** The tests of [scale](../testing/lab/README.md#many-clients) passed at their small sizes. On an idle machine of 32 cores, three failed at their full ones, in one run each:

| | what happened |
|---|---|
| 100,000 writers | Their p99 was 21 s, and the longest wait 63 s. Another service's p99 went from 6 to 107 ms. |
| 1,000 followers | The watchers had not all got their keys after 120 s. |
| 10 and 100 million keys | Loading, refilling and repairing worked. Listings then ended with `PAGE_EXPIRED`, which broke a promise. |

## Writers

The cores were full, and lateness fed itself: a client whose call is late dials all seven replicas again. Profiles and counts of sockets gave four causes.

| cause | evidence | change |
|---|---|---|
| Every handshake exchanged keys by P-384 | Over a third of the CPU of both the clients and a follower while they connect | The client port offers X25519 and P-256 only. |
| All clients favoured the same replica, since they dialled in the same order | That replica reached its limit of 15,950 connections. Half of the clients' time was then the kernel's search for a free port. | Dial in random order. With 2,000 such clients, each replica then had 964 to 992 connections. |
| A client that a full node had refused dialled it twice a second, with a whole handshake each time | Read from the code | The refusal names a pause of 10 s. The node looks for a dead connection once a second, and not at each refusal. |
| After each call, a client probed every connection every 3 s for 30 s | By arithmetic, 35,000 probes a second beside 2,500 appends | A lone call no longer makes the client active. |

**Two wrong guesses, both about P-384.** [Earlier](idle-clients.md) we had blamed the certificates alone. This time we read half of the function in which rustls chooses a group, and concluded that the server
follows the client's order. So the Rust client got TLS of its own, with X25519 first (`a104ba3f`). The full run failed as before, with the other three changes in place. The rest of that function ranks the groups, and
P-384 wins whenever both ends have it. So any client that begins with X25519 and also allows P-384 had been paying a further round trip. A profile of ten seconds would have shown that before the full run.

We kept the client's own TLS: without it the client would begin with P-384, and now pay that round trip itself. We could have kept P-384 for clients that offer nothing else, by choosing a configuration after reading the hello. TLS 1.3 makes P-256 mandatory, so we did not.

## Followers

A hundred followers with their hubs, watchers and replicas took 4.9 cores, so a thousand could not fit. Starved, they changed their sources 34,000 times in two minutes.
[Idle followers](idle-followers.md) brought the whole test down to 26 cores.

## Listings

A store kept four listings' positions readable: those that had read the most pages. Reading the code gave three faults, which we mended together.

- A listing that had *ended* kept its place for 30 checkpoints, and outranked every new one. It now drops to the lowest rank at its last page.
- The store has no clock, and took 30 checkpoints for 30 s. Fast writers cause many a second. Ten such checkpoints now count as one.
- Four was too few. The test had been cut from 16 listings a node to 4 to fit, and has 16 again.

| more than four | verdict, on paper |
|---|---|
| Simply 64 | Slow readers could keep 64 copies of a state that is overwritten often. |
| Count listings that begin close together as one | Helps a herd, but not 16 that begin a few seconds apart. |
| **64, but only four once the store has grown by half** | Chosen. It measures the real cost, which is small when most keys do not change. |

## Filling a follower

Hashing took a seventh of the follower's time, for an index that nobody reads until it is installed. It now gathers each run in a flat buffer.

## The questions for separate machines

1. Do 1,000 followers keep their half second when they do not share cores? On 32 cores they use 26. One run held it; two others, on a noisier host, were cut off at 125 s.
2. Do 100,000 writers keep their wait when their handshakes do not share the replicas' cores, and one address's ports?

**Both do.** We used 11 virtual machines of 8 cores: three for seven replicas, and eight that each ran an eighth of the load, with a service of its own beside it. So the followers had 32 hubs, of which eight were killed and
eight frozen, and the writers had 16 followers. Each edge reached its hub over loopback. These are single runs, and each range is over the eight machines.

| p99 from append to watcher, ms | all is well | hubs killed | hubs frozen | a replica killed |
|---|--:|--:|--:|--:|
| 32 cores, about 80% busy | 404 | 504 | 400 | 349 |
| 64 cores, about 35% busy | 46 to 72 | 46 to 63 | 47 to 89; longest 458 | 50 to 58 |

So nearly all of the one machine's delay was waiting for a core. What is left fits the 20 ms for which each of the two hops gathers entries.

The writers' p99 was 31 to 50 ms, and the longest wait 0.9 s. While they connected, all machines together used about 40 cores, so one machine of 32 is probably still too small. We did not try it again after the last change, and did not
measure any of the four changes alone. Two earlier attempts ended on mistakes in the test's new mode: it had no address for the `quota` command, and could not count connections to a host name.

## Not measured

- A whole run of `keys` at 100 million. It takes over a quarter of an hour, and the one run ended in the listings before it printed its last line. So the restart, the longest stall and the other service's p99 are unknown at that size.
- The mended listings at 10 million keys, and `retries` at its full size. On an overloaded machine both were cut off after seven minutes, with no failure until then.
- The gain of the flat buffer. The manual's figures for filling a follower are from before it.
- 20,000 watchers against etcd. `cargo xtask versus -crowd 20000 -only burst` should do it.
- Memory over hours.
