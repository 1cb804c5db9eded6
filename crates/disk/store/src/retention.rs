//! How much of the keys' past is kept. Trimming, merging and catch-up all decide that by [`Retention::keeps`].
//!
//! A key can be read as of its *floor* and of every later position. Three things hold old versions:
//!
//! | what | which keys | kept by | survives |
//! |---|---|---|---|
//! | The *compaction point*, which trails the head by a number of superseded bytes | all | each store for itself | a restart |
//! | A *pin*, which holds a floor below the compaction point | those with a prefix | every store | a catch-up too |
//! | A *snapshot*: the one position of a listing or a catch-up that the compaction point has passed | all | the store that serves it, and for a listing its peers | nothing |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::key_range::Keys;
use super::owners::{self, Rank, sort_in_turns};

/// Each snapshot may keep a copy of the state as it was, so only so many are kept whatever they cost.
const SNAPSHOTS_MIN: usize = 4;
/// Most cost little, since most keys do not change during a listing. So there may be this many, while the store has not grown by half.
const SNAPSHOTS_MAX: usize = 64;
/// The store has no clock, and takes a checkpoint for a second. But fast writers cause many, so this many of those count as one.
const EARLY_CHECKPOINTS: u32 = 10;
/// How many positions of listings are remembered.
const LISTINGS_MAX: usize = 4096;
/// How many heads are remembered whose catch-ups have fallen silent.
const LAPSED_MAX: usize = 16;
/// See [`Listings::may_begin_purges`]. It is half of the time that erasing may take on a small store.
const PURGE_SPACING_CHECKPOINTS: u32 = 5;
/// What a page counts for unless it is a range's, which may have a single key.
const PAGE_BYTES: u64 = 1 << 20;

/// A position for every key. Each step is a key, and the position for the keys from there to the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Floors {
    /// For the keys before the first step.
    pub first: u64,
    pub steps: Vec<(Bytes, u64)>,
}

impl Floors {
    pub fn flat(position: u64) -> Self {
        Self { first: position, steps: Vec::new() }
    }

    /// Whether the steps are in order, and no floor is after this position.
    pub fn are_valid_up_to(&self, compaction_point: u64) -> bool {
        self.steps.is_sorted_by(|(one, _), (next, _)| one < next)
            && self.first <= compaction_point
            && self.steps.iter().all(|(_, floor)| *floor <= compaction_point)
    }

    /// For each key, the lowest position among the prefixes that it has, or `u64::MAX` if it has none.
    pub fn of_prefixes<'a>(pins: impl IntoIterator<Item = (&'a [u8], u64)>) -> Self {
        let of_prefix = |(prefix, position): (&[u8], u64)| {
            let after = Keys::end_of_prefix(prefix).map(|end| (end.into(), u64::MAX));
            let steps = [(Bytes::copy_from_slice(prefix), position)].into_iter().chain(after).collect();
            if prefix.is_empty() { Self::flat(position) } else { Self { first: u64::MAX, steps } }
        };
        // Joining halves takes n log n steps, where adding one at a time would take n².
        let mut all: Vec<Self> = pins.into_iter().map(of_prefix).collect();
        while all.len() > 1 {
            all = all.chunks(2).map(|pair| pair[0].lower(&pair[pair.len() - 1])).collect();
        }
        all.pop().unwrap_or(Self::flat(u64::MAX))
    }

    pub fn at(&self, key: &[u8]) -> u64 {
        if self.steps.is_empty() { self.first } else { self.highest(Keys::only(key)) }
    }

    /// The first position at which all of these keys can be read.
    pub fn highest(&self, keys: Keys) -> u64 {
        let (earlier, later) =
            self.steps.split_at(self.steps.partition_point(|(start, _)| start[..] <= *keys.start));
        let within = later.iter().take_while(|(start, _)| keys.contain(start));
        within.fold(earlier.last().map_or(self.first, |(_, floor)| *floor), |highest, (_, floor)| {
            highest.max(*floor)
        })
    }

    pub fn higher(&self, other: &Self) -> Self {
        self.combine(other, u64::max)
    }

    pub fn lower(&self, other: &Self) -> Self {
        self.combine(other, u64::min)
    }

    /// What these floors cost a reader of the entries from `position` on. One that lies before them has taken none.
    pub fn as_felt_from(&self, position: u64) -> Self {
        self.combine(self, |floor, _| if floor < position { 0 } else { floor })
    }

    /// Raises each floor to `compaction_point`, but no further than its pin.
    pub fn raised(&self, compaction_point: u64, pins: &Self) -> Self {
        self.combine(pins, |floor, pin| floor.max(pin.min(compaction_point)))
    }

    fn combine(&self, other: &Self, choose: impl Fn(u64, u64) -> u64) -> Self {
        let mut starts: Vec<&Bytes> = self.steps.iter().chain(&other.steps).map(|(start, _)| start).collect();
        starts.sort();
        let step = |start: &Bytes| (start.clone(), choose(self.at(start), other.at(start)));
        let first = choose(self.first, other.first);
        let mut last = first;
        let steps =
            starts.into_iter().map(step).filter(|(_, floor)| std::mem::replace(&mut last, *floor) != *floor);
        Self { first, steps: steps.collect() }
    }
}

