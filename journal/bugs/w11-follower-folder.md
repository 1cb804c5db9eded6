# W11: A follower deleted other programs' files, and accepted a replica's folder

**How it showed.** `follow --data` removed a file named `log-1`. Given a stopped replica's data folder, it made a store in it.

**Cause.** A store took any name like `log-<number>` for a leftover of its own. A follower took any folder without a manifest for an empty one, and any unreadable `manifest` for its own, damaged.

**Fix.** A store removes only names that it could have made, with all twelve digits. Before it touches a folder, a follower refuses a replica's, a replica's `wal/` and `store/`, and one with a `manifest` and no file of a store.

**Tests.** `a_follower_leaves_other_programs_files_alone` and `a_follower_refuses_a_replicas_folder_and_another_programs_manifest`. Both failed before.

**Cost.** A follower that has lost every file but its manifest asks for an empty folder, where it used to start over by itself.

**Attacked.** By reading what else a follower removes: only stamps, by their exact names. Followers' folders from `4bda1e4` passed the new check, and opened. Nothing was found.
