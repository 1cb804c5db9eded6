# Quotas, and stopping before the disks are full

**The problem.** One service put values of 1 MiB until three disks of 400 MB were full. Every replica exited, and none could start, so
the keys could not even be deleted. Likewise, 51 requests took all 50,000 leased keys, and the admin of one prefix could fill the table of services.

## Counting live bytes

A quota decides outcomes, so every replica must count exactly alike, and from the log alone. An overwrite must refund the old value's
size to its writer, and [the store](store-layout.md) had been built so that applying never looks up what it overwrites.

| option | verdict |
|---|---|
| Quotas on key prefixes | It needs no owner for each key. But rights overlap, and a new quota would have to scan its prefix while applying waits. Not built. |
| Count every write, and correct the count now and then through the log | Applying would cost nothing more. But a delete would free the quota only later, and a service near its limit would be refused overwrites that add nothing. Not built. |
| **Store the writer and size with each entry, and look up the old one** | Exact at every position. Chosen. |
| The same, with a cache of the 131,072 keys last written | Built, measured and dropped. |

The writer is a 4-byte number in the entry, so it travels through catch-ups and backups, and the index repeats it with the size, so the
lookup reads no value. Judging looks nothing up unless the append would pass a limit without its refunds.

Processor time of the applying thread for each append of 1 KB, building the command included, from `crates/disk/store/examples/measure.rs`
at 50,000 a second. The three builds ran side by side, without link-time optimisation, on a machine with a load average near 100, so only the differences mean much.

| | before | with the lookup | with the cache too |
|---|---|---|---|
| 100,000 skewed keys, 800,000 appends; three runs | 5.8, 6.3, 6.7 µs | 9.2, 10.3, 10.8 µs | 8.4, 8.9, 9.1 µs |
| 1,000,000 even keys, 1,300,000 appends; one run | 7.3 µs | 17.5 µs | 19.3 µs |

So exact counting costs 4 to 10 µs a write: 2 to 5% of a core at the peak of 5,000 a second. We guessed that the cache would win most
of that back for skewed keys. It won a third, lost on even keys, and took 10 MB.

**Upgrades.** After a restart a replica applies again the slots since its last checkpoint, which others applied with the old release. Had quotas
judged those commands, an acknowledged append could have been refused, or charged on one replica only. So commands have a new version,
and those of the first are judged by the old rules and charged to nobody.

**The index kept deleted keys.** The larger index items made `disk_use_follows_the_live_state_up_and_down` fail: with every key deleted, 17 KB of
the 23 KB left were index. Runs were merged only when newer ones had grown, which deletes alone do not bring about. The index is now also
merged when it is more than twice the size of all entries.

## The disks

No default quota suits both a disk of 400 MB and 8 GB of live state, and quotas do not see the log, garbage or other programs. So free space has its own guard.

| option | verdict |
|---|---|
| Each replica refuses when its own disk is low | Appends through a replica with room would still fill the others. |
| Any low disk stops all growth, as etcd's alarm does | One replica could then stop the writes of six, and a dead one could never withdraw its alarm. |
| Refuse when applying | The refused values would still pass through every WAL. |
| **Report through the log; refuse at the client port when the majority needs a low disk** | Chosen. Who is live is a local opinion, which the port may use and applying may not. |

A refusal at the port speaks for one attempt only, like [a denial](denied-requests.md), and the clients treat the two alike.

Refusing is not enough, because deletes must free something. With the default retention of 2 GB, the log on a disk of 400 MB is never trimmed, so
every deleted value stays. Trimming harder while the disk is low would let any program that fills the disk destroy the log's history. Instead the
retention is capped once, at start, by the size of the file system. While a disk is low, its segments are rewritten for any garbage and not only at 40%,
and its repeated reports keep the WAL turning over.

With three replicas on tmpfs of 400 MB, all settings at their defaults, and 32 puts of 1 MiB at a time, `0c7d923` lost all three. Now 165 values are
written and the rest get `DISK_FULL`. About a minute after they are deleted, each store is under 110 MB, and appends are taken again (one run).

**Not built:** a ballast file, for a replica to delete when it must start on a disk that is completely full. That still takes an operator.

**A backfill filled a low disk.** On a loaded machine, one replica of the test with small disks fell behind the flood, copied the state, and then began to fetch the old log, although
its disk was low by then. It ran out of space and exited. A backfill now waits while the disk is low. The copy of the state does not wait, and could still fill a disk that also holds a long WAL.
