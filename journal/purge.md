# Purge

## The problem

A deleted secret stayed on disk in five kinds of places: the log until it was trimmed, thinned segments until they were rewritten, a stream's history, the WAL, and every follower. On a quiet cluster each of those is for ever.

## The design

A purge is a delete with a mark. It is an entry, so followers learn of it from their feed, and the history says who did it. The machine also keeps a table of purged keys, for a store that skips the entry in a catch-up.
Each store then rewrites the segments that hold earlier values of the key. An erased put keeps its position, marks and metadata, and names its purge.

| option | why not |
|---|---|
| Encrypt each value under its own key, and destroy the key | The keys would travel in the same log and WAL, and need purging themselves. |
| Overwrite the value in place | A torn write damages a synced block, and backups and readers hold open files that they take to be immutable. |
| Drop the entry | A log with holes looks like a store that has lost data, and a read of the past would give the version before. |
| Find the values through the index | It forgets a version at the horizon, long before the log and the thinned segments drop it. |

These were rejected on paper. So a pass reads every segment. That costs a read of the whole store for each purge, though purges that come during a pass share the next. It is why a purge takes an admin. In return one rule covers all
ways in which a file can appear: a segment that the pass has not read is read.

**Erased puts read as deleted.** A program that does not know `purged_by` would otherwise load an empty certificate or flag. The key is deleted at the purge anyway, so such a program only learns that early.

On a busy machine, a secret left all files of three quiet replicas and a chain of two followers in 2.6 s. Their stores were tiny: the time for each gigabyte in the manual is worked out from the disk's rate, and was not measured.

## An erased value can fork the log

Applying reads values: a transaction compares them or keeps them, and a key's size is refunded to its quota. A store that stands before the purge, and has the erased value, would apply the slots between differently from its peers. There are four ways there:

| way | guard |
|---|---|
| It erases, crashes, and applies those slots again | It erases only for purges that a checkpoint has written. |
| A catch-up copies the state of a slot before the purge, from a source that has since erased | The source raises its reply's horizon to the purge, which makes the round inexact. |
| The tail of that catch-up | The receiver refuses the reply, and starts again. |
| A backfill, whose log takes the place of thinned segments | The receiver refuses the reply until it has written the purge itself. |

If all else fails, applying stops at an erased value and the store counts as damaged. A follower applies nothing, so it may hold an erased value early.

## Places that trimming never reaches

- **The WAL** deletes a segment only once a later one exists, and the store has passed it. After a purge each replica closed its segment, and submitted a command that changes nothing. That [was not enough](bugs/311-purged-secrets-stayed-in-the-wals.md), and it now clears its WAL in rounds.
- **The store's recent entries in memory**, and **the pages that subscribers share**, are evicted only by newer entries. Both are dropped at a purge.

## How it is checked

`crates/quorumline/tests/history/purges.rs` searches every data folder for the bytes, and the store's transfer tests let a purge overtake a catch-up at each step. The simulator's model covers purges, and its clients send them.
