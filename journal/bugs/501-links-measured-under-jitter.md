# Links that were first measured under jitter seemed thin

**Found by** the independent check, whose `jitter` failed three runs of five. An independent tester (a model) traced it on real processes.

**How it showed.** Each packet took 40 to 290 ms, on links without a limit. Appends waited up to 46 s.

**Cause.** A link is measured by how long a train of padding takes to arrive, less the reordering that the link has seen. A link that has just started has too few packets to see any. So the jitter passed for the wire's time, the link
was rated at 200 to 500 kB/s, and under jitter that estimate hardly grew.

**Fix.** From cluster version 3 on, the packets of a train's second half are marked. If they overtake the first half by 50 ms and by half of the train's time, the train counts as too fast to time, and a longer one follows. As before, that never replaces a timing
taken without reordering.

**Rejected.** Marking them by one byte less needs no version, and cured the test too. But it shifts every measurement a little, and `error_correction_does_not_keep_a_downlink_overflowing` then lost 1.4% of its packets, against a limit of 1.
So that test has little margin. Dropping a measurement when reordering is seen later would also drop true ones of thin links, and was not built.

**What it costs.** A thin link that starts under deep jitter is rated too high, until its queue or loss corrects that. A cluster that is still at version 2 keeps the bug. The extra traffic that jitter causes was not looked at, and the check's `jitter` was not played again.

**Test.** `a_link_that_is_first_measured_under_deep_jitter_carries_its_load`. Before the fix, 14 of 18 such links were rated under 0.6 MB/s. With the halves told apart, the lowest of 60 was 8 MB/s.

**On a busy machine.** We ran real processes on three cores of a busy machine, with the marking by length. Every link was rated at 90 MB/s or more. At 1.9 MB/s of appends, the longest waits of three starts fell from 5, 6 and 16 s to 0.4, 2.1 and 0.9 s.
But at the tester's 4.8 MB/s, appends still failed or waited 30 s. So they did in the tester's control, on the code before, where the jitter begins after the measurement. That script asks for six cores, so it may be [503](503-stalls-on-busy-hosts.md), or a second cause.
With the final marking, and compilers on the same cores, two starts at 1.9 MB/s waited up to 1.9 and 7.9 s, and a third had not drained when we ended it.

**On quiet cores** that did not repeat. With three cores to themselves, 4.8 MB/s and jitter that began after the measurement, the longest wait was 2.6 s. With each replica also stopped for 80% of about every 0.1 s, it was 2.2 s. Each is one run, before the fix of 503.
Longer stalls did stop appends, without any jitter, so we count those waits under 503.

**At version 2** the same five links carry 6 to 15% of their load. `at_version_2_a_link_that_is_first_measured_under_deep_jitter_carries_its_load` is expected to fail.

**Since 0.4.0.** [Cluster version 2 is gone](../dropping-cluster-version-2.md), and with it that expected failure.
