# Suspected by reading, and not shown (open)

These were noticed while the fixes were being attacked. None has a test.

- A small disk may have stuck in one seed because [its votes used up its last room](bug-f8-a-small-disk-that-is-needed.md#votes-use-up-the-last-room).
