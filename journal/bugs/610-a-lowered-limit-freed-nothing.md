# 610: Lowering a stream's limit freed nothing

**Found by** an independent tester (a model), who tried the fix of [608](608-a-stream-that-filled-the-disks-could-not-shrink.md) on three real replicas.

**How it showed.** A stream with a limit of 5 GB had filled disks of 256 MB with values of 1 MB. Its limit was lowered to 1 MB.
It kept all 125 MB, and appends still got `DISK_FULL`.

**Cause.** Only whole pages are dropped, and a page was closed at 256 entries or a 32nd of the limit of its time.

| option | why or why not |
|---|---|
| Split a page when the limit falls | A page has neither the sizes nor the revisions of its entries, so this needs a new format. Rejected on paper. |
| Drop a page that is larger than the new limit | It drops entries within that limit. Rejected on paper. |
| **Also close a page at 4 MiB, from cluster version 3 on** | Chosen. The rule for dropping is the same, so the simulator's model of streams needs no change. |

**Cost.** A stream with a limit over 128 MiB and entries over 16 KiB has more pages, but fewer than one of small entries has.

**What is left.** Pages from cluster version 2 keep their size. A page also outlasts a lowered `age` until its newest entry is that old,
and no fixed bound suits ages from a second to years. Ending the stream frees it all. At `6c852e8b`, that brought writes back in the
tester's case, and the stream could then be set again.

**Test.** `a_lowered_limit_frees_all_but_a_few_megabytes_from_version_3_on` keeps 124 entries by the old rule, and 4 by the new.
`a_lowered_age_drops_the_older_entries_at_once` is an expected failure.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
