# 2808: A mirror called a damaged folder fresh

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A file was removed from `current`, as a cleaner of `/tmp` does. Every second version lacked it, and was reported as fresh.

**Cause.** A running mirror trusted both of its trees.

**Fix.** Before each switch it checks the new tree, and before each report the shown one. It remembers when it last modified each folder, which shows any removal
at the cost of one `stat` a folder. It also compares up to 4,096 files or 16 MiB with the copy, in turns. After damage it reports `null`, compares every file and
switches. A failure to reuse the previous tree leads there too. A stray file causes no switch, or a command that writes one would run for ever.

**What else we tried.** The first fix had only the turns, so a large copy was called fresh for a while after a removal. By argument: reading a million files for each
switch takes 15 s. inotify would be exact and free, but takes a watch for each folder of both trees, and other programs of the same user fail when those run out.

**Cost.** A switch now takes a time for each folder, and not only for each changed key. A file that somebody overwrites in place is found within a second for each
4,096 keys, and so is a removal that coincides with the mirror's own change of that folder.

**Test.** `a_running_mirror_mends_what_others_do_to_its_files` and `a_removed_file_is_noticed_though_it_is_not_in_the_sample`.
