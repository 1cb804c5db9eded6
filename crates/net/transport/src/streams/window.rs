//! Gives QUIC the delay-based congestion window of subscribers and followers.

use std::any::Any;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quorumline_feed::DelayWindow;

pub struct Windows;

impl ControllerFactory for Windows {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Window(DelayWindow::over_quic()))
    }
}

/// The clock of every [`DelayWindow`], by which those that share a link synchronise their RTT probes. It is set once
/// from the time of day, so that other machines' agree with it, and never jumps.
pub fn window_time(time: Instant) -> Duration {
    static SET: OnceLock<(Instant, Duration)> = OnceLock::new();
    let (set_at, set_to) =
        *SET.get_or_init(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    (set_to + time.saturating_duration_since(set_at)).saturating_sub(set_at.saturating_duration_since(time))
}

#[derive(Clone)]
struct Window(DelayWindow);

impl Controller for Window {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.0.handle_ack(window_time(sent), bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, is_idle: bool, _: Option<u64>) {
        self.0.handle_backlog(window_time(now), !is_idle, in_flight);
        self.0.handle_end_of_acks(window_time(now), in_flight);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.0.handle_loss(lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.0.bytes()
    }

    fn initial_window(&self) -> u64 {
        DelayWindow::over_quic().bytes()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[test]
fn the_windows_clock_is_the_time_of_day() {
    let before = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let time = window_time(Instant::now());
    assert!(time.abs_diff(before) < Duration::from_secs(60), "{time:?}");
}
