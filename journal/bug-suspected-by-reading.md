# Suspected by reading, and not shown

None is left. The last, that a small disk's [votes use up its last room](bug-f8-a-small-disk-that-is-needed.md#votes-use-up-the-last-room), now has a test.
