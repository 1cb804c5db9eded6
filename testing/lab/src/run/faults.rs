//! Plays a scenario's faults at their times, and watches each replica come back from them.

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};

use super::Run;
use crate::cluster::Snapshots;
use crate::history::{self, CatchUp, Event, Micros, Position, RollCall};
use crate::scenario::{Effect, Fault, Site};
use crate::system::System;

impl<S: System> Run<S> {
    /// Returns once every fault has ended, and the replicas that it took out are back or past hope.
    pub(super) async fn play_faults(&self) -> Result<()> {
        let faults = self.cluster.setting.scenario.faults.iter().zip(1..);
        let play = async |(fault, number)| {
            self.play_fault(fault, number).await.with_context(|| format!("cannot play fault number {number}"))
        };
        try_join_all(faults.map(play)).await.map(drop)
    }

    async fn play_fault(&self, fault: &Fault, number: u64) -> Result<()> {
        let scenario = &self.cluster.setting.scenario;
        // An age that reaches back before the warm-up gets the disk as it was when that began.
        self.sleep_until(fault.at_s - fault.age_s.unwrap_or(0.0)).await;
        let snapshots =
            if fault.age_s.is_some() { self.cluster.snapshot(fault).await? } else { Snapshots::new() };
        let held =
            if matches!(fault.effect(), Effect::Wipe | Effect::Replace) { 0 } else { self.load.head() };

        self.sleep_until(fault.at_s).await;
        let strike = self.cluster.aim(fault).await;
        let from = self.clock.now();
        self.cluster.inflict(&strike, snapshots, scenario.seed ^ number << 32).await?;

        let end = self.sleep_until((fault.at_s + fault.for_s).min(scenario.duration_s));
        match fault.clone_stands_in {
            true => self.cluster.stand_in(&strike, end).await?,
            false => end.await,
        }
        self.cluster.lift(&strike).await?;
        let to = self.clock.now();
        self.recorder.record(Event::Fault(history::Fault { from, to, strike: strike.clone() }));

        if strike.effect.kills() || matches!(strike.effect, Effect::Pause | Effect::Isolate) {
            join_all(strike.sites.iter().map(|&site| self.watch_return(site, to, held))).await;
        }
        Ok(())
    }

    pub(super) async fn call_the_roll(&self) -> Result<()> {
        let setting = &self.cluster.setting;
        let Some(at_s) = setting.scenario.roll_call_s() else { return Ok(()) };
        self.sleep_until(at_s).await;
        let at = self.clock.now();
        let call = async |site| {
            let is_current = tokio::select! {
                () = self.cluster.until_current(site) => true,
                () = self.sleep_until(setting.scenario.duration_s) => false,
            };
            self.recorder.record(Event::RollCall(RollCall { site, at, is_current }));
        };
        join_all(setting.sites().map(call)).await;
        Ok(())
    }

    /// `held` is how far the log had come when the replica lost touch with it.
    async fn watch_return(&self, site: Site, from: Micros, held: Position) {
        let behind_entries = self.load.head() - held;
        let mut catch_up = CatchUp { site, from, behind_entries, ..CatchUp::default() };
        let returning = async {
            let copied = || self.cluster.copied_bytes(site);
            let (before, ()) = tokio::join!(copied(), self.cluster.until_current(site));
            catch_up.current = Some(self.clock.now());
            self.cluster.until_whole(site).await;
            catch_up.whole = Some(self.clock.now());
            catch_up.copied_bytes = copied().await.map(|bytes| bytes.saturating_sub(before.unwrap_or(0)));
        };
        self.settle(site, returning).await;
        self.recorder.record(Event::CatchUp(catch_up));
    }
}
