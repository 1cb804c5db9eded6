# A folder with no room for its first note was moved unnoticed

**Symptom.** Seed 608, at 97b907cc: "replica 1 votes with a disk that has forgotten". The next change to timing hid it.

**Cause.** A full disk refused the folder's first note. The replica voted on, as it should, and was moved before the note was tried again, five checkpoints later.
A folder with no note on a host with no anchor looks like a first start, so it counted as rebooted and kept its ID. That disk was whole, and no vote was lost.
But an old snapshot from that time would have passed too, guarded only by the peers' counts and the grace. The check was right.

**Fix.** Such a folder gets an empty file, `anchored`, which needs no block. If even that is refused, each sync of the WAL tries again before anything shows its records.
With that file and no anchor, the folder counts as moved. The note replaces the file.
`a_folder_that_had_no_room_for_its_first_note_is_moved_on_another_host` fails without it.

| option | why not |
|---|---|
| Stop until the note is written | A full folder of release 0.1.0 has no note, and must start so that keys can be deleted. |
| Try the whole note at each sync | It takes several syncs each time, and the WAL may have room for long while a new file gets no block. |
| Call any long WAL without a note moved | Every upgrade would need an operator. |

**The rest of it.** That fix still let a folder vote while even the empty file was refused. Now its votes wait for the file, as they wait for room in the WAL.
We had feared for a full folder of release 0.1.0, but that fear was wrong. A file system that takes writes and refuses an empty file has no inode left, so the store could not
write a checkpoint there either. A bit in the WAL's own format would have needed no wait, and was rejected as a second place for the same fact.
`a_folder_that_refuses_even_an_empty_file_votes_only_once_a_move_would_show` guards it.
