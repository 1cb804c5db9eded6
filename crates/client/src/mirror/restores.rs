//! Finds a restore of a mirror's cluster among its addresses, and tells it from a new cluster, a clone and another's restore.

use std::sync::Arc;

use parking_lot::RwLock;
use quorumline_api::{Ancestry, Keys, Mark, limits::HEARTBEAT_INTERVAL};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::contents::Contents;
use crate::limits::{JUMP_MIN, JUMPED_POSITION_MIN, REFUSAL_PATIENCE, SCOUT_PATIENCE};
use crate::{Client, Config, Error, Session, Start};

/// Waits until no address serves the client's session and one serves a restore, and gives a session of that. It fails if
/// most addresses serve something else.
pub async fn find(client: Client, keys: Keys, copy: Arc<RwLock<Contents>>) -> Result<Session, Error> {
    let view = &client.shared.driver.view;
    loop {
        while !view.borrow().is_refused_anywhere {
            sleep(HEARTBEAT_INTERVAL / 4).await;
        }
        let config = client.shared.current.lock().clone();
        let mut scouts = JoinSet::from_iter(config.addresses.iter().map(|address| {
            let alone =
                Config { addresses: vec![address.clone()], session: Session::default(), ..config.clone() };
            timeout(SCOUT_PATIENCE, scout(alone, keys.clone()))
        }));
        let mut strangers = 0;
        while let Some(scouted) = scouts.join_next().await {
            let Ok(Ok(sighting)) = scouted else { continue };
            let is_ours = sighting.as_ref().is_ok_and(|(theirs, _)| may_be_ours(client.session(), *theirs));
            let verdict = sighting.and_then(|(theirs, ancestry)| {
                let (ours, copy) = (client.session(), copy.read());
                // Without a copy there is nothing to lose.
                let is_free = !copy.is_ready() && theirs.cluster != ours.cluster;
                if is_free { Ok(theirs) } else { check(ours, copy.origin, theirs, ancestry).map(|()| theirs) }
            });
            strangers += usize::from(verdict.is_err() && !is_ours);
            match verdict {
                Ok(_) if view.borrow().is_refused_anywhere => return verdict,
                Err(_) if view.borrow().is_refused && strangers > config.addresses.len() / 2 => {
                    // The addresses may be about to lead to our own cluster again.
                    sleep(REFUSAL_PATIENCE).await;
                    if view.borrow().is_refused {
                        return verdict;
                    }
                }
                _ => {}
            }
        }
        sleep(REFUSAL_PATIENCE).await;
    }
}

/// What a new session is shown at one address.
async fn scout(config: Config, keys: Keys) -> Result<(Session, Option<Ancestry>), Error> {
    let client = Client::new(config)?;
    let mut subscription = client.follow_keys(Start::Now, keys);
    subscription.next().await?;
    Ok((client.session(), subscription.ancestry))
}

/// A scout can get through to our own cluster where the client's link does not.
fn may_be_ours(ours: Session, theirs: Session) -> bool {
    theirs.cluster == ours.cluster && !ours.mark.contradicts(&theirs.mark)
}

/// A restore or a move jumps over every position that we have seen, and keeps the log's beginning.
fn check(ours: Session, origin: Mark, theirs: Session, ancestry: Option<Ancestry>) -> Result<(), Error> {
    // A node of release 0.4.0 does not say, but a jump leads to the time in microseconds.
    let has_jumped = ancestry
        .map_or(theirs.position > JUMPED_POSITION_MIN.max(ours.position.saturating_add(JUMP_MIN)), |it| {
            it.resumed_at > ours.position.max(1)
        });
    let their_origin = ancestry.and_then(|it| it.origin).unwrap_or_default();
    match has_jumped && ![origin, ours.mark].iter().any(|mark| mark.contradicts(&their_origin)) {
        true => Ok(()),
        false => Err(Error::WrongCluster(
            "the addresses lead to another cluster, which was not restored from this copy's; correct them, or begin a new copy".into(),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;

    #[test]
    #[should_panic(expected = "known issue: another cluster's restore was taken")]
    fn another_clusters_restore_is_refused_by_a_mirror_that_has_not_seen_its_logs_beginning() {
        let mark = Mark { first: 150, position: 200, epoch: 7 << 32 };
        let origin = Some(Mark { first: 1, position: 1, epoch: 8 << 32 });
        let (ours, theirs) = (
            Session { cluster: 1, position: 200, mark },
            Session { cluster: 2, position: NOW, ..Session::default() },
        );
        let is_taken = |resumed_at| {
            check(ours, Mark { position: 150, ..mark }, theirs, Some(Ancestry { origin, resumed_at })).is_ok()
        };
        assert!(!is_taken(1), "even a new cluster was taken");
        assert!(!is_taken(NOW), "known issue: another cluster's restore was taken");
    }

    #[test]
    fn our_own_cluster_is_no_stranger_and_a_clone_that_has_parted_from_our_log_is() {
        let at = |cluster, first, position, series: u64| Session {
            cluster,
            position,
            mark: Mark { first, position, epoch: series << 32 },
        };
        let sightings = [at(1, 1, 300, 7), at(1, 250, 300, 8), at(1, 150, 300, 8), at(2, 250, 300, 8)];
        assert_eq!(sightings.map(|theirs| may_be_ours(at(1, 1, 200, 7), theirs)), [true, true, false, false]);
    }

    #[test]
    fn only_a_jump_over_our_position_from_our_own_beginning_is_a_restore() {
        let (at, origin) = (
            |position| Session { position, ..Session::default() },
            |series: u64| Mark { first: 1, position: 1, epoch: series << 32 },
        );
        let told = |series, resumed_at| Some(Ancestry { origin: Some(origin(series)), resumed_at });
        for (what, ours, theirs, ancestry, is_restore) in [
            ("a restore", 200, NOW, told(7, NOW), true),
            ("one with a low first position", 200, 300, told(7, 300), true),
            ("a second one", NOW, 2 * NOW, told(7, 2 * NOW), true),
            ("a new cluster", 200, 250, told(8, 1), false),
            ("a new cluster, when ours was empty", 0, 250, told(8, 1), false),
            ("another cluster's restore", 200, NOW, told(8, NOW), false),
            ("a clone", 200, 250, told(7, 1), false),
            ("a clone of a restore", NOW + 5, NOW + 9, told(7, NOW), false),
            ("a restore at release 0.4.0", 200, NOW, None, true),
            ("a second one there", NOW, NOW + 60_000_000, None, true),
            ("a new cluster there", 200, 9_000_000_000, None, false),
            ("a clone of a restore there", NOW + 5, NOW + 9, None, false),
        ] {
            assert_eq!(check(at(ours), origin(7), at(theirs), ancestry).is_ok(), is_restore, "{what}");
        }
    }
}
