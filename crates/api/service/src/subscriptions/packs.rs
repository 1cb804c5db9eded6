//! Compressed entries for followers. Those that want the same entries of a page share one pack of them.

use std::borrow::Cow;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::Entry;
use quorumline_pack::{Item, pack};

use super::delivery::entries_of;
use super::page::{Page, encode_entry};
use super::selection::Run;
use crate::subscriptions::limits::{PACK_BYTES_MIN, PACKED_BYTES_MAX};

/// A page's address, and its runs.
type Key = Arc<(usize, Vec<(Range<usize>, bool)>)>;
/// It has `None` if the entries do not shrink.
type Place = Arc<OnceLock<Option<Bytes>>>;

#[derive(Default)]
pub struct Packs(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    places: HashMap<Key, Place>,
    /// Oldest first, each with the size of its entries. The page keeps its address from being used again.
    order: VecDeque<(Key, Weak<Page>, usize)>,
    bytes: usize,
}

impl Packs {
    /// Takes out of `runs` those that shrink, and returns a pack for each of their pages.
    pub fn take_from(&self, runs: &mut Vec<Run<Arc<Page>>>) -> Vec<Bytes> {
        let (mut packs, mut packed) = (Vec::new(), Vec::new());
        for runs in runs.chunk_by(|a, b| Arc::ptr_eq(&a.page, &b.page)) {
            let bytes = runs.iter().map(|run| run.bytes).sum();
            let place = (bytes >= PACK_BYTES_MIN).then(|| self.0.lock().place(runs, bytes));
            if let Some(pack) = place.and_then(|place| place.get_or_init(|| pack_runs(runs)).clone()) {
                packs.push(pack);
                packed.push(Arc::as_ptr(&runs[0].page));
            }
        }
        runs.retain(|run| !packed.contains(&Arc::as_ptr(&run.page)));
        packs
    }
}

impl Recent {
    fn place(&mut self, runs: &[Run<Arc<Page>>], bytes: usize) -> Place {
        let page = &runs[0].page;
        let wanted = runs.iter().map(|run| (run.entries.clone(), run.ends_request)).collect();
        let key = Key::new((Arc::as_ptr(page).addr(), wanted));
        if let Some(place) = self.places.get(&key) {
            return place.clone();
        }
        self.bytes += bytes;
        while let Some((key, _, bytes)) =
            self.order.pop_front_if(|(_, page, _)| self.bytes > PACKED_BYTES_MAX || page.strong_count() == 0)
        {
            self.places.remove(&key);
            self.bytes -= bytes;
        }
        self.order.push_back((key.clone(), Arc::downgrade(page), bytes));
        self.places.entry(key).or_default().clone()
    }
}

fn pack_runs(runs: &[Run<Arc<Page>>]) -> Option<Bytes> {
    let mut encoded = Vec::new();
    for run in runs {
        for index in run.entries.clone() {
            let bytes = match run.ends_request {
                true => {
                    let mut own = Vec::new();
                    entries_of(run).for_each(|entry| encode_entry(&entry, &mut own));
                    Cow::Owned(own)
                }
                false => Cow::Borrowed(run.page.encoded(&(index..index + 1))),
            };
            encoded.push((chooser(&run.page.entries[index]), bytes));
        }
    }
    let items = encoded.iter().map(|(author, bytes)| Item { author: author.as_bytes(), bytes });
    pack(items).map(|pack| pack.into_boxed_slice().into())
}

/// The service that chose all of an entry. A delete's key and a previous value may be another's.
fn chooser(entry: &Entry) -> &str {
    entry.meta.as_ref().filter(|_| !entry.deleted && entry.previous.is_none()).map_or("", |meta| &meta.author)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use quorumline_api::{Meta, SubscribeResponse};
    use quorumline_follower::Prefixes;

    use super::super::selection::{Budget, Selection};
    use super::*;

    fn entry(position: u64, key: &str, author: &str, value: impl Into<Bytes>) -> Entry {
        let meta = Some(Box::new(Meta { author: author.into(), ..Meta::default() }));
        Entry { position, key: key.into(), value: value.into(), meta, ..Entry::default() }
    }

    fn page(entries: Vec<Entry>) -> Arc<Page> {
        let position = entries.last().unwrap().position;
        Arc::new(Page::new(entries, position, Bytes::new()))
    }

    fn select(pages: &[Arc<Page>], prefix: &str) -> Vec<Run<Arc<Page>>> {
        let budget = Budget { bytes: usize::MAX, request_bytes: 0 };
        Selection::of_log(pages, 0, &Prefixes::new([prefix]), budget).pin().unwrap()
    }

    #[test]
    fn followers_share_the_pack_of_what_they_both_want_and_random_pages_stay_as_they_are() {
        let text = || "text ".repeat(200);
        let of_request = |entry| Entry { continued: true, ..entry };
        let pages = [
            page(vec![
                entry(1, "a", "x", text()),
                of_request(entry(2, "a", "y", text())),
                entry(3, "b", "y", ""),
            ]),
            page(vec![entry(4, "a", "x", Vec::from_iter(rand::random_iter().take(1000)))]),
        ];
        let (packs, mut runs) = (Packs::default(), select(&pages, "a"));
        let wanted = Vec::from_iter(runs.iter().flat_map(entries_of));
        let [pack] = &packs.take_from(&mut runs)[..] else { panic!("one page shrinks") };
        let plain = quorumline_pack::unpack(pack, usize::MAX).unwrap();
        let mut sent = SubscribeResponse::decode(&plain[..]).unwrap().entries;
        sent.extend(runs.iter().flat_map(entries_of));
        assert!(sent == wanted && !sent[1].continued && pack.len() < 200);
        assert_eq!(packs.take_from(&mut select(&pages, "a"))[0].as_ptr(), pack.as_ptr());
        assert_ne!(packs.take_from(&mut select(&pages, ""))[0], pack);
    }

    #[test]
    fn a_right_guess_at_another_services_value_or_key_is_no_shorter_than_a_wrong_one() {
        const GUESS: &str = "the-quick-brown-fox-jumps-over";
        let hiding_places: [fn(&str) -> Entry; 3] = [
            |secret| entry(2, "k", "victim", secret.to_owned()),
            |secret| Entry { deleted: true, ..entry(2, secret, "spy", "") },
            |secret| Entry {
                previous: Some(entry(1, "k", "victim", secret.to_owned()).into()),
                ..entry(2, "k", "spy", "")
            },
        ];
        for hide in hiding_places {
            let [right, wrong] = [GUESS.to_owned(), GUESS.chars().rev().collect()].map(|secret| {
                let guess = entry(1, "k", "spy", GUESS.to_owned() + &" ".repeat(1000));
                Packs::default().take_from(&mut select(&[page(vec![guess, hide(&secret)])], ""))[0].len()
            });
            assert_eq!(right, wrong);
        }
    }

    #[test]
    fn only_so_much_is_remembered() {
        let pages = Vec::from_iter((1..=20).map(|it| page(vec![entry(it, "k", "x", vec![0; 1 << 20])])));
        let packs = Packs::default();
        assert_eq!(packs.take_from(&mut select(&pages, "")).len(), 20);
        assert_eq!(packs.0.lock().places.len(), (PACKED_BYTES_MAX >> 20) - 1);
    }
}
