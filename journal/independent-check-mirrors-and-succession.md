# The independent check of mirrors and succession

A tester (a model) that wrote none of the product tried what is new from the manual, recorded what clients sent and got back while
nodes failed, and checked that record. It follows [the check of the data path](independent-check-data-path.md).

**It found one wrong answer, in `wait`, which is fixed. It found no loss and no leak. At 49,932 appends a second under faults, every answer was right.**

## The promises, and how each was checked

| promise | how |
|---|---|
| The earlier ones: one order, no loss, fresh reads, sessions, request IDs, transactions, history, leases, locks, subscriptions, followers and etcd's API | The recorder, unchanged |
| A mirror has the keys as of its position, and whole requests. Its changes add up to its copy. It never goes back, even when killed. Its staleness is an upper bound. | The recorder with more clients: three mirrors in Go, one in Python, and two of the command with `--exec`. The processes were paused and killed, and the log was trimmed past them. |
| A reader that resolves `current` once sees one version, no older than `status.json` | The same |
| A subscription of several prefixes has one order, no gap, true snapshots and whole requests | The same, at every node, with overlapping prefixes |
| When `wait` succeeds, each follower has the position | The same, by a stale read at each. A script with two hosts. |
| `--serve-stale` gives only plain ranges of its prefixes without leases, within its time, and never goes back | The same, with a fourth follower that was cut off for 7 to 14 s and killed. A script of 22 requests at the edges of that rule. |
| Compressed feeds arrive whole | The same, with 6 ms each way between each follower and its sources |
| Every key is one file inside the folder. A purged value leaves it. A damaged file gives no false state. | Scripts: 662 puts of odd keys with kills, and 60 cut or flipped files |
| Several prefixes need the right to each, and losing one ends the call | A script with TLS, at a replica, a follower and a proxy |
| A successor has all that a survivor or the archive had, and each append once. Clients carry on. No lock has two holders. Nobody goes back. Subscribers that saw lost entries are told. Followers and mirrors end equal to it. | A recorder of its own: 30 writers, 6 readers, 6 contenders for a lock, 3 mirrors and 3 subscriptions, direct and through two tiers of followers |
| `restore --succeed` refuses a live majority and another cluster's data, and then stops nobody. Removed rights and purges hold. | A script with TLS, a proxy, etcd's watches, and mirrors and a follower that were down meanwhile |
| No loss and no wrong answer at 50,000 appends a second | [A bulk check](#the-bulk-check) |

## The runs

No known bug was excused. The host was overloaded for most runs, so they say nothing of speed. *Early* is an author's build from just before succession landed, and *middle* one from just
before the fix of 983 landed. Their exact commits are not known. `f74faf78` is the final code, in the `sim` profile. The other named commits were built with every assertion.

### The recorder

| build | run | operations | faults | result |
|---|---|--:|--:|---|
| Early | Unchanged | | | no verdict: the host lacked `nft` |
| `38e290ff` | Unchanged, 120 s. It caught all 20 planted lies. | 112,651 | 86 | pass |
| the same | That, without etcd's writes | 99,565 | 82 | pass |
| `f8836df9` | Unchanged, 120 s | 141,205 | 102 | pass |
| the same | That, without etcd's writes | | | no verdict: the tester deleted its folder while it ran |
| the same | That again | 151,349 | 102 | pass |
| `f74faf78` | Unchanged, 120 s | 191,835 | 94 | pass |
| the same | That, without etcd's writes | 147,698 | 111 | pass |
| Early | With the new clients, 75 s, and no faults of disks | 70,403 | 52 | pass |
| Middle | With them, five replicas, 100 s | | | **no verdict: 984** |
| the same | That again. A mirror that cannot be opened is now noted and tried again, and none was. | 91,924 | 108 | pass |
| `7ec435ae` | With them, and distant followers, 90 s | 100,517 | 82 | pass |
| `f8836df9` | That, with values of 30 KB and a retention of 100 MB | 118,275 | 65 | **fail**: no node was read back within 40 s |
| `f74faf78` | With the new clients and distant followers, at the usual sizes, 90 s | 97,751 | 78 | pass |

In the run that failed, every answer was right, and the reads were still advancing. Six readers and seven nodes shared two cores, with up to 220 MB each to read. That this was
the cause is inferred, and the run was not repeated. It was meant to reach [931](bugs/931-packed-feed-lost-its-stops.md), which `7ec435ae` and `f8836df9` had, and **neither of their runs with distant followers found it**.
The runs with the new clients had no purges.

### Successions

Each had 16,000 to 40,000 appends. *Lost* counts acknowledged appends that neither a survivor nor the archive had confirmed, and that the successor lacks. The manual allows those.

| build | what happened | lost | result |
|---|---|--:|---|
| Early | Two runs that did not start, for lack of `nft`, and one whose empty follower rightly waited for most of its sources | | no verdict |
| the same | Two of three replicas die | 0 | pass |
| the same | The survivor lags by 2.5 s. The old replicas return while the successor is paused. | 846 | pass |
| the same | No survivor, and followers fail throughout | 262 | pass |
| the same | A second successor is founded while the first runs | 1,270 | pass, and 986 |
| the same | The successor is succeeded in turn, and followers fail | 489 | **fail**, see below |
| the same | Three of five die, there is no archive, and a survivor restarts | 0 | pass |
| the same | The old majority returns and runs for 12 s, with the successor and all followers paused | 0 | pass |
| the same | The archive is ahead of the survivor, and followers are killed | 450 | pass |
| the same | The successor is succeeded in turn, under the new rule | 334 | pass |
| `7ec435ae` | The survivor lags, the old replicas return, and followers fail | 671 | pass |
| `f8836df9` | The successor is succeeded in turn, and followers fail | 563 | pass |

**The failure was the check's.** A follower was killed within a second of crossing the jump, and came back at the position that it had before. A stale read without a session then went back, which no
document forbids. The rule had allowed a crash to cost only a few positions. Two rules replaced it: a read with a session never goes back, and one without does only across a restart. Nobody else has read that change.

### Scripts

| build | script | result |
|---|---|---|
| Early | Odd keys, purges and rights | Two runs failed for the script's mistakes: it did not wait for the replica, and gave an empty prefix. The third passed. |
| the same | Stale ranges | Pass. A call for an election's leader was answered from the stale copy, which the manual now says. |
| the same | Damaged files of a mirror, a plain restore, and a fresh cluster | Pass |
| Early, and `7ec435ae` | A succession with TLS | **One check failed both times: 985.** So no lock was taken anew through a proxy. The other 40 passed. |
| Early | `wait` with two hosts | **Fail: 983** |
| `f8836df9` | The same | Pass |

## The bulk check

It is a Go program that shares only `proto/` with the product. Seven replicas are 20 to 60 ms apart each way, through relays, with their data in memory and 2 GB of retention. An open loop sends
values of 256 bytes to 4 KB to two million skewed keys, under 400 identities. It sends 1% twice, retries the rest after 2 s, and adds one read for 20 appends. There are ten faults in 80 s, up to three
at once: kills, a reboot, pauses, cuts, a delay of 1 s, SIGTERM and an empty disk. Then all seven are killed, with appends still open.

Each value is made from its request's number. Two subscribers collect the log, and each replica's retained log and keys are read back. Every entry is compared byte for byte, every acknowledgement with its
position and with the order in time, and every read with the log. In each run, planted lies made all seven rules on the record object.

| build | offered a second | acknowledged a second | result |
|---|--:|--:|---|
| Early | 3,000, for 40 s | 2,989 | pass |
| Middle | 15,000, for 24 s | 10,401 | **fail**: the reader took `TRIMMED` for an error when a replica trimmed its oldest entries under it |
| the same | The same, with the relays in processes of their own | 14,894 | pass |
| `7ec435ae` | 50,000 | **22,821** | No wrong answer in 2.8 million entries. 1.2 million appends got no outcome. |
| the same | 50,000 | **14,393** | No wrong answer in 2.0 million entries. 2.0 million got no outcome. |
| `f74faf78`, after CI had ended | 50,000 | **49,932** | **pass** |

An author started the last run with the tester's program, and the tester read its output. All 4,000,000 appends were acknowledged, and each is in the log once, at its position. No second had fewer than 44,000.
It checked 184,716 reads, 21 million entries and 4.3 million listed keys. Appends took 116 ms at the median, 1.1 s at the 99th percentile and 4.2 s at most, with this check's slow retries in place of a library's.

After the failure, the reader starts again from the oldest entry, and the rule on the retention has less slack. Nobody else has read that change.

In the two runs that fell short, simulations and compilers held half to three quarters of the 32 cores. Appends waited for up to a minute, the excess got `BUSY`, and a million in each run then got `ID_TOO_OLD`. They are
tests of overload, and not of the rate.

## Finds

- [983](bugs/983-wait-counted-two-followers-as-one.md), a wrong answer: `wait` succeeded while a follower lacked the position. Load did not find it. Reading how followers are told apart did.
- [984](bugs/984-a-closed-mirror-stayed-locked.md), [985](bugs/985-a-proxy-turned-commands-away-after-a-succession.md) and [986](bugs/986-appends-failed-between-two-successors.md) are needless errors.

The tester also read the [sealed packets](sealed-packets.md): their keys, nonces, window against replays, names and the moment at which they begin. It has no objection. It sent no forged packet.

## What was not checked

- Compression with several services' values in one response, and what its sizes show. Compressed copies and archives were only used, by the runs with empty disks and by successions.
- Succession with `--to`, from a single file or from S3, with etcd's locks or consumers, or with a log that is trimmed. That no lock has two holders was checked with one TTL.
- The Rust library's mirror, except through the command. A mirror after a loss of power, or at a clone. `--serve-stale` after a reboot.
- Followers' configuration files, `top` and the log of slow requests.
- As before: an upgrade from 0.3.0, changes of members, full disks, losses of power, and TLS or proxies under the recorder's load. The worlds of `audit/` were not played.

## What is left

The new programs were thrown together, and are not in the tree. The bulk check belongs in `audit/`, with cores of its own: its draft is `audit/bulk` in the commit `5e37e98e`.
A second reader accepted the two rules that were replaced, by their descriptions: only a session promises not to go back, and `TRIMMED` is the documented answer to a reader that trimming has passed.
A far follower behind a follower of prefixes, with a backlog of many megabytes, needs a world, since the recorder's small retention turns such a backlog into a snapshot.
