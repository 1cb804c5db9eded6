# Shortening the README and the manual's pages for application developers

**The problem.** The README and the 18 pages on the APIs, the guarantees and the design had 38,200 words. They had grown
by one paragraph for each bug or feature, so a rare edge case stood beside the main rule with the same weight. Many
sentences used everyday words in private meanings, or pronouns in place of nouns. The intended reader knows etcd, and
nothing of this project.

**The decision.** Leave out what a user cannot act on, and write the rest in full sentences. Compressing the sentences
was the alternative, and is how the old pages became hard to read.

| page | absorbed | words before | target | after |
|---|---|--:|--:|--:|
| `README.md` | | 1,047 | 700 | 790 |
| `etcd.md` | `from-etcd` | 2,966 | 2,400 | 2,210 |
| `data-model.md` | `history`, the user's half of `glossary` | 6,634 | 3,500 | 3,370 |
| `api.md` | `subscriptions`, `objects`, `clients`, `mirrors` | 6,895 | 4,200 | 3,480 |
| `locks.md` | | 1,886 | 1,400 | 1,380 |
| `guarantees.md` | | 5,625 | 2,200 | 2,770 |
| `followers.md` | `proxy` | 3,946 | 2,000 | 1,890 |
| `architecture.md` | `flow`, `storage`, `transport`, the rest of `glossary` | 9,159 | 3,500 | 3,620 |
| **In all** | | **38,158** | **19,900** | **19,510** |

The counts are those of `wc -w`, so they include commands and tables' bars. `guarantees.md` misses its target because
every known way to lose data stays on it.

## What went where

| what | where it is now |
|---|---|
| The 110 tests that `guarantees.md` named, and its rarest edge cases | [`testing/GUARANTEES.md`](../testing/GUARANTEES.md), 1,250 words more. `cargo xtask tidy` checks the names there. |
| Which replica feeds a subscription | [`clients/PORTING.md`](../clients/PORTING.md) |
| Limits of entries that earlier releases wrote, from six pages | One section of `data-model.md` |
| The rules of rate estimation, subscriptions' windows, routes, catch-ups, repairs and the lock's watchdog | Cut. The module comments already had the rules, and the code has their constants. |
| Details of single fields | Cut where `proto/` already had them |
| How nodes behave at cluster version 2, and beside older nodes | Cut. Nodes no longer run at that version. |
| Tuning constants that a user cannot change, and the files in which a follower records its source | Cut. The old pages are in commit `ac593acf`. |

`architecture.md` gained a table of the threads, which no page had.

## Traps

- `cargo xtask tidy` checks that a link's file exists, but not its anchor, and does not read `CHANGELOG.md`, `clients/`
  or `audit/`.
- [The independent check](../audit) runs every line of `README.md` and `api.md` that begins with `quorumline` or `curl`.
  So the examples of watches and mirrors, which never exit, stand inside sentences there.
- `audit/PROMISES.md` is fixed to an old commit, and still cites that commit's pages.