/// Which positions the keys can be read at. A position that has been given up comes back only by a [`super::Regain`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Retention {
    /// None is after the compaction point.
    pub floors: Floors,
    /// In order.
    pub snapshots: Vec<u64>,
}

impl Retention {
    pub fn new(floors: Floors) -> Self {
        Self { floors, snapshots: Vec::new() }
    }

    pub fn everything() -> Self {
        Self::new(Floors::flat(0))
    }

    /// Whether the entry of `key` at `position` is needed. `is_latest_at` says whether it is still its key's latest at a position
    /// that is not before its own.
    pub fn keeps(
        &self,
        key: &[u8],
        position: u64,
        mut is_latest_at: impl FnMut(u64) -> Result<bool>,
    ) -> Result<bool> {
        let floor = self.floors.at(key);
        // An entry that is superseded at one of these is superseded at all later ones.
        let snapshot = self.snapshots.iter().copied().find(|at| (position..floor).contains(at));
        Ok(position > floor || is_latest_at(snapshot.unwrap_or(floor))?)
    }

    /// The first position at which any key can be read.
    pub fn oldest(&self) -> u64 {
        let floors = self.floors.steps.iter().map(|(_, floor)| floor);
        floors.chain(&self.snapshots).fold(self.floors.first, |oldest, position| oldest.min(*position))
    }

    pub fn can_read(&self, keys: Keys, at: u64) -> bool {
        at >= self.floors.highest(keys) || self.snapshots.contains(&at)
    }
}

/// Tells apart the readers at one position, so that the end of one is not taken for another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reader {
    /// With a checksum of the range's end, which all its pages share.
    Range(u32),
    /// A range that a peer serves.
    Peer(u32),
    Count(u32),
    Scan,
    CatchUp,
    Hold,
}

impl Reader {
    pub fn of(kind: fn(u32) -> Self, keys: Keys) -> Self {
        kind(crc32c::crc32c(keys.end.unwrap_or_default()))
    }
}

/// What a store tells its peers of a listing that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingNews {
    pub position: u64,
    /// Tells apart the listings at one position.
    pub range: u32,
    /// See [`super::on_behalf_of`].
    pub owner: u64,
    /// `None` once it has ended.
    pub read_bytes: Option<u64>,
}

