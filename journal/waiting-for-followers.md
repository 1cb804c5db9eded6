# Knowing that a change has arrived

**The problem.** To widen a rollout once 90% of the sites had a flag, a tester (a model) had each site write an acknowledgement key. The followers
already [report their positions](listing-followers.md), so `quorumline wait` only has to count. The hard part is the total.

The list forgot a follower after an hour of silence, and at its replica's restart. And each replica knows only its own followers, so a region that is cut off
takes along the replica that knew them. A naive count would then say "160 of 160" when 80 sites lack the change. That is the case for which the command exists.

| where the total comes from | verdict |
|---|---|
| The services that may read `.rights/` | A role such as `pop-*` names no sites, and sites may share a certificate. |
| A key in the log for each follower | The sound way, but a new kind of control key, and so a rule of the state machine. |
| Followers report to all their sources | All three may be in the region that is cut off. |
| The operator always gives it | Safe, and nobody would keep it right. It remains as `--of`. |
| **Every member's list, kept for a week and across restarts** | Chosen. If a member does not answer, the wait fails and asks for `--of`. |

None of the others was built. Remembering for a week needs a way to forget, which is `followers --forget`. Proxies come and go with their applications, so
they do not count, and are forgotten after an hour as before.

**Delay.** Each tier held reports for up to 2 s. A hub now passes them on after 250 ms. Leaves still report every 2 s: reporting on every change would cost
a busy prefix four calls a second from each follower.

| from the put's answer, four tries each | seconds |
|---|---|
| One follower | 1.0 to 1.7 |
| 60 followers in two tiers, below three replicas | 1.2 to 2.3 |

That is on loopback, on an overloaded host.

## What is left

- The change itself arrives in about 0.2 s. To report sooner, the awaited position could travel down in the answers to the followers' barriers.
- A position that a restore has lost counts as applied at every follower that has gone past it.

## In release 0.5.0

The members' lists were lost with a disk, so the names are now [in the state machine](bugs/2305-wait-forgot-a-follower-with-a-disk.md) too.
