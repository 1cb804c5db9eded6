# M7: A star never started if its centre had missed two rejoins

**How it showed.** Four intact voters restarted, of which only one had links to the others. That one had been down while two of the others took new disks. Nobody was verified.

**Cause.** A hello passed on only those supporters that vote in the sender's view, and the centre's view named the old disks.

**Fix.** It passes on all of them, and each receiver counts its own voters. The one rule that read the list as the sender's voters now has a list of those.

**Test.** `a_star_starts_though_its_centre_has_missed_the_new_disks_of_the_others`.

**Cost.** A hello is longer by its voters' disks, in wire version 7.

**Attacked.** The longer hello had no new wire version, and now has one. The first case passes again, and by reading a supporter that does not vote is counted by nobody. The seeds still heal as a mesh while two memberships matter, so they do not cover this.
