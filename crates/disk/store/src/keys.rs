//! Reading keys, now or as of any position that the [retention](super::retention) keeps.
//!
//! A listing is a position and a key, so any replica that still has the position can give its next page.

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use quorumline_state::{Entry, Latest, Meta};

use super::blocks::Frame;
use super::emptied::Passed;
use super::error::{ReadError, Result};
use super::files::Files;
use super::index::{self, Excerpt, Version};
use super::key_range::Keys;
use super::limits::{
    COUNTED_KEYS_MAX, FIRST_BATCH_KEYS, HOLLOW_KEYS_MIN, LISTED_KEY_BYTES, LISTED_KEYS_MAX, ORDERED_KEYS_MAX,
};
use super::read::Filling;
use super::recent::Recent;
use super::retention::{ListingNews, Reader};
use super::{Page, ReadAt, Store};

/// A key's latest entry as of `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub position: u64,
    pub entry: Option<Entry>,
}

/// What [`Store::range`] is to read.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    pub keys: Keys<'a>,
    /// `None` for now.
    pub at: Option<ReadAt>,
    pub count_max: usize,
    /// Of keys and values together.
    pub bytes_max: usize,
    /// Reads only the index. Values are then empty, and entries have no author, time or fence.
    pub keys_only: bool,
    /// False if it only adds to an answer that is under way, so that its reader has not come back for another page.
    pub begins_page: bool,
}

/// Some keys in order, each with its latest version unless it does not exist.
struct Batch {
    keys: Vec<(Bytes, Option<Latest>)>,
    /// How many of them are within the page's limits.
    fitting: usize,
    files: Arc<Files>,
    /// Where the next batch begins. `None` at the end of the range.
    next: Option<Vec<u8>>,
}

/// Until it is dropped, a position counts as that of an open listing.
pub struct Hold(Store, u64);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.0.listings.lock().handle_page(self.1, Reader::Hold, false);
    }
}

impl Store {
    /// Keeps the keys readable as of this position, as far as a listing can.
    pub fn hold(&self, at: u64) -> Hold {
        self.0.listings.lock().handle_page(at, Reader::Hold, true);
        Hold(self.clone(), at)
    }

    /// What the peers must hear to keep the positions of this store's listings. Only one task may wait for it.
    pub fn poll_listing_news(&self, context: &Context<'_>) -> Poll<Vec<ListingNews>> {
        self.0.listings.lock().poll_news(context)
    }

    /// Keeps the position of a peer's listing, so that its next page can be read here.
    pub fn handle_listing_news(&self, news: ListingNews) {
        self.0.listings.lock().handle_news(news);
    }

    /// The key's latest entry, unless it is absent or deleted.
    pub fn get(&self, key: &[u8]) -> Result<Found, ReadError> {
        self.find_live(key, None)
    }

    /// Like [`Self::get`], as of `at`.
    pub fn get_at(&self, key: &[u8], at: ReadAt) -> Result<Found, ReadError> {
        self.find_live(key, Some(at.position()))
    }

    /// The entry that the key's entry at this position replaced or deleted, if the key existed.
    pub fn replaced_at(&self, key: &[u8], position: u64) -> Result<Option<Entry>, ReadError> {
        Ok(self.find_live(key, Some(position - 1))?.entry)
    }

    fn find_live(&self, key: &[u8], at: Option<u64>) -> Result<Found, ReadError> {
        self.watch_read(|| self.find(key, at, |version, _| !version.is_delete))
    }

    /// The entry that this one replaced or deleted, if its key existed.
    pub fn previous(&self, entry: &Entry) -> Result<Option<Entry>, ReadError> {
        entry.key.as_ref().map_or(Ok(None), |key| self.replaced_at(key, entry.position))
    }

