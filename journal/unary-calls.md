# What a unary call costs

**The problem.** Our clients send many calls in one message of one stream, and the port was built for that. etcd's open an HTTP/2 stream for each call.
At first `cargo xtask versus -only "v3 client"` had serializable gets by 64 callers at 0.76 to 0.95 of etcd's rate, for the same processor time.
The profile of such a get was flat: the kernel 20%, HTTP/2 and hyper 17%, tokio 12%, our port and service 9%, the translation 4%, axum 4%, and the store 3%.

All figures are from a busy machine, in the `sim` profile. Whole rounds of the comparison varied by more than any of these changes gains. So the builds ran side by side,
each with one replica, and one Go client called them in turns of about 0.1 s, 30 times. A line compares two builds of one such run.

| change | row | server's µs for a call | calls a second |
|---|---|--:|--:|
| **Gather a connection's writes** until its protocol has no more. A response and its trailers took a system call each. | get, 1 caller | 149 to 125 | 3,040 to 3,500 |
| | get, 24 | 66 to 59 | 13,000 to 13,600 |
| **Poll a new stream once in the connection's task**, and spawn it only if it waits | get, 24 | 52 to 37 | 12,400 to 16,100 |
| | get, 1 | 115 to 136 | 3,380 to 3,510 |
| | put, 330 | 70 to 74 | 15,600 to 14,100 |
| **Drop the wake-ups that this causes** | get, 1 | 136 to 115 | 3,510 to 3,850 |
| **A plain table in place of axum's router**, with smaller futures for puts. This trial also left out the `date` header, which was not kept. | put, 330 | 79 to 72 | 14,500 to 15,500 |

etcd took 200 to 280 µs, about 100 µs and about 130 µs in those three rows.

Polling in place first made a lone get dearer. The handler's answer wakes the connection's task, which is the one that is running. Tokio treats that as a yield and wakes an idle thread for it,
so a call took 3.0 context switches where it had taken 1.7. It gains a put nothing, since that always waits, and two runs disagree on whether it costs one anything.

**Counting.** Every range with a limit also counts all its keys, and Kubernetes lists in pages of 500. The count built an entry for each key. Now it only walks the index,
which took a page out of 10,000 keys from 8.3 to 9.7 ms of the servers' time down to 6.7 to 7.3. etcd took 6.5 to 8.6.

## What is still slower than etcd

- **A lone keep-alive** took a commit, and had a twentieth of etcd's rate. It now [takes a linearizable read](granted-leases.md#keep-alives-that-need-no-commit).
- **A lone write** had 0.6 of etcd's rate with the data in memory, and 0.7 to 0.9 on a disk. Our own client gets nearly the same, and [a trace](a-lone-put.md) shows why.
