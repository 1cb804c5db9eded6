//! Keeps the list of followers across a restart, so that `quorumline wait` still misses one that is cut off.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use prost::Message;
use quorumline_api::{FollowerView, FollowersResponse};
use quorumline_service::Roster;
use quorumline_service::limits::{FOLLOWER_MISSING_AFTER, FOLLOWER_REPORT_INTERVAL};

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

fn names(views: &[FollowerView]) -> Vec<(String, String, u64)> {
    views.iter().map(|view| (view.name.clone(), view.address.clone(), view.id)).collect()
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
