//! Carries a transfer's requests to stores in the same process.

use quorumline_store::{Error, Request, Store, Transfer};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::twin::rng;

pub struct Network {
    /// By peer number. `None` is dead.
    pub peers: Vec<Option<Store>>,
    /// How often a response is lost, and how often it is damaged.
    pub mishap_share: f64,
    /// A peer whose responses take longer than the whole transfer.
    pub silent: Option<u32>,
    /// How far the peers take the log to be on enough stores.
    pub replicated_to: u64,
    /// The window that the transfer is told before each step.
    pub window: fn(&mut ChaCha8Rng) -> usize,
    pub most_under_way: usize,
    under_way: Vec<Request>,
    rng: ChaCha8Rng,
}

impl Network {
    pub fn new(peers: impl IntoIterator<Item = Store>, seed: u64) -> Self {
        let peers = peers.into_iter().map(Some).collect();
        Self {
            peers,
            mishap_share: 0.0,
            silent: None,
            replicated_to: u64::MAX,
            window: |_| 0,
            most_under_way: 0,
            under_way: Vec::new(),
            rng: rng(seed),
        }
    }

    pub fn numbers(&self) -> Vec<u32> {
        (0..self.peers.len() as u32).collect()
    }

    /// Answers one of the requests under way, in no particular order.
    pub fn step(&mut self, transfer: &mut impl Transfer) -> Result<(), Error> {
        transfer.set_window((self.window)(&mut self.rng));
        self.under_way.extend(std::iter::from_fn(|| transfer.poll_request()));
        self.most_under_way = self.most_under_way.max(self.under_way.len());
        self.under_way.retain(|request| Some(request.peer) != self.silent);
        assert!(!self.under_way.is_empty(), "the transfer is stuck");
        let request = self.under_way.swap_remove(self.rng.random_range(0..self.under_way.len()));
        let peer =
            self.peers[request.peer as usize].as_ref().filter(|_| !self.rng.random_bool(self.mishap_share));
        let mut response = peer.map(|peer| peer.serve(&request.bytes, self.replicated_to).to_vec());
        if let Some(bytes) = response.as_mut().filter(|_| self.rng.random_bool(self.mishap_share)) {
            let index = self.rng.random_range(0..bytes.len());
            bytes[index] ^= 1 << self.rng.random_range(0..8);
        }
        transfer.handle_response(request.id, response.map(Into::into))
    }

    /// Runs a transfer to its end, with `meanwhile` before each step.
    pub fn run_while(
        &mut self,
        mut transfer: impl Transfer,
        mut meanwhile: impl FnMut(&mut Self, u32),
    ) -> Result<u64, Error> {
        self.under_way.clear();
        for step in 0..20_000 {
            if transfer.is_done() {
                return Ok(transfer.progress().received_bytes);
            }
            meanwhile(self, step);
            self.step(&mut transfer)?;
        }
        panic!("the transfer does not converge");
    }

    pub fn run(&mut self, transfer: impl Transfer) -> Result<u64, Error> {
        self.run_while(transfer, |_, _| {})
    }
}
