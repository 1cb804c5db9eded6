# Runs for 0.4.0

## All of the testers' cases, on `ac593acf`

These 225 scripts are from independent testers (models), and each shows one bug of an earlier release. They ran once, with the `sim` profile and five at a time, on three to six cores that
builds shared, so **the host was not quiet**. That took 50 minutes. Six cases are long plays of the simulator, and set the least time on any number of cores.

**209 passed and 16 failed.** None of those lost data or gave a wrong answer.

| failed | why |
|---|---|
| 107, 118, 203 (both), 208, 209, 313, 409 | They stop in their set-up, which decisions have outdated. [Their successors](second-reading-0.4.0.md) were accepted. |
| 502, both of F8 | The known limits 502 and 601. 502 took 19 s against 15, and 18 in 0.3.0. |
| **M2** | Its set-up waits for a copy of the state that no longer happens. Behind that was **a regression, [1050](bugs/1050-a-needed-replica-that-fetched-its-gap-gave-no-credit.md)**, which is fixed. The script still cannot pass, and a test in the player succeeds it. |
| 501 | **Not settled.** In its second attempt of twelve an append waited 10.7 s, against a limit of 10. The bug that it stands for did not show: every link was measured at 122 MB/s. It asks for six cores of its own, and shared three with four other cases and a build. |
| M3's world 88011 | **No verdict.** It was stopped at the runner's limit of 20 minutes, with about half of a core. One case of M3 failed in 0.3.0 too. The other three passed. |
| 109 | The host lacked `libfaketime`. It passed once that was installed. |
| 710 | The script listed a running store's files, and `manifest.new` was gone before it could ask for its size. That is before it damages anything. A second run passed. |

U8 only checked its header, since the host had no nginx.

A script that breaks in its set-up is easily put down as outdated. M2 looked just so, and hid the run's only new bug.

## Most of the cases again, on `cb95a3e0`

That commit has the release's product code. The 186 cases of lost data, wrong answers, leaks, full disks and etcd's API ran nine at a time, beside the whole test suite. The 39 of stalls and overload were not repeated, since they need cores of their own.

**177 passed.** Eight are the outdated ones above. The ninth is one of the two cases of 214, which passed on `ac593acf` and now stops in its set-up, in three runs of three. It cuts a follower off after 5 MB of a 10 MB log, but that log is all one letter, and the
follower now gets all of it. A feed is compressed until the follower has said that it is at its source's site. We did not trace why that comes later than it did. With random values of the same size the case sets itself up and passes, in two runs of two.

## The test suite

The first run on the last changes stopped at a link step, which an orphan of an interrupted build had spoiled. The second failed a test of moves, which still expected the error that [986](bugs/986-appends-failed-between-two-successors.md) replaced.
The read is refused as before, and the test now demands the new words.

## Fresh seeds

| commit | from | seeds | failed |
|---|--:|--:|---|
| `ac593acf` | 41000000000000 | about 14,000 | 41000000006511 |
| `d0449176` | 42000000000000 | about 4,000 | none |

That is 18,000 of the 30,000 that we wanted, and most are of the earlier commit. They ran at idle priority, and the other checks left them no more of the machine.

**41000000006511 is a stall of the product, and broke no rule of safety.** A lagger at the edge of a star waited 36 s for a silent source, and probed only peers that it could not reach
([1090](bugs/1090-a-catch-up-probes-only-unreachable-peers.md)). The simulator's bound on its own checks then ended the run, 12 s before that lagger would have been current. The seed passes at `d0449176`, but a unit test shows that the cause is still there.

The three seeds that failed for 0.3.0 pass at `d0449176`, with other histories. We [traced them on 0.3.0 itself](bugs/507-seeds-that-stalled.md#the-three-seeds-of-release-030), and none broke a rule of safety.
One met the simulator's bound on work. **Two are stalls of the product, by rules that 0.4.0 still has:** a chain of four committed nothing for 68 s ([1091](bugs/1091-dropped-batches-are-not-asked-for-again.md)), and three tiny disks could not pay for a decided slot.

## After the last round of fixes

That round fixed [1091](bugs/1091-dropped-batches-are-not-asked-for-again.md), 1090, [the tiny disks' stall](bugs/1150-a-restart-spent-the-same-space-again.md) and [the order of guesses](bugs/1180-guesses-came-lane-by-lane.md), among others.
`e711449d` has its product code. `09335ee9` differs by three changes that were then taken back. [The independent check](../audit/RESULTS.md) has its own record.

| what | commit | result |
|---|---|---|
| The whole test suite, at a load of 300 | `09335ee9` | Passed, with 3,490 Rust tests |
| 1,000 seeds from 51000000000000 | `09335ee9` | None failed |
| 4,000 seeds, half from 51000000050000 and half from 51000000065000 | `e711449d` | None failed |
| 2,100 seeds of [the service](simulating-the-service.md), from 100000, 200000 and 300000 | `e711449d` | None failed |

So the release has had 23,000 fresh seeds of the 30,000 that we wanted, and only 4,000 of those on its last code. A seed takes about 2 s of processor, which makes 30,000 over half an hour of the whole machine.

**The suite passed a change that broke progress.** [The cure for a heavy writer](one-tenant.md) passed all of it, and 200 fresh seeds. Only 24 fresh worlds with `--site-caps` showed the harm. Play those before any change to routes or admission.
