# Admission by what has been decided

**The problem.** [Admission](admission.md) refused what the cluster could carry, in a burst and behind a neighbour. It also let in more work than slow stores could apply.

**The plan** was to drop the links' allowance, and admit by acknowledgements alone, as TCP does. We did not build that. A lane's decisions come later on a longer path just as on a full link,
and the first needs a larger window while the second needs a smaller one. Only the links can tell them apart, by their queues. So the allowance stays, and the decisions set the two windows that cover processors and disks.

| change | before | after |
|---|---|---|
| The window for work follows how soon it is decided, from 1 MiB up, where it was fixed at 4 | A flood of conditions held up others for 5 s on a busy host. | under 2 s |
| The window for bytes grows by the square of its ratio, and the queue may hold 14 MiB and not 8 | A leap to 50,000 appends a second had 11,312 refused. | none, and the wait is 214 ms against a bound of 216 |
| A peer that only a neighbour reaches counts with our best link to such a neighbour | Three quarters were refused beside links that crawl. | none |
| What can wait gets the spare room less our queued batches, where any queued batch shut it out | | It keeps a backlog draining under [the single rate](one-rate.md). |

**What failed.** The first is behind a switch in `99999323`.

- A limit of 40 ms on the lane's wait for appends that have queued. A light writer then waited 289 ms beside one flood, but 422 beside a hundred, and detours starved.
- For [the backlog after a cut](bugs/m11-backlog-refused.md): a half or a third of the lane for it, and a longer queue. 108 to 256 appends still went unanswered, and the p99 of fresh ones rose to 10 s.
