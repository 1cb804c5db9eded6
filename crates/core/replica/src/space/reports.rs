//! How much space each voter has. Reports go straight from replica to replica, so they need no disk and do not lag
//! with the log. Each replica passes on all that it knows, since a majority may be connected only through others.
//!
//! A report names the last slot that it has paid for. Whoever uses it takes off what the later slots have cost, so an
//! old report cannot be spent twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorumline_budget::{FreeSpace, Purpose};
use serde::{Deserialize, Serialize};

use super::logs::{DiskLog, Log};
use crate::consensus::{Incarnation, Malformed, MemberId};
use crate::limits::{
    SPACE_REPORT_INTERVAL, SPACE_REPORT_LIFETIME, SPENDING_STEPS_MAX, SPENDING_STEPS_PER_UNIT, STANDBY_UNITS,
};

/// The first byte of our messages, which no other message has.
const TAG: u8 = 0xc8;

pub fn is_space_report(message: &[u8]) -> bool {
    message.first() == Some(&TAG)
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    pub member: MemberId,
    /// Orders one member's reports: its incarnation, and the milliseconds since it started.
    pub serial: (u64, u64),
    /// The last slot that `free_space` accounts for.
    pub slot: u64,
    pub free_space: FreeSpace,
    /// The unit of its budget if no other program took any of its file system.
    pub unit_max: u64,
    /// What a copy of its keys would take, unless its store is behind.
    pub state_bytes: Option<u64>,
    pub log: Log,
    /// These follow all the reports of a message.
    #[serde(skip)]
    pub stance: Stance,
}

/// A replica's part in a claim. It is sent only while there is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    /// What it claims for itself, or 0.
    pub claimed_bytes: u64,
    pub consent: Option<Consent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    pub claimant: MemberId,
    /// The serial of the claimant's report.
    pub serial: (u64, u64),
    /// The most that the consenting lane holds or will admit.
    pub kept_bytes: u64,
}

impl Report {
    /// A serial that sorts as incarnations do. It includes half of the nonce, since a lost disk can repeat a
    /// generation.
    pub fn serial(incarnation: Incarnation, uptime: Duration) -> (u64, u64) {
        (incarnation.generation << 32 | incarnation.nonce >> 32, uptime.as_millis() as u64)
    }

    /// What the member could take if the majority came to need it. It has a floor that other programs cannot lower, since
    /// a minority of full disks must not stop appends.
    pub fn room_if_needed(&self) -> u64 {
        self.free_space.spare(Purpose::Free).max(self.unit_max.saturating_mul(STANDBY_UNITS))
    }
}

impl From<&Report> for DiskLog {
    fn from(report: &Report) -> Self {
        Self {
            member: report.member,
            held_bytes: report.log.bytes,
            retained_bytes: report.log.retained_bytes,
            spare_bytes: report.free_space.spare(Purpose::Grow),
        }
    }
}

#[derive(Default)]
pub struct Reports {
    /// Each with the time at which we first had it.
    latest: BTreeMap<MemberId, (Report, Duration)>,
    /// The serial of each member's last report that expired and was replaced. Peers that received it later may still
    /// relay it.
    replaced: BTreeMap<MemberId, (u64, u64)>,
    /// When we last sent them, what had been spent by then, and our space then.
    sent: Option<(Duration, u64, FreeSpace)>,
}

impl Reports {
    pub fn handle_message(
        &mut self,
        now: Duration,
        message: &[u8],
        me: MemberId,
        is_wanted: impl Fn(MemberId) -> bool,
    ) -> Result<(), Malformed> {
        let reports = decode(message).map_err(|_| Malformed::OutOfRange)?;
        // A replica that has just started admits nothing until it has our reports.
        if reports.iter().all(|report| report.member != me) {
            self.hurry();
        }
        for &report in reports.iter().filter(|report| is_wanted(report.member)) {
            let Report { member, serial, .. } = report;
            if self.replaced.get(&member).is_some_and(|old| old.0 == serial.0 && serial.1 <= old.1) {
                continue;
            }
            match self.get(now, member).map(|(known, is_current)| (known.serial, is_current)) {
                Some((known, _)) if known < serial => {}
                // Replace an expired report of another incarnation. After a lost disk the new incarnation may sort
                // lower, unless a peer happens to tell it of the old ones.
                Some((known, false)) if known.0 != serial.0 => _ = self.replaced.insert(member, known),
                Some(_) => continue,
                None => {}
            }
            self.keep(now, report);
        }
        Ok(())
    }

    /// Makes the reports due with our next status.
    pub fn hurry(&mut self) {
        self.sent = None;
    }

    pub fn keep(&mut self, now: Duration, report: Report) {
        self.latest.insert(report.member, (report, now));
    }

    pub fn retain(&mut self, is_member: impl Fn(MemberId) -> bool) {
        self.latest.retain(|id, _| is_member(*id));
        self.replaced.retain(|id, _| is_member(*id));
    }

    pub fn count(&self) -> usize {
        self.latest.len()
    }

    /// A member's last report, and whether it is current.
    pub fn get(&self, now: Duration, id: MemberId) -> Option<(&Report, bool)> {
        self.latest.get(&id).map(|(report, at)| (report, now < *at + SPACE_REPORT_LIFETIME))
    }

    /// Whether a member's last report has over half of its lifetime left.
    pub fn is_recent(&self, now: Duration, id: MemberId) -> bool {
        self.latest.get(&id).is_some_and(|(_, at)| now < *at + SPACE_REPORT_LIFETIME / 2)
    }

