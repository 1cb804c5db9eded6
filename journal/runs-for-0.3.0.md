# Runs for 0.3.0

These are the last long checks of the fixes, on commit `bdf540a6` with the `sim` profile. The only later change of the code rearranges one message of the command line.
They shared one machine of 32 cores, whose load average reached 360, so **the host was not quiet**. [The independent check](independent-check-runs.md#release-030-all-worlds) has its own page.

| check | result |
|---|---|
| The testers' 212 cases | **Six failed:** 502 (18 s against 15), both of F8 (601), one of M3 (506), F7 ([612](bugs/612-a-flood-of-deletes-met-disk-full.md)), and W8, which no longer gets past its set-up. |
| Fresh seeds, from 730418600000 and 730418610000 | **Only about 17,000 of the 100,000** that we wanted, and **three failed**. They ran on `a764c7d6`, which the simulator cannot tell from that commit. |
| The testers' recorder, for 180 s with and without etcd's API | **Both runs failed.** See below. |
| The README's commands, from a fresh clone | They worked as it says. |
| Data folders and backups of earlier formats | Left to `cargo xtask test`, which opens them. |

**The seeds.** 730418613078 passed the bound on work, on a network with round trips of 30 s. 730418616698 was given up for its work, 21 s before its laggers had to be current.
730418608952 was stuck before every key had been deleted from its small disks. None broke a rule of safety, and they were traced only later ([507](bugs/507-seeds-that-stalled.md)). A seed takes a processor second or more, so 100,000 need the whole machine for over an hour.

**The recorder** made 548,000 operations under 283 faults, and found no lost or doubled write. Four of its rules failed, as they have since the fixes that outdated them, and independent readers (models) have confirmed that they are wrong.
With those rules replaced, the same records still fail:

- by the open bugs 224, 245 and 268;
- in 9 of 188 checks of a new rule, that a count leaves out a key which its node has already shown as purged ([214](bugs/README.md)). We have not settled whether the rule or the product is wrong.
