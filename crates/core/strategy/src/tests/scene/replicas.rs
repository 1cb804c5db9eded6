//! What the peers' real agreements do: they make batches, open slots and vote.

use quorumline_agreement::{Coverage, Cut, Heard, MemberId, Moves, Opening, Prefix, Status, describe};

use super::{Scene, start_with, status_of, sync};

impl Scene {
    /// A batch of a peer's lane. The peer makes as many as that takes, with one command in each.
    pub(super) fn batch(&mut self, owner: u32, index: u64) -> Vec<u8> {
        while self.replica(owner).own_lane().count <= index {
            let ticket = self.replica(owner).own_lane().count;
            self.replica(owner).submit(ticket, "command".into()).unwrap();
            self.act(owner, |moves| moves.extend_lane(None));
        }
        let lane = self.replicas[owner as usize].lanes().get(self.incarnation(owner));
        lane.and_then(|lane| lane.get(index)).expect("it was just made").message().to_vec()
    }

    /// We get these batches from their owner.
    pub fn get(&mut self, owner: u32, indexes: impl IntoIterator<Item = u64>) {
        indexes.into_iter().for_each(|index| self.get_through(owner, owner, index));
    }

    /// We get a batch of the `owner`'s lane from the peer `from`.
    pub fn get_through(&mut self, from: u32, owner: u32, index: u64) {
        let (batch, now) = (self.batch(owner, index), self.now);
        let heard = self.replica(0).handle_message(now, MemberId(from), &batch.into());
        let Ok(Heard::Batch { incarnation, index, is_new }) = heard else { panic!("not a batch: {heard:?}") };
        self.arrivals.handle_batch(now, MemberId(from), incarnation, index, is_new);
    }

    /// A replica makes these moves, and nothing is sent.
    pub fn act(&mut self, id: u32, moves: impl FnOnce(&mut Moves)) {
        let now = self.now;
        self.replica(id).tick(now, moves);
    }

    /// The first proposer opens the next slot with these counts of batches, each after its owner's ID, and names
    /// its own lane in full. Every peer gets all of that. Gives the index of the batch that holds the opening.
    pub fn open(&mut self, first: u32, counts: &[(u32, u64)], next_order: Option<&[u32]>) -> u64 {
        let limit: Cut =
            counts.iter().map(|&(id, count)| Prefix { incarnation: self.incarnation(id), count }).collect();
        let next_order = next_order.map(|order| order.iter().map(|id| self.incarnation(*id)).collect());
        counts.iter().for_each(|&(owner, count)| (0..count).for_each(|index| self.share(owner, index)));
        let index = self.replica(first).own_lane().count;
        self.act(first, |moves| moves.extend_lane(Some(Opening { limit, next_order })));
        self.share(first, index);
        index
    }

    /// Every peer gets this batch, and we do not.
    pub fn share(&mut self, owner: u32, index: u64) {
        let (batch, now) = (self.batch(owner, index).into(), self.now);
        for peer in self.replicas[1..].iter_mut().filter(|peer| peer.me().0 != owner) {
            peer.handle_message(now, MemberId(owner), &batch).unwrap();
        }
    }

    /// Peer 1, which must be first, opens a slot, and all five replicas decide it.
    pub fn commit(&mut self, counts: &[(u32, u64)], next_order: Option<&[u32]>) {
        let index = self.open(1, counts, next_order);
        self.get(1, [index]);
        self.settle(&[0, 1, 2, 3, 4]);
    }

    /// The five replicas agree to remove this one.
    pub fn remove(&mut self, id: u32) {
        let mut list = self.us().members().list.clone();
        list.retain(|member| member.id.0 != id);
        let ready: Vec<_> = list.iter().map(|member| member.id).collect();
        (0..5).for_each(|id| self.replica(id).handle_coverage(Coverage { whole_to: 0, is_whole: true }));
        (0..5).for_each(|id| self.replica(id).handle_durable(1));
        self.settle(&[0, 1, 2, 3, 4]);
        self.replica(1).change_members(0, list, Default::default(), &ready, &[]).unwrap();
        self.commit(&[], None);
    }

    /// A peer starts again, with an incarnation that sorts after its last. Its script stays as it is.
    pub fn restart_peer(&mut self, id: u32) {
        let (checkpoint, history_bytes) = (self.us().applied().clone(), self.settings.history_bytes);
        let mut starts = (0..=u8::MAX).map(|seed| start_with(id, checkpoint.clone(), seed, history_bytes));
        self.replicas[id as usize] =
            self.verified(starts.find(|started| started.incarnation() > self.incarnation(id)).unwrap());
    }

    /// The status that a peer's agreement would send.
    pub fn real_status(&mut self, id: u32) -> Status {
        status_of(self.replica(id))
    }

    /// A replica ticks without a strategy, syncs and sends. A message arrives if `arrives` says so, given its
    /// receiver and its line in a trace.
    pub fn send_if(&mut self, from: u32, arrives: impl Fn(u32, &str) -> bool) {
        let now = self.now;
        self.act(from, |_| {});
        sync(self.replica(from));
        let hellos = self.replica(from).take_hellos().into_iter().map(|(to, hello)| (to, vec![hello]));
        for (to, messages) in hellos.chain(self.replica(from).take_messages()) {
            for message in messages.iter().filter(|message| arrives(to.0, &describe(message))) {
                self.replica(to.0).handle_message(now, MemberId(from), message).unwrap();
            }
        }
    }

    /// Each of the `senders` sends once, and only its messages to the `receivers` arrive.
    pub fn exchange(&mut self, senders: &[u32], receivers: &[u32]) {
        senders.iter().for_each(|from| self.send_if(*from, |to, _| receivers.contains(&to)));
    }

    /// These replicas talk until they have decided all that they can, and their stores take the slots.
    pub fn settle(&mut self, ids: &[u32]) {
        (0..12).for_each(|_| self.exchange(ids, ids));
        ids.iter().for_each(|id| while self.replica(*id).poll_applied().is_some() {});
    }
}
