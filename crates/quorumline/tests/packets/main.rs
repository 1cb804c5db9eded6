//! Valid QUIC packets in wrong orders, at every UDP port: a replica's two, and a follower's.
//!
//! Random bytes never get past QUIC's encryption, so these callers have the keys, as any stranger can.

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;

mod caller;
mod pieces;
mod shuffle;

use std::fs;
use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use quorumline_client::Append;
use quorumline_transport::{Authority, Credentials};

use self::caller::*;
use self::harness::{Cluster, PATIENCE};
use self::process::Follower;

/// A replica and its follower.
struct Site {
    cluster: Cluster,
    follower: Follower,
}

/// A port, and who calls it.
struct Target {
    name: &'static str,
    address: String,
    process_id: u32,
    tls: Arc<rustls::ClientConfig>,
}

impl Site {
    async fn start() -> Site {
        let cluster = Cluster::found(1, &["init"]).with_peer_ports().started().await;
        cluster.client().append(Append::new().put(".rights/edge", "forward")).await.unwrap();
        let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
        follower.client().get("k", quorumline_client::Consistency::Linearizable).await.unwrap();
        Site { cluster, follower }
    }

    fn peer_port(&self, name: &'static str, credentials: Option<Credentials>) -> Target {
        let config: toml::Table = fs::read_to_string(self.cluster.config(0)).unwrap().parse().unwrap();
        let address = config["listen"]["peer"].as_str().unwrap().into();
        Target {
            name,
            address,
            process_id: self.cluster.process_id(0),
            tls: tls("live", credentials.as_ref()),
        }
    }

    fn authority(&self) -> Authority {
        let read = |name| fs::read_to_string(self.cluster.dir().join("authority").join(name)).unwrap();
        Authority::from_pem(&read("authority.pem"), &read("authority.key")).unwrap()
    }

    /// The ports at which the caller can finish a handshake. At the peer port that takes a certificate.
    fn targets(&self) -> [Target; 3] {
        let client_port = |name, address: &str, process_id| Target {
            name,
            address: address.into(),
            process_id,
            tls: tls("stream", None),
        };
        [
            client_port("the client port", self.cluster.address(0), self.cluster.process_id(0)),
            client_port("the follower's port", &self.follower.address, self.follower.process_id()),
            self.peer_port("the peer port", self.authority().issue_peer(9).ok()),
        ]
    }

    /// Both processes still run, and still answer at each port.
    async fn assert_sound(&self) {
        let logs = || self.cluster.log(0) + &self.follower.log();
        for target in self.targets() {
            assert!(target.is_alive(), "the process behind {} has ended: {}", target.name, logs());
            target.connect();
        }
        self.follower.client().append(Append::new().put("k", "v")).await.unwrap();
    }
}

impl Target {
    fn caller(&self) -> Caller {
        Caller::new(&self.address, &self.tls, &[])
    }

    /// A caller whose handshake lacks only its own last packet.
    fn greet(&self) -> Caller {
        let began = Instant::now();
        loop {
            let mut caller = self.caller();
            if caller.greet(3) {
                return caller;
            }
            assert!(self.is_alive() && began.elapsed() < PATIENCE, "{} answers no handshake", self.name);
        }
    }

    fn connect(&self) -> Caller {
        let mut caller = self.greet();
        caller.finish_handshake();
        caller
    }

    fn peak_mib(&self) -> Option<usize> {
        peak_mib(self.process_id)
    }

    fn is_alive(&self) -> bool {
        self.peak_mib().is_some()
    }
}

/// Nothing if the process has ended.
fn peak_mib(process_id: u32) -> Option<usize> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(peak.trim().parse::<usize>().ok()? >> 10)
}

fn attack_each(targets: &[Target], attack: impl Fn(&Target) + Sync) {
    scope(|scope| targets.iter().for_each(|target| drop(scope.spawn(|| attack(target)))));
}

/// Sends the frames again after each answer, up to `count` times, and says whether the port stopped answering.
fn is_cut_off_within(
    count: usize,
    caller: &mut Caller,
    level: Level,
    frames: impl Fn(u64) -> Vec<u8>,
) -> bool {
    let mut silences = 0;
    (0..count as u64).any(|index| {
        caller.send_frames(level, &frames(index));
        silences = if caller.receive() == Some(true) { 0 } else { silences + 1 };
        silences == 3
    })
}

