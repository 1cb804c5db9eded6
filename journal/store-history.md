# History in the store, and format 7

**The problem.** The data model needs keys as of an earlier position, revision or time, and a prefix's history must outlive the log. The index
already kept every version since a *horizon*, but only for listings: the horizon trailed the head by a minute, trimming dragged it along, and
it had three counters of its own. A flood of small overwrites still expired a listing, since holding the horizon back kept *every* later
version in the index (`a_listing_outlasts_a_flood_of_small_overwrites` was a known issue).

## How far back

These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| Back to the first retained position | The index would hold an item for every entry of the log. With long keys that doubles the log, and breaks the bound on disk use. Keys that are deleted on an idle cluster would never give their space back. |
| One replicated compaction point for all keys | Every catch-up must then copy all history first. After `long-cut` that is 256 MB beside 100 MB of keys. |
| Fetch history with the backfill | Old versions would arrive after new ones, so runs could no longer be searched newest first. |
| **A local horizon by superseded bytes, and replicated floors for prefixes** | Everyone gets history for free on a quiet cluster. Only a prefix that asks for it slows a catch-up down. |

Applying already looks up what it overwrites, so counting superseded bytes costs nothing. A follower did not look, and now does.
The count is in the manifest, in eight steps. New keys supersede nothing, so a load of 100 million of them never moves the horizon.

`Retention::keeps` is the one rule for trimming, for merging the index and for serving a catch-up. It works from *floors*: a step function
over the keys, which only rises. A store never believes a pin, only its own floors. So a pin that asks for what is gone gets an error, not a wrong answer.

## Listings

A listing needs the versions at one position, not those since. So when the horizon passes a position that is in use, it becomes a *snapshot*,
as in any LSM tree, and a flood costs at most one version for each key. Each snapshot can keep a whole copy of the state, so there are four.
Finished listings look like slow ones for 30 checkpoints, so the four are those with the most pages.

A first version also let a catch-up install a state whose following log the source had trimmed. It was exact, but
`a_catch_up_that_outlasts_the_log_many_times_converges_without_starting_again` showed that it was stale, and would need another catch-up at once.
Such a round is now followed by another, as before.

## History through a catch-up

A catch-up takes ranges of positions from several sources. Until now it got only entries that were their key's latest, so older deletes did
not matter. With history it gets superseded puts too. If source A sends the put, and source B is asked for the range of its delete and has
forgotten that, the key comes back to life.

| option | verdict |
|---|---|
| Never forget a delete after the lowest floor | One stream with a year's retention would keep every other service's deletes for a year. |
| Detect it, and start again | Floors by age move every second, and differ between sources. The check is conservative, so it could fail for ever. |
| **The source says where each such put ends** | The receiver notes a delete there, which the real entry replaces when it arrives. If it never does, B's floor is past it. |

`history_from_one_source_revives_no_key_whose_delete_another_has_forgotten` fails without that note.

## Revisions and times

Both only rise with the position, so a search of the entries finds them, back from the head in growing steps. Marks with a revision and a time
would save about ten reads, and would take memory for every segment. In trimmed parts the exact position may be gone. The answer is then the last
entry that is known to be early enough. The next entry's position less one looked equivalent, but shows a key as absent before its forgotten delete.

## Format 7

- **Frames** use the position's spare top byte for more flags, as [planned](store-format-6.md#how-frames-and-runs-will-grow). An entry without metadata has the same bytes
  as before. Metadata takes about 10 bytes and the author's name.
- **Index nodes** share one prefix, have an array of offsets, and store numbers as varints. Separators are as short as they can be. A prefix for each
  item would be a byte or two smaller, but a search would have to rebuild keys, where this one compares in place.
- **Old nodes** are converted as they are read. Converting them at the start would need room, and a replica must start on a full disk.