/// The positions that listings, and peers' catch-ups, have lately read at.
#[derive(Default)]
pub(super) struct Listings {
    /// By position, reader and owner.
    all: BTreeMap<(u64, Reader, u64), Listing>,
    awaits_news: Option<Waker>,
    /// The least of all segments together, since the last checkpoint that found no snapshot.
    bare_store_bytes: u64,
    /// The latest heads that were given up for their catch-ups' silence, each with its [`Listing::idle_checkpoints`].
    lapsed: BTreeMap<u64, u32>,
    /// A head is kept through at least this many of those. It lasts for as long as any head is kept.
    catch_up_patience: u32,
    /// How many checkpoints are left of that spacing.
    purge_pause: u32,
}

#[derive(Clone, Copy, Default)]
struct Listing {
    /// Whether its latest page has left more to read. If not, it is remembered only because a like reader may be at its position.
    is_open: bool,
    /// The size of the pages that have left more.
    read_bytes: u64,
    /// Whether it may be only a read that has stopped at its limit.
    is_first_page: bool,
    /// Whether the peers have yet to hear of it as it is now.
    is_news: bool,
    /// Since its last page, counted in early ones.
    idle_checkpoints: u32,
    /// Of all segments, at the first checkpoint after its first page.
    first_store_bytes: Option<u64>,
}

impl Listing {
    /// Open listings rank above the others, and then those of a higher `class`.
    fn rank<C>(&self, owner: u64, class: C) -> Rank<(bool, C)> {
        Rank { class: (self.is_open, class), owner, read_bytes: self.read_bytes }
    }
}

impl Listings {
    pub fn handle_page(&mut self, at: u64, reader: Reader, more: bool) {
        self.touch((at, reader, owners::current()), more).read_bytes += if more { PAGE_BYTES } else { 0 };
    }

    /// A receiver that is silent may be dead, so its head is given up. If it was only interrupted, its next head is kept through
    /// twice that silence. So a catch-up ends however long its interruptions are.
    pub fn handle_catch_up(&mut self, head: u64) {
        let silence = self.lapsed.remove(&head).unwrap_or(0);
        self.catch_up_patience = self.catch_up_patience.max(silence.saturating_mul(2));
        self.handle_page(head, Reader::CatchUp, true);
    }

    /// Whether to begin erasing the values of the purges up to this position. That spoils each earlier head, so while a catch-up
    /// has one, frequent purges are carried out together. A short round then fits between.
    pub fn may_begin_purges(&mut self, last: u64) -> bool {
        let spoils_head = self.all.keys().any(|&(at, reader, _)| reader == Reader::CatchUp && at < last);
        if self.purge_pause > 0 && spoils_head {
            return false;
        }
        self.purge_pause = PURGE_SPACING_CHECKPOINTS;
        true
    }

    /// A read that stops at its limit cannot be told from a listing. But it has read little, and so ranks below one.
    pub fn handle_range(&mut self, at: u64, keys: Keys, begins_page: bool, more: bool, bytes: u64) {
        let listing = self.touch((at, Reader::of(Reader::Range, keys), owners::current()), more);
        listing.is_first_page = listing.read_bytes == 0 || listing.is_first_page && !begins_page;
        listing.read_bytes += if more { bytes.max(1) } else { 0 };
        listing.is_news = listing.read_bytes > 0;
        if listing.is_news {
            self.wake();
        }
    }

    /// The news of the listings that rank highest.
    pub fn poll_news(&mut self, context: &Context<'_>) -> Poll<Vec<ListingNews>> {
        let mut news =
            Vec::from_iter(self.all.iter_mut().filter_map(|(&(position, reader, owner), listing)| {
                let Reader::Range(range) = reader else { return None };
                let read_bytes = listing.is_open.then_some(listing.read_bytes);
                std::mem::take(&mut listing.is_news)
                    .then_some((listing.rank(owner, ()), ListingNews { position, range, owner, read_bytes }))
            }));
        if news.is_empty() {
            self.awaits_news = Some(context.waker().clone());
            return Poll::Pending;
        }
        sort_in_turns(&mut news, |(rank, _)| *rank);
        let open_and_ended = news.chunk_by(|(one, _), (next, _)| one.class == next.class);
        Poll::Ready(open_and_ended.flat_map(|it| it.iter().take(SNAPSHOTS_MAX)).map(|(_, it)| *it).collect())
    }

