//! Remembers the followers, so that `quorumline wait` still misses one that is cut off.
//!
//! A file keeps this replica's rows across a restart. From cluster version 5 on the log also has each follower's name, which outlasts
//! this disk and this member.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use prost::Message;
use quorumline_api::{Error, FollowerView, FollowersResponse};
use quorumline_engine::Handle;
use quorumline_port::errors;
use quorumline_replica::Reply;
use quorumline_service::Roster;
use quorumline_service::limits::{
    FOLLOWER_MISSING_AFTER, FOLLOWER_REPORT_INTERVAL, FOLLOWER_SILENT_AFTER, REPORT_ROWS_MAX,
};
use quorumline_state::{ClusterVersion, Command, FollowersCommand, KnownFollowers};
use tokio::sync::oneshot;

/// An encoded [`FollowersResponse`]. There is no such file until a follower has reported.
const FILE: &str = "followers";

/// Fills the roster from the file. The result saves it whenever a follower comes or goes, and never returns.
pub fn keep(data_dir: &Path, roster: Arc<Roster>) -> impl Future<Output = ()> + use<> {
    let path = data_dir.join(FILE);
    let load = || {
        let saved = FollowersResponse::decode(&*fs::read(&path).ok()?).ok()?;
        Some((saved.followers, fs::metadata(&path).ok()?.modified().ok()?.elapsed().unwrap_or_default()))
    };
    let (saved, ago) = load().unwrap_or_default();
    let (mut saved_names, mut saved_at) = (names(&saved), Instant::now());
    roster.recall(saved_at, saved, ago);
    async move {
        loop {
            tokio::time::sleep(FOLLOWER_REPORT_INTERVAL).await;
            let mut followers = roster.list_with_missing(Instant::now());
            followers.retain(|view| !view.proxy);
            let (listed, path) = (names(&followers), path.clone());
            let are_ages_old = !listed.is_empty() && saved_at.elapsed() > FOLLOWER_MISSING_AFTER;
            if (listed != saved_names || are_ages_old)
                && let Ok(Ok(())) = tokio::task::spawn_blocking(move || save(path, followers)).await
            {
                (saved_names, saved_at) = (listed, Instant::now());
            }
        }
    }
}

/// Is held while the log is told of followers, so that one which is being forgotten is not named again.
pub type Telling = Arc<tokio::sync::Mutex<()>>;

/// Tells the log at once of each listed follower that it lacks, and every hour of those that are heard. It never returns.
pub async fn publish(engine: Handle, roster: Arc<Roster>, telling: Telling) {
    let mut refreshed_at = Instant::now();
    loop {
        tokio::time::sleep(FOLLOWER_REPORT_INTERVAL).await;
        let _turn = telling.lock().await;
        let Ok(known) = known(&engine) else { continue };
        let (now, is_due) = (Instant::now(), refreshed_at.elapsed() > FOLLOWER_MISSING_AFTER);
        let mut views = roster.list_with_missing(now);
        views.retain(|view| !view.proxy);
        let is_news = |(name, view): &(Bytes, &FollowerView)| known.wants(name) || is_due && !view.silent;
        let heard =
            Vec::from_iter(names(&views).into_iter().zip(&views).filter(is_news).map(|(name, _)| name));
        tell(&engine, &heard, |heard| FollowersCommand { heard, forgotten: Vec::new() }).await;
        if is_due {
            refreshed_at = now;
        }
    }
}

/// Our own rows, and a silent one for each follower that only the log knows. Another member may have a younger row of it.
pub fn list_with_missing(engine: &Handle, roster: &Roster) -> Result<Vec<FollowerView>, Error> {
    let (mut views, known) = (roster.list_with_missing(Instant::now()), known(engine)?);
    let (own, now_ms) = (
        BTreeSet::from_iter(names(&views)),
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
    );
    views.extend(known.iter().filter(|(name, _)| !own.contains(*name)).filter_map(|(name, heard_at_ms)| {
        let age_ms = now_ms.saturating_sub(heard_at_ms).max(FOLLOWER_SILENT_AFTER.as_millis() as u64 + 1);
        let view = FollowerView { age_ms, silent: true, ..FollowerView::decode(&**name).ok()? };
        (age_ms < KnownFollowers::KEPT_MS).then_some(view)
    }));
    Ok(views)
}

/// Drops the rows that are silent here, and returns them. If another member still hears such a follower, it tells the log again.
pub async fn forget(
    engine: &Handle,
    roster: &Roster,
    telling: &Telling,
    name_or_address: &str,
) -> Result<Vec<FollowerView>, Error> {
    // A command that cannot commit holds the lock for as long.
    let Ok(_turn) = tokio::time::timeout(FOLLOWER_SILENT_AFTER, telling.lock()).await else {
        return Err(errors::unavailable("unable to commit"));
    };
    let mut views = list_with_missing(engine, roster)?;
    views.retain(|view| view.silent && [&view.name, &view.address].iter().any(|it| *it == name_or_address));
    let meant = BTreeSet::from_iter(names(&views));
    let logged = known(engine)?
        .iter()
        .map(|(name, _)| name.clone())
        .filter(|it| meant.contains(it))
        .collect::<Vec<_>>();
    if !tell(engine, &logged, |forgotten| FollowersCommand { heard: Vec::new(), forgotten }).await {
        return Err(errors::unavailable("unable to commit; the follower may or may not be forgotten"));
    }
    roster.forget(Instant::now(), name_or_address);
    Ok(views)
}

fn known(engine: &Handle) -> Result<Arc<KnownFollowers>, Error> {
    let known = engine.store().with_summary(|it| it.followers.clone()).and_then(Result::ok);
    known.ok_or_else(|| errors::unavailable("unable to read the list of followers"))
}

/// Returns whether all of it was applied.
async fn tell(engine: &Handle, names: &[Bytes], command: impl Fn(Vec<Bytes>) -> FollowersCommand) -> bool {
    for names in names.chunks(REPORT_ROWS_MAX) {
        if engine.store().versions().cluster < ClusterVersion::V5 {
            return false;
        }
        let (reply, replied) = oneshot::channel();
        engine.submit(&Command::Followers(command(names.into())), move |answer| drop(reply.send(answer)));
        if replied.await != Ok(Reply::Applied) {
            return false;
        }
    }
    true
}

/// Each is a row with only what tells followers apart.
fn names(views: &[FollowerView]) -> Vec<Bytes> {
    let name = |FollowerView { name, address, id, seal, .. }: &FollowerView| FollowerView {
        name: name.clone(),
        address: address.clone(),
        id: *id,
        seal: *seal,
        ..Default::default()
    };
    views.iter().map(|view| name(view).encode_to_vec().into()).collect()
}

fn save(path: PathBuf, followers: Vec<FollowerView>) -> io::Result<()> {
    let draft = path.with_added_extension("part");
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&FollowersResponse { followers }.encode_to_vec())?;
        file.sync_data()?;
        fs::rename(&draft, &path)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}
