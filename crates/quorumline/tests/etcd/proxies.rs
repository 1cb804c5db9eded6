//! `quorumline proxy`, through etcd's API and through ours. The differential suite in `testing/etcd` has a proxy too.

use std::time::Duration;

use quorumline_client::Consistency::Stale;
use quorumline_client::{Append, Error, Event as Update, Range, Start, Subscription, Watch};

use super::harness::{quorumline, succeed};
use super::*;

pub async fn set(client: &Client, key: &str, value: impl Into<Bytes>) -> u64 {
    client.append(Append::new().put(key, value)).await.unwrap()
}

pub async fn update(subscription: &mut Subscription) -> Result<Update, Error> {
    tokio::time::timeout(PATIENCE, subscription.next()).await.expect("the subscription is not stuck")
}

/// Everything up to the entry at `last`: the snapshot's entries, and then the log's.
async fn entries_until(mut subscription: Subscription, last: u64) -> Vec<quorumline_client::Entry> {
    let mut all = Vec::new();
    while subscription.position() < last {
        if let Update::Entries(entries) | Update::Snapshot { entries, .. } =
            update(&mut subscription).await.unwrap()
        {
            all.extend(entries);
        }
    }
    all
}

/// How many subscriptions the cluster's one replica serves.
pub fn subscriptions(cluster: &Cluster) -> usize {
    let url = format!("http://{}/metrics", cluster.address(0));
    let metrics = succeed(std::process::Command::new("curl").args(["--silent", "--noproxy", "*", &url]));
    let counts = metrics.lines().filter(|line| line.starts_with("quorumline_subscriptions"));
    counts.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() as usize).max().unwrap()
}

#[tokio::test]
async fn a_proxy_answers_every_kind_of_read_as_a_replica_does_and_writes_no_file() {
    let cluster = Cluster::start(1).await;
    let direct = cluster.client();
    let first = set(&direct, "a/0", "early").await;
    for number in 0..40 {
        let batch =
            Append::new().put(format!("a/{number}"), vec![7; 40_000]).put("b/x", "").put("a/last", "x");
        direct.append(batch).await.unwrap();
    }
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &["a/"]);
    Etcd::through(&proxy).await;
    let files = || std::fs::read_dir(&proxy.folder).unwrap().count();
    let (before, client) = (files(), proxy.client());

    let id = client.request_id().await.unwrap();
    let last = client.append(Append::new().put("a/0", "late").with_id(id)).await.unwrap();
    assert_eq!(
        direct.append(Append::new().put("a/0", "late").with_id(id)).await,
        Ok(last),
        "it keeps the ID"
    );
    for consistency in [Linearizable, Stale] {
        assert_eq!(client.get("a/0", consistency).await.unwrap().entry.unwrap().value, "late");
        let [ours, theirs] = [&client, &direct].map(|it| it.list("a/", consistency));
        assert_eq!(ours.await.unwrap().entries, theirs.await.unwrap().entries);
        let [ours, theirs] =
            [&client, &direct].map(|it| it.read(Range::from(first).prefix("a/"), consistency));
        assert_eq!(ours.await.unwrap().entries, theirs.await.unwrap().entries);
    }
    assert!(proxy.curl("/v1/keys/a/0").contains("late"));
    assert!(matches!(client.get("b/x", Stale).await, Err(Error::Invalid(_))), "it serves only its prefixes");

    let with_previous =
        || Watch { with_previous: true, ..Watch::new(quorumline_client::Keys::prefix("a/1")) };
    let kinds: [&dyn Fn(&Client) -> Subscription; 4] = [
        &|it| it.subscribe(Start::Snapshot, "a/"),
        &|it| it.subscribe(Start::Position(first), "a/"),
        &|it| it.watch(Start::Now, Watch { from_revision: 9, ..with_previous() }),
        &|it| it.watch(Start::Snapshot, with_previous()),
    ];
    for open in kinds {
        let [ours, theirs] = [&client, &direct].map(|it| entries_until(open(it).with_progress(), last));
        let (ours, theirs) = (ours.await, theirs.await);
        assert!(!ours.is_empty() && ours == theirs);
    }
    assert_eq!(files(), before);
}

#[tokio::test]
async fn a_subscription_to_the_whole_log_has_the_rights_and_the_entries_without_a_key_whatever_its_options() {
    let cluster = Cluster::start(1).await;
    let direct = cluster.client();
    let first = set(&direct, "a", "first").await;
    direct.append(Append::new().value("no key")).await.unwrap();
    set(&direct, ".rights/web", "read a").await;
    let last = set(&direct, "a", "last").await;
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    Etcd::through(&proxy).await;
    let client = proxy.client();
    for (with_previous, revision) in [(true, 0), (false, 1), (true, 1)] {
        let [ours, theirs] = [&client, &direct].map(|it| {
            let all = it.subscribe(Start::Position(first), "").with_progress();
            entries_until(all.with_previous(with_previous).not_before_revision(revision), last)
        });
        let (ours, theirs) = (ours.await, theirs.await);
        assert_eq!(Vec::from_iter(ours.iter().map(|it| &it.key[..])), ["a", "", ".rights/web", "a"]);
        assert_eq!(ours[3].previous.is_some(), with_previous);
        assert_eq!(ours, theirs);
    }
}

