# 4132: A large mirror is late to see a file that another program has overwritten

**Open.** Found by the developer who fixed [2808](2808-a-mirror-called-a-damaged-folder-fresh.md), of which it is what remains.

**How it shows.** In a copy of over 4,096 keys or 16 MiB, another program writes into a key's file. The folder is called fresh until the audit comes to that file, which takes
up to a second for each 4,096 keys. It is then mended. Give other users only the right to read the folder.

**Cause.** Such a write leaves the time of the folder as it was, and reading every file for each switch would take 15 s at a million keys. The record of 2808 has the options.

**Test.** `an_overwritten_file_is_noticed_though_it_is_not_in_the_sample` is expected to fail.
