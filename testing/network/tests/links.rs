//! What a link does to single packets.

use std::time::Duration;

use quorumline_network::{
    Allowance, Carrier, Conditions, Dropped, Inbound, Links, LossBursts, Reordering, Time,
};

const MS: Duration = Duration::from_millis(1);
const START: Time = Time::ZERO;

fn clear() -> Conditions {
    Conditions { delay: 40 * MS, ..Conditions::default() }
}

fn links(conditions: Conditions) -> Links {
    Links::new(3, 1, None, |_, _| conditions)
}

fn send(links: &mut Links, now: Time, bytes: usize) -> Result<Time, Dropped> {
    links.send(now, 0, 1, "test", bytes)
}

#[test]
fn jitter_stays_in_its_range_and_keeps_the_order() {
    let mut links = links(Conditions { jitter: 5 * MS, ..clear() });
    let mut last = START;
    for sent in (0..1000).map(|n| n * MS) {
        let arrival = send(&mut links, sent, 100).unwrap();
        assert!(arrival >= last && (40 * MS..45 * MS).contains(&(arrival - sent)));
        last = arrival;
    }
}

#[test]
fn nothing_overtakes_the_packets_of_a_delay_that_has_ended() {
    let mut links = links(Conditions { delay: 1500 * MS, ..clear() });
    send(&mut links, START, 100).unwrap();
    links.set_conditions(MS, |_, _| clear());
    assert_eq!(send(&mut links, MS, 100), Ok(1500 * MS));
    assert_eq!(send(&mut links, 1500 * MS, 100), Ok(1540 * MS));
}

#[test]
fn a_cap_spaces_packets_and_drops_what_its_queue_cannot_hold() {
    let mut links = links(Conditions { bytes_per_s: Some(1e6), ..clear() });
    let arrivals: Vec<_> = (0..200).map(|_| send(&mut links, START, 1000)).collect();
    assert_eq!(arrivals[9], Ok(50 * MS));
    assert_eq!(arrivals.iter().flatten().count(), 101);
    assert_eq!(arrivals[199], Err(Dropped::QueueFull));
    assert_eq!(links.link(0, 1).queue_wait(MS), 100 * MS);
    let count = links.link(0, 1).counters().of("test");
    assert_eq!((count.bytes, count.carried_bytes, count.queue_full), (200_000, 101_000, 99));
}

#[test]
fn a_packet_that_was_reported_late_meets_no_queue_on_an_idle_link() {
    let mut links = links(Conditions { bytes_per_s: Some(1e6), ..clear() });
    send(&mut links, 500 * MS, 1000).unwrap();
    assert_eq!(send(&mut links, START, 1000), Ok(542 * MS));
}

#[test]
fn loses_its_share_and_every_packet_that_is_too_large() {
    let mut links = links(Conditions { loss: 0.01, ..clear() });
    let lost = (0..100_000).filter(|_| send(&mut links, START, 1500).is_err()).count();
    assert!((900..1100).contains(&lost), "{lost}");
    assert_eq!(send(&mut links, START, 1501), Err(Dropped::TooLarge));
}

#[test]
fn a_cut_takes_the_packets_that_are_due_while_it_lasts() {
    let mut links = links(clear());
    links.set_conditions(10 * MS, |_, _| Conditions { loss: 1.0, ..clear() });
    assert_eq!(send(&mut links, 10 * MS, 100), Err(Dropped::Lost));
    links.set_conditions(50 * MS, |_, _| clear());
    assert_eq!([9, 10, 49, 50].map(|ms| links.arrives(ms * MS, 0, 1)), [true, false, false, true]);
}

#[test]
fn the_links_of_a_site_share_its_uplink_and_no_other() {
    let mut links = Links::new(3, 1, Some(1e6), |_, _| clear());
    assert_eq!(links.send(START, 0, 1, "test", 1000), Ok(41 * MS));
    assert_eq!(links.send(START, 0, 2, "test", 1000), Ok(42 * MS));
    assert_eq!(links.send(START, 1, 2, "test", 1000), Ok(41 * MS));
    (0..200).for_each(|_| _ = links.send(START, 0, 1, "test", 1000));
    assert_eq!(links.send(START, 0, 2, "test", 1000), Err(Dropped::QueueFull));
}