/// QUIC revives a connection that was reset if a bad packet follows, and then reports its end twice. The second report
/// used to remove whichever new connection had taken its place.
#[tokio::test]
async fn packets_after_a_reset_do_not_harm_the_next_connection() {
    let site = Site::start().await;
    attack_each(&site.targets(), |target| {
        for _ in 0..12 {
            let (mut busy, mut burst) = (target.connect(), Vec::new());
            for token in 0..10 {
                let (mut old, mut new) = (target.connect(), target.caller());
                if !target.name.contains("peer") {
                    // Gets the Retry out of the way.
                    new.greet(1);
                }
                old.send_frames(Level::Data, &frame(&[0x18, 1, 0, 4], &[token; 4 + 16]));
                burst.push((old, new, token));
            }
            sleep(Duration::from_millis(200));
            for (old, _, token) in &mut burst {
                let packet = old.packet(Level::Data, RESERVED_BIT, PING);
                old.send(&[&[0x40], &*old.their_id, &[*token; 36]].concat());
                old.send(&packet);
            }
            for (_, new, _) in &mut burst {
                // Keeps the port's thread busy between the two reports.
                (0..8).for_each(|_| busy.send_frames(Level::Data, &[0x19, 1].repeat(680)));
                new.send_hello();
            }
        }
    });
    site.assert_sound().await;
}

/// QUIC's first keys may protect only so many packets, and the replica used to panic when they were used up.
#[tokio::test]
async fn a_handshake_that_never_ends_is_cut_off() {
    let site = Site::start().await;
    attack_each(&site.targets(), |target| {
        for level in [Level::Initial, Level::Handshake] {
            let is_cut_off = is_cut_off_within(1000, &mut target.greet(), level, |_| PING.into());
            assert!(is_cut_off, "{} answers one handshake for ever", target.name);
        }
    });
    site.assert_sound().await;
}

#[tokio::test]
async fn a_handshake_whose_first_packet_closes_it_is_forgotten() {
    let site = Site::start().await;
    attack_each(&site.targets(), |target| {
        let mut caller = target.caller();
        if !target.name.contains("peer") {
            while caller.receive().is_none() {
                caller.send_initial(PING, 1200);
            }
        }
        caller.send_initial(&[&frame(&[0x06, 1, 1], &[0]), CLOSE].concat(), 1200);
        // While it is kept, it swallows the packets that bear its ID.
        assert!(caller.greet(200), "{} keeps a closed handshake", target.name);
    });
}

#[tokio::test]
async fn a_byte_of_a_handshake_does_not_pin_a_huge_datagram() {
    let site = Site::start().await;
    for target in site.targets() {
        let before = target.peak_mib().unwrap();
        let mut callers = Vec::from_iter((0..8).map(|_| target.greet()));
        for offset in 1..=200 {
            for caller in &mut callers {
                let mut datagram = caller.packet(Level::Handshake, 0, &frame(&[0x06, 2 * offset, 1], &[0]));
                datagram.resize(60_000, 0);
                caller.send(&datagram);
                sleep(Duration::from_micros(300));
            }
        }
        let growth = target.peak_mib().unwrap() - before;
        assert!(growth < 40, "{} took {growth} MiB", target.name);
    }
    site.assert_sound().await;
}

/// Each ID that is retired is replaced, and the new one is kept until the caller acknowledges it.
#[tokio::test]
async fn a_caller_that_retires_connection_ids_without_end_is_cut_off() {
    let site = Site::start().await;
    attack_each(&site.targets(), |target| {
        let mut caller = target.connect();
        // The second frame asks for an answer at once.
        let retire = |index| [frame(&[0x19, index + 1], &[]), frame(&[0x1f], &[])].concat();
        let is_cut_off = is_cut_off_within(2000, &mut caller, Level::Data, retire);
        assert!(is_cut_off, "{} issues connection IDs without end", target.name);
    });
    site.assert_sound().await;
}

#[tokio::test]
async fn a_removed_member_that_acknowledges_nothing_is_cut_off() {
    let site = Site::start().await;
    let [.., target] = site.targets();
    let challenge = |index: u64| frame(&[0x1a], &index.to_be_bytes());
    let is_cut_off = is_cut_off_within(20_000, &mut target.connect(), Level::Data, challenge);
    assert!(is_cut_off, "the replica keeps a record of every answer");
    site.assert_sound().await;
}

#[tokio::test]
async fn packets_in_any_order_cost_only_their_own_connection() {
    let site = Site::start().await;
    let mut targets = Vec::from(site.targets());
    targets.push(site.peer_port("the peer port, for a stranger", None));
    targets.push(site.peer_port("the peer port, for a service", site.authority().issue_service("web").ok()));
    attack_each(&targets, |target| (0..150).for_each(|seed| shuffle::play(target, seed)));
    site.assert_sound().await;
    assert!(targets.iter().all(|target| target.peak_mib().unwrap() < 256));
}
