# A repeated `member remove` failed, and a repeated `member add` left half a folder

**Found by** an independent tester (a model).

**The removal.** After exit code 6 the manual says to repeat the command. If the removal had gone through, the repeat exited with 1 and "no member is named c", so a script never ended. The log forgets a removed member's name.

Exiting with 0 for any unknown name was rejected: an operator who mistyped would then stop a member that still counts. Keeping the names in the checkpoint would work only at the next cluster version.
So each replica remembers the last 256 names that it has seen, in its configuration and in `data/member-names`, and lists those that are gone in `MembersResponse.former_names`. The repeat succeeds for those, once a majority has the list on disk.
A replica that never knew the member, or one of release 0.2.0, still gives the old answer.

**The addition.** The operator's disk filled after `config.toml` was written. The repeat took that file for the whole folder, and exited with 0. It now goes by the data folder's identity, which is written last, and writes an unfinished folder again.

**What it costs.** One field in `cluster.proto`, and one small file in clusters whose members have changed.

**Tests.** `a_removal_can_be_repeated_also_after_restarts_and_a_mistyped_name_still_fails` and `an_addition_that_could_not_write_its_folder_is_finished_by_a_repeat` both failed before.
