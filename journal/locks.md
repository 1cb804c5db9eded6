# Telling a holder that it has lost its lock

**The problem.** `keep` renewed a lease "through any outage", and returned only when the cluster said that the lease was gone. A holder
that is cut off never hears that. With its connection frozen, a holder of a 3 s lease said nothing for 58 s while another process led.
Our comments claimed that no clock can tell a holder that it still holds a lease, and left everything to the fence. But the fence
covers only writes to the log, and most leaders act elsewhere.

## What to count from

The replicas needed no change. Each starts a lease's timer when it first sees a renewal applied, and never counts more time than has
passed, so a lease lasts at least its time to live (TTL) from the moment that the request was applied. The holder does not know that
moment, only that it lies between the first sending and the answer.

| the holder counts from | result |
|---|---|
| Nothing: it waits to be told | The bug. With the deadline moved out to 4 × TTL, two clients led together for 14.7 to 14.8 s on a 5 s lease. |
| The answer | Passes the test with a frozen connection, in all three clients, and is wrong: an answer can be late. It fails the three tests that delay answers. In one, the caller is handed a lock whose lease has already run out. |
| The sending of the copy that was answered | Not built. A retry under the same request ID repeats the first outcome and renews nothing. |
| **The first sending of the request** | Safe whichever copy was applied. |

So the test that reproduces the bug cannot tell a right fix from the obvious wrong one.

**The margin** is a tenth of the TTL. That is a judgement, not a measurement. It allows a replica's clock to run 11% faster than the holder's, and with
good clocks it is the holder's time to stop. A fixed margin would be too much for a lease of a second or too little for one of a day.
In five runs on a busy machine, with a 3 s lease and the connection frozen as soon as it was acquired, the holder exited after 2.70 s each time.
Its rival had the lock after 3.05 to 3.23 s.

**The price.** A holder now stops during any outage longer than 0.9 × TTL, and may during one longer than 0.56 × TTL, although the cluster keeps its
lease for it. It cannot tell that outage from being cut off alone.

## A lock, and not a better `keep`

`keep(token, ttl)` could not be mended, because a token does not say when its request was sent. We removed it. A lock takes the lease itself, and so
it also handles what our own example got wrong or left out. It retries an acquire under the same ID, where a new ID would wait for the caller's own lease. It waits
on a snapshot, where the example's subscription failed once the holder's entry was trimmed. And it ignores longer keys that share the prefix.

A lock that is lost by its deadline is not released in the background. That could hand it to a rival at once, and take away the holder's time to stop.

Waiters all wake when the key is deleted, and one wins. A queue of keys, one for each waiter, would be fair and wake only one, but each waiter would
need a lease, and locks would not exclude holders who use the plain API. We did not build that.

## Running a command

| who kills the command | what it misses |
|---|---|
| The process that holds the lock | That process can be killed, or stopped with Ctrl-Z. |
| The kernel, when the parent dies (`PR_SET_PDEATHSIG`) | A parent that is only stopped, and the command's own children. |
| A signal to the command's process group | Programs that leave the group. And a command in a group of its own cannot read the terminal. |
| **A watchdog process that is sent each deadline, and adopts orphans** | Both processes being killed at once, for which we also ask the kernel; and both being sent SIGSTOP. |

Only the last was built. The deadlines are readings of the monotonic clock, since a time left would be too long after waiting in the pipe.
Without the kernel's part, the test that kills both processes fails.

### When both guards were stopped

That design let two commands run under one lock for five seconds. `lock` was a background job, its command started `timeout … &` and then
ran `stty`, and the terminal sent SIGTTOU to the job's process group. That stopped `lock`, the watchdog and the command, but not `timeout`, which
has a group of its own. The watchdog caught SIGTSTP and SIGTTIN, and we had forgotten the third. So we wrote a test on a real terminal with 17
ways to stop, kill or block the holder. Nine left processes running beside the next holder, among them a plain `kill -9 %1`.

| option | what it misses |
|---|---|
| Catch SIGTTOU too | By reading, seven of the nine. Not built. |
| Put the watchdog in a session of its own | By reading, SIGSTOP to both, and a killed watchdog whose `lock` is stopped. |
| **That, and a POSIX timer in each guard that sends it SIGCONT at the deadline** | Both being killed by their IDs. All 17 pass. |
| A PID namespace, which the kernel empties when its first process dies | It needs root or a user namespace, changes the IDs that the command sees, and breaks `sudo`. It is a tested recipe in the docs, and not the default. |
| Trace every descendant with `PTRACE_O_EXITKILL` | It breaks debuggers and set-user-ID programs, and every signal would wait for the watchdog. Not built. |
| A cgroup | It needs a delegated hierarchy, and still a live process to write `cgroup.kill`. Not built. |

The guards also used to kill one generation at a time and wait for it, so a process that was slow to die shielded its children. They now
signal the whole tree in each round.

### When one signal killed both guards

The watchdog caught a list of four signals. SIGALRM to both guards ended them, and a daemon that the command had started ran for 1.03 s beside the next holder.
The watchdog now blocks every signal that it does not need, and a test sends it all of them.

SIGKILL to both remains, and we looked again for a way to have the kernel end the whole tree. `PR_SET_PDEATHSIG` is cleared by `fork`. A pipe with `F_SETSIG` can
send SIGKILL to a process group when the guards' end closes, but the command shares its group with the script that called `lock`, and a daemon leaves it. So the
PID namespace stays a recipe. [The sweeper](lock-sweeper.md) came later.

## Empty arguments

`append --key '' x` wrote an entry without a key, because that is what an empty key means on the wire. Trying the other arguments found more of the kind, each of which
succeeded: `--holding 0` wrote with no fence, `--lease 0` tied the key to nothing, a batch line with `"key":""` or a misspelt `"kye"` lost its key, `list ''` listed every key, and
`rights set s --admin ''` made `s` an administrator of the whole cluster. In Go, an empty `QUORUMLINE_ENDPOINTS` meant the development cluster. All are now errors, and each meaning that is useful
has a spelling of its own. In Go a zero `Holding` still means no fence, since a field that is left out is zero.
