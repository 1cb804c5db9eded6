# 921: The lab ran out of files, and blamed a replica

**Found by** [the runs of the new data path](../data-path-measured.md). In all of `weather-50k`, the replica whose disk the lab serves through FUSE exited at second 49 with "Too many open files", and the run broke `NoCrash`.

**Cause.** The limit was the lab's, of 20,000. Its 414 clients each have six connections across links, and each of those took three sockets, a timer and a UDP socket. That is about 13,700 files in all, which the lab checked at its start.
But clients give up on a paused replica and dial it again, about six times in 30 s. The paused process closes nothing, so each old relay keeps two sockets and its timer until the pause ends, at second 50. That is 6,500 more.
Second 49 had nothing to do with trimming, which we had suspected. `weather` has the same clients and the same pause.

| option | verdict |
|---|---|
| Close a relay once its client has closed | It cannot tell that from a client that has only finished sending. Not built. |
| Fewer clients or addresses | An easier scenario. |
| **One kernel timer for each thread, and not for each relay** | Chosen. The peak is 15,450 to 15,530 in six full runs. The relays' processor time is as before, at about 20 µs an append. |

The lab now also counts its files twice a second. With under 128 to spare it ends with an error of its own, and gives no verdict.

**No leak.** In 64 s of `weather` at a twentieth of its load, the lab had 11,100 files at first, 5,600 once idle clients had rested, 10,500 at the end of the pause and 5,600 again 12 s later. The fullest replica went from 494 to 369.
In the full runs a replica had at most 772, and ended with 588 to 662, including its store's.

**Test.** `a_threads_timers_share_one_file_and_each_rings_at_its_own_time`.

**What is left.** A pause of a minute with 400 clients still needs a limit above 20,000. The error says so.
