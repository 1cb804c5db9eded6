//! When to send, and what we tell the peers of our own load and disk.

use std::ops::Range;

use super::{Scene, ms};
use crate::cadence::{Backlog, Cadence};
use crate::message::Strain;
use crate::meters::Meters;
use crate::peers::Pace;
use crate::situation::Situation;

fn at(now: u64) -> Situation {
    Situation { now: ms(now), spacing: ms(4), ..Situation::default() }
}

fn turns(cadence: &mut Cadence, time: Range<u64>, has_news: bool) -> Vec<u64> {
    time.filter(|now| cadence.take_turn(&at(*now), has_news)).collect()
}

#[test]
fn heartbeats_are_quick_from_the_first_work_until_a_while_after_the_last() {
    let mut cadence = Cadence::default();
    cadence.note_first_proposer(true);
    assert_eq!(turns(&mut cadence, 1000..2100, false), [1000, 1500, 2000]);
    assert_eq!((cadence.next_tick(), cadence.promised()), (ms(2500), ms(500)));
    cadence.note_work(ms(2100));
    let expected = Vec::from_iter((2100..=3604).step_by(8).chain([4104]));
    assert_eq!(turns(&mut cadence, 2100..4200, false), expected);
}

#[test]
fn a_long_round_trip_slows_the_quick_heartbeats_up_to_half_of_the_idle_interval() {
    let interval = |floor| {
        let mut cadence = Cadence::default();
        cadence.note_work(ms(0));
        cadence.take_turn(&Situation { pace: Pace { floor: ms(floor), ..Pace::default() }, ..at(0) }, false);
        cadence.promised()
    };
    assert_eq!([100, 640, 64_000].map(interval), [8, 20, 250].map(ms));
}

#[test]
fn news_leaves_a_spacing_after_the_last_news_and_a_heartbeat_does_not_delay_it() {
    let mut cadence = Cadence::default();
    assert_eq!(turns(&mut cadence, 1000..1002, true), [1000]);
    assert_eq!(cadence.next_tick(), ms(1004));
    assert_eq!(turns(&mut cadence, 1002..1501, false), [1500]);
    assert_eq!(turns(&mut cadence, 1501..1506, true), [1501, 1505]);
    cadence.expect_more(&at(1505));
    assert_eq!(cadence.next_tick(), ms(1509));
}

#[test]
fn measurements_have_the_rate_of_commands_the_responsive_members_round_trips_and_the_time_of_a_sync() {
    let mut scene = Scene::five(&[1]);
    scene.add_stranger();
    scene.silence(4, 20);
    scene.observe(21);
    let measure = |meters: &Meters, now| meters.measurements(ms(now), &scene.peers, &Default::default());
    let mut meters = Meters::default();
    let links = measure(&meters, 0).links;
    assert!(links.iter().map(|link| (link.to.0, link.round_trip)).eq([
        (1, ms(100)),
        (2, ms(20)),
        (3, ms(50))
    ]));

    meters.count_commands(23);
    assert_eq!([99, 100].map(|now| meters.settle(ms(now))), [false, true]);
    assert_eq!(measure(&meters, 100).commands_per_s, 20, "the rate is averaged over about a second");

    meters.handle_write(ms(100), 7, 0);
    assert_eq!(measure(&meters, 140).sync_us, 40_000, "a sync that hangs counts before it returns");
    meters.handle_synced(ms(180), 7);
    assert_eq!(measure(&meters, 999).sync_us, 10_000, "each sync counts for an eighth");
}

#[test]
fn a_burst_of_demand_is_forgotten_in_the_first_measurement_after_it() {
    let mut meters = Meters::default();
    meters.count_commands(30_000);
    let rates = [500, 1000].map(|now| {
        meters.settle(ms(now));
        meters.measurements(ms(now), &Default::default(), &Default::default()).commands_per_s
    });
    assert_eq!(rates, [20_000, 20]);
}

#[test]
fn news_leaves_at_once_only_while_little_is_under_way() {
    let sends = |backlog: Backlog| {
        let mut cadence = Cadence::default();
        assert_eq!(turns(&mut cadence, 1000..1001, true), [1000]);
        cadence.note_backlog(backlog);
        turns(&mut cadence, 1001..1005, true)[0] - 1000
    };
    let commands = Backlog { has_commands: true, open_slots: 1, own_batches: 1, ..Backlog::default() };
    assert_eq!(sends(commands), 1);
    assert_eq!(
        [Backlog { open_slots: 2, ..commands }, Backlog { own_batches: 2, ..commands }].map(sends),
        [4, 4]
    );
    assert_eq!(sends(Backlog { own_batches: 9, has_opening: true, ..commands }), 1);
    let vote = |open_slots| Backlog { votes: Some(1), open_slots, ..Backlog::default() };
    assert_eq!([vote(3), vote(4), Backlog::default()].map(sends), [1, 2, 4]);
}

#[test]
fn between_appends_only_the_first_proposer_and_whoever_suspects_it_beat_quickly() {
    let interval = |is_first, suspects_first| {
        let mut cadence = Cadence::default();
        cadence.note_first_proposer(is_first);
        cadence.note_suspicion(suspects_first);
        cadence.note_work(ms(1000));
        [1000, 1200].map(|now| cadence.take_turn(&at(now), false).then(|| cadence.promised()).unwrap())
    };
    assert_eq!([interval(true, false), interval(false, true)], [[ms(8); 2]; 2]);
    assert_eq!(interval(false, false), [ms(8), ms(100)]);
}

#[test]
fn sync_latency_is_that_of_small_groups_and_is_forgotten_once_syncs_are_quick_or_the_wal_is_idle() {
    let (mut meters, mut now) = (Meters::default(), 0);
    let mut sync = |idle_ms, mib: usize, took_ms| {
        meters.handle_write(ms(now + idle_ms), now + 1, mib << 20);
        let end = now + 1;
        now += idle_ms + took_ms;
        let hanging = meters.strain(ms(now)).sync_latency_ms;
        meters.handle_synced(ms(now), end);
        [hanging, meters.strain(ms(now)).sync_latency_ms, meters.strain(ms(now + 1000)).sync_latency_ms]
    };
    assert_eq!(sync(0, 32, 640), [0, 0, 0], "a saturated disk");
    assert_eq!(sync(0, 0, 1000), [1000, 1000, 0]);
    assert_eq!(sync(0, 64, 1500), [1000, 1000, 0]);
    assert_eq!(sync(0, 64, 30), [1000, 30, 0]);
    assert_eq!(sync(0, 0, 45_000), [3000, 3000, 0], "a pause");
    assert_eq!(sync(1000, 0, 1), [1, 1, 0]);
}

#[test]
fn no_minority_sets_the_strain_by_which_appends_are_admitted() {
    let strain = |own, of_peers: [Option<u16>; 4]| {
        let mut scene = Scene::five(&[1]);
        (1..).zip(of_peers).for_each(|(id, mib)| scene.script(id).measurements.strain.0.unstored_mib = mib);
        scene.observe(21);
        let own = Strain { unstored_mib: own, ..Strain::default() };
        scene.peers.strain_of_majority(own, scene.us(), |it| it.unstored_mib)
    };
    assert_eq!(strain(Some(300), [Some(300), Some(1), Some(3), Some(2)]), 3);
    assert_eq!(strain(Some(1), [Some(300), Some(200), Some(250), Some(2)]), 200);
    assert_eq!(strain(Some(300), [Some(300), None, None, None]), 0);
}
