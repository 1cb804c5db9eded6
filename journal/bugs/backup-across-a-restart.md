# A backup that spanned a restart had no stamp

**How it showed.** A folder's files were listed, the replica restarted, and `tar` then read the list and passed over what was gone. Put back, that copy started with no doubt,
on ext4, XFS, tmpfs and overlayfs. So [L1](l1-old-copy.md) was open again for it.

**Cause.** Each start replaced every stamp, and a folder with no stamp passes for one from the last release.

**Fix.** The first stamp stays for as long as the folder is the original. Followers share the code.

**Test.** `a_copy_shows_though_a_start_came_while_it_was_being_taken`.

**Cost.** One more empty file. A copy from which every stamp is left out on purpose is still like [a snapshot](snapshot-of-a-volume.md).

**Attacked.** By reading alone: no crash during a start leaves an original with a false stamp, and a replica's old copy still shows by its tracker. A follower has none, so a backup from its first run that
is written in place over the same files now passes even after a restart; that is the follower's own history, only older.
