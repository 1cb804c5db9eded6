# Mirrors, and several prefixes in one order

**The problem.** A tester (a model) wrote an edge agent on a subscription. It took 57 delicate lines for the staging of snapshots, the
position, the session and `TRIMMED`, and still hung after a restore. A subscription had one prefix, so routes and certificates had no common order
unless the agent could read the whole log.

Losers below failed on paper, unless they have figures.

## Several prefixes

| on the wire | verdict |
|---|---|
| The followers' `prefixes` | It means "I am a follower": no marks, no freshness, and a proxy refuses it. |
| A new field of `SubscribeRequest` | A node of 0.3.0 would ignore it, and send the whole log. Three libraries would need a filter for that. |
| **A fourth kind of `Keys`** | Chosen. An old node sees keys of no kind, and refuses. The proxy and the libraries' `watch` already pass `Keys` along unread. |

The tail wakes a subscriber by its prefix. Waiting under the prefixes' common beginning, which is mostly empty, would wake every mirror for every
page: 250 times a second on a busy log. So a subscriber waits under each prefix, and those share one sender. Pages wake in order, so the first
to use it tells how far nothing was wanted.

## The libraries

- **The user calls `next`.** With a task in the background, the changes would need a queue or a bound, and errors a second way out. Pulling has
  neither, and is how subscriptions and consumers work. A user who stops pulling sees the staleness grow.
- **A snapshot is given as differences** from the old copy. So users handle one kind of event.
- **The file is written before the memory,** so an error changes nothing. It is a snapshot plus a log of events, in the API's own messages, and is
  rewritten when it has doubled. Rewriting it for each change would cost seconds at a million keys. SQLite would have been three new dependencies.
- **Staleness.** A replica only said "lag 0", which means 5 s. It now sends the age of its last barrier with its head, as a follower did. On a busy
  log the copy may never be at the latest head, so it also keeps the oldest claim that it has yet to reach.
- **Restores.** After `WrongCluster` the mirror does what the manual tells users to do: a new session and a snapshot. The danger is an empty cluster at
  the same addresses, which would delete every route at every site. A restore goes on from the time in microseconds, and a new cluster from 0.
  So one rule does: the position never falls. It also keeps a mirror from going back to the old cluster. (That rule [was not enough](mirrors-and-restores.md).)

## The folder

| design | cost of one change | verdict |
|---|---|---|
| Rename each file into place | One file | No atomic switch |
| A new tree of hard links for each version, as Kubernetes's volumes have | All keys: 10 s at a million, measured as the time to link the second tree | |
| **Two trees that take turns** | Twice the changed keys: 0 to 4 ms, at a thousand keys and at a million | Chosen |

The price is that the previous tree changes under a reader who is still in it. So it stays for `--interval`, and then loses its name before it is touched. A
path then gives one version or fails, as with Kubernetes. Only a reader that keeps the folder open can see two.

Keys are mapped, never refused, since one writer's odd key must not stop the others' at 240 sites. The mapping is injective, and depends only on the set of keys.

## Measured

Values of 100 bytes, a lone replica on loopback, and the `sim` build. The host was overloaded, with a load of 70 to 440 on 32 cores, so these
are seconds of processor time, and upper bounds even so.

| until the copy is whole | 1,000 keys | 1,000,000 keys | the same after a restart |
|---|--:|--:|--:|
| Go | 0.03 | 12.6, and 820 MiB | 4.7 |
| Python | 0.04 | 12.7, and 380 MiB | 4.0 |
| `quorumline mirror` with both trees, the million on tmpfs | 0.2 | 25.3, and 550 MiB | 45.6, then 15.8 |

The worst was the command's restart. It built both trees afresh and deleted the old ones, and showed no change for 50 s. It now links the
old spare tree to the shown one by comparing inodes, and reads each file to find what differs. That also mends files that somebody has changed. A digest
in the tree's name would have saved the reading, but only for a copy that had not moved since the last switch, which on a busy prefix is never.

Half of Go's time is its collector, which misses the cache on every one of two million small objects.

**A race in its test.** `a_folder_shows_whole_requests_through_kills_and_no_key_leaves_it` once found two files of one version different, at a load of 300. The test
killed the mirror just after its last switch, and then changed one of those files by hand, while the mirror's command could still be starting to compare them. It now waits for
that command first. The failure was not reproduced, so this cause is an inference.

## What is left

- A command outlives a mirror that is killed, and its tree can then disappear under it.
- A change waits while the second tree is first linked: 9 s of processor time at a million keys. Both trees are built on one thread.
- No mirror reports its position to the cluster, so `quorumline wait` sees only followers.
