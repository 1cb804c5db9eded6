//! Follows changes of the members: the address of one that was removed gives way to that of one that has been added.

use std::sync::Weak;

use quorumline_api::MemberAddresses;
use tokio::sync::watch;

use crate::shared::Shared;

/// A member that the caller left out is never used, and an address that was no member's, such as a proxy's, is never given up.
#[derive(Default)]
struct Roster {
    /// The members that we first heard of, but for those that the caller gave.
    left_out: Option<Vec<String>>,
    /// Those of our addresses that have been a member's.
    were_members: Vec<String>,
}

impl Roster {
    fn update(&mut self, ours: &mut [String], members: &[String]) {
        let left_out = self
            .left_out
            .get_or_insert_with(|| members.iter().filter(|it| !ours.contains(it)).cloned().collect());
        let mut added =
            Vec::from_iter(members.iter().filter(|it| !left_out.contains(it) && !ours.contains(it)));
        for address in ours.iter_mut().filter(|it| self.were_members.contains(it) && !members.contains(it)) {
            added.pop().into_iter().for_each(|newcomer| address.clone_from(newcomer));
        }
        let is_known = |it: &&String| self.were_members.contains(it) || members.contains(it);
        self.were_members = ours.iter().filter(is_known).cloned().collect();
    }
}

/// Runs until the client is dropped.
pub(crate) async fn follow(client: Weak<Shared>, mut members: watch::Receiver<MemberAddresses>) {
    let mut roster = Roster::default();
    while members.changed().await.is_ok()
        && let Some(shared) = client.upgrade()
    {
        let mut config = shared.current.lock();
        let mut listed = members.borrow_and_update().addresses.clone();
        listed.retain(|address| config.endpoint(address).is_ok());
        let before = Vec::from_iter(config.addresses.iter().map(|address| address.trim().to_owned()));
        config.addresses.clone_from(&before);
        roster.update(&mut config.addresses, &listed);
        for ((link, old), new) in shared.driver.endpoints.iter().zip(&before).zip(&config.addresses) {
            if old != new
                && let Ok(endpoint) = config.endpoint(new)
            {
                tracing::info!(old, new, "a member has been replaced");
                link.send_replace(endpoint);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_removed_member_gives_way_and_only_to_an_added_one() {
        let words = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
        let (mut roster, mut ours) = (Roster::default(), words("a b proxy"));
        for (members, expected) in [
            ("a b c", "a b proxy"),
            ("b c", "a b proxy"),
            ("b c d", "d b proxy"),
            ("b c d e", "d b proxy"),
            ("b c e", "e b proxy"),
            ("a b c", "a b proxy"),
        ] {
            roster.update(&mut ours, &words(members));
            assert_eq!(ours, words(expected), "{members}");
        }
    }
}