#[test]
fn a_downlink_serves_packets_in_the_order_in_which_they_reach_its_site() {
    let delay = |from| if from == 1 { 100 * MS } else { 10 * MS };
    let mut links = Links::new(3, 1, None, |from, _| Conditions { delay: delay(from), ..clear() })
        .with_downlinks(Some(1e6));
    let mut inbound: [Inbound<&str>; 3] = Default::default();
    for (sent, from, name) in [(0, 1, "far"), (1, 2, "near"), (89, 2, "just ahead"), (91, 2, "just behind")] {
        inbound[from].push(links.send(sent * MS, from, 0, "test", 1500).unwrap(), 1500, name);
    }
    let mut delivered = Vec::new();
    while let Some((now, from)) = (0..3).filter_map(|from| Some((inbound[from].next_wake()?, from))).min() {
        let popped = inbound[from].pop_due(now, |at, bytes| links.land(at, from, 0, "test", bytes));
        delivered.extend(popped.map(|(at, name)| (name, at.as_micros())));
    }
    assert_eq!(
        delivered,
        [("near", 12_500), ("just ahead", 100_500), ("far", 102_000), ("just behind", 103_500)]
    );
}

#[test]
fn the_links_into_a_site_share_its_downlink_and_no_other() {
    let mut links = links(clear()).with_downlinks(Some(1e6));
    let delivered = (0..200).filter_map(|n| links.land(START, 1 + n % 2, 0, "test", 1000)).count();
    assert_eq!(delivered, 101);
    assert_eq!([1, 2].map(|from| links.link(from, 0).counters().of("test").queue_full), [49, 50]);
    assert_eq!(links.land(START, 0, 1, "test", 1000), Some(MS));
    assert_eq!(links.land(START, 0, 0, "test", 1000), Some(START));
}

#[test]
fn bursts_lose_runs_of_packets_at_times_that_the_traffic_cannot_move() {
    let loss_bursts = Some(LossBursts { mean_gap: 950 * MS, mean_length: 50 * MS, loss: 1.0 });
    let losses = |step: usize| -> Vec<bool> {
        let mut links = links(Conditions { loss_bursts, ..clear() });
        (0..1_000_000).step_by(step).map(|n| send(&mut links, n * MS, 100).is_err()).collect()
    };
    let dense = losses(1);
    let lost = dense.iter().filter(|&&lost| lost).count();
    let bursts = dense.windows(2).filter(|pair| !pair[0] && pair[1]).count();
    assert!((44_000..56_000).contains(&lost) && (900..1100).contains(&bursts), "{lost} in {bursts}");
    assert!(dense.into_iter().step_by(7).eq(losses(7)));
}

#[test]
fn a_reordered_packet_is_overtaken_and_delays_no_other() {
    let mut links =
        links(Conditions { reordering: Some(Reordering { share: 0.1, delay: 10 * MS }), ..clear() });
    let trips: Vec<_> = (0..10_000).map(|n| send(&mut links, n * MS, 100).unwrap() - n * MS).collect();
    let held = trips.iter().filter(|&&trip| trip == 50 * MS).count();
    assert!((900..1100).contains(&held), "{held}");
    assert_eq!(trips.iter().filter(|&&trip| trip == 40 * MS).count(), 10_000 - held);
}

#[test]
fn an_mtu_drops_larger_udp_packets_and_spares_tcp() {
    let mut links = links(Conditions { mtu_bytes: Some(1400), ..clear() });
    assert_eq!(links.send_udp(START, 0, 1, "udp", 1400), Ok(40 * MS));
    assert_eq!(links.send_udp(START, 0, 1, "udp", 1401), Err(Dropped::TooLarge));
    assert_eq!(send(&mut links, START, 1500), Ok(40 * MS));
    assert_eq!(links.link(0, 1).counters().of("udp").too_large, 1);
}

#[test]
fn a_policer_passes_its_rate_and_its_burst_over_all_links_together_and_delays_nothing() {
    let burst = 100 * MS;
    for (allowance, passed) in [
        (Allowance { bytes_per_s: Some(1e5), packets_per_s: None, burst }, 110),
        (Allowance { bytes_per_s: None, packets_per_s: Some(200.0), burst }, 220),
        (Allowance { bytes_per_s: Some(1e5), packets_per_s: Some(50.0), burst }, 55),
        (Allowance::default(), 1000),
    ] {
        let mut links = links(clear());
        links.set_allowances(|site| if site == 0 { allowance } else { Allowance::default() });
        for (now, to) in (0..1000).map(|n| (n * MS, 1 + n as usize % 2)) {
            let arrival = links.send_udp(now, 0, to, "udp", 1000);
            assert!([Ok(now + 40 * MS), Err(Dropped::Policed)].contains(&arrival));
            assert!(links.send_udp(now, to, 0, "udp", 1000).is_ok() && send(&mut links, now, 1000).is_ok());
        }
        let policed: u64 = [1, 2].map(|to| links.link(0, to).counters().of("udp").policed).iter().sum();
        assert_eq!(1000 - policed, passed, "{allowance:?}");
    }
}
