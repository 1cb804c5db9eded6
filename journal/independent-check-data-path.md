# The independent check of the rebuilt data path

A tester (a model) that wrote none of the data path read its riskiest changes, recorded what clients sent and got back while
nodes failed, and checked that record. It follows [the check of 0.4.0](independent-check-0.4.0.md), and keeps all its rules.

**It found one wrong answer, at the proxy, which is fixed. It found no loss and no leak.**

## What is newly promised

| promise | how it was checked |
|---|---|
| The earlier promises hold with the door, the core thread, the store's caches, reads beside a slot, and credit | The recorder. Only runs with 5 ms or more between replicas are meant to reach the door's thread. |
| They hold through a proxy, which shares its watches | Two proxies in the recorder, paused, killed and cut off like the followers |
| A distant client's calls survive any fate of UDP | A relay of 15 ms each way that drops 0 to 100% of the datagrams, and repeats and reorders some |
| Large values arrive whole | Random values of up to 1 MiB, on uplinks of 30 Mbit/s. Nothing counted how many were scattered. |
| A stepped rollback gives the old keys, overwrites no later write, resumes, shows only whole objects, and undoes no purge | A script: 4,000 keys from the history, the log or an archive, with a replica killed about every 2 s |
| Automatic compaction spares `--spare` and streams, and leaves no gap in a current watch | A script: etcd's puts, past reads and watches at replicas and a proxy, with kills |
| A mapped certificate has only its role's rights, and sees no entry after its revocation | A script with two authorities, at replicas and through a proxy with TLS |

## The recorder's runs

No known bug was excused. The host was overloaded, so no run says anything of speed.

| build | run | operations | faults | result |
|---|---|--:|--:|---|
| The proxy's branch | Proxies and distant clients, 40 s | 24,790 | 21 | pass |
| the same | Five replicas, large values, proxies, 45 s | 26,556 | 34 | pass |
| `b369fdd5` | Three replicas, 180 s | 113,290 | 131 | pass |
| the same | That, without etcd's writes | 117,679 | 115 | pass |
| the same | Proxies and distant clients, 120 s | 81,362 | 69 | **two gaps: 982** |
| the same | Five replicas, large values, proxies, 90 s | 72,824 | 70 | pass |
| With the fixes of 980 and 982 | Proxies and distant clients, 120 s | 69,441 | 78 | pass |
| the same | Empty, old and damaged disks, 60 s | 46,937 | 57 | pass |
| the same | TLS and rights, 20 s | 14,549 | 7 | pass |
| `d6e6a9f8` | Three replicas, 180 s | 115,980 | 127 | pass |
| the same | That, without etcd's writes | 116,999 | 134 | pass |
| the same | Five replicas, symmetric, 60 s | 30,362 | 54 | pass |
| the same | Seven replicas, 20 to 60 ms apart, 60 s | 40,771 | 73 | pass |
| the same | The rules of 0.4.0, 60 s. The checker caught all 25 planted lies. | 37,862 | 45 | pass |
| the same | Proxies and distant clients, 120 s, with 91,105 datagrams of data on shortcuts | 102,763 | 84 | pass |

## The scripts' runs

- **Rollbacks**, twice: 13 rollbacks and 118 kills. No key was wrong. The first run, on the author's branch, showed 980. The second,
  after that fix, failed once for the hole below.
- **Compaction**, on `b369fdd5`: 2,670 puts, 31 compactions proposed, and 17 kills. All 2,148 past reads and 8,013 events were right.
- **Identities**, three times. The first run had mistakes in the script, and the first two showed 981. The third passed its 46 checks.

## Finds

- [982](bugs/982-a-proxy-left-out-entries-without-a-key.md), a wrong answer: a proxy left entries out of a subscription. The tester wrote
  the fix, and nobody else has checked it.
- [980](bugs/980-a-rollback-from-the-log-ended-in-doubt.md): a rollback from the log failed across regions. With the fix, four of four succeed. By reading, a step
  whose `--seen` has left the history can still end in doubt in the same way.
- [981](bugs/981-a-foreign-certificate-was-not-revoked-by-its-file.md): a documented way to revoke a certificate was refused.
- **One of five archives got a hole of 4 s** while its replicas were killed in turn, and `rollback --archive` refused with a clear
  message. A replica has slots only back to its own start, so a quick rolling restart may explain it. The logs were not kept, and
  that cause is inferred.
- Not tried, by reading: services that have only a role are not counted when the quota's guaranteed shares are computed.

## What was read

The store's pages, caches and emptied ranges; the door's order and its checks of keys; waiters; the shortcut; scattered pieces; the
proxy's feed; identities and roles; rollbacks; and the compactor. **Reading found none of the bugs.** The tester read the rollback's
planner and missed [970](bugs/970-a-rollback-passed-over-a-purged-value.md). Admission, the site's budget and most of the core thread were not read.

## The second reading of changed tests

None was rejected.

- **The lowered retention** (`7eeaf424`) writes 10 MiB in all, but only 6 after the first segment, so the earlier 8 MiB would still trim nothing.
- **The heartbeats' tests** expect fewer heartbeats, as the new policy does. They still tell work from none.
- **The store's tests** reopen the store so that they still meet the index, and expect a read during a slot to succeed.
- **A large value's deadline** now starts with its first holder. No test remains for a value that no link takes, since that now waits.
- **The test of denied appends** names the thread `core`. That thread exists, so the test still measures something.
- The tests of the lagging replica's stream went with that code. The two policer tests are no longer expected failures.
- The tests of credit, of the limit of subscriptions and of the probes' parameters follow changed designs, or remove a race.
- The tests of the door's session, the cache of keys, the archives and the large rollbacks, and the router's recording, were judged
  from their authors' descriptions, and not line by line.

## What did not run

Nothing ran at 50,000 appends a second, or under overload. The recorder has no TLS on shortcuts, no upgrade from 0.3.0, no change of
members, no full disk and no power loss. `restore --to`, S3 and Python's library were not tried. Three of the earlier check's runs were left out: the two with
uneven retentions, and the rules of 0.4.0 on their own with etcd's writes. Large values and the scripts were not repeated on `d6e6a9f8`.