    pub fn handle_news(&mut self, ListingNews { position, range, owner, read_bytes }: ListingNews) {
        let listing = self.touch((position, Reader::Peer(range), owner), read_bytes.is_some());
        listing.read_bytes = read_bytes.unwrap_or(listing.read_bytes);
    }

    fn wake(&mut self) {
        self.awaits_news.take().into_iter().for_each(Waker::wake);
    }

    fn touch(&mut self, name: (u64, Reader, u64), is_open: bool) -> &mut Listing {
        // Many short reads of the past must not crowd a long listing out.
        if self.all.len() >= LISTINGS_MAX {
            let mut all = Vec::from_iter(std::mem::take(&mut self.all));
            sort_in_turns(&mut all, |((.., owner), listing)| listing.rank(*owner, ()));
            self.all.extend(all.into_iter().take(LISTINGS_MAX / 2));
        }
        let listing = self.all.entry(name).or_default();
        (listing.is_open, listing.idle_checkpoints) = (is_open, 0);
        listing
    }

    /// Forgets those that have been idle for too long. A checkpoint `is_early` if the amount written has caused it.
    pub fn handle_checkpoint(&mut self, idle_checkpoints_max: u32, is_early: bool, store_bytes: u64) {
        let passed = if is_early { 1 } else { EARLY_CHECKPOINTS };
        self.purge_pause = self.purge_pause.saturating_sub(1);
        self.lapsed.values_mut().for_each(|idle| *idle = idle.saturating_add(passed));
        self.all.retain(|&(at, reader, _), listing| {
            listing.is_news |= listing.is_open;
            listing.first_store_bytes.get_or_insert(store_bytes);
            listing.idle_checkpoints += passed;
            let (idle, is_head) = (listing.idle_checkpoints, reader == Reader::CatchUp);
            let is_kept = idle.div_ceil(EARLY_CHECKPOINTS) <= idle_checkpoints_max
                || (is_head && idle <= self.catch_up_patience);
            self.lapsed.extend((is_head && !is_kept).then_some((at, idle)));
            is_kept
        });
        while self.lapsed.len() > LAPSED_MAX {
            self.lapsed.pop_first();
        }
        if self.all.keys().all(|(_, reader, _)| *reader != Reader::CatchUp) {
            self.catch_up_patience = 0;
        }
        if !self.all.is_empty() {
            self.wake();
        }
    }

    /// If ranges counted what earlier ones keep as the store's size, each abandoned one would let it grow by half again. So
    /// they count at most what it had before its snapshots, or the `lean_bytes` that its keys and log now account for.
    pub fn limit_ranges(&mut self, old: &Retention, store_bytes: u64, lean_bytes: u64) {
        if old.snapshots.is_empty() || store_bytes < self.bare_store_bytes {
            self.bare_store_bytes = store_bytes;
        }
        let bytes_max = lean_bytes.max(self.bare_store_bytes);
        for (_, listing) in self
            .all
            .iter_mut()
            .filter(|((_, reader, _), _)| matches!(reader, Reader::Range(_) | Reader::Peer(_)))
        {
            listing.first_store_bytes = listing.first_store_bytes.min(Some(bytes_max));
        }
    }

