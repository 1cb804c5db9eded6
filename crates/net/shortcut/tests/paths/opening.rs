//! The first datagrams of a connection, of which any may be the last.

use std::collections::VecDeque;

use quorumline_shortcut::{Crossed, Shortcut, Side};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::MS;

const DELAY_MS: u32 = 40;

fn end(side: Side, texts: [&str; 2]) -> Shortcut {
    let [written, read] = texts.map(|text| {
        let mut crossed = Crossed::default();
        crossed.extend(text.as_bytes());
        crossed
    });
    // Its marker is a run of 0xff, as much of the stream is.
    Shortcut::new(side, u64::MAX, written, read)
}

/// Both ends write for 4 s, and must have read all of it `spare_ms` later. `delay_ms` is given each datagram's number and time,
/// and drops it with `None`. Returns by how many bytes TCP carried less than was written.
fn converse(server: [&str; 2], spare_ms: u32, mut delay_ms: impl FnMut(u32, u32) -> Option<u32>) -> isize {
    let mut ends = [end(Side::Client, ["calls", "answers"]), end(Side::Server, server)];
    let (mut written, mut read) = <([Vec<u8>; 2], [Vec<u8>; 2])>::default();
    let (mut datagrams, mut tcp) = (Vec::<(u32, usize, Vec<u8>)>::new(), VecDeque::<(u32, usize, u8)>::new());
    let (mut count, mut saved, mut datagram) = (0, 0, Vec::new());
    for ms in 0..4000 + spare_ms {
        let now = MS * ms;
        for (_, to, datagram) in datagrams.extract_if(.., |(at, ..)| *at == ms) {
            ends[to].handle_datagram(now, &datagram);
        }
        while let Some((_, to, byte)) = tcp.pop_front_if(|(at, ..)| *at == ms) {
            ends[to].handle_tcp(now, &[byte]).unwrap();
        }
        for (from, end) in ends.iter_mut().enumerate() {
            if ms < 4000 && ms % 10 == 0 {
                let message = [0xff, 0xff, 0xff, from as u8, (ms / 10 % 200) as u8].repeat(8);
                end.hurry(now);
                end.write(&message);
                saved += message.len() as isize;
                written[from].extend(message);
            }
            while end.poll_datagram(now, &mut datagram) {
                count += 1;
                datagrams.extend(delay_ms(count, ms).map(|delay| (ms + delay, 1 - from, datagram.clone())));
            }
            while let bytes @ [_, ..] = end.tcp_output(now) {
                let count = bytes.len();
                tcp.extend(bytes.iter().map(|byte| (ms + DELAY_MS, 1 - from, *byte)));
                end.handle_tcp_written(count);
                saved -= count as isize;
            }
            read[1 - from].extend(end.readable());
            end.consume(now, end.readable().len());
        }
    }
    assert!(read == written, "read {:?} of {:?}", read.map(|it| it.len()), written.map(|it| it.len()));
    saved
}

#[test]
fn tcp_carries_on_behind_a_firewall_that_passes_only_the_first_datagrams() {
    for passed in 0..40 {
        converse(["answers", "calls"], 1000, |number, _| (number <= passed).then_some(DELAY_MS));
    }
}

#[test]
fn udp_is_taken_up_after_it_has_failed_during_the_switch() {
    for from in (0..250).step_by(10) {
        let saved =
            converse(["answers", "calls"], 1000, |_, ms| (!(from..1000).contains(&ms)).then_some(DELAY_MS));
        assert!(saved > 10_000, "{saved} after a failure at {from} ms");
    }
}

#[test]
fn late_datagrams_of_a_switch_that_was_given_up_do_no_harm() {
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // Round trips of up to 2 s give the breaker a patience of 5 s.
        converse(["answers", "calls"], 5500, |number, ms| match rng.random_range(0..10) {
            _ if ms > 3000 => None,
            _ if number < 3 => Some(DELAY_MS),
            0..3 => Some(rng.random_range(1..DELAY_MS)),
            3..5 => Some(rng.random_range(300..1000)),
            _ => None,
        });
    }
}

#[test]
fn ends_that_a_proxy_gives_different_streams_stay_on_tcp() {
    for server in [["ANSWERS", "calls"], ["answers", "CALLS"], ["answer", "calls"]] {
        assert_eq!(converse(server, 1000, |_, _| Some(DELAY_MS)), 0, "{server:?}");
    }
}

#[test]
fn a_server_that_opens_its_end_after_further_calls_is_believed() {
    let (mut client, mut datagram) = (end(Side::Client, ["calls", "answers"]), Vec::new());
    assert!(client.poll_datagram(MS, &mut datagram), "the one that is lost");
    client.write(b" and more");
    assert_eq!(client.tcp_output(MS), b" and more");
    let mut ends = [client, end(Side::Server, ["answers", "calls and more"])];
    for (ms, from) in (2..1000).zip([0, 1].into_iter().cycle()) {
        ends[0].hurry(MS * ms);
        while ends[from].poll_datagram(MS * ms, &mut datagram) {
            ends[1 - from].handle_datagram(MS * ms, &datagram);
        }
    }
    assert!(ends.iter().all(|end| end.is_on_udp(MS * 1000)));
}
