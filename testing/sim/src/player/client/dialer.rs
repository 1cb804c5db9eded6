//! Keeps one pipeline open to one replica, on the schedule of the real client's `net/link.rs`.

use std::time::Duration;

use quorumline_client::limits::{CONNECTION_PATIENCE, HEAVY_MEMORY, REDIAL, backoff};
use quorumline_lab::scenario::Site;
use quorumline_network::tcp::{End, Status};
use quorumline_network::{Kind, Time};
use rand::RngExt;

use crate::player::connections::{ConnectionNumber, Ends};
use crate::player::env::Env;
use crate::player::frame::Frame;

#[derive(Clone, Copy)]
enum State {
    Resting {
        until: Time,
    },
    /// The first attempt is never cut short. A fresh one runs beside it, and is replaced every second.
    Dialling {
        first: ConnectionNumber,
        fresh: Option<ConnectionNumber>,
        redial_at: Time,
    },
    /// TCP is connected, and the replica's first heartbeat has yet to come.
    Opening {
        connection: ConnectionNumber,
        since: Time,
    },
    Up {
        connection: ConnectionNumber,
    },
}

/// The second connection, which carries only the log.
#[derive(Clone, Copy)]
struct Quic {
    connection: ConnectionNumber,
    is_up: bool,
}

pub struct Dialer {
    home: Site,
    pub ends: Ends,
    /// The router does without this replica for now.
    pub is_unwanted: bool,
    kind: Kind,
    state: State,
    began: Time,
    failures: u32,
    patience: Duration,
    quic: Option<Quic>,
    /// Until when it is wanted.
    quic_until: Time,
}

impl Dialer {
    pub fn new(home: Site, ends: Ends, kind: Kind) -> Dialer {
        let state = State::Resting { until: Time::ZERO };
        let (began, patience) = (Time::ZERO, CONNECTION_PATIENCE);
        Dialer {
            home,
            ends,
            is_unwanted: false,
            kind,
            state,
            began,
            failures: 0,
            patience,
            quic: None,
            quic_until: Time::ZERO,
        }
    }

    pub fn connection(&self) -> Option<ConnectionNumber> {
        if let State::Up { connection } = self.state { Some(connection) } else { None }
    }

    pub fn quic(&self) -> Option<ConnectionNumber> {
        self.quic.filter(|quic| quic.is_up).map(|quic| quic.connection)
    }

    pub fn wish_for_quic(&mut self, env: &mut Env) {
        self.quic_until = env.now + HEAVY_MEMORY;
        self.tick_quic(env);
    }

    fn tick_quic(&mut self, env: &mut Env) {
        if env.now >= self.quic_until || self.connection().is_none() {
            self.quic.take().inspect(|quic| env.close(quic.connection, End::Client));
        } else if self.quic.is_none() {
            let connection = env.connect_quic(self.home, self.ends, self.kind);
            env.send(connection, End::Client, Frame::OpenPipeline);
            self.quic = Some(Quic { connection, is_up: false });
        }
    }

    pub fn next_tick(&self) -> Time {
        match self.state {
            State::Resting { .. } if self.is_unwanted => Time::MAX,
            State::Resting { until } => until,
            State::Dialling { redial_at, .. } => redial_at,
            State::Opening { since, .. } => since + self.patience,
            State::Up { .. } => Time::MAX,
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.tick_quic(env);
        match self.state {
            _ if env.now < self.next_tick() => {}
            State::Resting { .. } => {
                self.began = env.now;
                let first = env.connect(self.home, self.ends, self.kind);
                self.state = State::Dialling { first, fresh: None, redial_at: env.now + REDIAL };
            }
            State::Dialling { first, fresh, .. } => {
                fresh.inspect(|&stale| env.close(stale, End::Client));
                let fresh = Some(env.connect(self.home, self.ends, self.kind));
                self.state = State::Dialling { first, fresh, redial_at: env.now + REDIAL };
            }
            State::Opening { .. } | State::Up { .. } => {
                self.patience = self.patience.saturating_mul(2);
                self.hang_up(env);
            }
        }
    }

    /// Looks at how a connection stands. Returns whether that changed anything.
    pub fn review(&mut self, env: &mut Env, number: ConnectionNumber) -> bool {
        match (env.connections.status(number, End::Client), self.state) {
            _ if !self.connections().any(|ours| ours == number) => return false,
            (status, _) if status.has_ended() => self.hang_up(env),
            (Status::Open, State::Dialling { .. }) => {
                self.connections()
                    .filter(|&other| other != number)
                    .for_each(|other| env.close(other, End::Client));
                env.send(number, End::Client, Frame::OpenPipeline);
                self.state = State::Opening { connection: number, since: env.now };
            }
            _ => return false,
        }
        true
    }

    /// If this was the heartbeat that opens the pipeline, returns the round trip that it took.
    pub fn handle_heartbeat(&mut self, now: Time, number: ConnectionNumber) -> Option<Duration> {
        self.quic.iter_mut().for_each(|quic| quic.is_up |= quic.connection == number);
        let State::Opening { connection, since } = self.state else { return None };
        (connection == number).then(|| {
            (self.state, self.patience) = (State::Up { connection }, CONNECTION_PATIENCE);
            now - since
        })
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        self.connections().for_each(|number| env.close(number, End::Client));
        self.failures = if env.now - self.began > CONNECTION_PATIENCE { 0 } else { self.failures + 1 };
        let pause = backoff(self.failures).mul_f64(env.rng.random_range(0.5..1.5));
        self.state = State::Resting { until: env.now + pause };
        self.tick_quic(env);
    }

    fn connections(&self) -> impl Iterator<Item = ConnectionNumber> + use<> {
        let held = match self.state {
            State::Resting { .. } => [None, None],
            State::Dialling { first, fresh, .. } => [Some(first), fresh],
            State::Opening { connection, .. } | State::Up { connection } => [Some(connection), None],
        };
        held.into_iter().flatten()
    }
}