    pub fn low_disks(&self) -> impl Iterator<Item = MemberId> {
        self.latest.values().filter(|(report, _)| report.free_space.is_low()).map(|(report, _)| report.member)
    }

    /// What the peer that is furthest ahead says that its keys take.
    pub fn state_bytes(&self, me: MemberId) -> Option<u64> {
        self.furthest(me).map(|(_, bytes)| bytes)
    }

    /// The slot at which they take that much.
    pub fn furthest_slot(&self, me: MemberId) -> Option<u64> {
        self.furthest(me).map(|(slot, _)| slot)
    }

    pub fn current(&self, now: Duration) -> impl Iterator<Item = &Report> {
        self.latest
            .values()
            .filter(move |(_, at)| now < *at + SPACE_REPORT_LIFETIME)
            .map(|(report, _)| report)
    }

    /// The peers' reports that are current.
    pub fn of_peers(&self, now: Duration, me: MemberId) -> impl Iterator<Item = &Report> {
        self.current(now).filter(move |report| report.member != me)
    }

    /// The members' last reports, however old.
    pub fn last_of_all(&self) -> impl Iterator<Item = &Report> {
        self.latest.values().map(|(report, _)| report)
    }

    /// Whether a peer's store has lately been beyond this slot.
    pub fn is_any_beyond(&self, now: Duration, me: MemberId, slot: u64) -> bool {
        self.of_peers(now, me).any(|report| report.state_bytes.is_some() && report.slot > slot)
    }

    pub fn furthest(&self, me: MemberId) -> Option<(u64, u64)> {
        self.last_of_all()
            .filter(|report| report.member != me)
            .filter_map(|report| Some((report.slot, report.state_bytes?)))
            .max()
    }

    /// Reports are due at an interval, and sooner if the log has `spent` a quarter of a unit or our `free_space` has changed much.
    pub fn poll_message(&mut self, now: Duration, spent: u64, free_space: FreeSpace) -> Option<Bytes> {
        let is_due = self.sent.is_none_or(|(at, spent_then, free_space_then)| {
            now >= at + SPACE_REPORT_INTERVAL
                || spent - spent_then > free_space.unit.min(free_space.bytes) / 4
                || free_space.bytes.abs_diff(free_space_then.bytes) > free_space.bytes / 4
                || free_space.is_low() != free_space_then.is_low()
        });
        if !is_due {
            return None;
        }
        self.sent = Some((now, spent, free_space));
        let reports = Vec::from_iter(self.current(now));
        Some(encode(&reports).expect("reports can be encoded").into())
    }
}

/// The stances and the histories follow the reports, and are left out while they have their defaults.
fn encode(reports: &[&Report]) -> postcard::Result<Vec<u8>> {
    let (bytes, stances) =
        (postcard::to_stdvec(&(TAG, reports))?, Vec::from_iter(reports.iter().map(|it| it.stance)));
    let histories = Vec::from_iter(reports.iter().map(|it| it.log.lacks_history_to));
    if histories.iter().any(|position| *position > 0) {
        postcard::to_extend(&(stances, histories), bytes)
    } else if stances.iter().all(|stance| *stance == Stance::default()) {
        Ok(bytes)
    } else {
        postcard::to_extend(&stances, bytes)
    }
}

fn decode(message: &[u8]) -> postcard::Result<Vec<Report>> {
    let ((_, mut reports), rest): ((u8, Vec<Report>), _) = postcard::take_from_bytes(message)?;
    if rest.is_empty() {
        return Ok(reports);
    }
    let (stances, rest): (Vec<Stance>, _) = postcard::take_from_bytes(rest)?;
    reports.iter_mut().zip(stances).for_each(|(report, stance)| report.stance = stance);
    if !rest.is_empty() {
        let histories: Vec<u64> = postcard::from_bytes(rest)?;
        reports.iter_mut().zip(histories).for_each(|(report, to)| report.log.lacks_history_to = to);
    }
    Ok(reports)
}

/// The disk space spent by slot. Neighbouring slots are merged into steps, and count as the last slot of their step.
#[derive(Default)]
pub struct Spending {
    /// Each step's last slot, and the total before the step.
    steps: VecDeque<(u64, u64)>,
    total: u64,
}

impl Spending {
    pub fn add(&mut self, slot: u64, bytes: u64, unit: u64) {
        match self.steps.back_mut() {
            _ if bytes == 0 => {}
            Some((last, before))
                if slot <= *last || self.total - *before < unit / SPENDING_STEPS_PER_UNIT =>
            {
                *last = slot.max(*last)
            }
            _ => self.steps.push_back((slot, self.total)),
        }
        self.total += bytes;
        if self.steps.len() > SPENDING_STEPS_MAX {
            self.steps.pop_front();
        }
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// What the slots after this one have cost, or at least more than any report gives credit for.
    pub fn after(&self, slot: u64) -> u64 {
        let first = self.steps.partition_point(|(last, _)| *last <= slot);
        self.steps.get(first).map_or(0, |(_, before)| self.total - before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_reports() {
        quorumline_golden::check("space-reports", |page, version| {
            let message = |report: &Report| {
                let mut reports = Reports::default();
                reports.keep(Duration::ZERO, *report);
                reports.poll_message(Duration::ZERO, 0, report.free_space).unwrap()
            };
            page.add_samples(message);
            if version >= quorumline_version::ClusterVersion::V3 {
                page.add_samples(|&(report, stance): &(Report, Stance)| {
                    message(&Report { stance, ..report })
                });
            }
        });
    }
}
