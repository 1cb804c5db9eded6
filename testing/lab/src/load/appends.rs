//! Appends: plain, conditional, sent twice, and during the warm-up also in atomic batches.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::RngExt;

use super::Load;
use super::draws::{self, Draws};
use crate::history::{self, Condition, Digest, Entry, Event, Key, Micros, Outcome};
use crate::scenario::Site;
use crate::system::{Client, Write, key_name};

/// Scenarios have no key for batches, so they are played only where they are checked and not timed.
const BATCH_PERCENT: f64 = 2.0;
const BATCH_ENTRIES: u64 = 3;

/// An append as drawn. Its values are made when it is due, off the thread that keeps time.
struct Plan {
    request: u64,
    due: Micros,
    writer: usize,
    /// Keys and sizes.
    entries: Vec<(Option<Key>, usize)>,
    conditional: bool,
    /// The endpoint that gets a second copy.
    copy_via: Option<usize>,
    hog: bool,
}

pub fn next<C: Client>(
    load: Arc<Load<C>>,
    draws: &mut Draws,
    number: u64,
    due: Micros,
) -> Option<impl Future<Output = ()> + use<C>> {
    let sites = load.scenario.network.sites.len();
    let is_batch = due < 0 && draws.percent(BATCH_PERCENT);
    let mut entries: Vec<_> =
        (0..if is_batch { BATCH_ENTRIES } else { 1 }).map(|_| (draws.key(), draws.value_bytes())).collect();
    // Cut after drawing, so that every system gets the same draws from then on.
    entries.truncate(if C::IS_LOG { entries.len() } else { 1 });
    let copied = draws.percent(load.scenario.load.retry_percent);
    let plan = Plan {
        request: load.request(0, number),
        due,
        writer: draws.writer(),
        entries,
        conditional: draws.percent(load.scenario.load.conditional_percent),
        copy_via: copied.then(|| if sites == 1 { 0 } else { draws.rng.random_range(1..sites) }),
        hog: false,
    };
    load.send(plan)
}

/// The next append of the scenario's `index`th extra writer.
pub fn next_extra<C: Client>(
    load: Arc<Load<C>>,
    index: usize,
    draws: &mut Draws,
    number: u64,
    due: Micros,
) -> Option<impl Future<Output = ()> + use<C>> {
    let extra = &load.scenario.load.extras[index];
    let plan = Plan {
        request: load.request(1 + index, number),
        due,
        writer: load.scenario.load.clients + index,
        entries: vec![(draws.key(), extra.value_bytes)],
        conditional: false,
        copy_via: None,
        hog: extra.hog,
    };
    load.send(plan)
}

impl<C: Client> Load<C> {
    fn send(self: Arc<Self>, plan: Plan) -> Option<impl Future<Output = ()> + use<C>> {
        let (site, client) = self.clients.writers[plan.writer].clone();
        client.map(|client| async move { self.append(site, &client, plan).await })
    }

    async fn append(&self, site: Site, client: &C, plan: Plan) {
        let (write, entries) = self.write(&plan);
        let id = tokio::sync::OnceCell::new();
        let send = async |client: &C, copy| {
            let request = async {
                match id.get_or_try_init(|| client.request_id()).await {
                    Ok(id) => client.append(*id, &write).await,
                    Err(error) => Outcome::Unknown(error.to_string()),
                }
            };
            let (call, outcome) = self.call(site, plan.due, request).await;
            let outcome = outcome.unwrap_or_else(|| Outcome::Unknown("gave up".into()));
            self.learn(&entries, &outcome);
            let (request, entries, condition) = (plan.request, entries.clone(), write.condition);
            self.recorder.record(Event::Append(history::Append {
                call,
                request,
                copy,
                hog: plan.hog,
                entries,
                condition,
                lease: None,
                outcome,
            }));
        };
        match plan.copy_via {
            None => send(client, false).await,
            Some(index) => {
                let other = client.via(index);
                Box::pin(futures::future::join(send(client, false), send(&other, true))).await;
            }
        }
    }

    /// What to send, and what to remember of it.
    fn write(&self, plan: &Plan) -> (Write, Vec<Entry>) {
        let entry = |(&(key, bytes), number)| {
            let value = draws::value(self.scenario.seed, number, bytes);
            let digest = Digest::of(key_name(key).as_bytes(), &value);
            ((key, value), Entry { key, digest, bytes: bytes as u32 })
        };
        let (entries, remembered) =
            plan.entries.iter().zip(plan.request * BATCH_ENTRIES..).map(entry).unzip();
        let condition = plan.entries[0].0.filter(|_| plan.conditional).map(|key| {
            let position = self.key_positions.lock().get(&key).copied().unwrap_or(0);
            Condition { key, position }
        });
        (Write { entries, condition, lease: None }, remembered)
    }

    fn learn(&self, entries: &[Entry], outcome: &Outcome) {
        let (first, entries) = match *outcome {
            Outcome::Written(first) => {
                self.head.fetch_max(first + entries.len() as u64 - 1, Ordering::Relaxed);
                (first, entries)
            }
            Outcome::Mismatch(position) => (position, &entries[..1]),
            Outcome::Refused(_) | Outcome::Unknown(_) => return,
        };
        if self.scenario.load.conditional_percent > 0.0 {
            let mut key_positions = self.key_positions.lock();
            for (key, position) in entries.iter().filter_map(|entry| entry.key).zip(first..) {
                let known = key_positions.entry(key).or_default();
                *known = position.max(*known);
            }
        }
    }
}
