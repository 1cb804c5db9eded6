//! Every size that the store works with.

use std::time::Duration;

/// No block is longer, so a damaged length cannot ask for more memory than this.
pub(super) const BLOCK_BYTES_MAX: usize = 16 << 20;
/// The memory that an unwritten entry takes beyond its frame: its place in the tail and the memtable.
pub(super) const ENTRY_OVERHEAD_BYTES: u64 = 160;
pub(super) const CACHE_LINE_BYTES: usize = 64;
/// Files are written, and scanned, in pieces of this size.
pub(super) const BUFFER_BYTES: usize = 256 << 10;
/// Long writes sync this often, so that the WAL's syncs never queue behind a large one.
pub(super) const UNSYNCED_BYTES_MAX: u64 = 8 << 20;
/// One step of a merge writes no more than this, unless one key has more versions.
const TREE_BYTES_MAX: u64 = 32 << 20;
/// The most by which a transfer's window may exceed [`Limits::requests_max`], as a factor.
pub(super) const WINDOW_GROWTH_MAX: usize = 4;
/// What a bitmap's container takes beyond its members.
pub(super) const BITMAP_OVERHEAD_BYTES: usize = 64;
/// A lookup of an old version takes about as long as copying this much.
pub(super) const OLD_LOOKUP_BYTES: u64 = 2 << 10;
/// How much one call of `scrub` verifies.
pub(super) const SCRUB_BYTES: u64 = 1 << 20;
/// What a key counts for beside its value, when listings are ranked by how much they have read.
pub(super) const LISTED_KEY_BYTES: usize = 1 << 10;
/// How many keys one page of a listing may look at, the deleted ones among them.
pub(super) const LISTED_KEYS_MAX: usize = 1 << 14;
/// How many of them it looks at whatever the time. Each further batch has twice as many keys as all before it.
pub(super) const FIRST_BATCH_KEYS: usize = 32;
/// How many keys one step of a count looks at. It cannot stop early.
pub(super) const COUNTED_KEYS_MAX: usize = 1 << 11;
/// How many keys a reader copies from a memtable at once, while apply waits.
pub(super) const EXCERPT_KEYS_MAX: usize = 1 << 14;
/// So many deleted keys in a row are remembered as one range, which is about what a jump over them costs.
pub(super) const HOLLOW_KEYS_MIN: usize = 16;
/// The same for a reader. It is higher, since each new range is of no use to the readers of slightly earlier positions.
pub(super) const PASSED_KEYS_MIN: usize = 256;
/// A reader looks for a known range of deleted keys once it has passed so many, and then after every so many.
pub(super) const PASSED_KEYS_FIRST: usize = 4;
pub(super) const PASSED_KEYS_MAX: usize = 128;
/// The memory of those ranges. All are forgotten when it is full.
pub(super) const HOLLOWS_BYTES_MAX: usize = 16 << 20;
/// A slot's other keys are looked up ahead once it has found so many in the runs, if that took one lookup in the next constant or more.
pub(super) const AHEAD_AFTER_FINDS: usize = 16;
pub(super) const AHEAD_ONE_FIND_IN: usize = 8;
/// How many keys are looked up ahead at once. Each takes about 200 bytes meanwhile.
pub(super) const AHEAD_KEYS_MAX: usize = 1 << 14;
/// How many of those a thread takes at a time, and how many are worth waking one for.
pub(super) const KEYS_A_SHARE: usize = 8;
pub(super) const KEYS_A_HELPER_MIN: usize = 32;
/// How many keys of a memtable a reader puts in order at once, while apply waits.
pub(super) const ORDERED_KEYS_MAX: usize = 1 << 12;
/// How much one page of a range's changes may scan, and then the rest of a request.
pub(super) const CHANGES_SCANNED_BYTES_MAX: u64 = 4 << 20;
/// A reader tells others of a range without keys only if no more entries than this are newer than its position. Applying waits while it
/// looks through them.
pub(super) const HOLLOW_AGE_MAX: u64 = 1 << 14;
/// A slot whose applying has kept a reader out for this many tries of the lock counts as hung.
pub(super) const LOCK_TRIES_MAX: u32 = 100;
/// So does one that has spent this many of them on a single lookup in the files.
pub(super) const LOOKUP_TRIES_MAX: u32 = 8;
pub(super) const LOCK_TRY: Duration = Duration::from_millis(100);
/// Threads that serve clients do not wait for a slot with more commands than this.
pub(super) const SHORT_SLOT_COMMANDS_MAX: usize = 32;
/// How long a read that must not wait for the disk waits for a slot that is being applied.
pub(super) const CACHED_LOCK_WAIT_MAX: Duration = Duration::from_millis(1);

