# Counting what an append costs

**The problem.** On a shared virtual machine, one build's processor time for an append varies by 15% between runs, and we saw 68 and 82 µs within a minute. Most single changes to the data
path gain less than that. No test could hold such a gain, and no regression of that size would be noticed.

**What we did.** The player counts, for each replica, its turns, sends, datagrams, clients' messages, allocations and copied bytes. A run replays exactly, and so do the first four. Allocations and copies are of the real process: we had assumed that they would replay too, and put them among the samples, which failed the test of replays. They are now kept apart. The copied bytes differed by up to 0.2% between two plays. We did not trace why.

| for each append at one replica | 50/s | 5,000/s | 20,000/s | real processes, 5,000/s | real processes, 20,000/s |
|---|--:|--:|--:|--:|--:|
| Allocations | 1,818 | 42.4 | 15.2 | 49 | 18 |
| Copies of the value | 160 | 11.3 | 8.4 | 17 | 14 |
| Turns | 17.7 | 0.199 | 0.050 | 0.19 | |
| Sends | 32.6 | 0.355 | 0.077 | | |

The real figures are from an earlier study of `f901489a`, which preloaded a counting library. So the player sees about 85% of the allocations, and all but six of the copies. It does not run QUIC, HTTP/2 or protobuf's encoding.

At 50 appends a second, a replica takes 880 turns and makes 1,630 sends a second. At 5,000 it takes 1,000 and makes 1,780. So nearly all turns and sends are a fixed cost, whatever they carry.

| way to count copies | outcome |
|---|---|
| Count the bytes allocated | Rejected on paper. A copy into a reused buffer would be free, and reused buffers are what the next data path is made of. |
| Counters in the product's code | Rejected on paper. They see only the copies that someone thought of. |
| Preload a library | Rejected on paper. A test would need a C compiler and a child process. |
| **Define `memcpy` and `memmove` in the simulator** | Kept. They count, and call glibc's `__memmove_chk`. The call goes through `black_box`, since the compiler knows that name and may turn it back into `memmove`. |

Copies under 256 bytes are left out, because whether the compiler inlines them depends on the build. The counters are per thread, so runs in parallel do not mix. Code that stands in for the kernel, such as the
simulated disk and network, puts the counters back when it returns.

**The tests' band** is a tenth above the record and a fifth below. Exact counts would fail at every change to the protocol's timing, and people would then re-record them without looking.
The lower bound makes whoever gains a fifth lower the record.

**What it cannot see.** A count says nothing of cache misses, wake-ups or system calls, which are most of a lightly loaded replica's time. Work that moves between the product and the player's own port moves in or out of the count.