    /// Which of the positions that `old` can still read are to stay readable below `compaction_point`. What snapshots keep ends up
    /// in the compacted segments, which now have `compacted_bytes`.
    pub fn snapshots(&self, old: &Retention, compaction_point: u64, compacted_bytes: u64) -> Vec<u64> {
        let all = self
            .all
            .iter()
            .map(|(&(at, reader, owner), listing)| (at, !matches!(reader, Reader::Peer(_)), owner, listing));
        let mut passed = Vec::from_iter(
            all.filter(|(at, ..)| *at < compaction_point && old.can_read(Keys::default(), *at)),
        );
        // There are too few of these places for each owner to get one, so they go to listings that have come back for more.
        sort_in_turns(&mut passed, |(_, is_own, owner, it)| it.rank(*owner, (*is_own, !it.is_first_page)));
        let mut seen = BTreeSet::new();
        let longest =
            Vec::from_iter(passed.iter().copied().filter(|(at, ..)| seen.insert(*at)).take(SNAPSHOTS_MIN));
        passed.retain(|(.., it)| Some(compacted_bytes / 3 * 2) <= it.first_store_bytes);
        sort_in_turns(&mut passed, |(_, is_own, owner, it)| it.rank(*owner, *is_own));
        passed.retain(|(at, ..)| seen.insert(*at));
        // The peers' listings have as many again, so that they take none from ours.
        let kept = longest.iter().chain(&passed);
        let of = |own| kept.clone().filter(move |(_, is_own, ..)| *is_own == own).take(SNAPSHOTS_MAX);
        let mut snapshots = Vec::from_iter(of(true).chain(of(false)).map(|(at, ..)| *at));
        snapshots.sort_unstable();
        snapshots
    }
}

/// How many bytes the writes since the compaction point have superseded, in the log and the index. It is a list of stretches of
/// whole requests, oldest first, each with its last position. A stretch of a step or more is a single request.
#[derive(Clone, Debug, Default)]
pub(super) struct Superseded(pub Vec<(u64, u64)>);

impl Superseded {
    /// The compaction point moves in about this many steps for each `bytes_max`.
    const STEPS: u64 = 8;

    /// For a store that did not count: anything up to this position may be superseded.
    pub fn unknown_to(position: u64) -> Self {
        Self(vec![(position, u64::MAX)])
    }

    /// Counts the requests of a checkpoint at `head`: where each ends, and how much it has superseded.
    pub fn add(&mut self, requests: &[(u64, u64)], head: u64, bytes_max: u64) {
        let step = bytes_max / Self::STEPS;
        for &(position, bytes) in requests {
            match self.0.last_mut() {
                Some(last) if last.1.saturating_add(bytes) < step => *last = (position, last.1 + bytes),
                _ => self.0.push((position, bytes)),
            }
        }
        if let Some(open) = self.0.last_mut().filter(|last| last.1 < step && !requests.is_empty()) {
            open.0 = head;
        }
    }

    pub fn handle_compaction_point(&mut self, compaction_point: u64) {
        self.0.retain(|(position, _)| *position > compaction_point);
    }

    /// Nothing has been superseded after this position.
    pub fn end(&self) -> Option<u64> {
        self.0.last().map(|(position, _)| *position)
    }

    pub fn may_stop_within(&self, positions: Range<u64>) -> bool {
        self.0.iter().any(|(position, _)| positions.contains(position))
    }

