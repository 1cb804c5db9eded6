# 2102: A purged value stayed in a follower's lost entries

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A successor purged a key before a follower had gone over to it. The value stayed in that follower's `lost-entries-*.jsonl` for good.

**Cause.** The follower erased the keys in its own table of purges. It goes over by a snapshot, which brings no earlier purge.

**Fix.** While it has such a file, it also asks for the purges under its prefixes, 256 at a time, with the call that lists streams. Followers pass that on to a replica, so it works at any depth, and after any later snapshot.

**The same mistake elsewhere.** A purge that was itself among the lost entries, and had not been carried out yet, left its value in the file. The file is now written without such values.

**Rejected.** Sending the table with each snapshot. It can have 16 MiB, which no message holds, and a follower that is fed by another would depend on that one's table.

**Cost.** One small call for each prefix every 5 s, while the file exists. A source of 0.4.0 names no purges, and the follower asks again until it is upgraded.

**Test.** `a_purge_from_before_a_follower_goes_over_reaches_its_lost_entries`.