const _: () = assert!(quorumline_state::limits::COMMAND_BYTES_MAX < BLOCK_BYTES_MAX);

const SEGMENT_BYTES_MIN: u64 = 16 << 10;

/// The log is trimmed by whole segments, so they are small beside the retention.
fn segment_bytes_for(retained_bytes: u64, least: u64) -> u64 {
    (retained_bytes / 32).clamp(least, 32 << 20)
}

/// The sizes that a test may shrink. None of them changes an answer, and replicas need not agree.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The machine of a new store. Afterwards the machine's limits travel with its state.
    pub machine: quorumline_state::Limits,
    /// The log keeps at least this much, and at most a segment more once maintenance has run. The cluster's retention takes
    /// its place, once the machine has one.
    pub retained_bytes: u64,
    /// A log segment is sealed by the first checkpoint that finds it this long.
    pub segment_bytes: u64,
    /// A busy store reuses the files of trimmed segments that are at least this long.
    pub reused_bytes_min: u64,
    /// The size that compacted segments may grow to.
    pub compacted_bytes: u64,
    /// Once the log is longer than its retention by the memory for unwritten entries, so many segments may be trimmed ahead of the
    /// other jobs, up to half of them in one commit. That carries a busy store through half a minute of slow syncs.
    pub early_trims_max: u32,
    /// A commit takes no further segment once it has copied this much, or has spent as long on lookups.
    pub trim_commit_bytes: u64,
    /// How many of a compacted segment's entries are sampled to judge whether to rewrite it.
    pub samples: u64,
    /// How many surveys use the same samples. Those need be read only once, and many draws would sooner or later find any segment
    /// worth rewriting.
    pub surveys_per_draw: u32,
    /// The distance between a segment's seek points. A read fetches from one seek point to the next.
    pub seek_interval_bytes: u64,
    /// The size of the applied entries that may wait in memory for a checkpoint. Beyond this, applying pauses.
    pub unwritten_bytes_max: u64,
    /// The newest entries stay in memory for subscribers, even once written.
    pub tail_bytes: u64,
    pub memtable_bytes: u64,
    pub index_node_bytes: usize,
    pub cached_nodes: usize,
    /// A listing keeps its position readable for this many checkpoints after each page.
    pub compaction_point_checkpoints: u32,
    /// How many deleted rows are remembered for peers that are catching up. A long one counts as several.
    pub deleted_rows_max: usize,
    /// A reply to a peer stops at the first entry that passes this size.
    pub reply_bytes: u64,
    /// How many requests a transfer has under way. On long, fast links that grows up to fourfold.
    pub requests_max: usize,
    /// Whether replies may be compressed. The simulator's values stand for any bytes, but would shrink to nothing.
    pub packs_replies: bool,
    /// Lets the migration believe a store of format 5 about where its batches end. That spares it a read of the whole log, and
    /// lets subscribers begin anywhere in it. It is off, since a log that went from format 1 or 2 through 3 or 4 would then show
    /// half of a batch. Turn it on for a log that release 0.1.0 began. See `journal/store-format-6.md`.
    pub trusts_format_5: bool,
}

impl Limits {
    /// The limits of a real replica.
    pub fn new(retained_bytes: u64) -> Self {
        Self {
            machine: quorumline_state::Limits::default(),
            retained_bytes,
            segment_bytes: segment_bytes_for(retained_bytes, SEGMENT_BYTES_MIN),
            reused_bytes_min: 4 << 20,
            compacted_bytes: 64 << 20,
            early_trims_max: 32,
            trim_commit_bytes: 16 << 20,
            samples: 32,
            surveys_per_draw: 32,
            seek_interval_bytes: 4 << 10,
            unwritten_bytes_max: 128 << 20,
            tail_bytes: 8 << 20,
            memtable_bytes: 12 << 20,
            index_node_bytes: 4 << 10,
            cached_nodes: 3072,
            compaction_point_checkpoints: 30,
            deleted_rows_max: 100_000,
            // Replies aim for half of their limit: 8 to 32 MiB in flight, which fills 1 Gbit/s at 250 ms.
            reply_bytes: 1 << 20,
            requests_max: 16,
            packs_replies: true,
            trusts_format_5: false,
        }
    }