    /// The end of the latest stretch whose last request, with those after it, is known to have superseded more than this much.
    /// 0 if there is none.
    pub fn compaction_point_for(&self, bytes_max: u64) -> u64 {
        let mut newer = 0u64;
        let too_old = self.0.iter().rev().find(|(_, bytes)| {
            let (without, with) = (newer, newer.saturating_add(*bytes));
            newer = with;
            bytes_max < if *bytes >= bytes_max / Self::STEPS { with } else { without }
        });
        too_old.map_or(0, |(position, _)| *position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_is_kept_for_longer_only_while_a_catch_up_that_was_interrupted_goes_on() {
        let mut listings = Listings::default();
        let mut is_kept_through = |head, checkpoints| {
            listings.handle_catch_up(head);
            (0..checkpoints).for_each(|_| listings.handle_checkpoint(2, false, 0));
            listings.snapshots(&Retention::everything(), 100, 0).contains(&head)
        };
        let kept = [(1, 9), (1, 0), (2, 18), (2, 19), (3, 3)].map(|(head, idle)| is_kept_through(head, idle));
        assert_eq!(kept, [false, true, true, false, false]);
    }

    #[test]
    fn a_long_listing_gets_a_snapshot_among_any_number_of_short_ones() {
        let mut listings = Listings::default();
        for at in 1..100_000 {
            listings.handle_page(at, Reader::Scan, true);
            listings.handle_page(at.min(50_000), Reader::Scan, true);
        }
        assert!(listings.snapshots(&Retention::everything(), 100_000, 0).contains(&50_000));
        assert!(listings.all.len() <= LISTINGS_MAX);
    }

    #[test]
    fn no_number_of_one_owners_longer_listings_takes_anothers_place_here_or_at_a_peer() {
        let (mut listings, mut peer) = (Listings::default(), Listings::default());
        owners::on_behalf_of(1, || listings.handle_range(5000, Keys::default(), true, true, 10));
        for at in (1..10_000).flat_map(|at| [at, at]).filter(|at| *at != 5000) {
            owners::on_behalf_of(2, || listings.handle_range(at, Keys::default(), true, true, 100_000));
        }
        listings.handle_checkpoint(2, false, 0);
        let Poll::Ready(news) = listings.poll_news(&Context::from_waker(Waker::noop())) else {
            panic!("no news")
        };
        news.into_iter().for_each(|it| peer.handle_news(it));
        peer.handle_checkpoint(2, false, 0);
        for store in [listings, peer] {
            assert!(store.snapshots(&Retention::everything(), 10_000, 0).contains(&5000));
        }
    }

    #[test]
    fn many_owners_first_pages_take_no_place_from_listings_that_the_store_has_outgrown() {
        let mut listings = Listings::default();
        for (owner, at) in (1..5).flat_map(|at| [(1, at); 2]).chain((10..20).map(|at| (at, at))) {
            owners::on_behalf_of(owner, || listings.handle_range(at, Keys::default(), true, true, at));
        }
        listings.handle_checkpoint(2, false, 1000);
        assert_eq!(listings.snapshots(&Retention::everything(), 100, 2000), [1, 2, 3, 4]);
    }

    #[test]
    fn only_four_owners_listings_outlast_any_growth_of_the_store() {
        let mut listings = Listings::default();
        for at in (1..=5).flat_map(|at| [at, at]) {
            owners::on_behalf_of(at, || listings.handle_range(at, Keys::default(), true, true, at));
        }
        listings.handle_checkpoint(2, false, 1000);
        let kept = listings.snapshots(&Retention::everything(), 100, 2000);
        assert!(kept.ends_with(&[2, 3, 4, 5]), "{kept:?}");
        assert!(!kept.contains(&1), "{kept:?}");
    }

    #[test]
    fn only_a_few_of_a_peers_listings_are_kept_once_earlier_ones_have_grown_the_store() {
        let mut listings = Listings::default();
        listings.limit_ranges(&Retention::everything(), 1000, 100);
        let old = Retention { snapshots: vec![1], ..Retention::everything() };
        for position in 10..20 {
            listings.handle_news(ListingNews { position, range: 0, owner: 0, read_bytes: Some(1) });
        }
        listings.handle_checkpoint(2, false, 1500);
        listings.limit_ranges(&old, 1500, 100);
        let [before, after] = [1500, 1600].map(|bytes| listings.snapshots(&old, 100, bytes).len());
        assert!(before == 10 && (SNAPSHOTS_MIN..10).contains(&after), "{before}, {after}");
    }

    #[test]
    fn a_peers_listings_cannot_grow_a_store_back_to_its_size_from_before_a_delete() {
        let mut listings = Listings::default();
        listings.limit_ranges(&Retention::everything(), 10_000, 100);
        let old = Retention { snapshots: vec![1], ..Retention::everything() };
        listings.limit_ranges(&old, 1000, 100);
        for position in 10..20 {
            listings.handle_news(ListingNews { position, range: 0, owner: 0, read_bytes: Some(1) });
        }
        listings.handle_checkpoint(2, false, 5000);
        listings.limit_ranges(&old, 5000, 100);
        assert_eq!(listings.snapshots(&old, 100, 5000).len(), SNAPSHOTS_MIN);
    }

    #[test]
    fn many_listings_keep_their_snapshots_until_the_store_has_grown_by_half() {
        let mut listings = Listings::default();
        (1..100).for_each(|at| listings.handle_page(at, Reader::Scan, true));
        listings.handle_checkpoint(2, false, 1000);
        listings.handle_checkpoint(2, false, 2000);
        let count =
            |compacted_bytes| listings.snapshots(&Retention::everything(), 100, compacted_bytes).len();
        assert_eq!([1500, 1503].map(count), [SNAPSHOTS_MAX, SNAPSHOTS_MIN]);
    }

    #[test]
    fn a_running_listing_outlasts_longer_ones_that_have_ended_and_many_early_checkpoints() {
        let mut listings = Listings::default();
        for at in 1..100 {
            (0..10).for_each(|_| listings.handle_page(at, Reader::Scan, true));
            listings.handle_page(at, Reader::Scan, false);
        }
        (0..2).for_each(|_| listings.handle_page(100, Reader::Scan, true));
        (0..300).for_each(|_| listings.handle_checkpoint(30, true, 0));
        assert!(listings.snapshots(&Retention::everything(), 101, 0).contains(&100));
        listings.handle_checkpoint(30, true, 0);
        assert!(listings.all.is_empty());
    }

    #[test]
    fn peers_hear_of_open_listings_again_and_again_and_keep_them_beside_their_own() {
        let (mut first, mut peer, context) =
            (Listings::default(), Listings::default(), Context::from_waker(Waker::noop()));
        first.handle_range(1, Keys::default(), true, false, 10);
        assert!(first.poll_news(&context).is_pending(), "a range of one page is no news");
        (100..200).for_each(|at| first.handle_range(at, Keys::default(), true, true, 1000));
        (200..300).for_each(|at| peer.handle_range(at, Keys::default(), true, true, 10));
        assert!(first.poll_news(&context).is_ready() && first.poll_news(&context).is_pending());
        first.handle_checkpoint(2, false, 0);
        let Poll::Ready(news) = first.poll_news(&context) else { panic!("lost news is not repeated") };
        news.into_iter().for_each(|it| peer.handle_news(it));
        peer.handle_checkpoint(2, false, 0);
        assert!(peer.snapshots(&Retention::everything(), 300, 0).into_iter().eq((100..164).chain(200..264)));
        assert!(
            matches!(peer.poll_news(&context), Poll::Ready(news) if news.iter().all(|it| it.position >= 200))
        );
    }

    #[test]
    fn a_key_gets_the_lowest_pin_among_its_prefixes_and_no_floor_falls() {
        let pins = Floors::of_prefixes([(&b"a"[..], 5), (b"ab", 3), (b"ac", 9), (b"\xff", 7)]);
        let at =
            |floors: &Floors| [&b""[..], b"a", b"abz", b"ac", b"b", b"\xff\xff"].map(|key| floors.at(key));
        let floors = Floors::flat(4).raised(8, &pins);
        assert_eq!(at(&floors), [8, 5, 4, 5, 8, 7]);
        assert_eq!(at(&floors.raised(6, &Floors::flat(u64::MAX))), [8, 6, 6, 6, 8, 7]);
        let highest = |start, end| floors.highest(Keys { start, end });
        assert_eq!([highest(b"ab", Some(b"ac")), highest(b"a", Some(b"b")), highest(b"a", None)], [4, 5, 8]);
    }
}
