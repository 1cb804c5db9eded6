# 1090: A catch-up can overlook the only peers that it can reach

**Found by** the fresh seeds for 0.4.0: seed 41000000006511, at `ac593acf`. It is a stall of one replica's catch-up. No rule of safety was broken, and the log went on.

**How it shows.** The seed is "stuck before the laggers are current under load, with 40.47s left". Four of seven replicas are linked as a star, and one at its edge is copying the state.
That one votes, and answers the appends that need no store, but applies no slot and answers no linearizable read for over a minute.

**Trace.** We printed each request and reply of the catch-up. The lagger is replica 6. It has links to the centre, 4, and to 5, which restarts about once a second. Both are current. Transfers use no tunnels.

| second | what happens |
|--:|---|
| 24.8 | It asks 3 for a page of rows. |
| 25.7 | The star forms, and nothing more arrives from 3. |
| 29.2, 33.1 | 4 and then 5 have answered enough probes to be asked too. Each says that it has forgotten the changes since the lagger's rows, and goes to the back of the line. That is now 3, 2, 7, 1, 4, 5. |
| 33.1 | It asks for all rows instead, from the first in line, which is still 3. It probes 2, 7 and 1. Those probes fail at once, thirty a second, and change nothing. |
| 69.6 | The request to 3 fails. 4 is asked 0.3 s later, and answers. |
| 71 to 85 | Compactions overtake two rounds, and each waits 5 s for 48 failures of every unreachable peer. That is [518](518-a-catch-up-waits-for-a-hung-store.md). |
| 77.9 | The simulator gives up, since it has checked 60 million records of WALs. |
| 89.8 | Without that bound, the lagger is current, 28 s before the deadline. |

**Cause.** While a page is awaited, only three other peers are probed (`RIVALS_MAX` in `transfer/pages.rs`), because at most three of seven may be faulty. But in a star or a chain, sound peers are out of reach too.
A failed probe does not move its peer, so the three places stay taken until the source's request fails.

That is usually after 2 s of silence, or after 10 s if only the source's store hangs. Here it took 36 s. A link counts as silent only after four of its *latest* round trips more, and the latest from 3 was 10.4 s.
Its packets had been delayed by 9 s in an earlier shift. The other timeout had doubled twice meanwhile, to 42 s, as older requests to 3 expired.

**Who meets it.** The source must fall silent, and the next three in line must be unreachable, so it takes six or more members. The wait ends by itself.

**Fix.** A peer that fails a probe goes to the back of the line. That was first built in `142479f3`.

- Its test, `a_source_is_found_behind_a_silent_peer_and_any_number_of_unreachable_ones`, fails without it.
- We switched the rule on from second 33.1 of the failed history. The rows then came in second 34.6, and not 70.0, and the seed passed with every check on.
- **That gained less than it seems.** The lagger was current only in second 75.8. A compaction overtook the next round, which then waited 24 s for the silent peer, as in 518.

**A second stall lay behind it.** We also played the failed history on without the cure, and without the two checks of WALs that the bound counts. Once all were healed, replica 3 did not become current in 90 s. It ended ten rounds, none of them exact, and began its keys again nine times.
A round took seconds, with 30% loss and replies of 512 bytes, and often waited for a lagging peer's 48 refusals. But this seed's sources keep a round's head for 2 checkpoints of 15 ms after each request, and remember 8 deleted rows. The shipped ones keep it for 30 s, and remember 100,000.
So that is what 518 left open, under limits that no real cluster has.

**At `d0449176`,** without the fix, the seed passes, which clears nothing, since it has another history. By our reading, `da6e56cd` removes the waits that follow a compaction, but we could not replay this history with it.
