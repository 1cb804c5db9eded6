# 4040: `retire` vouched for a folder that its host knew to be old

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** Volumes went back to a snapshot, and were then retired, copied and vouched for. The move passed for clean, acknowledged writes were gone, and a released lock's token wrote again. `vouch` on the old host refused the same folders.

**Cause.** `retire` never opened the anchor, and its mark overrode the new host's lack of one. Run on a copy, it also took the place of `--source-lost`.

**Fix.** `retire` judges the folder with `vouch`'s own code, and its mark says latest, old or unknown. It still always retires.

**Cost.** None beyond that of [3000](3000-a-cut-off-copy-passed-for-whole.md).

**Test.** `retire_vouches_neither_for_an_old_folder_nor_for_a_copy`
