# Shortening the manual's pages for operators

**The problem.** The 14 pages on running a cluster had 27,100 words, with the problems that [the other pages](manual-for-developers.md) had. The known issues
mixed 59 entries with the names of tests, the performance page was of release 0.2.0, and the journal's index had 10,400 words under titles that were riddles.

**The decision.** Keep what an operator can act on, as numbered steps, and move the rest to where a contributor looks. Eight pages with 14,700 words remain.

| what | where it is now |
|---|---|
| `disk-space`, `quotas` | `operations.md`. The thresholds of the budget are in [the crate's README](../crates/disk/budget/README.md). |
| `access`, `certificates`, `identities` | `security.md` |
| The figures of `performance`, `real-machines` and `scale` | [The figures of 0.2.0](figures-of-0.2.0.md). Several were in no other entry, so they were moved whole. |
| How to run the lab, the simulator and the tests of scale | Beside their code, under `testing/` |
| What each cluster version changes, and how a cluster behaves before the raise | The changelog |
| The details of each open bug, and the names of its tests | Its record. Thirteen had none, and got the numbers 1070 to 1082. |
| The list of all bugs | [Its own page](bugs/README.md) |

`cargo xtask tidy` used to look for each expected failure's name on the page of known issues. It now looks in the records that this page links to. So removing a
bug's line still fails the check while a test expects that bug.

**Following the runbooks.** A script ran the commands of founding, quotas, backups, rollbacks, revocation, `rejoin`, changes of members, a move, a restore and a
succession, on three replicas on loopback. It did not cover S3, the packages, an upgrade or a fork.

- The steps for moving a majority could be read as "all steps for one replica, then the next". That moves them one at a time, and each takes a new disk identity.
  The page now says to finish each step on all of them.
- After such a sequence, the other two replicas were stopped within a second of `/readyz` passing on all three. In both runs the survivor then called itself "without a
  vote", and `restore --succeed` refused it and advised `--unverified`. `backup --stale --partial --unverified` worked. With 3 s in between, or after a move of all at once,
  the succession worked as written. We did not trace why `/readyz` had passed.
