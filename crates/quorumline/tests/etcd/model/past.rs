//! Reads one node's past by position, revision and time, and then again at the position that the node has named.

use std::time::{Duration, UNIX_EPOCH};

use quorumline_client::Consistency::Stale;
use quorumline_client::{Entry, Past, ReadOp, Txn};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::*;

/// A node that is down or cut off keeps the library trying.
const READ_TIME_MAX: Duration = Duration::from_millis(500);

fn app() -> quorumline_client::Keys {
    quorumline_client::Keys::prefix(APP)
}

pub async fn run(name: &str, address: &str, record: &Record, seed: u64) {
    let (client, mut random) = (client_of(address), ChaCha8Rng::seed_from_u64(seed));
    let mut answers = [0; 3];
    while !record.has_ended() {
        sleep(Duration::from_millis(30)).await;
        let Some(moments) = draw_moments(record, &mut random) else { continue };
        for (at, answers) in moments.into_iter().zip(&mut answers) {
            let read = timeout(READ_TIME_MAX, read_twice(name, &client, record, at)).await;
            *answers += usize::from(matches!(read, Ok(Some(()))));
        }
        _ = timeout(READ_TIME_MAX, check_purges(name, &client, record)).await;
    }
    record
        .require(!answers.contains(&0), name, || format!("it never read the past in some way: {answers:?}"));
}

/// A position within a recent request, its revision, and a time before the next request's.
fn draw_moments(record: &Record, random: &mut ChaCha8Rng) -> Option<[At; 3]> {
    let states = record.states.lock().unwrap();
    let start = states.len().checked_sub(random.random_range(3..30))?;
    let [before, state, next] = states[start..].first_chunk()?;
    (before.position < state.position && state.time_ms < next.time_ms).then(|| {
        let position = random.random_range(before.position + 1..=state.position);
        let time_ms = random.random_range(state.time_ms..next.time_ms);
        [At::Position(position), At::Revision(state.revision), At::TimeMs(time_ms)]
    })
}

/// The command line reads so: it finds a position first, and asks for all pages there. `None` after a refusal.
async fn read_twice(name: &str, client: &Client, record: &Record, at: At) -> Option<()> {
    let list = async |position, at_revision| {
        let read = Txn::new().then(ReadOp { at_revision, ..ReadOp::new(app()) });
        let found = client.query_whole(read, position, Stale).await.ok()?.txn?.results.remove(0);
        let keys = found.entries.into_iter().map(|entry| (entry.key, label(&entry.value)));
        Some((found.position, Keys::from_iter(keys)))
    };
    let (kind, named) = match at {
        At::Position(position) | At::Point(position) => ("position", list(Some(position), 0).await?.0),
        At::Revision(revision) => ("revision", list(None, revision).await?.0),
        At::TimeMs(ms) => (
            "time",
            client
                .position_of(app(), Past::Time(UNIX_EPOCH + Duration::from_millis(ms)), Stale)
                .await
                .ok()?,
        ),
    };
    let (_, keys) = list(Some(named), 0).await?;
    record.note(&format!("the keys of a {kind} at {name}"), at, &keys, 0);
    record.note(&format!("the position of a {kind} at {name}"), At::Point(named), &keys, 0);
    Some(())
}

/// Counts and reads of keys alone must not show a value that the node has shown as purged. Returns the position that was read.
pub async fn check_purges(name: &str, client: &Client, record: &Record) -> Option<u64> {
    let all = || ReadOp::new(quorumline_client::Keys::prefix(SECRETS));
    let reads = [all(), ReadOp { count_only: true, ..all() }, ReadOp { keys_only: true, ..all() }];
    let found = client.query(reads.into_iter().fold(Txn::new(), Txn::then), None, Stale).await.ok()?;
    let [full, count, bare] = &found.txn?.results[..] else { unreachable!() };
    let live = |entries: &[Entry]| entries.iter().filter(|entry| entry.purged_by == 0).count() as u64;
    let holds = count.count.max(live(&bare.entries)) <= live(&full.entries);
    record.require(holds, &format!("a count at {name}"), || {
        format!("it has a purged key, at {}", found.position)
    });
    Some(found.position)
}