    /// The key's puts and deletes, newest first, from position `at` or else from now, back to its entry as of
    /// [`Self::history_start`]. For the next page, pass the position before that of the last entry.
    pub fn history(
        &self,
        key: &[u8],
        at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        self.watch_read(|| {
            // Trimming may have dropped a delete that is no later than the floor.
            let find =
                |at| self.find(key, at, |version, floor| !version.is_delete || version.position() > floor);
            let Found { position, mut entry } = find(at)?;
            let mut filling = Filling::new(position, count_max, bytes_max);
            while let Some(found) = entry.take() {
                let before = found.position - 1;
                if filling.offer(found) && before >= self.history_start(Keys::only(key)) {
                    entry = match find(Some(before)) {
                        Err(ReadError::Expired) => None,
                        found => found?.entry,
                    };
                }
            }
            Ok(filling.page)
        })
    }

    /// The first position as of which all of these keys can be read. Every later one can be too.
    pub fn history_start(&self, keys: Keys) -> u64 {
        self.overview(|_, files, _, _| files.retention.floors.highest(keys))
    }

    /// The keys with this prefix that follow `after`, in order, as of now or else as of an earlier page's position `at`.
    ///
    /// For the next page, pass the `position` and `last_key` of this one. Among deleted keys a page can be empty, and yet
    /// not the last. A position stays readable while it is in use. All the pages at one position, and then
    /// the log from the next, are a snapshot and its tail.
    pub fn list(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        self.list_while(prefix, after, at, count_max, bytes_max, || true)
    }

    /// As [`Self::list`], but the page ends soon after `has_time` is false. Each key may cost a read of the disk.
    pub fn list_while(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        at: Option<u64>,
        count_max: usize,
        bytes_max: usize,
        has_time: impl Fn() -> bool,
    ) -> Result<Page, ReadError> {
        let start = after.map(successor).unwrap_or_default().max(prefix.to_vec());
        let end = Keys::end_of_prefix(prefix);
        let (keys, at) = (Keys { start: &start, end: end.as_deref() }, at.map(ReadAt::resuming));
        self.range(&Query { keys, at, count_max, bytes_max, keys_only: false, begins_page: true }, has_time)
    }

    /// As [`Self::list_while`], for any range. The next page starts at `last_key` with a zero byte added.
    pub fn range(&self, query: &Query, has_time: impl Fn() -> bool) -> Result<Page, ReadError> {
        self.watch_read(|| {
            let at =
                self.with_recent(|recent| recent.readable(query.keys, query.at.map(ReadAt::position)))??;
            let page = self.fill(query, at, has_time)?;
            if page.more || query.at.is_some() {
                let sizes =
                    page.entries.iter().map(|it| LISTED_KEY_BYTES + it.value.as_ref().map_or(0, Bytes::len));
                let bytes = sizes.sum::<usize>() as u64;
                self.0.listings.lock().handle_range(at, query.keys, query.begins_page, page.more, bytes);
            }
            Ok(page)
        })
    }

