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

**What remains.** A disk that takes the WAL's writes and refuses even an empty file leaves the folder unmarked. Elsewhere it then counts as rebooted, like a founding folder on a second host.
