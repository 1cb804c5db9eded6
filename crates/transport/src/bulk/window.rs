//! Gives QUIC the delay-based congestion window of bulk connections and of followers' streams.

use std::any::Any;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quorumline_flow::DelayWindow;

/// Gives each connection a window from this function.
pub struct BulkWindows(pub fn() -> DelayWindow);

impl ControllerFactory for BulkWindows {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        let window = self.0();
        Box::new(BulkWindow { bytes_at_first: window.bytes(), window, do_batches_wait: Arc::default() })
    }
}

/// The clock of every [`DelayWindow`], by which those that share a link hold their lulls together. It is set once from the
/// time of day, so that other machines' agree with it, and never jumps.
pub fn window_time(time: Instant) -> Duration {
    static SET: OnceLock<(Instant, Duration)> = OnceLock::new();
    let (set_at, set_to) =
        *SET.get_or_init(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    (set_to + time.saturating_duration_since(set_at)).saturating_sub(set_at.saturating_duration_since(time))
}

#[derive(Clone)]
pub struct BulkWindow {
    bytes_at_first: u64,
    window: DelayWindow,
    /// Its copies share this, since QUIC gives out nothing but copies.
    do_batches_wait: Arc<AtomicBool>,
}

impl BulkWindow {
    pub fn set_batches_waiting(&self, do_batches_wait: bool) {
        self.do_batches_wait.store(do_batches_wait, Relaxed);
    }
}

impl Controller for BulkWindow {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.window.handle_ack(window_time(sent), bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.window.set_batches_waiting(self.do_batches_wait.load(Relaxed));
        self.window.handle_end_of_acks(window_time(now), in_flight);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.window.handle_loss(lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window.bytes()
    }

    fn initial_window(&self) -> u64 {
        self.bytes_at_first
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
