# A follower's copy without its stamps is not in doubt (open)

A follower has no WAL, so [the cure for replicas](bug-copy-without-stamps.md) does not reach it. A copy without `born-*` answers stale reads before a source has confirmed it, as a snapshot of its volume does. It has no vote.

**Left to try.** Its note, which the store saves with the entries, could say that the folder has a stamp. That was not built.

**Test.** `a_followers_copied_folder_shows_though_its_stamps_are_deleted`, expected to fail.
