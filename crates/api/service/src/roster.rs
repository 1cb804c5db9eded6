//! The followers below this node, as they have reported themselves.
//!
//! Each follower sends its source its own row, and the rows that it has received since its last report. So a row crosses each
//! link once, and ends at the replica at the top. Only the list, and so `quorumline wait`, depends on it.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prost::Message;
use quorumline_api::{Error, FollowerView, FollowersResponse};
use quorumline_port::errors;
use quorumline_state::ServiceName;
use tokio::sync::Notify;

use crate::limits::{
    FOLLOWER_FORGOTTEN_AFTER, FOLLOWER_MISSING_AFTER, FOLLOWER_SILENT_AFTER, LISTED_FOLLOWERS_MAX,
    REPORT_ROWS_MAX, REPORT_TEXT_BYTES_MAX,
};

#[derive(Default)]
pub struct Roster {
    rows: Mutex<BTreeMap<Key, Row>>,
    has_news: Notify,
}

/// A follower's name, address, ID and hashed seal.
type Key = (String, String, u64, u64);

/// Stops a row from circling for ever among followers that are each other's sources. A follower that is deeper is listed as silent.
const DEPTH_MAX: u32 = 64;

fn hash_of(seal: u64) -> u64 {
    let digest = ring::digest::digest(&ring::digest::SHA256, &seal.to_le_bytes());
    if seal == 0 { 0 } else { u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes")) }
}

struct Row {
    /// As it is listed, with its seal hashed.
    view: FollowerView,
    secret_seal: u64,
    received_at: Instant,
    reporter: ServiceName,
    is_passed_on: bool,
}

impl Row {
    fn age(&self, now: Instant) -> Duration {
        Duration::from_millis(self.view.age_ms) + now.saturating_duration_since(self.received_at)
    }

    fn view(&self, now: Instant) -> FollowerView {
        let age = self.age(now);
        FollowerView {
            age_ms: age.as_millis() as u64,
            silent: age > FOLLOWER_SILENT_AFTER,
            ..self.view.clone()
        }
    }
}

impl Roster {
    pub fn handle_report(&self, now: Instant, reporter: &ServiceName, report: &[u8]) -> Result<(), Error> {
        let views = decode(report)
            .ok_or_else(|| errors::invalid("the report of followers is garbled or too long"))?;
        let rows = &mut *self.rows.lock();
        for mut view in views {
            if view.depth == 0 {
                view.name = reporter.to_string();
            }
            (view.depth, view.reporter) = (view.depth.saturating_add(1), reporter.to_string());
            let secret_seal = if view.seal == 0 { seal_before_rollback(rows, &view) } else { view.seal };
            view.seal = hash_of(secret_seal);
            let key = (view.name.clone(), view.address.clone(), view.id, view.seal);
            let row =
                Row { view, secret_seal, received_at: now, reporter: reporter.clone(), is_passed_on: false };
            let is_news = |known: &Row| row.view.depth <= DEPTH_MAX && row.age(now) < known.age(now);
            if rows.get(&key).map_or(row.age(now) < FOLLOWER_FORGOTTEN_AFTER, is_news) {
                // That is the same follower's row from before its upgrade.
                rows.remove(&(key.0.clone(), key.1.clone(), key.2, 0));
                rows.insert(key, row);
            }
        }
        if rows.len() > LISTED_FOLLOWERS_MAX {
            make_room(rows, now);
        }
        self.has_news.notify_one();
        Ok(())
    }

    /// Returns once a report has come since the last call. Only one task may use it.
    pub async fn news(&self) {
        self.has_news.notified().await;
    }

    pub fn list(&self, now: Instant) -> Vec<FollowerView> {
        let mut views = self.list_with_missing(now);
        views.retain(|view| Duration::from_millis(view.age_ms) < FOLLOWER_MISSING_AFTER);
        views
    }

    pub fn list_with_missing(&self, now: Instant) -> Vec<FollowerView> {
        let mut rows = self.rows.lock();
        rows.retain(|_, row| {
            row.age(now) < if row.view.proxy { FOLLOWER_MISSING_AFTER } else { FOLLOWER_FORGOTTEN_AFTER }
        });
        rows.values().map(|row| row.view(now)).collect()
    }

    /// Takes up what was listed `ago`, before a restart. All of it counts as silent until it reports again.
    pub fn recall(&self, now: Instant, views: Vec<FollowerView>, ago: Duration) {
        let rows = views.into_iter().take(LISTED_FOLLOWERS_MAX).map(|mut view| {
            let age = Duration::from_millis(view.age_ms).saturating_add(ago);
            view.age_ms = age.clamp(FOLLOWER_SILENT_AFTER, FOLLOWER_FORGOTTEN_AFTER).as_millis() as u64 + 1;
            let key = (view.name.clone(), view.address.clone(), view.id, view.seal);
            (
                key,
                Row {
                    view,
                    secret_seal: 0,
                    received_at: now,
                    reporter: ServiceName::root(),
                    is_passed_on: true,
                },
            )
        });
        self.rows.lock().extend(rows);
    }

    /// Returns the rows that it has dropped, which are all silent.
    pub fn forget(&self, now: Instant, name_or_address: &str) -> Vec<FollowerView> {
        let is_meant = |(name, address, ..): &Key, row: &mut Row| {
            (name == name_or_address || address == name_or_address) && row.age(now) > FOLLOWER_SILENT_AFTER
        };
        self.rows.lock().extract_if(.., is_meant).map(|(_, row)| row.view(now)).collect()
    }

    /// The reports for a follower's source: its `own` row, and those that have come since the last call.
    pub fn take_reports(&self, now: Instant, mut own: FollowerView) -> Vec<Vec<u8>> {
        shorten(&mut own);
        let mut views = vec![own];
        for row in self.rows.lock().values_mut().filter(|row| !row.is_passed_on) {
            row.is_passed_on = true;
            views.push(FollowerView { seal: row.secret_seal, reporter: String::new(), ..row.view(now) });
        }
        views
            .chunks(REPORT_ROWS_MAX)
            .map(|it| FollowersResponse { followers: it.into() }.encode_to_vec())
            .collect()
    }
}

/// Whether a row without a seal is from the follower of this `sealed` one. That, or a node on its way, is then back at release 0.4.0.
///
/// Anybody can copy a row. But a follower's certificate vouches for the first link, and a hub that has had the seal for the second.
pub fn speaks_for(plain: &FollowerView, sealed: &FollowerView) -> bool {
    let is_same_hub = !plain.reporter.is_empty() && plain.reporter == sealed.reporter;
    (&plain.name, &plain.address, plain.id) == (&sealed.name, &sealed.address, sealed.id)
        && (plain.depth == 1 || plain.depth == 2 && is_same_hub)
}

/// Nodes further up could not tell such a row from a copy, so it keeps its seal.
fn seal_before_rollback(rows: &BTreeMap<Key, Row>, plain: &FollowerView) -> u64 {
    let key = |seal| (plain.name.clone(), plain.address.clone(), plain.id, seal);
    let mut sealed = rows.range(key(1)..=key(u64::MAX)).map(|(_, row)| row);
    sealed.find(|row| speaks_for(plain, &row.view)).map_or(0, |row| row.secret_seal)
}

/// Frees an eighth of the table. Silent followers go first, and then the rows of whoever has reported the most.
fn make_room(rows: &mut BTreeMap<Key, Row>, now: Instant) {
    let mut counts = HashMap::<ServiceName, usize>::new();
    let mut ranked = Vec::from_iter(std::mem::take(rows).into_iter().map(|(key, row)| {
        let count = counts.entry(row.reporter.clone()).or_default();
        *count += 1;
        ((row.age(now) > FOLLOWER_SILENT_AFTER, *count), (key, row))
    }));
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    rows.extend(ranked.into_iter().take(LISTED_FOLLOWERS_MAX / 8 * 7).map(|(_, row)| row));
}

/// Decodes a report. The rows are counted first, since decoding an empty one grows it a hundredfold.
fn decode(report: &[u8]) -> Option<Vec<FollowerView>> {
    #[derive(Message)]
    struct Rows {
        #[prost(message, repeated, tag = 1)]
        rows: Vec<()>,
    }
    Rows::decode(report).ok().filter(|it| it.rows.len() <= REPORT_ROWS_MAX)?;
    let mut views = FollowersResponse::decode(report).ok()?.followers;
    views.iter_mut().for_each(shorten);
    Some(views)
}

fn shorten(FollowerView { name, address, source, release, obstacle, .. }: &mut FollowerView) {
    for text in [name, address, source, release, obstacle] {
        text.truncate(text.floor_char_boundary(REPORT_TEXT_BYTES_MAX));
        text.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::FOLLOWER_REPORT_INTERVAL;

    /// Returns how many bytes it sent.
    fn report(now: Instant, name: &str, from: &Roster, to: &Roster) -> usize {
        let own = FollowerView {
            name: "forged".into(),
            address: format!("{name}.example.net:7400"),
            source: "hub1.example.net:7400".into(),
            release: "0.2.0".into(),
            position: 1 << 32,
            staleness_ms: Some(500),
            id: u32::MAX.into(),
            seal: 7,
            ..FollowerView::default()
        };
        let (reports, name) = (from.take_reports(now, own), ServiceName::parse(name.as_bytes()).unwrap());
        reports.iter().inspect(|report| to.handle_report(now, &name, report).unwrap()).map(Vec::len).sum()
    }

    #[test]
    fn a_thousand_followers_cost_about_a_hundred_bytes_each_and_nothing_once_they_are_silent() {
        let (now, [edge, hub, replica]) = (Instant::now(), [(); 3].map(|()| Roster::default()));
        (0..1000).for_each(|number| _ = report(now, &format!("edge{number}"), &edge, &hub));
        assert!(report(now, "hub", &hub, &replica) < 110 * 1000);
        let listed = replica.list(now);
        assert_eq!((listed.len(), &*listed[0].name, listed[0].depth), (1001, "edge0", 2));

        let later = now + 2 * FOLLOWER_SILENT_AFTER;
        assert!(report(later, "hub", &hub, &replica) < 110);
        assert!(replica.list(later).iter().all(|view| view.silent == (view.name != "hub")));
        assert_eq!(replica.list(now + FOLLOWER_MISSING_AFTER).len(), 1);
        assert_eq!(replica.list_with_missing(now + FOLLOWER_MISSING_AFTER).len(), 1001);
        assert_eq!(replica.list_with_missing(now + FOLLOWER_FORGOTTEN_AFTER).len(), 1);
    }

    #[test]
    fn a_recalled_follower_is_silent_until_it_reports_and_only_a_silent_one_is_forgotten() {
        let (now, [edge, before, after]) = (Instant::now(), [(); 3].map(|()| Roster::default()));
        ["back", "gone"].iter().for_each(|name| _ = report(now, name, &edge, &before));
        after.recall(now, before.list(now), Duration::ZERO);
        assert!(after.list(now).iter().map(|view| view.silent).eq([true, true]));
        report(now, "back", &edge, &after);
        assert_eq!(["back", "gone.example.net:7400"].map(|it| after.forget(now, it).len()), [0, 1]);
        assert!(after.list(now).iter().map(|view| (&*view.name, view.silent)).eq([("back", false)]));
    }

    #[test]
    fn a_reader_of_the_list_cannot_speak_for_a_follower_and_its_hub_can() {
        let (now, [edge, hub, replica]) = (Instant::now(), [(); 3].map(|()| Roster::default()));
        report(now, "edge", &edge, &replica);
        let (listed, later) = (replica.list(now).remove(0), now + 2 * FOLLOWER_SILENT_AFTER);
        let copies = [listed.seal, 0].map(|seal| FollowerView { seal, ..listed.clone() });
        let forged = FollowersResponse { followers: copies.into() }.encode_to_vec();
        replica.handle_report(later, &ServiceName::parse(b"reader").unwrap(), &forged).unwrap();
        let is_silent = || replica.list(later).iter().any(|view| view.seal == listed.seal && view.silent);
        assert!(is_silent());
        report(later, "edge", &edge, &hub);
        report(later, "hub", &hub, &replica);
        assert!(!is_silent());
    }

    #[test]
    fn a_hub_passes_on_the_seal_of_a_follower_that_was_rolled_back_but_not_for_a_reader() {
        let (now, [edge, hub, replica]) = (Instant::now(), [(); 3].map(|()| Roster::default()));
        report(now, "edge", &edge, &hub);
        report(now, "hub", &hub, &replica);
        let (listed, later) = (replica.list(now).remove(0), now + 2 * FOLLOWER_SILENT_AFTER);
        for (caller, depth, stays_silent) in [("reader", 1, true), ("edge", 0, false)] {
            let followers = vec![FollowerView { seal: 0, depth, ..listed.clone() }];
            let name = ServiceName::parse(caller.as_bytes()).unwrap();
            hub.handle_report(later, &name, &FollowersResponse { followers }.encode_to_vec()).unwrap();
            report(later, "hub", &hub, &replica);
            let sealed =
                replica.list(later).into_iter().find(|it| it.name == "edge" && it.seal != 0).unwrap();
            assert_eq!(sealed.silent, stays_silent);
        }
    }

    #[test]
    fn a_follower_is_listed_at_any_depth() {
        let (now, chain) = (Instant::now(), [(); 71].map(|()| Roster::default()));
        for (now, heard) in [(now, 70), (now + 2 * FOLLOWER_SILENT_AFTER, DEPTH_MAX as usize)] {
            (0..70).for_each(|at| _ = report(now, &format!("f{at}"), &chain[at], &chain[at + 1]));
            let listed = chain[70].list(now);
            assert_eq!((listed.len(), listed.iter().filter(|view| !view.silent).count()), (70, heard));
        }
    }

    #[test]
    fn a_row_does_not_go_round_a_circle_for_ever() {
        let (mut now, [gone, one, other]) = (Instant::now(), [(); 3].map(|()| Roster::default()));
        report(now, "gone", &gone, &one);
        for _ in 0..30 {
            now += FOLLOWER_REPORT_INTERVAL;
            report(now, "one", &one, &other);
            report(now, "other", &other, &one);
        }
        assert!(one.list(now)[0].silent && one.rows.lock().values().next().unwrap().is_passed_on);
    }

    #[test]
    fn a_follower_that_invents_others_pushes_out_only_its_own_rows() {
        let (now, [honest, replica]) = (Instant::now(), [(); 2].map(|()| Roster::default()));
        report(now, "zurich", &honest, &replica);
        let liar = ServiceName::parse(b"liar").unwrap();
        let invent = |numbers: std::ops::Range<usize>| {
            let view =
                |number| FollowerView { name: format!("{number:<500}"), depth: 1, ..Default::default() };
            replica.handle_report(
                now,
                &liar,
                &FollowersResponse { followers: numbers.map(view).collect() }.encode_to_vec(),
            )
        };
        (0..50).for_each(|round| invent(round * REPORT_ROWS_MAX..(round + 1) * REPORT_ROWS_MAX).unwrap());
        assert!(invent(0..REPORT_ROWS_MAX + 1).is_err());
        let listed = replica.list(now);
        assert!(listed.len() <= LISTED_FOLLOWERS_MAX && listed.iter().any(|view| view.name == "zurich"));
        assert!(listed.iter().all(|view| view.name.len() <= REPORT_TEXT_BYTES_MAX));
    }
}