    /// Keys are found and fetched in batches, and a batch that runs out of time is partly wasted. So the first is small and ignores the
    /// clock, and no later one is much larger than what the page has already gained.
    fn fill(&self, query: &Query, at: u64, has_time: impl Fn() -> bool) -> Result<Page, ReadError> {
        let mut filling = Filling::new(at, query.count_max, query.bytes_max);
        let (mut next, mut looked_at) = (Some(query.keys.start.to_vec()), 0);
        let may_be_erased = query.keys_only.then(|| self.may_be_erased(at)).transpose()?;
        let mut passed = Passed::new(self, query.keys.start, at);
        while let Some(start) = next
            && let Some(start) = passed.jump(Keys { start: &start, ..query.keys })?
        {
            let keys = Keys { start: &start, ..query.keys };
            let keys_max = (2 * looked_at).max(FIRST_BATCH_KEYS).min(LISTED_KEYS_MAX - looked_at);
            let is_first = looked_at == 0;
            let batch = match self.batch(keys, at, (keys_max, filling.room()), query.keys_only, &mut passed) {
                Err(ReadError::Expired) if !is_first => return Ok(Page { more: true, ..filling.page }),
                batch => batch?,
            };
            let may_read = || is_first || has_time();
            let mut frames = if query.keys_only { Vec::new() } else { self.fetch(&batch, may_read)? };
            for (index, (key, latest)) in batch.keys.into_iter().enumerate() {
                let entry = match (latest, frames.get_mut(index).and_then(Option::take)) {
                    (None, _) => None,
                    (_, Some(frame)) => Some(frame.entry()),
                    (Some(latest), _) if may_be_erased.as_ref().is_some_and(|may_be| !may_be(&key)) => {
                        Some(without_value(key.clone(), latest, 0))
                    }
                    _ if !may_read() => return Ok(Page { more: true, ..filling.page }),
                    (Some(latest), _) if query.keys_only => {
                        let purged_by = self.frame(&batch.files, latest.position)?.purged_by();
                        Some(without_value(key.clone(), latest, purged_by))
                    }
                    (Some(latest), _) => Some(self.frame(&batch.files, latest.position)?.entry()),
                };
                if entry.is_some_and(|entry| !filling.offer(entry)) {
                    return Ok(filling.page);
                }
                (filling.page.last_key, looked_at) = (Some(key), looked_at + 1);
            }
            next = batch.next;
            if next.is_some() && looked_at > 0 && (looked_at >= LISTED_KEYS_MAX || !has_time()) {
                return Ok(Page { more: true, ..filling.page });
            }
        }
        Ok(filling.page)
    }

    /// Whether a purge may have erased the value that a key had at `at`. Only its entry can tell, and not the index.
    fn may_be_erased(&self, at: u64) -> Result<impl Fn(&[u8]) -> bool + use<>> {
        let memory = self.memory()?;
        let knows_all =
            !memory.mirror.may_lag_earlier_purges && memory.mirror.erased_by <= memory.head.position;
        let purged = memory.machine.purges().since(at).filter(|_| knows_all);
        Ok(move |key: &[u8]| {
            let owner = || quorumline_state::ObjectPart::owner_of(key);
            purged
                .as_ref()
                .is_none_or(|keys| !keys.is_empty() && (keys.contains(key) || keys.contains(owner())))
        })
    }

    /// How many of these keys exist as of `at`, without those whose values have been erased. For other keys it reads only the index.
    pub fn count(&self, keys: Keys, at: ReadAt) -> Result<u64, ReadError> {
        let (mut next, mut count) = (Some(keys.start.to_vec()), 0);
        while let Some(start) = next {
            let more;
            (more, next) = self.count_page(Keys { start: &start, ..keys }, at)?;
            count += more;
        }
        Ok(count)
    }

    /// Counts a bounded number of the range's first keys. Also returns where the rest begin, if there may be any.
    pub fn count_page(&self, keys: Keys, at: ReadAt) -> Result<(u64, Option<Vec<u8>>), ReadError> {
        let at = at.position();
        self.watch_read(|| {
            let mut passed = Passed::new(self, keys.start, at);
            self.with_recent(|recent| recent.readable(keys, Some(at)))??;
            let (mut count, mut looked_at, mut next) = (0, 0, Some(keys.start.to_vec()));
            let may_be_erased = self.may_be_erased(at)?;
            while looked_at < COUNTED_KEYS_MAX
                && let Some(start) = next.take()
                && let Some(start) = passed.jump(Keys { start: &start, ..keys })?
            {
                let (rest, wanted) = (Keys { start: &start, ..keys }, passed.excerpt_keys());
                let (excerpt, files) =
                    self.excerpt(rest, at, wanted.min(COUNTED_KEYS_MAX - looked_at), usize::MAX)?;
                let mut doubtful = Vec::new();
                next = excerpt.rest.as_ref().map(|rest| rest.to_vec());
                excerpt.scan(&files.runs, &self.0.cache, rest, |key, version| {
                    if looked_at >= COUNTED_KEYS_MAX {
                        next = Some(key.to_vec());
                        return false;
                    }
                    looked_at += 1;
                    let version = version.filter(|version| !version.is_delete);
                    match version {
                        Some(version) if may_be_erased(key) => doubtful.push(version.position()),
                        version => count += u64::from(version.is_some()),
                    }
                    let jumps = passed.handle_key(key, version.is_some());
                    if jumps {
                        (next, looked_at) = (Some(successor(key)), looked_at + HOLLOW_KEYS_MIN);
                    }
                    !jumps
                })?;
                for position in doubtful {
                    count += u64::from(self.frame(&files, position)?.purged_by() == 0);
                }
            }
            self.0.listings.lock().handle_page(at, Reader::of(Reader::Count, keys), next.is_some());
            Ok((count, next))
        })
    }

