//! Which entries go into a subscriber's next response. It names runs of shared pages, and copies nothing.

use std::ops::Range;
use std::sync::{Arc, Weak};

use quorumline_api::Entry;
use quorumline_follower::Prefixes;
use quorumline_state::Place;

use super::page::Page;
use crate::limits::RESPONSE_ENTRIES_MAX;
use crate::subscriptions::limits::SLICE_BYTES_MIN;

/// How large a response may be. Its first entry always fits.
#[derive(Clone, Copy)]
pub struct Budget {
    pub bytes: usize,
    /// A request that is alone in a response is cut only where it would pass this size.
    pub request_bytes: usize,
}

/// Consecutive entries of one page.
pub struct Run<P> {
    pub page: P,
    pub entries: Range<usize>,
    pub bytes: usize,
    /// The run is one entry that is `continued`, but the subscriber wants no more of its request.
    pub ends_request: bool,
}

impl<P> Run<P> {
    /// Whether it is sent as a slice of its page. A short one is cheaper to copy, and would keep the whole page alive.
    pub fn is_shared(&self) -> bool {
        self.bytes >= SLICE_BYTES_MIN && !self.ends_request
    }
}

/// The entries of a subscriber's next response. It holds its pages only weakly, so it may wait for its turn without
/// pinning memory.
#[derive(Default)]
pub struct Selection {
    pub runs: Vec<Run<Weak<Page>>>,
    /// Everything wanted up to here is in it, or was sent before. Unless it ends within a request, so is all that is wanted of
    /// the request here.
    pub position: u64,
    /// With metadata, the log's revision at `position`, if the pages tell it.
    pub revision: Option<u64>,
    /// More was wanted than fitted.
    pub is_full: bool,
    pub ends_within_request: bool,
}

struct Pick {
    page: usize,
    entry: usize,
    ends_request: bool,
}

fn purges_object(entry: &Entry) -> bool {
    entry.deleted && entry.meta.as_ref().is_some_and(|meta| Place::from_number(meta.place, 0).purges_object)
}

impl Selection {
    pub fn empty(position: u64, revision: Option<u64>) -> Selection {
        Selection { position, revision, ..Selection::default() }
    }

    /// The wanted entries beyond `after` in consecutive pages of the log: whole requests, or else a piece of one.
    pub fn of_log(pages: &[Arc<Page>], after: u64, prefixes: &Prefixes, budget: Budget) -> Selection {
        let (mut picks, mut bytes) = (Vec::<Pick>::new(), 0);
        // The last entry that ended a request, if there are picks up to it, and how many.
        let mut whole = None::<(&Entry, usize)>;
        for (number, page) in pages.iter().enumerate() {
            let unsent = page.entries.partition_point(|entry| entry.position <= after);
            for (index, entry) in page.entries.iter().enumerate().skip(unsent) {
                if prefixes.cover(entry.key_bytes())
                    || purges_object(entry) && prefixes.include_purge_of(entry.key_bytes())
                {
                    let more = page.encoded(&(index..index + 1)).len();
                    if bytes + more > budget.bytes || picks.len() >= RESPONSE_ENTRIES_MAX {
                        let piece = picks.last().filter(|_| bytes + more > budget.request_bytes);
                        let piece = piece.map(|last| (&pages[last.page].entries[last.entry], picks.len()));
                        if let Some((end, count)) = whole.or(piece) {
                            return Selection::cut(pages, &picks[..count], end);
                        }
                    }
                    bytes += more;
                    picks.push(Pick { page: number, entry: index, ends_request: false });
                } else if let Some(last) = picks[whole.map_or(0, |(_, count)| count)..].last_mut() {
                    last.ends_request = !entry.continued;
                }
                if !entry.continued && !picks.is_empty() {
                    whole = Some((entry, picks.len()));
                }
            }
        }
        if let Some((end, count)) = whole.filter(|(_, count)| *count < picks.len()) {
            return Selection::cut(pages, &picks[..count], end);
        }
        let last = pages.last().filter(|last| last.position >= after);
        let empty =
            last.map_or(Selection::empty(after, None), |last| Selection::empty(last.position, last.revision));
        let ends_within_request = whole.is_none() && !picks.is_empty();
        Selection { runs: runs_of(pages, &picks), ends_within_request, ..empty }
    }

    /// The picks up to this entry, although more are wanted.
    fn cut(pages: &[Arc<Page>], picks: &[Pick], end: &Entry) -> Selection {
        Selection {
            runs: runs_of(pages, picks),
            position: end.position,
            revision: end.meta.as_ref().map(|meta| meta.revision),
            is_full: true,
            ends_within_request: end.continued,
        }
    }

    /// As many entries of a snapshot's page as fit, from the one with this index on.
    pub fn of_snapshot(page: &Arc<Page>, first: usize, bytes_max: usize) -> Selection {
        let fits = |end: &usize| *end == first + 1 || page.encoded(&(first..*end)).len() <= bytes_max;
        let end = (first + 1..=page.entries.len()).take_while(fits).last();
        let run = |end| {
            let bytes = page.encoded(&(first..end)).len();
            Run { page: Arc::downgrade(page), entries: first..end, bytes, ends_request: false }
        };
        let is_full = end.is_some_and(|end| end < page.entries.len());
        Selection {
            runs: Vec::from_iter(end.map(run)),
            is_full,
            ..Selection::empty(page.position, page.revision)
        }
    }

