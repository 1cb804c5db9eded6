# 4446: A removal counted a disk that had no free inode

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Another program had used up one replica's inodes. Another member was removed, and after 3 MB every write got `DISK_FULL`.

**Cause.** A disk was low only while it could not refill its spare inodes. With all of them in hand and none free, it looked roomy until it next made a file.

**Fix.** It is also low while the file system has fewer than six free inodes. A user's quota does not show in `statvfs`, so that is still noticed only at the next file.
Making a trial file at each measurement would show it, but would add an inode's write to every sync.

**Cost.** A second `statvfs` for each measurement of the disk.

**Test.** `a_disk_without_a_free_inode_is_low_before_it_has_to_make_a_file`.
