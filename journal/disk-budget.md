# The disk budget

**The problem.** [The first guard](quotas.md#the-disks) refused appends that store a value while a majority of the disks was low, and let a list of
other things through. Each item of that list writes too. On `01876f8`, with three replicas on tmpfs of 100 MB, none of the eight tests that we first
wrote for `crates/quorumline/tests/full_disks` passed:

| the test | what happened |
|---|---|
| Fill with keys of 1,000 bytes and delete them; delete absent keys; write values under `.rights/` | Two or three replicas exited for lack of space. We stopped these three tests while their clients waited. |
| A certificate without rights; a replica that slept while its peers filled up; one disk a tenth of the others | Failed |
| An open listing and a stalled backup; another program's files | Failed |

The guard lived in `server`, so no seed had ever met a full disk, other than as an error that stops a replica.

## Options

All but the last were weighed on paper.

| option | why not |
|---|---|
| A longer list, and a larger reserve | A delete costs as much as its key, for ever, and the index may need a copy of itself. No fixed reserve covers that. |
| Refuse when applying, by a figure in the log | The refused bytes still pass through every WAL. And the figure cannot know of other programs, or of disks that differ. |
| A ballast file, deleted when a write fails | It buys one start. The flood that filled the disk fills the ballast's space too. |
| Each replica only guards its own writes | Nobody exits, but a majority can then hold decided slots that it cannot apply, with the deletes behind them. |
| **Each replica guards its own writes, and admits appends on credit from a majority** | Chosen. |

## The invariant

What bounds each consumer of space:

| consumer | pays | when it cannot |
|---|---|---|
| A checkpoint | when the slot is applied, by an upper bound | The slot waits. |
| The WAL | for each group of records; batches stop at a mark well before that | Batches are dropped, as by a lossy link. |
| Upkeep | for each write, from a workspace that is kept for its largest job | It removes its drafts and tries the next job. |
| A catch-up, a backfill | for each write | It gives its space back, and is tried again. |
| A start | nothing, since recovery writes only in place | |

So no replica overfills its disk, whatever its peers say. Progress needs three more things:

1. **Whatever a delete takes, upkeep can give back.** On a low disk the log is trimmed below its retention, the index is merged whole, and listings no longer hold the horizon.
2. **Upkeep always fits.** The room excludes the largest segment or the whole index. Segments are cut at half a unit, and a lease's deletes are paid when its keys are written.
3. **What stores a value stops 15 units above what does not,** and all lanes together can overshoot by only a part of that. A report of room names the slot that it has
   paid for, and gives credit for four units beyond it. So its age does not matter, and it needs no clock to be safe.

The kind of an append is now only a priority. Nothing is exempt.

## What the seeds found

A tenth of the seeds now have disks of 0.5 to 2 MiB, and tenants that send every operation in every amount. A write past the end of a disk
is a panic, and none came from the shipped code. Progress was another matter. The eight tests on real processes passed almost at once, and 13 of 375 seeds got stuck. These are the causes, of those and of the sweeps before and after:

| what was stuck | the cure |
|---|---|
| A batch too large for the room waited for ever. | It gets `DISK_FULL`, unless upkeep is sure to make that much room. |
| A replica submitted its lane again after a catch-up, on no credit, and the one slot was too large for a majority. | A command keeps its credit until its outcome is known. |
| Three replicas each left a slot to the other two. | A slot that is still there after 4 s is taken down to the lowest mark. |
| A replica that was behind gave credit without paying, and the one that kept up was overrun as well. | It gives credit only from the slot that a majority has stored. |
| A replica with a large disk restarted, took the others for as large, and filled its lane. | No credit until a majority has reported. |
| The WAL of an empty or stalled store left no room for the copy that would have freed it. | An empty store's WAL stops at an eighth of the disk, and a copy may count on the WAL that it frees. |
| A source's old deletes, or its tail of the log, did not fit a smaller disk. | A short disk leaves out deletes of keys that it does not hold, and trims the tail as it arrives. |
| A peer's batch overshot the mark and left no room for the record that frees the WAL. | A batch is taken only if all of it fits. |

With all but the last of these, 997 of a thousand fresh seeds passed. One of the three was that last case. The other two are [the documented limits](../docs/operations.md#limits-of-full-disks), which the
seeds now allow for.

**Wrong guesses.** For the replica that is behind, we first had it report half of its room, and preferred the reports of stores that keep up. That needed a timeout for a
store that never would, and still left two small disks stuck. Counting from the majority's slot replaced all three rules. We also renewed a report only while its replica heard a
majority. In a chain of four nobody does, which we saw by reading; since then every seed runs on credit.

On disks of 4.4 GB, filling with keys of 1,000 bytes and deleting them all took under six minutes on a busy machine. In two earlier runs the test failed. In the one that we traced, one replica
had fallen behind and was still copying after two minutes. We put that down to its searching its unmerged index for each delete, which it now does only if that index fits the cache.

## What it costs

In the player, on the reference network, one run each. The p99 is in milliseconds, and the numbers of appends that were answered differ by less than ten.

| | no limit | disks of 3.8 GB | 400 MB |
|---|--:|--:|--:|
| 5,000 appends a second, with a second at 20,000 | 278 | 275 | 278 |
| One replica returns, and then three die | 276 | 275 | 275 |
| Two seconds at 50,000 | 275 | 274 | not taken |

The player's disks have no limit unless a test gives them one, and replicas without any limit send no reports. With reports,
`large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed` had a slowest append of 237 to 240 ms in ten of eleven variants, and 348 ms in the other.
Without them it is 235 ms, which is exactly its limit. The variants differed only in when the first report was sent, or how often, so we take that for chance and not for a cost.

The price that we chose to pay is history. The first guard would not trim for a low disk, so that no other program could destroy the log. That is what kept `DISK_FULL` in
force after the data was gone. Now a low disk keeps only one unit of log for certain, and trims only while that frees something.

Fresh seeds later found waits that never ended. [That entry](waits-for-room.md) has them, and what a replica does when the file system refuses a write.
