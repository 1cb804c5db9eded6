//! What goes first, and what each class is sure to get.

use std::time::Duration;

use bytes::Bytes;

use super::world::{CALM, Weather, World, connected};
use crate::link::Class;

const THIN: Weather = Weather { bytes_per_s: 2.5e6, ..CALM };

fn world_with(saturated: &[Class]) -> World {
    let mut world = World::unprobed(2200);
    world.run(1, THIN);
    world.saturated = saturated.to_vec();
    world.run(4, THIN);
    world
}

#[test]
fn the_classes_are_pulled_in_order_and_a_status_follows_the_batches_that_it_names() {
    let now = Duration::ZERO;
    let (mut from, mut to, mut messages) = (connected(now, 1), connected(now, 2), Vec::new());
    let mut waiting = Class::ALL.map(|class| Some(Bytes::from(class.name())));
    for datagram in from.transmit(now, vec!["status".into()], |class| waiting[class as usize].take()) {
        to.handle_datagram(now, now, datagram, &mut messages).unwrap();
    }
    assert_eq!(messages, ["forwarded", "repair", "lane", "relay", "catch_up", "bulk", "status"]);
}

#[test]
fn the_most_urgent_class_gets_most_of_a_full_link_and_each_other_a_small_share() {
    for first in 0..Class::ALL.len() - 1 {
        let counts = world_with(&Class::ALL[first..]).run(10, THIN);
        let total = counts.class_bytes.iter().sum::<usize>() as f64;
        let shares = counts.class_bytes.map(|bytes| bytes as f64 / total);
        // Each further class takes a sixteenth.
        let most = 0.8 - (Class::ALL.len() - first).saturating_sub(4) as f64 / 16.0;
        assert!(shares[first] > most && shares[first + 1..].iter().all(|share| *share > 0.05), "{shares:?}");
        assert!(counts.statuses + 10 >= counts.calls, "{counts:?}");
    }
}

#[test]
fn a_catch_up_takes_what_is_left_and_the_lane_loses_nothing() {
    let counts = world_with(&[Class::CatchUp]).run(30, THIN);
    let left = 30.0 * THIN.bytes_per_s - (counts.calls * 2400) as f64;
    assert!(counts.class_bytes[Class::CatchUp as usize] as f64 > left / 2.0, "{counts:?}");
    assert!(counts.shed == 0 && counts.overflowed == 0 && counts.queue_ms / 30e3 < 20.0, "{counts:?}");
}

#[test]
fn nothing_is_pulled_without_a_connection() {
    let mut link = connected(Duration::ZERO, 1);
    link.handle_connection(None);
    assert!(link.transmit(Duration::ZERO, vec!["status".into()], |_| panic!("it pulls")).is_empty());
    assert_eq!((link.stats().messages_shed, link.next_transmit()), (1, None));
}
