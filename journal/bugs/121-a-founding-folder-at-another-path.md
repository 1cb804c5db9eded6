# A founding folder at another path counted as a first start

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**How it showed.** A copy of the folder that `init` wrote was started beside the one that had run. It voted under the same disk ID, and an acknowledged append was lost.

**Cause.** It had neither a note nor an anchor of its own, which meant a first start. The host's anchor for the other folder was not consulted.

**Fix.** [That of 120](120-vouch-took-a-copy-from-before-the-upgrade.md): such a folder is old. Followers are left out, since all on a host share one name. It costs a true first start nothing.

**Test.** `a_copy_from_before_the_first_anchored_start_is_old_at_any_path` failed before.
