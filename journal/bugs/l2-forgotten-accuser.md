# L2: An old disk forgot that a witness had accused it

**How it showed.** As [L1](l1-old-copy.md), although a witness had told the disk for three seconds that it was old. The witness was then paused.

**Cause.** An accusation lapsed after 1.75 s of silence, and was never written down.

**Fix.** It puts the disk in doubt, in the WAL, and so also covers a volume's snapshot. The word of a peer whose files are a copy, or whose log differs, still holds only while that peer
repeats it. Otherwise one folder from staging could put honest disks in doubt.

**Tests.** `the_word_of_a_witness_outlasts_its_silence_a_restart_and_the_trimming_of_the_wal`, `a_copy_or_another_log_cannot_put_an_honest_disk_in_doubt`.

**Cost.** A staging copy's disk that comes back as a volume has a true stamp. To a starting replica that has not voted since the copy, while its twin has, that disk is
[exactly a witness](../two-lives.md). Such a replica now takes a new ID, or waits for `vouch` if the majority needs it. Two of 500 seeds with a twin met this.

**Attacked.** A copy on XFS lost power at each of 23 steps of its first start, and was in doubt after every one. The paths by which the WAL is trimmed or voided were read: each writes the doubt again, or has taken a new ID. Nothing was found.
