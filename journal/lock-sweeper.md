# Ending a command's children when both of its guards are killed

**The problem.** `pkill -9 -f quorumline` kills `lock` and its watchdog together. The kernel then killed the command, but the processes that it had started ran on beside the next holder.
[We had left that to a recipe](locks.md#when-one-signal-killed-both-guards), and a recipe is no safe default.

| option | what speaks against it |
|---|---|
| A PID namespace wherever one is allowed | The kernel enforces it, which nothing below matches. But the command cannot see or signal any other process, so `kill -HUP $(cat nginx.pid)` fails, and the IDs that it writes to files mean other processes outside. Without root it needs a user namespace, which breaks `sudo`. |
| A cgroup | It needs a delegated hierarchy, which an ordinary login or container often lacks, and still a live process to write `cgroup.kill`. |
| `PTRACE_O_EXITKILL` | It breaks debuggers and set-user-ID programs, and each fork would wait for a watchdog that may be stopped. |
| A third guard that adopts orphans | The same pattern kills it. |
| **A process of another program, which finds the descendants by a tag** | It can be killed too, by its ID. |

Only the last was built. It needs a tag that every descendant inherits, and that another process can read without privilege.

| tag | lost by |
|---|---|
| A variable in the environment | `env -i`, and daemons that overwrite it with their title |
| An open descriptor | Daemons, and Python's `subprocess`, which close what they inherit |
| The process group or session | `setsid`; and the group is shared with the calling script |
| **The soft `RLIMIT_LOCKS`** | Only setting that very limit, which Linux has not enforced since 2.4 |

Two details came from thinking about nested locks and about the order of deaths. An inner lock's sweeper would inherit the outer tag, and die before it had swept, so sweepers carry a value of
their own. And a guard that is clearing up kills the sweeper last, since `pkill` may reach that guard halfway.

It costs one `sh` for each `lock`. Where it cannot start, `lock` behaves as before. The PID namespace remains the recipe for a command that must die whatever is killed.

Our first test of nested locks passed without any sweeper. Its inner `lock` had replaced the outer command by `exec`, so the kernel killed it.
