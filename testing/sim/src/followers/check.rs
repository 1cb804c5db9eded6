//! A follower's promises: its copy is the one log less what it does not keep, and is as fresh as it says.

use bytes::Bytes;
use quorumline_state::{Entry, Epoch, RIGHTS_PREFIX, Rights, ServiceName, Verdict};
use quorumline_store::{self as store, ReadError};

use super::Site;
use crate::clients::GUEST;
use crate::reference::{Reference, list_all};

impl Site {
    pub(super) fn check(&self, reference: &Reference) -> Result<(), store::Error> {
        let Some(follower) = &self.follower else { return Ok(()) };
        let (store, position, name) = (follower.store(), follower.position(), self.name);
        assert_eq!(store.head().position, position);
        let due = if follower.wants_snapshot() { &self.initial_prefixes } else { &self.prefixes };
        assert!(
            due.as_slice().iter().all(|prefix| follower.prefixes().cover(prefix.as_bytes())),
            "follower {name} keeps {}, which does not cover {due}",
            follower.prefixes()
        );
        let prefixes = follower.prefixes().as_slice().iter().map(String::as_str).chain([RIGHTS_PREFIX]);
        let is_kept = |entry: &&Entry| {
            prefixes
                .clone()
                .any(|prefix| entry.key.as_deref().unwrap_or_default().starts_with(prefix.as_bytes()))
        };

        let keys = reference.keys_at(position);
        let listed = whole(list_all(store))?;
        let alone = |entry: &Entry| Entry { continued: false, ..entry.clone() };
        let expected = keys.values().copied().filter(is_kept).map(alone);
        assert!(
            reference
                .are_mirrors(&Vec::from_iter(listed.entries.iter().map(alone)), &Vec::from_iter(expected)),
            "follower {name} has wrong keys"
        );

        let first = store.status().first;
        let log = reference.entries(first..=position).iter();
        let read = whole(store.read(first, usize::MAX, usize::MAX))?;
        // An entry is continued if the same command made a later one that the follower keeps.
        let is_continued = |position: u64| {
            let pairs = reference.entries(position..=u64::MAX).windows(2);
            pairs.take_while(|pair| pair[0].continued).any(|pair| is_kept(&&pair[1]))
        };
        let log = log
            .filter(is_kept)
            .map(|entry| Entry { continued: is_continued(entry.position), ..entry.clone() });
        assert!(
            !read.more && reference.are_mirrors(&read.entries, &Vec::from_iter(log)),
            "follower {name} has a wrong log"
        );
        let last = reference.entries(0..=position).iter().rfind(is_kept);
        assert!(
            last.is_none_or(|last| !is_continued(last.position)),
            "follower {name} has part of a request"
        );

        let epochs = store.with_machine(|machine| machine.epochs(0, position))?;
        let is_right =
            |at| Verdict::of(Epoch::name_at(&epochs, at), Some(reference.epoch_name_at(at))) == Verdict::Same;
        assert!((0..=position).all(is_right), "follower {name} has wrong epochs");

        let granted = keys
            .get(&Bytes::from(format!("{RIGHTS_PREFIX}{GUEST}")))
            .and_then(|entry| entry.value.as_deref());
        let guest = ServiceName::parse(GUEST.as_bytes()).expect("the name is valid");
        let rights = store.with_machine(|machine| machine.rights(&guest))?;
        assert!(Ok(rights) == Rights::parse(granted.unwrap_or_default()), "follower {name} has wrong rights");
        Ok(())
    }

    pub(super) fn check_staleness(&self) {
        let Some(follower) = &self.follower else { return };
        let owed = follower.current_at().map_or(0, |at| self.owed[&at]);
        assert!(follower.store().head().position >= owed, "follower {} is staler than it says", self.name);
    }
}

/// A copy has no holes, so it has no excuse for declining.
fn whole<T>(result: Result<T, ReadError>) -> Result<T, store::Error> {
    result.map_err(|error| match error {
        ReadError::Failed(error) => error,
        declined => panic!("a follower declines a read: {declined}"),
    })
}
