//! The bytes of each message and record, and the names that are made from them.

use crate::checkpoint::Checkpoint;
use crate::checksum::Summand;
use crate::codec::encode_at;
use crate::era::Value;
use crate::members::Change;
use crate::message::Message;
use crate::testing::{cut, incarnation, members};
use crate::wal::Record;

#[test]
fn golden_messages_and_records() {
    quorumline_golden::check("agreement", |page, version| {
        page.add_samples(|message: &Message| encode_at(version, message));
        page.add_samples(|record: &Record| encode_at(version, record));
    });
}

/// The checkpoint holds an era's ID, the checksum and the name of a change of members.
#[test]
fn golden_checkpoint() {
    quorumline_golden::check("checkpoint", |page, _| {
        let mut checkpoint = Checkpoint::genesis(members(0..2));
        let value = Value { cut: cut(incarnation(1, 1), 1), next: Some(vec![incarnation(1, 1)]) };
        checkpoint.checksum.add_slot(1, &value, [Summand::Bytes(b"batch")].into_iter());
        checkpoint.advance(&value, [Change::new(0, members(0..3).list)].iter());
        page.add(&checkpoint, checkpoint.encode());
    });
}
