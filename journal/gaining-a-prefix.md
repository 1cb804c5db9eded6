# A follower gains a prefix

**Problem.** To keep one more prefix, a follower had to be emptied. It then answered nothing until it had a new copy, and nothing at all if its link failed meanwhile.

| option | |
|---|---|
| Fetch only the new prefix, and merge it into the copy | It moves the fewest bytes, and keeps the old log. But the store's segments are in order of position, so all would be rewritten, and the log would begin at another position for each prefix. Every reader would have to know that. |
| A second store for the new prefix | A listing across both would have no one position. |
| A snapshot of all the prefixes, as after a trim | Chosen, and the only one built. That path is already crashed in the simulator. The list of prefixes is in the note that the store commits with the keys, so there is no new format and no state in between. |

**The price** is that the old prefixes are fetched again, that the copy stands still meanwhile, and that its log begins anew. Its subscribers get `TRIMMED` unless the log was idle.

**Two traps.**

- The service caches pages of the log for its subscribers. Those from the old copy lack the new prefix, so a subscriber could have been given a part of the log as the whole. Instead of guarding each cache, the follower builds
  a new service after the commit. What a service keeps is thus constant for its life.
- A source may refuse the new prefix, as when the right has been forgotten. The follower would then have stopped following the old ones too. It goes back to those, and spends at most a tenth of its time on further attempts.

**Checked.** The simulator's followers gain prefixes at restarts, amid power losses and failing disks, and 2,000 seeds passed. A real follower was given fifteen prefixes in turn under load, and killed 64 times at random moments.
All of 5,511 listings and 5,147 pages of the log matched the replica's, and so did those of three more such runs. The test of real processes failed when the follower claimed the prefixes at its start.