    /// Limits at which a few dozen entries exercise every path.
    pub fn tiny() -> Self {
        Self {
            machine: quorumline_state::Limits::default(),
            retained_bytes: 1024,
            segment_bytes: 256,
            reused_bytes_min: u64::MAX,
            compacted_bytes: 1024,
            early_trims_max: 0,
            trim_commit_bytes: 16 << 10,
            samples: 4,
            surveys_per_draw: 1,
            seek_interval_bytes: 96,
            unwritten_bytes_max: 16 << 10,
            tail_bytes: 512,
            memtable_bytes: 2048,
            index_node_bytes: 64,
            cached_nodes: 8,
            compaction_point_checkpoints: 2,
            deleted_rows_max: 8,
            reply_bytes: 512,
            requests_max: 4,
            packs_replies: false,
            trusts_format_5: false,
        }
    }

    /// These limits with another retention, and segments to suit it.
    pub(super) fn retaining(self, retained_bytes: u64) -> Self {
        if retained_bytes == self.retained_bytes {
            return self;
        }
        let segment_bytes = segment_bytes_for(retained_bytes, self.segment_bytes.min(SEGMENT_BYTES_MIN));
        Self { retained_bytes, segment_bytes, ..self }
    }

    /// Rows go a page at a time, so their pages are larger than the replies of which many are under way.
    pub(super) fn rows_reply_bytes(&self) -> usize {
        4 * self.reply_bytes as usize
    }

    /// The size of the rows' undo log: 12 MiB on a real replica.
    pub(super) fn undo_bytes(&self) -> usize {
        self.memtable_bytes.max(64 << 10) as usize
    }

    /// How many bytes of superseded versions are kept behind the head, so that keys can be read as of past positions.
    pub(super) fn history_bytes(&self) -> u64 {
        self.retained_bytes / 8
    }

    /// The size of the trees that merges write. A merge needs space for a few, so they are small beside the index.
    pub(super) fn tree_bytes(&self, index_bytes: u64) -> u64 {
        let least = self.segment_bytes.saturating_mul(2).max(8 * self.index_node_bytes as u64);
        (index_bytes / 32).max(least).min(TREE_BYTES_MAX)
    }

    /// For the cache of the keys' latest versions: 24 MiB on a real replica.
    pub fn latest_bytes(&self) -> usize {
        2 * self.memtable_bytes as usize
    }

    /// The same [while memory is plentiful](crate::Store::set_spare_memory): 128 MiB, which holds 3 million short keys.
    pub(super) fn spare_latest_bytes(&self) -> usize {
        self.latest_bytes() * 16 / 3
    }

    /// For the [bitmaps](crate::liveness) of the history that is pinned: 48 MiB on a real replica, which covers 12 million puts or more.
    pub(super) fn pinned_liveness_bytes(&self) -> usize {
        4 * self.memtable_bytes as usize
    }

    /// The size of the [tail's](crate::tail) pages.
    pub(super) fn page_bytes(&self) -> usize {
        (self.tail_bytes as usize / 2).min(BUFFER_BYTES)
    }

    /// How many empty pages the tail keeps: about what a checkpoint under load frees.
    pub(super) fn spare_pages(&self) -> usize {
        self.unwritten_bytes_max as usize / 6 / self.page_bytes().max(1)
    }

    /// How many keys maintenance looks at in one go, to learn which entries are live.
    pub(super) fn keys_per_scan(&self) -> u64 {
        (self.memtable_bytes / 64).max(1)
    }

    /// Apply waits for trimming once the log is this long, which bounds the disk as well as memory.
    pub(super) fn log_bytes_max(&self) -> u64 {
        self.retained_bytes.saturating_add(self.retained_bytes / 4 + self.unwritten_bytes_max)
    }
}
