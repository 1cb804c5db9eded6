# The worlds of successors, archives, mirrors and proxies

## The problem

An earlier tester (a model) played 17 random losses of a majority with a script of its own. One ended with a key at an older value, and its data had been deleted. That could have been a write which
had timed out and landed late, which is legal. It could also have been a loss. Archives, mirrors and proxies had no world of [the check](../audit/README.md) either.

## How a successor is judged

A successor may lack acknowledged writes, so "nothing is lost" cannot be the rule. And it has two logs, where the check's model has one.

| option | verdict |
|---|---|
| Renumber the two logs into one, as for a move | Rejected. Half of the rules would need an exception for lost and guessed entries, and each would weaken them in every world. |
| Compare with the survivors' WALs | Rejected. The check would have to read the product's formats. |
| **A record and six rules of its own, and faults that show from outside what a survivor must have** | Chosen |

- **What is owed.** For a while, the links leave one survivor in every majority. A write that began and was acknowledged in that time is on its disk, and must be in the successor.
- **Where a write is.** Each also puts a key of its own, so a listing gives its position even after `--partial`.
- **Late, or wrong.** Each of 28 writers overwrites one key, and begins a write only when the last is acknowledged or given up. If the successor has an older write after a newer, acknowledged one, the record
  says which it was. One that had no outcome when the newer began is *late*, and is only counted. One that had been acknowledged is a breach.
- **A failed run keeps** the old disks, the backup and the words of `restore`. [1181](bugs/1181-a-partial-successor-reads-from-before-its-gap.md) was repeated from those.

## What they found

**The first run found [1180](bugs/1180-guesses-came-lane-by-lane.md):** an older acknowledged write replaced a newer one, although the survivor held both. It took more than one fix.

| build | runs | broke the order of one client's writes | of different clients' | other |
|---|--:|--:|--:|---|
| `86b7a30c` | 11 | 3 | No rule yet | One met 1181. |
| The first fix, `a2b6ce49` | 29 | 1 | 2, with that one | |
| The second, `36a1bfc7` | 49 | 0 | 2 | |
| The third, in `09335ee9` | 45 | 0 | 2, by 5 writes and by 1 | |

Most runs used the seeds from 1 up, on crowded cores. Thirteen had seven replicas, and the others three or five. In none was an owed write missing, a write there twice, or a guess not listed.

The rule across clients was added after the first fix, because the manual then promised that order for writes that were not retried. Reading the second fix's diff showed us no fault, and only the runs did.
**That rule is now only a count.** With the third fix the manual gave up the promise, since no survivor can know that order for certain. So the check was eased after it had failed, at the word of the fix's author,
and the last row would still break it. Those two runs were not traced.

## The one in 17

**Late writes are common.** In 20 of the 49 runs with the second fix, a write that had timed out landed over a newer, acknowledged value: 80 such writes in all. That needs no succession, and the manual allows it.

The earlier run's printed result is still there. The key belonged to a writer on etcd's API, which has no request ID and gave up after 8 s, and it ended at that writer's 196th value of 285. The script could pause
the survivor for over 9 s with writes waiting at it. So it fits a late write. But it also fits 1180, which was unknown then, and without the data **we cannot say which it was.**

## The other worlds

| world | what it adds to the usual rules |
|---|---|
| `archives` | Two jobs share an archive under faults. It is restored to five positions, each of which is read back against the log. |
| `mirrors-and-proxies` | A proxy stands at a follower's site, so every usual client and rule meets it. A mirror's `--exec` copies each version, which must be the keys as of the end of one request. |

Both passed their first runs. [The final check](independent-check-final-0.4.0.md) has the later ones.

## What is left

- The successors have no TLS, no locks and no returning old cluster. Subscribers that saw lost entries are not checked. [Earlier scripts](independent-check-mirrors-and-succession.md) tried those once.
- No world runs etcd's locks under faults.
