# The checker follows positions instead of searching

**The problem.** The longest scenario makes 6 million appends, and a general linearizability checker searches among
orders, which is exponential in the requests that overlap: here about a thousand at any moment.

**What we did.** Every answer names a position, so the system has already claimed an order. The checker assembles all
answers into one log, traces each entry to its request, and then each promise is a look-up against that log or against
"the highest position that anyone had been told by then". On a made-up history of 6 million appends, 3 million reads and
seven subscribers (3.8 GB), reading took 22 s and checking and measuring 58 s: one run, on a busy machine. Porcupine,
which does search, is kept as a second opinion on short runs, in a program that shares no code with ours.

Porcupine's first model only asked that a key's positions grow. It passed a made-up history in under a second, and on
the first real one (12 s at 150 appends a second) it had not finished after five minutes: an outage leaves many
requests for one key overlapping, and it tried their subsets. The model now refuses a write while anything about a lower
position of that key is outstanding, which rules out no order that could have been completed.

**Choices that could have gone the other way.**

- *Entries are matched by count, not assumed unique.* Scenarios may use values of one byte, and 53-bit digests of
  6 million entries collide in about one run in 500. So an entry that nobody was told of claims one request with that
  digest and an open outcome, and is a repeat only if none is left.
- *Trimming must be justified.* Otherwise a replica could hide any loss by saying that its log starts later. Each
  read-back must hold the retention, and the keyed state is checked against the whole history.
- *Progress.* The first rule was that any append left unanswered with a majority in reach breaks it. But the promise has
  no time limit, and an open loop past capacity must leave some unanswered. The weakest rule, that some append of that
  site got through, would miss one request stuck for ever. So the strict rule holds unless the history shows overload.
  The price: a bug that both stalls a site for over 5 s and strands a request shows in `unanswered`, not as a breach.
- *The floor takes each link and replica at its worst over the next second,* rather than the worst floor of any one
  instant. The two differ only where one fault ends and another begins within a second; there ours can be higher.

**What the first real history showed.** etcd on `weather` at a tenth of the load kept every promise that it makes, and
had 6,919 breaches of "at most once" and 511 of "sessions", which it does not promise: evidence that those checks fire
on a real system. The member that lost power never came back, because it had not synced the certificates that it
generates for itself, a minute earlier. A real kernel would have written them back by then, so that was the lab's
unfairness: it now syncs every disk once the cluster is up.

**The figures have a plain twin too.** A throwaway script recomputed a real `weather` run (120,000 appends) by trying every
majority for every floor. Its p50, p99, p99 and worst stretch, and longest gap equalled the report's.

**The progress rule was too kind.** It first excused an unanswered append whenever a quarter of its site's appends were slow,
or links lost a tenth of their packets. The independent check pointed out that a stall would then excuse itself. Now the system
must also have refused some of them, and loss excuses nothing.

**A false loss.** The full `long-cut` ended in `BROKEN: NothingLost`, 1.4 MB short of the 2 GB that it must retain. The store counts whole frames, and since quotas came, the frame of
an entry with a key and a value has four bytes for its payer. The checker did not know. That log has about 1.9 million entries, so the checker was 7.6 MB short, which
shows whenever less than that is left over of the oldest segment's 32 MiB. With entries of 34 bytes and 1,048,576 bytes to retain, a real run failed the same way:
the checker counted 1,003,440 bytes, and the frames came to 1,137,724. The count is now exact to the byte, for leases too, which it had overestimated. `scenarios/ci/trimming.toml`
keeps it in step with the store.

The full `long-cut` then kept every promise, at `f48be3e`: 5,712,223 appends, none unanswered, and no breach in 14,072,863 checks of `NothingLost`. The replica returned 4,512,761 entries
behind, was current after 15.4 s and whole after 64 s. Memory peaked at 648 MiB. The machine's load average reached 70 on 32 cores, so its p99 of 525 ms says little.