#[tokio::test]
async fn watches_of_both_apis_share_one_subscription_and_miss_nothing_while_others_come_and_go() {
    let cluster = Cluster::start(1).await;
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    let (etcd, direct) = (Etcd::through(&proxy).await, Etcd::at(&cluster, 0).await);
    let (mut streams, mut written) = (Vec::new(), Vec::new());
    let mut ours = proxy.client().subscribe(Start::Position(1), "jobs/");
    // Each new watch changes the feed's prefixes, which from the 64th on are widened. Every other one begins in the past.
    for number in 0..80 {
        written.push(direct.put(&format!("jobs/{number}"), "").await);
        let mut watches = etcd.watches().await;
        watches.create(watch(&format!("own/{number}"), 0)).await;
        let from = if number % 2 == 0 { number / 2 } else { number };
        watches.send(RequestUnion::CreateRequest(watch("jobs/", written[from])));
        streams.push((watches, from, direct.put(&format!("own/{number}"), "").await));
    }
    for (watches, from, own) in &mut streams {
        let (mut seen, mut wanted) = (Vec::new(), [&written[*from..], &[*own]].concat());
        while seen.len() < wanted.len() {
            seen.extend(watches.next().await.events.into_iter().map(|event| event.kv.unwrap().mod_revision));
        }
        seen.sort();
        wanted.sort();
        assert_eq!(seen, wanted);
    }
    let mut count = 0;
    while count < written.len() {
        let Update::Entries(entries) = update(&mut ours).await.unwrap() else { panic!("a snapshot") };
        count += entries.len();
    }
    eventually("all take the proxy's feed", async || (subscriptions(&cluster) == 1).then_some(())).await;
    let last = direct.put("jobs/last", "").await;
    for (watches, ..) in &mut streams {
        assert_eq!(watches.next().await.events[0].kv.as_ref().unwrap().mod_revision, last);
    }
    assert!(matches!(update(&mut ours).await, Ok(Update::Entries(it)) if it[0].key == "jobs/last"));
}

#[tokio::test]
async fn each_caller_of_a_proxy_has_its_own_rights_and_loses_them_alone() {
    let cluster = Cluster::start_secure(1).await;
    let root = cluster.client();
    set(&root, ".rights/proxy", "read .rights/\nforward flags/\nread certs/").await;
    for service in ["kept", "dropped", "stolen"] {
        succeed(
            quorumline(["certify", service, "--cluster"])
                .arg(cluster.dir())
                .arg("--out")
                .arg(cluster.dir().join(service)),
        );
        set(&root, &format!(".rights/{service}"), "write flags/\nread routes/").await;
    }
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    Etcd::through(&proxy).await;
    let clients = ["kept", "dropped", "stolen"].map(|service| proxy.client_as(service));
    for (prefix, whose) in [("certs/", "kept may not"), ("routes/", "this proxy may not")] {
        let denials = [
            clients[0].get(prefix, Stale).await.unwrap_err(),
            clients[0].list(prefix, Linearizable).await.unwrap_err(),
            update(&mut clients[0].subscribe(Start::Snapshot, prefix)).await.unwrap_err(),
        ];
        assert!(
            denials.iter().all(|it| matches!(it, Error::Denied(why) if why.contains(whose))),
            "{denials:?}"
        );
    }

    let from = set(&clients[0], "flags/a", "old").await;
    let mut watchers = Vec::new();
    for client in &clients {
        let (mut subscription, mut watches) =
            (client.subscribe(Start::Position(from), "flags/"), Etcd::of(client).await.watches().await);
        update(&mut subscription).await.unwrap();
        watches.create(watch("flags/", 0)).await;
        watchers.push((subscription, watches));
    }
    succeed(cluster.command(["certificate", "revoke"]).arg(cluster.dir().join("stolen/service.pem")));
    root.append(Append::new().delete(".rights/dropped").put("flags/a", "new")).await.unwrap();
    assert!(matches!(clients[1].get("flags/a", Linearizable).await, Err(Error::Denied(_))));
    let [kept, dropped, stolen] = &mut watchers[..] else { unreachable!() };
    assert!(matches!(update(&mut kept.0).await, Ok(Update::Entries(it)) if it[0].value == "new"));
    assert_eq!(kept.1.next().await.events.len(), 1);
    assert!(matches!(update(&mut dropped.0).await, Err(Error::Denied(_))));
    assert!(dropped.1.next().await.cancel_reason.contains("permission denied"));
    assert!(next(&mut stolen.1.responses).await.ok().is_none_or(|it| it.canceled && it.events.is_empty()));
}

#[tokio::test]
async fn a_proxy_fails_over_and_does_not_resend_a_write_whose_caller_has_left() {
    let mut cluster = Cluster::start(3).await;
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    let etcd = Etcd::through(&proxy).await;
    let mut watches = etcd.watches().await;
    watches.create(WatchCreateRequest { prev_kv: true, ..watch("k", 0) }).await;
    for paused in 0..3 {
        cluster.pause(paused);
        let written = etcd.put("k", paused.to_string()).await;
        assert_eq!(etcd.range(range("k")).await.kvs[0].version, paused as i64 + 1);
        let event = watches.next().await.events.remove(0);
        assert_eq!(
            (event.kv.unwrap().mod_revision, event.prev_kv.map_or(0, |it| it.version)),
            (written, paused as i64)
        );
        cluster.resume(paused);
    }

    // No replica reads these from its socket. So only a resend could write them.
    (0..3).for_each(|replica| cluster.pause(replica));
    let (mut kv, patient) = (etcd.kv(), etcd.clone());
    let waited_for = tokio::spawn(async move { patient.kv().put(put("waited for", "")).await });
    assert!(tokio::time::timeout(Duration::from_millis(300), kv.put(put("left", ""))).await.is_err());
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|replica| cluster.spawn(replica));
    let is_written = waited_for.await.unwrap().is_ok();
    assert!(!is_written || etcd.range(range("waited for")).await.count == 1);
    etcd.range(range("k")).await;
    etcd.put("later", "").await;
    assert_eq!(etcd.range(range("left")).await.count, 0);
}
