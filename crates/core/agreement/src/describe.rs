//! Each message as one line, for traces.
//!
//! An incarnation is `member.generation`, a prefix of its lane `incarnation:count`, and a slot `number@era`.

use std::sync::Arc;

use crate::cut::{Incarnation, Prefix};
use crate::era::{SlotId, Value};
use crate::later_members::Inquiry;
use crate::message::{Message, Status, Vote};
use crate::probes::Probing;
use crate::slot::{Proposal, RESERVED};

/// What a message says, for people to read.
pub fn describe(message: &[u8]) -> String {
    match Message::decode(message) {
        Err(error) => error.to_string(),
        Ok(Message::Batch(batch)) => {
            let header = batch.header;
            let opens =
                header.opens.map(|(id, opening)| format!(" opens {} with {}", slot(id), value(&opening)));
            let change = header.change.map(|change| format!(" changes members {}", change.base_version));
            format!(
                "batch {} of {}{}{}",
                header.index,
                incarnation(header.incarnation),
                opens.unwrap_or_default(),
                change.unwrap_or_default()
            )
        }
        Ok(Message::Status(fields)) => status(&fields),
        Ok(Message::Report(report)) => format!("report: durable at {}", report.durable.slot),
        Ok(Message::Register(fields)) => format!("register {}", vote(&fields)),
        Ok(Message::Question(fields)) => format!("asks {}", vote(&fields)),
        Ok(Message::Hello(hello)) => {
            let (slot, answer) =
                (hello.log.map(|log| log.point.slot), hello.answer.map(|answer| answer.finding));
            let counts = list(hello.vote_counts.iter().map(|(_, count)| {
                format!(
                    "{}:{:?}{}",
                    incarnation(count.incarnation),
                    count.votes,
                    if count.forgot { "!" } else { "" }
                )
            }));
            format!("hello at {slot:?}, verified {}, votes {counts}: {answer:?}", hello.is_verified)
        }
        Ok(Message::Kept(kept)) => format!("keeps batches of {} lanes", kept.prefixes.len()),
        Ok(Message::MembershipCheck(routed)) => routed.describe(),
        Ok(Message::Probing(Probing { probe, answer, .. })) => {
            let answer = answer.map(|(probe, frontier)| (probe.number, frontier.slot));
            format!("probe {:?}, answer {answer:?}", probe.map(|probe| probe.number))
        }
        Ok(Message::Inquiry(inquiry)) => match *inquiry {
            Inquiry::UnprovenStart { version } => format!("unproven start at members {version}"),
            Inquiry::Question => "asks a stranger for its history".into(),
            Inquiry::Answer { .. } => "shows its history".into(),
        },
        Ok(Message::Removed) => "you are removed".into(),
        Ok(Message::RemovedBy(_)) => "you are removed, as these signed lists show".into(),
        Ok(Message::LaterIncarnation(later)) => format!("you once had run {}", incarnation(later)),
        Ok(Message::Decided { slot: id, value: decided }) => {
            format!("decided {}: {}", slot(id), value(&decided))
        }
        Ok(Message::WantDecided { from }) => format!("wants the slots from {from}"),
        Ok(Message::WantBatches { incarnation: lane, gaps }) => {
            format!("wants {gaps:?} of {}", incarnation(lane))
        }
        Ok(Message::WantOverdueBatches { incarnation: lane, gaps }) => {
            format!("demands {gaps:?} of {}", incarnation(lane))
        }
    }
}

/// For a checker: how many synced votes a message says that its sender's disk has, if it says.
pub fn votes_shown(message: &[u8]) -> Option<u64> {
    match Message::decode(message) {
        Ok(Message::Status(status)) => status.votes.map(|votes| votes.end),
        _ => None,
    }
}

fn status(status: &Status) -> String {
    format!(
        "status of {}: {}applied {}..={} lanes {}",
        incarnation(status.incarnation),
        if status.voting { "voting, " } else { "" },
        status.history_from,
        status.applied,
        list(status.lanes.iter().map(|lane| format!("{}+{}", prefix(lane.applied), lane.more))),
    )
}

fn vote(Vote { slot: id, disk, register, .. }: &Vote) -> String {
    let [first, best, prior] = [&register.first, &register.best, &register.prior].map(proposal);
    let (disk, step) = (disk.0 as u16, register.step);
    format!("{} of disk {disk}: step {step}, first {first}, best {best}, prior {prior}", slot(*id))
}

fn proposal(proposal: &Option<Proposal<Arc<Value>>>) -> String {
    match proposal {
        None => "none".into(),
        Some(Proposal { priority: RESERVED, value: proposed }) => format!("reserved {}", value(proposed)),
        Some(Proposal { priority, value: proposed }) => format!("{:04x} {}", priority >> 48, value(proposed)),
    }
}

fn value(value: &Value) -> String {
    let next =
        value.next.as_ref().map(|order| format!(" then {}", list(order.iter().copied().map(incarnation))));
    list(value.cut.prefixes().map(prefix)) + &next.unwrap_or_default()
}

fn slot(slot: SlotId) -> String {
    format!("{}@{:04x}", slot.number, slot.era.0 as u16)
}

fn prefix(prefix: Prefix) -> String {
    format!("{}:{}", incarnation(prefix.incarnation), prefix.count)
}

fn incarnation(incarnation: Incarnation) -> String {
    format!("{}.{}", incarnation.member, incarnation.generation)
}

fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    format!("[{}]", items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(" "))
}

/// Decodes a message if it is a status, for a checker or a test.
pub fn status_shown(message: &[u8]) -> Option<crate::Status> {
    match Message::decode(message) {
        Ok(Message::Status(status)) => Some(status),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskId;
    use crate::codec::encode;
    use crate::slot::Register;

    #[test]
    fn a_question_reads_differently_from_its_answer() {
        let (slot, disk) = (SlotId { number: 5, era: Default::default() }, DiskId(2));
        let vote =
            Vote { slot, disk, register: Register::opened(None), quorum: crate::identity::Quorum::MAJORITY };
        let question = describe(&encode(&Message::Question(vote.clone())));
        assert_eq!(question, "asks 5@0000 of disk 2: step 3, first none, best none, prior none");
        assert!(describe(&encode(&Message::Register(vote))).starts_with("register 5@0000"));
    }
}