    /// The position of its first entry.
    pub fn first(&self) -> Option<u64> {
        self.runs.first().and_then(|run| Some(run.page.upgrade()?.entries[run.entries.start].position))
    }

    pub fn count(&self) -> usize {
        self.runs.iter().map(|run| run.entries.len()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    pub fn copied_bytes(&self) -> usize {
        self.runs.iter().filter(|run| !run.is_shared()).map(|run| run.bytes).sum()
    }

    /// `None` if a page has been dropped meanwhile.
    pub fn pin(&self) -> Option<Vec<Run<Arc<Page>>>> {
        let pin = |&Run { ref page, ref entries, bytes, ends_request }: &Run<Weak<Page>>| {
            Some(Run { page: page.upgrade()?, entries: entries.clone(), bytes, ends_request })
        };
        self.runs.iter().map(pin).collect()
    }
}

fn runs_of(pages: &[Arc<Page>], picks: &[Pick]) -> Vec<Run<Weak<Page>>> {
    let follows =
        |a: &Pick, b: &Pick| (a.page, a.entry + 1) == (b.page, b.entry) && !a.ends_request && !b.ends_request;
    let run = |picks: &[Pick]| {
        let Pick { page, entry, ends_request } = picks[0];
        let (page, entries) = (&pages[page], entry..entry + picks.len());
        Run { page: Arc::downgrade(page), bytes: page.encoded(&entries).len(), entries, ends_request }
    };
    picks.chunk_by(follows).map(run).collect()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use quorumline_api::Meta;

    use super::*;

    /// A letter is an entry with that key, a space ends a request, and a bar ends a page.
    fn pages(log: &str) -> Vec<Arc<Page>> {
        let (mut position, mut revision) = (0, 1);
        let mut page = |requests: &str| {
            let mut entries = Vec::new();
            for request in requests.split(' ') {
                revision += 1;
                for (index, key) in request.char_indices() {
                    position += 1;
                    let (key, value, continued) =
                        (key.to_string(), vec![0; 86].into(), index + 1 < request.len());
                    let meta = Some(Box::new(Meta { revision, ..Meta::default() }));
                    entries.push(Entry { position, key, value, continued, meta, ..Entry::default() });
                }
            }
            Arc::new(Page::new(entries, position, Bytes::new()))
        };
        log.split('|').map(&mut page).collect()
    }

    /// Each response's positions, with a plus for `continued`. A budget is in entries.
    fn responses(log: &str, prefix: &str, entries: usize, request_entries: usize) -> Vec<String> {
        let (pages, mut after, mut responses) = (pages(log), 0, Vec::new());
        let budget = Budget { bytes: 105 * entries, request_bytes: 105 * request_entries };
        loop {
            let selection = Selection::of_log(&pages, after, &Prefixes::new([prefix]), budget);
            let mut shown = String::new();
            for run in selection.pin().unwrap() {
                for entry in &run.page.entries[run.entries] {
                    shown += &format!(
                        "{}{}",
                        entry.position,
                        if entry.continued && !run.ends_request { "+" } else { "." }
                    );
                }
            }
            assert_eq!(selection.ends_within_request, shown.ends_with('+'));
            responses.push(shown);
            after = selection.position;
            if !selection.is_full {
                assert_eq!(after, pages.last().unwrap().position);
                return responses;
            }
        }
    }

    #[test]
    fn a_response_has_whole_requests_or_a_piece_of_one() {
        assert_eq!(responses("a aa|a", "", 9, 0), ["1.2+3.4."]);
        assert_eq!(responses("a aaa|a", "", 2, 0), ["1.", "2+3+", "4.5."]);
        assert_eq!(responses("a aaa|a", "", 2, 9), ["1.", "2+3+4.", "5."]);
        assert_eq!(responses("aaaaa", "", 0, 3), ["1+2+3+", "4+5."]);
    }

    #[test]
    fn a_response_that_is_full_ends_before_the_next_request_begins() {
        let budget = Budget { bytes: 105, request_bytes: 0 };
        for (log, end) in [("a bba", (1, 2)), ("ab b|bba", (3, 3)), ("bab ba", (3, 2))] {
            let selection = Selection::of_log(&pages(log), 0, &Prefixes::new(["a"]), budget);
            assert_eq!((selection.position, selection.revision), (end.0, Some(end.1)), "{log}");
        }
    }

    #[test]
    fn an_entry_is_continued_only_if_another_of_its_request_is_wanted() {
        assert_eq!(responses("abab ba b|abb", "a", 9, 0), ["1+3.6.8."]);
        assert_eq!(responses("abab ba b|abb", "a", 1, 0), ["1+", "3.", "6.", "8."]);
        assert_eq!(responses("b bb", "a", 1, 0), [""]);
    }
}
