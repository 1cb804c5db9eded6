# 4132: A large mirror is late to see a file that another program has overwritten

**Fixed,** as far as the host has inotify watches. Found by the developer who fixed [2808](2808-a-mirror-called-a-damaged-folder-fresh.md), of which it is what remains.

**How it shows.** In a copy of over 4,096 keys or 16 MiB, another program writes into a key's file. The folder is called fresh until the audit comes to that file, which takes
up to a second for each 4,096 keys. It is then mended. Give other users only the right to read the folder.

**Cause.** Such a write leaves the time of the folder as it was, and reading every file for each switch would take 15 s at a million keys. The record of 2808 has the options.

**Fix.** The mirror watches the folders of both trees with inotify, and compares every file after any write that is not its own. The objection had been that other programs fail when a user's watches run out, so it takes at most a quarter.
Read-only files would not stop root, and reporting the age of the last whole round would make every large mirror look stale.

**Cost.** One inotify instance, and one more system call for each folder at each switch.

**What is left.** The turns still have to find a write in a folder beyond that quarter, through `mmap`, or during the mirror's own switch. Nothing short of reading every file shows those.

**Test.** `an_overwritten_file_is_noticed_though_it_is_not_in_the_sample`.
