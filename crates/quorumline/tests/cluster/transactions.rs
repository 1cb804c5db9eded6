//! Transactions under load, while replicas are killed and paused.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{
    Append, Client, Committed, Compare, Entry, Error, Event, Keys, PutOp, ReadOp, Start, Txn, Watch,
};
use rand::RngExt;

use super::harness::{Cluster, eventually};

const ACCOUNTS: usize = 20;
const TOTAL: i64 = 100 * ACCOUNTS as i64;

fn amount(entry: &Entry) -> i64 {
    str::from_utf8(&entry.value).unwrap().parse().unwrap()
}

fn revision(entry: &Entry) -> u64 {
    entry.meta.as_ref().unwrap().revision
}

fn all() -> ReadOp {
    ReadOp::new(Keys::prefix("accounts/"))
}

/// Moves one unit between two accounts if neither has changed, and reads all accounts in the middle of that.
async fn transfer(client: &Client) -> Option<Committed> {
    let first = rand::rng().random_range(0..ACCOUNTS);
    let keys = [first, (first + 1) % ACCOUNTS].map(|number| format!("accounts/{number}"));
    let found = client.get_many(&keys, Stale).await.ok()?;
    let [from, to] = [0, 1].map(|index| found[index].clone().unwrap());
    let put = |entry: &Entry, change: i64| PutOp {
        with_previous: true,
        ..PutOp::new(&entry.key, (amount(entry) + change).to_string())
    };
    let txn = Txn::new()
        .when(Compare::revision_is(&*from.key, revision(&from)))
        .when(Compare::revision_is(&*to.key, revision(&to)))
        .then(put(&from, -1))
        .then(all())
        .then(put(&to, 1))
        .otherwise(all());
    let append = Append::from(txn).with_id(client.request_id().await.ok()?);
    loop {
        match client.txn(append.clone()).await {
            Err(Error::OutcomeUnknown { .. }) => {}
            result => return Some(result.unwrap()),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_agrees_with_the_one_history_that_a_watch_shows() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.client();
    client
        .append((0..ACCOUNTS).fold(Append::new(), |all, n| all.put(format!("accounts/{n}"), "100")))
        .await
        .unwrap();
    let (is_over, moved) = (AtomicBool::new(false), AtomicU64::new(0));
    let work = futures::future::join_all((0..12).map(async |_| {
        let mut answers = Vec::new();
        while !is_over.load(Relaxed) {
            answers.extend(
                transfer(&client).await.inspect(|it| _ = moved.fetch_add(it.succeeded.into(), Relaxed)),
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        answers
    }));
    let faults = async {
        let advance = async || {
            let goal = moved.load(Relaxed) + 100;
            eventually("transfers go on", async || (moved.load(Relaxed) >= goal).then_some(())).await
        };
        for index in 0..3 {
            advance().await;
            cluster.kill(&[index]);
            advance().await;
            cluster.spawn(index);
            cluster.until_ready(index).await;
            cluster.pause((index + 1) % 3);
            advance().await;
            cluster.resume((index + 1) % 3);
        }
        is_over.store(true, Relaxed);
    };
    let (answers, ()) = tokio::join!(work, faults);

    let last = client.ranges(vec![all()], Linearizable).await.unwrap().revision;
    assert_eq!(
        last,
        2 + moved.load(Relaxed),
        "each transfer that was answered has one revision, and no other has any"
    );
    let mut watch = client.watch(Start::Position(1), Watch::new(Keys::prefix("accounts/")));
    let (mut state, mut states) = (BTreeMap::new(), BTreeMap::new());
    while !states.contains_key(&last) {
        let Event::Entries(entries) = watch.next().await.unwrap() else { panic!("a snapshot") };
        for entry in entries {
            let (at, ends) = (revision(&entry), !entry.continued);
            state.insert(entry.key.clone(), Entry { continued: false, ..entry });
            states.extend(ends.then(|| (at, state.clone())));
        }
    }
    assert!(states.keys().copied().eq(2..=last));
    assert!(states.values().all(|state| state.values().map(amount).sum::<i64>() == TOTAL));
    assert!(
        states
            .values()
            .map(|state| state.values().map(|it| it.meta.as_ref().unwrap().time_ms).max())
            .is_sorted()
    );
    for Committed { succeeded, results, revision } in answers.into_iter().flatten() {
        let [from, read, to] = &results[..] else {
            assert!(!succeeded && results[0].entries.iter().eq(states[&revision].values()));
            continue;
        };
        let mut between = states[&(revision - 1)].clone();
        assert!([from, to].iter().all(|put| put.entries[0] == between[&put.entries[0].key]));
        between.insert(from.entries[0].key.clone(), states[&revision][&from.entries[0].key].clone());
        assert!(read.entries.iter().eq(between.values()), "revision {revision} read the wrong state");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_replica_does_not_call_a_put_of_the_latest_cluster_version_invalid() {
    let mut cluster = Cluster::start(3).await;
    cluster.until_applied().await;
    cluster.kill(&[0, 1, 2]);
    std::fs::remove_dir_all(cluster.data(2).join("store")).unwrap();
    cluster.spawn(2);
    eventually("it answers", async || cluster.status(2).await).await;
    let client = cluster.client_of(2);
    let imported = PutOp { create_revision: 1, version: 3, ..PutOp::new("a", "1") };
    let mut put = std::pin::pin!(client.txn(Txn::new().then(imported)));
    let early = tokio::time::timeout(Duration::from_secs(1), &mut put).await;
    assert!(early.is_err(), "{early:?}");
    (0..2).for_each(|index| cluster.spawn(index));
    put.await.unwrap();
}