    pub(super) fn excerpt(
        &self,
        keys: Keys,
        at: u64,
        count: usize,
        bytes: usize,
    ) -> Result<(Excerpt, Arc<Files>), ReadError> {
        // Sort the memtables in steps, releasing the lock for applying in between. Stop once the unsorted keys no
        // longer get fewer.
        let mut before = usize::MAX;
        loop {
            let step = |recent: &Recent| {
                let left = recent.memtables().map(|it| it.order(ORDERED_KEYS_MAX)).sum();
                (left == 0 || left >= std::mem::replace(&mut before, left)).then(|| {
                    recent.readable(keys, Some(at))?;
                    Ok((Excerpt::take(recent.memtables(), keys, at, count, bytes), Arc::clone(&recent.files)))
                })
            };
            if let Some(taken) = self.with_recent(step)? {
                return taken;
            }
        }
    }

    /// The first keys of the range, up to the one that passes `count` or `bytes`. With the deleted ones they are `keys_max` at most.
    fn batch(
        &self,
        keys: Keys,
        at: u64,
        (keys_max, (count, bytes)): (usize, (usize, usize)),
        keys_only: bool,
        passed: &mut Passed,
    ) -> Result<Batch, ReadError> {
        let (excerpt, files) = self.excerpt(
            keys,
            at,
            count.saturating_add(8).min(keys_max).min(passed.excerpt_keys()),
            if keys_only { usize::MAX } else { bytes },
        )?;
        let (mut found, mut live, mut weight) = (Vec::new(), 0, 0);
        let is_whole = excerpt.scan(&files.runs, &self.0.cache, keys, |key, version| {
            let version = version.filter(|version| !version.is_delete);
            if let Some(version) = version {
                let value = version.value_bytes(key);
                (live, weight) = (live + 1, weight + key.len() + if keys_only { 0 } else { value });
            }
            found.push((Bytes::copy_from_slice(key), version.map(|version| version.latest)));
            !passed.handle_key(key, version.is_some())
                && live <= count
                && weight <= bytes
                && found.len() < keys_max
        })?;
        let next = match is_whole {
            true => excerpt.rest.map(|rest| rest.to_vec()),
            false => found.last().map(|(key, _)| successor(key)),
        };
        let fitting = found.len() - usize::from(live > count || weight > bytes);
        Ok(Batch { keys: found, fitting, files, next })
    }

    /// The frames of a batch's keys, as far as it gets while it `has_time`. They are read in order of position, since
    /// neighbours then share a read.
    fn fetch(&self, batch: &Batch, has_time: impl Fn() -> bool) -> Result<Vec<Option<Frame>>> {
        let live = batch.keys.iter().take(batch.fitting).enumerate();
        let mut wanted =
            Vec::from_iter(live.filter_map(|(index, (_, latest))| Some((latest.as_ref()?.position, index))));
        wanted.sort_unstable();
        let mut frames = vec![None; batch.keys.len()];
        // The lock is released for each, since each is a copy.
        while let Some(&(position, index)) = wanted.last()
            && let Some(frame) = self.with_recent(|recent| recent.tail.frame(position))?
        {
            frames[index] = Some(frame);
            wanted.pop();
        }
        let written =
            wanted.iter().map(|(position, _)| *position).take_while(|it| *it <= batch.files.head.position);
        let (positions, mut done) = (Vec::from_iter(written), 0);
        while done < positions.len() && has_time() {
            for frame in batch.files.segment(positions[done])?.frames_at(&positions[done..])? {
                (frames[wanted[done].1], done) = (frame, done + 1);
            }
        }
        Ok(frames)
    }

