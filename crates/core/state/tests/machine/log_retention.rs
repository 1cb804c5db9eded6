//! The cluster's retention of the log.

use quorumline_state::limits::LOG_RETAINED_BYTES_DEFAULT as DEFAULT;

use super::*;

impl Log {
    /// Makes the member's offer if one is due, and says whether it was.
    fn offer(&mut self, member: u32, configured: u64, members: &[u32]) -> bool {
        let offer = self.machine.log_retention().due_offer(member, configured, members.into());
        offer.map(|offer| self.run(&Command::LogRetention(offer))).is_some()
    }

    fn retention(&self) -> LogRetention {
        let reloaded = Machine::load(self.machine.rows()).unwrap();
        assert_eq!(reloaded.log_retention(), self.machine.log_retention());
        LogRetention::clone(reloaded.log_retention())
    }
}

#[test]
fn the_largest_offer_holds_at_once_and_is_settled_when_every_member_has_offered() {
    let (mut log, members) = (Log::default(), [1, 2, 3]);
    assert!(log.offer(1, 500, &members) && log.offer(2, 100, &members) && !log.offer(2, 100, &members));
    let retention = log.retention();
    assert_eq!((retention.settled(), retention.bytes_for(100), retention.bytes_for(700)), (None, 500, 700));
    assert!(log.offer(3, 300, &members));
    assert_eq!((log.retention().settled(), log.machine.position()), (Some(500), 0));

    assert!(!log.offer(1, 900, &members));
    log.run(&Command::LogRetention(LogRetentionCommand::Offer { member: 4, bytes: 900, members: vec![4] }));
    assert_eq!([1, 900, DEFAULT].map(|configured| log.retention().bytes_for(configured)), [500; 3]);
    let is_ignored = [100, 500, DEFAULT, 101].map(|configured| log.retention().ignores(2, configured));
    assert_eq!(is_ignored, [false, false, false, true], "only an edit that comes too late is reported");
}

#[test]
fn the_removal_of_a_member_that_never_started_settles_the_retention() {
    let mut log = Log::default();
    assert!(log.offer(1, 500, &[1, 2, 3]) && log.offer(2, 100, &[1, 2, 3]) && log.offer(2, 100, &[1, 2]));
    assert_eq!(log.retention().settled(), Some(500));
}

#[test]
fn a_delayed_change_does_not_undo_a_later_one() {
    let mut log = Log::default();
    let delayed = Command::LogRetention(log.retention().change_to(100));
    log.run(&delayed);
    log.run(&Command::LogRetention(log.retention().change_to(900)));
    log.run(&delayed);
    assert_eq!(log.retention().settled(), Some(900));
}

#[test]
fn a_restored_cluster_inherits_the_retention_and_keeps_at_least_the_backups_log() {
    let restored = |old: Option<u64>, log_bytes, configured| {
        let mut log = Log::default();
        old.inspect(|old| assert!(log.offer(1, *old, &[1])));
        log.machine.retain_restored_log(log_bytes);
        let before_the_offer = log.retention().bytes_for(configured);
        assert!(log.offer(1, configured, &[1]));
        assert_eq!(log.retention().settled(), Some(before_the_offer));
        before_the_offer
    };
    assert_eq!([10, 3 * DEFAULT].map(|bytes| restored(None, bytes, DEFAULT)), [DEFAULT, 3 * DEFAULT]);
    assert_eq!([500, 9 * DEFAULT].map(|old| restored(Some(old), 510, DEFAULT)), [500, 9 * DEFAULT]);
    assert_eq!([100, 400, 900].map(|configured| restored(Some(500), 300, configured)), [300, 400, 900]);
}

#[test]
fn version_3_has_neither_the_commands_nor_the_row() {
    let mut log = Log::at(ClusterVersion::V3, Limits::default());
    log.machine.retain_restored_log(500);
    assert_eq!(log.retention(), LogRetention::default());
    let command = Command::LogRetention(log.retention().change_to(100));
    assert!(Command::decode(&command.encode_at(ClusterVersion::V3)).is_err());
}
