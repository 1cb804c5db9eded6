# M5: Jitter that reordered packets got appends refused

**How it showed.** With jitter of 200 to 300 ms that lets packets overtake each other, and no loss, 70 to 95% of the appends were refused. 100 ms passed.

**Causes, and their fixes.**

| | cause | fix |
|---|---|---|
| QUIC | It drops a packet that more than 128 have overtaken. | A live connection keeps a window of 32,768 in its decryption keys, and takes the datagrams out of a late packet itself (`endpoint/late`). A packet that carries one byte of its number is tried under the numbers that are still missing. |
| Gaps | A symbol that was 100 ms late counted as lost, and one that was 400 symbols late was dropped. | The receiver measures lateness up to 4 s, even of symbols that it has rebuilt, and takes a symbol that is 8,192 late. |
| Loss | What was still on its way counted as lost, so every rise of the rate looked like an overflow. | A report gives the counts as of a time from which nothing more is expected (`link/arrivals.rs`). |
| Probe | Jitter stretched a train, so the link seemed slow. | The measured lateness is taken off the train's time. |
| Queue | When a sender pauses, its last packets trickle in as if from a queue. | Lateness of over 100 ms is taken off the queue. |

A report has one new byte, for the share that is late. We did not spread datagrams over connections, since each adds only 128 packets, nor hold early packets back, since every loss would then delay all that follow it.

**Tests.** `datagrams_that_hundreds_have_overtaken_arrive_once` runs real QUIC, which alone delivered 136 of 300. `a_link_that_starts_under_deep_jitter_sheds_nothing` and
`deep_jitter_is_not_taken_for_loss_or_for_a_full_link` run flow control, and `packets_that_are_overtaken_by_300_ms_cost_no_append` whole replicas. The player drops what the transport
would, and `worlds --reordering` draws such networks.

**Cost,** before the attack below. A link waits for late packets that it used to rebuild or resend, at up to three times the bytes. Where that had room to work, it was quicker. These are three sites in the simulator, at 2,000 appends a second:

| share of packets, and how late | p99 before | p99 after |
|---|---|---|
| 10%, 300 ms | 129 ms | 900 ms |
| 30%, 1 s | 156 ms | 3.1 s |
| 50%, 200 ms | 16% refused | 1.2 s |
| 70%, 300 ms | 79% refused | 1.9 s |
| 90%, 1 s | 97% refused | 5.4 s |

The first 20 s of `reordering` went from a p99 of 276 ms to 280, and those of `weather` and `lossy` did not change. Nor did `slow-link` and `stutter`. One run of `shared-uplink` went from 612 ms to 642. Under deep jitter a queue shorter than the jitter is not seen, so a full link finds its rate by loss. A link's unfinished messages may hold about 6 MiB more.

**What is left.** Streams do not have the longer window: see [their entry](streams-under-deep-jitter.md). Three processes under 300 ms of jitter, on a host with ten times as much work as cores,
had 4 to 39% of their appends refused or unanswered in most runs before the last fix in the table, and none in two runs after it.

**Attacked.** The transport's window was read against QUIC's own check, its keys and its decoding of numbers, and a recorded late packet was sent twice from another address. It was delivered once, and the connection did not move.
No crash was found. A stranger's 512 handshakes can hold 2 MiB of windows, and a forged packet can cost 17 decryptions. Flow control was played with lateness of up to 6 s, with loss, with caps, and with an end to it, after which every link recovered.
No world with `--reordering` has been played to its end, and nothing was tried on processes. Five holes were found:

| hole | fix | test |
|---|---|---|
| A late datagram did not wake its reader, and waited for the next one that came in order. | It does. | `a_late_datagram_wakes_its_reader_though_no_other_follows` |
| The guesses did not count towards the limit on forgeries, which QUIC takes from the other key. | Both keys give it. | `every_guess_counts_towards_the_limit_on_forgeries` |
| What was late got no repairs, which was most of the cost above. | Reports give the late share, and a link with room repairs it, at up to three times the bytes as before. | `a_link_with_room_repairs_what_is_late_and_does_not_wait_for_it` |
| With 30% of packets 3 s late, 13% of appends were refused, and none before the fix. | Over 1.5 s is waited for only if 45% are late. | `symbols_that_are_seconds_late_are_waited_for_only_if_they_are_many`, `a_minority_of_packets_that_are_seconds_late_costs_no_append` |
| A lost symbol was asked for only after its sender had forgotten it. | While packets come late it keeps 8,192, which is 9 MiB more. | `a_lost_symbol_is_sent_again_though_nearly_all_are_a_second_late` |

With 10% of packets 300 ms late, p99 went from 947 ms to 112 with the repairs alone. With 90% a second late and 1% lost, 99% of appends were refused before M5's fix, 32% after it, and now none, at a p99 of 9.9 s, which is close to
the clients' patience. [Worse than that](most-packets-seconds-late.md) is still refused.
