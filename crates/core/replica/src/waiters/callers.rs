//! The callers that wait for their appends' outcomes, found by ticket or by request.
//!
//! Every replica looks up every command of the log here, and most are other replicas'. So a miss reads a few bytes of one small
//! table, and nothing allocates while the number of callers is steady.

use std::collections::BTreeSet;

use hashbrown::HashTable;
use quorumline_flow::ByTicket;
use quorumline_state::{RequestId, RequestKey};

pub struct Callers<T> {
    /// Every ticket here is queued or in the lane, which bounds this.
    appends: ByTicket<Waiting<T>>,
    /// For each hash of a request that has a caller, the oldest such ticket.
    first: HashTable<(u64, u64)>,
    /// The later ones. Only a retry to the same replica has one.
    later: BTreeSet<(u64, u64)>,
    /// Clients choose their IDs, and must not be able to choose colliding hashes.
    seed: u64,
}

struct Waiting<T> {
    request: RequestKey,
    /// `None` once another attempt has answered the caller, while this one is still in the lane.
    token: Option<T>,
    is_in_lane: bool,
}

impl<T> Callers<T> {
    pub fn new(seed: u64) -> Self {
        Self { appends: ByTicket::default(), first: HashTable::new(), later: BTreeSet::new(), seed }
    }

    fn hash(&self, id: RequestId, fingerprint: u64) -> u64 {
        let mix = |hash: u64, word: u64| {
            let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
            (product >> 64) as u64 ^ product as u64
        };
        [id.client.nonce, id.client.issued_at, id.sequence, fingerprint].into_iter().fold(self.seed, mix)
    }

    pub fn add(&mut self, ticket: u64, request: RequestKey, token: T) {
        let hash = self.hash(request.id, request.fingerprint);
        match self.oldest(hash) {
            Some(_) => _ = self.later.insert((hash, ticket)),
            None => _ = self.first.insert_unique(hash, (hash, ticket), |it| it.0),
        }
        self.appends.insert(ticket, Waiting { request, token: Some(token), is_in_lane: false });
    }

    fn oldest(&self, hash: u64) -> Option<u64> {
        self.first.find(hash, |it| it.0 == hash).map(|it| it.1)
    }

    pub fn is_waiting(&self, ticket: u64) -> bool {
        self.appends.get(ticket).is_some_and(|it| it.token.is_some())
    }

    /// The request of the append with this ticket, if that is in the lane.
    pub fn in_lane(&self, ticket: u64) -> Option<&RequestKey> {
        self.appends.get(ticket).filter(|it| it.is_in_lane).map(|it| &it.request)
    }

    pub fn enter_lane(&mut self, ticket: u64) {
        self.appends.get_mut(ticket).expect("only an append with a caller is admitted").is_in_lane = true;
    }

    /// Forgets an append. Returns its request, and its caller if that still waits.
    pub fn remove(&mut self, ticket: u64) -> Option<(RequestKey, Option<T>)> {
        let Waiting { request, token, .. } = self.appends.remove(ticket)?;
        if token.is_some() {
            quorumline_version::trace::request(quorumline_version::trace::REPLY, quorumline_version::trace::key(request.id.client.nonce, request.id.sequence), ticket, 0);
            self.unlist(self.hash(request.id, request.fingerprint), ticket);
        }
        Some((request, token))
    }

    /// Takes the caller of one append. The append stays while it is in the lane.
    fn take(&mut self, ticket: u64) -> Option<T> {
        let waiting = self.appends.get_mut(ticket)?;
        if !waiting.is_in_lane {
            return self.remove(ticket)?.1;
        }
        let (token, RequestKey { id, fingerprint, .. }) = (waiting.token.take()?, &waiting.request);
        let (id, fingerprint) = (*id, *fingerprint);
        quorumline_version::trace::request(quorumline_version::trace::REPLY, quorumline_version::trace::key(id.client.nonce, id.sequence), ticket, 1);
        self.unlist(self.hash(id, fingerprint), ticket);
        Some(token)
    }

    fn unlist(&mut self, hash: u64, ticket: u64) {
        if self.later.remove(&(hash, ticket)) {
            return;
        }
        let next = self.after(hash, ticket);
        let mut entry = self.first.find_entry(hash, |it| it.0 == hash).expect("every caller is listed");
        match next {
            Some(next) => {
                entry.get_mut().1 = next;
                self.later.remove(&(hash, next));
            }
            None => _ = entry.remove(),
        }
        if self.first.capacity() > 8 * self.first.len().max(1024) {
            self.first.shrink_to(2 * self.first.len(), |it| it.0);
        }
    }

    fn after(&self, hash: u64, ticket: u64) -> Option<u64> {
        self.later.range((hash, ticket + 1)..=(hash, u64::MAX)).next().map(|it| it.1)
    }

    /// Gives `answer` the callers of every attempt of a request, oldest first. `is_it` tells that request from another
    /// with the same ID and fingerprint.
    pub fn take_all(
        &mut self,
        (id, fingerprint): (RequestId, u64),
        is_it: impl Fn(&RequestKey) -> bool,
        mut answer: impl FnMut(T),
    ) {
        let hash = self.hash(id, fingerprint);
        let mut next = self.oldest(hash);
        while let Some(ticket) = next {
            next = self.after(hash, ticket);
            if self.appends.get(ticket).is_some_and(|it| is_it(&it.request)) {
                self.take(ticket).into_iter().for_each(&mut answer);
            }
        }
    }

    /// Takes every caller, oldest first.
    pub fn take_everyone(&mut self) -> Vec<T> {
        let mut tickets = Vec::from_iter(self.appends.iter().map(|(ticket, _)| ticket));
        tickets.sort_unstable();
        tickets.into_iter().filter_map(|ticket| self.take(ticket)).collect()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.appends.is_empty() && self.first.is_empty() && self.later.is_empty()
    }
}
