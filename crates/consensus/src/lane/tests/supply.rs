use std::ops::Range;

use super::*;
use crate::lane::Supply;
use crate::message::Message;
use crate::peer::Link;

fn link(queue_ms: u64) -> Link {
    let mut peers = Peers::at_distances(&[100]);
    peers.queue(1, queue_ms);
    std::mem::take(&mut peers.peer(1).link)
}

/// The member and index of each batch that leaves.
fn sent(supply: &mut Supply, now: u64, lanes: &Lanes, link: &Link) -> Vec<(u32, u64)> {
    let mut out = Vec::new();
    supply.flush(ms(now), lanes, link, 0.0, &mut out);
    let name = |bytes| match Message::decode(bytes) {
        Ok(Message::Batch(batch)) => (batch.header.run.member.0, batch.header.index),
        _ => panic!("no batch"),
    };
    out.iter().map(|bytes| name(bytes)).collect()
}

#[test]
fn a_relay_passes_on_each_fresh_batch_once_while_the_link_has_room() {
    let (lanes, mut supply) = (holding(&[0, 1, 2]), Supply::default());
    let wanted = [Prefix { run: run(0, 1), count: 9 }, Prefix { run: RUN, count: 0 }];
    supply.set_relays(&wanted);
    assert!(sent(&mut supply, 2200, &lanes, &link(25)).is_empty() && supply.has_work(&lanes, &link(0)));
    assert!(!supply.has_work(&lanes, &link(25)), "it would be flushed again and again for nothing");
    assert_eq!(sent(&mut supply, 2200, &lanes, &link(0)), [(1, 1), (1, 2)]);
    supply.set_relays(&wanted);
    assert!(!supply.has_work(&lanes, &link(0)));

    supply.set_relays(&[Prefix { run: run(2, 1), count: 0 }]);
    supply.set_relays(&wanted);
    assert!(supply.has_work(&lanes, &link(0)), "it has been asked anew");
}

#[test]
fn lanes_take_turns_at_repair_and_a_request_replaces_the_last() {
    let (mut lanes, mut supply) = (holding(&[0, 1, 2, 4, 6]), Supply::default());
    (0..3).for_each(|index| lanes.insert(ms(0), &batch(run(2, 1), index), Place::default));
    supply.want(RUN, vec![0..1, 6..7]);
    supply.want(run(2, 1), vec![0..1, 2..3]);
    supply.want(RUN, vec![1..3, 3..4, 4..6]);
    assert!(supply.has_work(&lanes, &link(0)));
    assert_eq!(sent(&mut supply, 1000, &lanes, &link(0)), [(2, 0), (1, 1), (2, 2), (1, 2), (1, 4)]);
    assert!(!supply.has_work(&lanes, &link(0)));

    (10..10 + LANES_MAX as u32).for_each(|id| supply.want(run(id, 1), Vec::new()));
    supply.want(RUN, vec![0..1, 1..2]);
    assert!(sent(&mut supply, 2000, &lanes, &link(0)).is_empty(), "too many requests wait");
}

/// One peer's repairs, in batches of 10 kB.
struct Repairs(Supply, Lanes);

impl Repairs {
    fn new() -> Self {
        let mut lanes = Lanes::default();
        lanes.insert(ms(0), &Batch::new(batch(RUN, 0).header.clone(), &[&[0; 9980]]), Place::default);
        Self(Supply::default(), lanes)
    }

    /// The kilobytes that leave in this time, if `wanted`.
    fn run(&mut self, time: Range<u64>, wanted: bool, link: &Link, live_bytes_per_s: f64) -> usize {
        let mut out = Vec::new();
        for now in time.step_by(10) {
            self.0.want(RUN, vec![0..1; 1000 * usize::from(wanted)]);
            self.0.flush(ms(now), &self.1, link, live_bytes_per_s, &mut out);
        }
        10 * out.len()
    }
}

#[test]
fn repairs_start_with_one_burst_at_the_live_rate_and_within_the_links_capacity() {
    let burst = |link: &Link, live| Repairs::new().run(1000..1001, true, link, live);
    let mut capped = link(0);
    capped.capacity_bytes_per_s = Some(1e6);
    assert_eq!([burst(&link(0), 0.0), burst(&link(0), 4e6), burst(&capped, 4e6)], [110, 210, 60]);
}

#[test]
fn repairs_speed_up_until_the_link_queues_and_start_over_after_a_rest() {
    let (calm, queueing, mut crowded) = (link(0), link(13), link(0));
    crowded.is_crowded = true;
    let grown = || {
        let mut repairs = Repairs::new();
        assert!((4000..5500).contains(&repairs.run(1000..2000, true, &calm, 0.0)));
        repairs
    };
    let burst_after = |rest: Range<u64>, wanted, link| {
        let mut repairs = grown();
        repairs.run(rest.clone(), wanted, link, 0.0);
        repairs.run(rest.end..rest.end + 100, true, link, 0.0)
    };
    assert!(burst_after(2000..2100, false, &calm) > 1000);
    assert!((250..400).contains(&burst_after(2000..9000, false, &calm)));
    assert!((250..400).contains(&burst_after(2000..2100, false, &crowded)));
    assert!(burst_after(2000..4000, true, &queueing) < 70);
}
