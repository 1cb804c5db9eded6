//! Keeps one source's loss of the [uncompacted history](quorumline_state::Uncompacted) from spreading by catch-ups.
//!
//! A store drops that history while its disk is low. So a round takes entries in the first of these ways that any peer allows:
//!
//! 1. from a source that has kept the history;
//! 2. from a source's log, which a low disk does not shorten; or
//! 3. from the source that has kept the most. A catch-up must end although the only keeper is away or [hangs](super::silence).
//!
//! History that the cluster has [compacted](super::wire::Compacted) during the round is not looked for.

use std::collections::BTreeMap;

use super::fetch::Fetch;
use super::peers::Peers;
use super::silence::Silence;
use super::wire::Reply;

/// How many requests in a row a peer may fail before the round does without its history. It is below the number of
/// refusals at which a catch-up gives up its head.
const FAILURES_MAX: u32 = 48;

#[derive(Default)]
pub(super) struct Keepers {
    /// The lowest floor among the replies that were refused for theirs.
    best_refused: Option<u64>,
    failures: BTreeMap<u32, u32>,
}

impl Keepers {
    /// Gives `fetch` an awaited reply, and says whether that was of any use. It may change what is asked, and of whom.
    pub fn handle_reply(
        &mut self,
        fetch: &mut Fetch,
        (id, peer, reply): (u64, u32, Reply),
        peers: &mut Peers,
        silence: &Silence,
    ) -> bool {
        let lacks_log = matches!(reply, Reply::Trimmed { .. } | Reply::NotBackfilled { .. });
        if matches!(reply, Reply::Entries(_)) && peers.compacted_to > fetch.floor_max {
            fetch.do_without_history_before(peers.compacted_to);
        }
        let (is_useful, refused) = (fetch.handle_reply(id, reply), fetch.refused_floor.take());
        self.best_refused = self.best_refused.into_iter().chain(refused).min();
        if self.best_refused.is_none() {
            return is_useful;
        }
        let failures = self.failures.entry(peer).or_default();
        *failures = if is_useful || refused.is_some() { 0 } else { *failures + 1 };
        if refused.is_some() || lacks_log || *failures >= FAILURES_MAX {
            peers.shunned.insert(peer);
        }
        self.review(fetch, peers, silence);
        is_useful
    }

    /// Does without the peers that have become silent, and turns to the next way if no peer is left.
    pub fn review(&mut self, fetch: &mut Fetch, peers: &mut Peers, silence: &Silence) {
        let Some(best) = self.best_refused else { return };
        for peer in Vec::from_iter(peers.line().filter(|peer| silence.is_silent(*peer))) {
            peers.demote(peer);
            // It may owe a request whose only hedge is at another silent peer.
            if peers.shunned.insert(peer) {
                fetch.ask_again(fetch.is_from_log());
            }
        }
        if peers.line().all(|peer| peers.shunned.contains(&peer)) {
            peers
                .shunned
                .retain(|peer| self.failures.get(peer) >= Some(&FAILURES_MAX) || silence.is_silent(*peer));
            if fetch.is_from_log() || peers.line().all(|peer| peers.shunned.contains(&peer)) {
                tracing::warn!(
                    position = best,
                    "no source that answers has the keys' history before this position"
                );
                *self = Self::default();
                peers.shunned.clear();
                fetch.do_without_history_before(best);
                fetch.ask_again(false);
            } else {
                fetch.turn_to_log();
            }
        }
    }
}