    /// An entry that the index named while the store had these files.
    fn frame(&self, files: &Files, position: u64) -> Result<Frame, ReadError> {
        if position <= files.head.position {
            return Ok(files.frame(position)?);
        }
        match self.with_recent(|recent| recent.tail.frame(position).ok_or_else(|| recent.files.clone()))? {
            Ok(frame) => Ok(frame),
            // A checkpoint has written it since.
            Err(files) => files.try_frame(position)?.ok_or(ReadError::Expired),
        }
    }

    /// `is_wanted` is shown the key's latest version as of `at`, and its floor.
    fn find(
        &self,
        key: &[u8],
        at: Option<u64>,
        is_wanted: impl Fn(&Version, u64) -> bool,
    ) -> Result<Found, ReadError> {
        let (position, recent, frame, files) = self.with_recent(|recent| {
            let position = recent.readable(Keys::only(key), at)?;
            let version = recent.cached_version(key, position);
            let frame = version.and_then(|it| recent.tail.frame(it.position()));
            Ok::<_, ReadError>((position, version, frame, recent.files.clone()))
        })??;
        let floor = files.retention.floors.at(key);
        if let Some((version, frame)) = recent.zip(frame) {
            return Ok(Found { position, entry: is_wanted(&version, floor).then(|| frame.entry()) });
        }
        let version = match recent {
            None => index::version_in(&files.runs, &self.0.cache, key, position)?,
            found => found,
        };
        let frame = version.filter(|it| is_wanted(it, floor)).map(|version| files.frame(version.position()));
        Ok(Found { position, entry: frame.transpose()?.map(|frame| frame.entry()) })
    }

    /// Where the index says that a key's latest entry is as of `at`. If that position has been given up, the answer may be an
    /// earlier entry, or none. It does not wait for a slot.
    pub(super) fn latest_position(&self, key: &[u8], at: u64) -> Result<Option<u64>> {
        let (mut version, files) = self.with_recent(|it| (it.version(key, at), Arc::clone(&it.files)))?;
        if version.is_none() {
            version = index::version_in(&files.runs, &self.0.cache, key, at)?;
        }
        Ok(version.map(|version| version.position()))
    }

    /// Whether the index names this entry as its key's latest as of `at`. Like [`Self::latest_position`], it waits for no slot.
    pub(super) fn is_indexed_as_latest(&self, frame: &Frame, key: &[u8], at: u64) -> Result<bool> {
        let (mut version, files) = self.with_recent(|it| (it.version(key, at), Arc::clone(&it.files)))?;
        if version.is_none() {
            version = index::any_version_after(&files.runs, &self.0.cache, key, (frame.position(), at))?;
        }
        Ok(frame.is_named_by(version.map(|version| version.position())))
    }

    /// Where the key's entry at `position` was superseded. `None` if it was not, or if the index has forgotten it.
    pub(super) fn superseded_at(&self, key: &[u8], position: u64) -> Result<Option<u64>> {
        let ((mut version, mut next), head, files) =
            self.with_recent(|it| (it.around(key, position), it.position, Arc::clone(&it.files)))?;
        if version.is_none() {
            let written = index::around_in(&files.runs, &self.0.cache, key, position)?;
            (version, next) = (written.0, written.1.or(next));
        }
        Ok(next.filter(|next| *next <= head && version.is_some_and(|version| version.position() == position)))
    }
}

fn without_value(
    key: Bytes,
    Latest { position, revision, create_revision, version, lease, .. }: Latest,
    purged_by: u64,
) -> Entry {
    let meta = Some(Meta { revision, create_revision, version, lease, purged_by, ..Meta::default() });
    Entry { position, key: Some(key), value: Some(Bytes::new()), meta, ..Entry::default() }
}

/// The least key after this one.
fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
