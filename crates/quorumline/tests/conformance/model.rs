//! Transactions, ranges, watches and granted leases. Most tests run as a service with rights, at a replica and at a follower.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use quorumline_client::{Append, LeaseId, Start};
use serde_json::{Value, json};

use crate::adapter::{Adapter, Language, items, number};
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, eventually, quorumline, succeed};

/// A cluster of one with rights, and a follower of it.
pub struct Site {
    follower: Follower,
    pub cluster: Cluster,
    language: Language,
    address: String,
}

impl Site {
    /// One whose clients use the replica, and one whose clients use the follower.
    pub async fn both(language: Language) -> [Site; 2] {
        let (direct, mut far) = tokio::join!(Self::start(language), Self::start(language));
        far.address = far.follower.address.clone();
        [direct, far]
    }

    async fn start(language: Language) -> Site {
        let cluster = Cluster::start_secure(1).await;
        cluster.client().append(Append::new().put(".rights/edge", "forward")).await.unwrap();
        let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
        Site { address: cluster.address(0).into(), follower, cluster, language }
    }

    pub async fn service(&self, name: &str, rights: &str) -> Adapter {
        let folder = self.cluster.dir().join(name);
        succeed(quorumline(["certify", name, "--cluster"]).arg(self.cluster.dir()).arg("--out").arg(&folder));
        let root = self.cluster.client();
        root.append(Append::new().put(format!(".rights/{name}"), rights.to_owned())).await.unwrap();
        let config = json!({ "addresses": [self.address], "credentials": folder, "session": { "position": root.session().position } });
        self.language.connect(config).await
    }
}

pub fn put(key: &str, value: &str) -> Value {
    json!({ "put": { "key": key, "value": value } })
}

pub fn then(ops: impl IntoIterator<Item = Value>) -> Value {
    json!({ "txn": { "then": Value::from_iter(ops) } })
}

/// Each entry's key and value.
pub fn pairs(entries: &Value) -> Value {
    items(entries).iter().map(|entry| json!([entry[1], entry[2]])).collect()
}

impl Adapter {
    pub async fn error(&mut self, operation: &str, command: Value) -> Value {
        self.ask(operation, command).await["error"].take()
    }

    pub async fn range(&mut self, keys: Value) -> Value {
        self.ok("range", json!({ "keys": keys })).await
    }

    pub async fn entries(&mut self, count: usize) -> Vec<Value> {
        let mut entries = Vec::new();
        while entries.len() < count {
            entries.extend_from_slice(items(&self.next().await["entries"]));
        }
        entries
    }
}

pub async fn transactions_compare_branch_nest_and_read(language: Language) {
    for site in Site::both(language).await {
        let mut app = site.service("app", "write f/").await;
        let began = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        assert_eq!(app.ok("txn", then([put("f/a", "old"), put("f/b", "b")])).await["revision"], 2);
        let position = app.put("f/a", "on").await;
        let holds = [
            json!({ "key": "f/a", "value": "on" }),
            json!({ "key": "f/a", "is": "!=", "value": "" }),
            json!({ "key": "f/a", "is": ">", "version": 1 }),
            json!({ "key": "f/a", "create_revision": 2 }),
            json!({ "key": "f/a", "position": position }),
            json!({ "key": "f/a", "lease_id": 0 }),
            json!({ "prefix": "f/", "is": "<", "revision": 4 }),
            json!({ "start": "f/c", "end": "f/d", "version": 0 }),
        ];
        let nested =
            json!({ "if": [{ "key": "f/a", "value": "off" }], "else": [{ "read": { "key": "f/a" } }] });
        let ops =
            json!([{ "put": { "key": "f/a", "value": "off", "with_previous": true } }, { "txn": nested }]);
        let txn = json!({ "txn": { "if": holds, "then": ops, "else": [{ "read": { "prefix": "f/" } }] } });

        let first = app.ok("txn", txn.clone()).await;
        assert_eq!((&first["succeeded"], &first["revision"]), (&json!(true), &json!(4)), "{first}");
        assert_eq!(pairs(&first["results"][0]["entries"]), json!([["f/a", "on"]]));
        // The nested comparison saw the old value, and the nested read the new one.
        let inner = &first["results"][1];
        let mut entry = inner["results"][0]["entries"][0].clone();
        let time_ms = number(&entry[3]["time_ms"].take());
        assert!(inner["succeeded"] == false && time_ms.abs_diff(began) < 600_000, "{inner}");
        let meta = json!({
            "revision": 4, "create_revision": 2, "version": 3, "author": "app", "time_ms": null, "lease_id": 0, "lease_end": 0, "previous": null,
        });
        assert_eq!(entry, json!([position + 1, "f/a", "off", meta]));

        let second = app.ok("txn", txn).await;
        assert_eq!((&second["succeeded"], &second["revision"]), (&json!(false), &json!(4)));
        assert_eq!(pairs(&second["results"][0]["entries"]), json!([["f/a", "off"], ["f/b", "b"]]));

        let deep = (1..40).fold(then([put("f/a", "")]), |txn, _| then([txn]));
        let mut fenced = then([put("f/a", "")]);
        fenced["holding"] = 1.into();
        for (txn, error) in [
            (then([put("f/a", ""), json!({ "put": { "key": "f/z", "keep_value": true } })]), "KeyAbsent"),
            (json!({ "txn": { "then": [put("f/a", "")], "else": [put("g", "")] } }), "Denied"),
            (then([json!({ "delete": { "start": "f/" } })]), "Denied"),
            (then([json!({ "delete": { "prefix": "" } })]), "Invalid"),
            (then([json!({ "delete": { "start": "f/", "end": "" } })]), "Invalid"),
            (then([put("", "")]), "Invalid"),
            (deep, "Invalid"),
            (fenced, "LeaseGone"),
        ] {
            assert_eq!(app.error("txn", txn.clone()).await, error, "{txn}");
        }
        assert_eq!(app.error("query", then([put("f/a", "")])).await, "Invalid");
        assert_eq!(app.get("f/a").await[2], "off");
    }
}

pub async fn ranges_take_any_bytes_and_see_the_past(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut reader) =
            (site.service("app", "write").await, site.service("reader", "read r/").await);
        // The key is r/ and the byte 255.
        let binary = json!({ "put": { "key_base64": "ci//", "value": "c" } });
        let written = app.ok("txn", then([put("r/a", "a"), put("r/b", "b"), binary])).await;
        let (before, all) = (
            number(&written["results"][2]["position"]) + 1,
            json!([["r/a", "a"], ["r/b", "b"], [[114, 47, 255], "c"]]),
        );
        assert_eq!(pairs(&reader.ok("list", json!({ "prefix": "r/" })).await["entries"]), all);
        assert_eq!(pairs(&reader.range(json!({ "key_base64": "ci//" })).await["entries"])[0], all[2]);
        assert_eq!(
            pairs(&reader.range(json!({ "start": "r/b", "end": "r/c" })).await["entries"]),
            json!([all[1]])
        );
        let some =
            reader.range(json!({ "prefix": "r/", "limit": 2, "keys_only": true, "count": true })).await;
        assert_eq!(
            json!([pairs(&some["entries"]), some["count"], some["next_key"]]),
            json!([[["r/a", ""], ["r/b", ""]], 3, all[2][0]])
        );
        let counted =
            reader.ok("query", then([json!({ "read": { "prefix": "r/", "count_only": true } })])).await;
        assert_eq!(
            json!([counted["results"][0]["entries"], counted["results"][0]["count"], counted["revision"]]),
            json!([[], 3, 2])
        );
        let many = reader.ok("get_many", json!({ "names": ["r/b", "r/none", "r/a"] })).await;
        assert_eq!(json!([many[0][2], many[1], many[2][2]]), json!(["b", null, "a"]));
        assert_eq!(reader.error("range", json!({ "keys": { "start": "r/" } })).await, "Denied");
        assert_eq!(
            reader.ok("read", json!({ "prefix": "r/", "with_meta": true })).await["entries"][0][3]["author"],
            "app"
        );

        let first = app
            .ok("txn", then([json!({ "delete": { "prefix": "r/", "limit": 1, "with_previous": true } })]))
            .await["results"][0]
            .take();
        assert_eq!(
            json!([pairs(&first["entries"]), first["count"], first["more"]]),
            json!([[all[0]], 1, true])
        );
        assert_eq!(
            app.ok("txn", then([json!({ "delete": { "all": true } })])).await["results"][0]["count"],
            2
        );
        assert_eq!(
            reader.range(json!({ "prefix": "r/" })).await["entries"],
            json!([]),
            "and its rights are still there"
        );
        assert_eq!(pairs(&reader.range(json!({ "prefix": "r/", "at_revision": 2 })).await["entries"]), all);
        let mut past = then([json!({ "read": { "prefix": "r/" } })]);
        past["at_position"] = before.into();
        assert_eq!(pairs(&reader.ok("query", past.clone()).await["results"][0]["entries"]), all);
        past["at_position"] = 99.into();
        assert_eq!(reader.error("query", past).await, "FuturePosition");
    }
}

pub async fn a_compacted_revision_is_refused(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut reader) =
            (site.service("app", "write").await, site.service("reader", "read r/").await);
        for value in ["2", "3", "4"] {
            app.put("r/a", value).await;
        }
        assert_eq!(reader.error("compact", json!({ "revision": 3 })).await, "Denied");
        app.ok("compact", json!({ "revision": 3 })).await;
        for (revision, error) in [(2, json!(["Compacted", 3])), (9, json!(["FutureRevision", 4]))] {
            let reply =
                reader.ask("range", json!({ "keys": { "key": "r/a", "at_revision": revision } })).await;
            assert_eq!(json!([reply["error"], reply["revision"]]), error);
        }
        reader.ok("watch", json!({ "keys": { "key": "r/a" }, "from_revision": 2 })).await;
        assert_eq!(reader.error("next", json!({})).await, "Compacted");
    }
}

/// One response holds about 2 MiB, or a thousand of a lease's keys.
pub async fn results_come_whole_however_large(language: Language) {
    for site in Site::both(language).await {
        let (mut app, root) = (site.service("app", "write").await, site.cluster.client());
        for index in 0..8 {
            root.append(Append::new().put(format!("big/{index}"), index.to_string().repeat(700_000)))
                .await
                .unwrap();
        }
        let initials = |result: &Value| {
            String::from_iter(items(&result["entries"]).iter().map(|entry| &entry[2].as_str().unwrap()[..1]))
        };
        assert_eq!(initials(&app.range(json!({ "prefix": "big/" })).await), "01234567");
        let some = app.range(json!({ "start": "big/1", "limit": 6 })).await;
        assert_eq!((&initials(&some)[..], &some["next_key"]), ("123456", &json!("big/7")));

        let ops = [
            json!({ "delete": { "prefix": "big/", "limit": 6, "with_previous": true } }),
            then([json!({ "put": { "key": "big/6", "value": "new", "with_previous": true } })]),
            json!({ "read": { "prefix": "big/" } }),
        ];
        let results = app.ok("txn", then(ops)).await["results"].take();
        assert_eq!(
            [&results[0], &results[1]["results"][0], &results[2]].map(initials),
            ["012345", "6", "n7"]
        );
        assert_eq!(
            json!([results[0]["more"], results[0]["incomplete"], results[2]["more"]]),
            json!([true, false, false])
        );

        let lease = app.ok("grant", json!({ "ttl_ms": 600_000 })).await;
        for batch in 0..3 {
            let tie = |append: Append, index| {
                append.put_granted(format!("many/{batch}/{index}"), "", LeaseId(lease.as_i64().unwrap()))
            };
            root.append((0..900).fold(Append::new(), tie)).await.unwrap();
        }
        assert_eq!(items(&app.ok("lease_info", json!({ "lease_id": lease })).await["keys"]).len(), 2700);
        assert_eq!(app.ok("delete_all", json!({ "keys": { "prefix": "many/" } })).await, 2700);
    }
}

pub async fn a_delete_that_fails_half_way_does_not_say_that_it_wrote_nothing(language: Language) {
    for site in Site::both(language).await {
        let (mut app, root) = (site.service("app", "write many/").await, site.cluster.client());
        let set_rights = async |rights| root.append(Append::new().put(".rights/app", rights)).await.unwrap();
        let reply = eventually("the right is lost half way", async || {
            set_rights("write many/").await;
            for batch in 0..20 {
                let put = |append: Append, index| append.put(format!("many/{batch}/{index}"), "");
                root.append((0..1000).fold(Append::new(), put)).await.unwrap();
            }
            let mut deletes = root.subscribe(Start::Position(root.session().position + 1), "many/0/0");
            let revoke = async {
                deletes.next().await.unwrap();
                set_rights("read many/").await
            };
            let (reply, _) =
                tokio::join!(app.ask("delete_all", json!({ "keys": { "prefix": "many/" } })), revoke);
            reply["error"].is_string().then_some(reply)
        })
        .await;
        assert_eq!(reply["error"], "OutcomeUnknown");
        assert!(reply.to_string().contains("000 keys were deleted"), "{reply}");
    }
}

pub async fn leases_end_and_a_watch_tells_how(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut other) =
            (site.service("app", "write n/").await, site.service("other", "write n/").await);
        let lease = json!({ "lease_id": 7, "ttl_ms": 600_000 });
        assert_eq!(app.ok("grant", lease.clone()).await, 7);
        assert_eq!(app.error("grant", lease).await, "LeaseExists");
        let writes = json!([{ "key": "n/a", "value": "up", "lease_id": 7 }, { "key": "n/b", "value": "b", "ttl_ms": 600_000 }]);
        let token = number(&app.append(json!({ "writes": writes })).await["ok"]) + 1;

        let (by_id, mut info) =
            (json!({ "lease_id": 7 }), app.ok("lease_info", json!({ "lease_id": 7 })).await);
        assert!((1..=600_000).contains(&number(&info["left_ms"].take())));
        assert_eq!(
            info,
            json!({ "id": 7, "token": 0, "key": "", "owner": "app", "keys": ["n/a"], "ttl_ms": 600_000, "left_ms": null })
        );
        assert_eq!(app.ok("lease_of", json!({ "key": "n/a" })).await["id"], 7);
        assert_eq!(app.ok("lease_of", json!({ "key": "n/b" })).await["token"], token);
        assert_eq!(app.ok("lease_of", json!({ "key": "n/none" })).await, Value::Null);
        assert_eq!(items(&app.ok("leases", json!({})).await).len(), 2);
        assert_eq!(app.ok("keep_alive_once", json!({ "lease_ids": [8, 7] })).await, json!([0, 600_000]));
        assert_eq!(other.error("lease_info", by_id.clone()).await, "Denied");
        assert_eq!(other.error("lease_of", json!({ "key": "n/a" })).await, "Denied");
        assert_eq!(other.error("revoke", by_id.clone()).await, "Denied");

        app.ok("revoke", by_id.clone()).await;
        assert_eq!(app.error("keep_alive", by_id).await, "LeaseGone");
        app.ok(
            "txn",
            then([put("n/aa", "longer"), put("n/a", "again"), json!({ "delete": { "key": "n/a" } })]),
        )
        .await;
        app.ok("txn", then([json!({ "put": { "key": "n/a", "value": "brief", "ttl_ms": 1_000 } })])).await;
        other
            .ok("watch", json!({ "keys": { "key": "n/a" }, "from_revision": 3, "with_previous": true }))
            .await;
        let changes = other.entries(5).await;
        let changes = changes
            .iter()
            .map(|it| json!([it[2], it[3]["revision"], it[3]["lease_end"], it[3]["previous"][2]]));
        let (expired, released) = (1, 2);
        let expected = json!([
            [null, 3, released, "up"],
            ["again", 4, 0, null],
            [null, 4, 0, "again"],
            ["brief", 5, 0, null],
            [null, 6, expired, "brief"]
        ]);
        assert_eq!(Value::from_iter(changes), expected);

        other.ok("watch", json!({ "keys": { "start": "n/a", "end": "n/b" }, "snapshot": true })).await;
        assert_eq!(pairs(&other.snapshot().await.0.into()), json!([["n/aa", "longer"]]));
        app.ok("txn", then([put("n/b", ""), put("n/ab", "")])).await;
        let event = other.next().await;
        assert_eq!(json!([pairs(&event["entries"]), event["revision"]]), json!([[["n/ab", ""]], 7]));
    }
}

pub async fn a_kept_lease_and_a_watch_outlast_any_one_replica(language: Language) {
    const TTL: Duration = Duration::from_secs(6);
    let mut cluster = Cluster::start(3).await;
    let (mut keeper, mut watcher, mut writer) =
        (language.client(&cluster).await, language.client(&cluster).await, language.client(&cluster).await);
    let lease = keeper.ok("grant", json!({ "ttl_ms": TTL.as_millis() })).await;
    keeper.append(json!({ "writes": [{ "key": "node", "value": "up", "lease_id": lease }] })).await;
    let watch = async {
        watcher.ok("watch", json!({ "keys": { "key": "count" }, "from_revision": 1 })).await;
        for round in 0..3 {
            cluster.kill(&[round]);
            let next = json!({ "if": [{ "key": "count", "version": round }], "then": [put("count", "")] });
            assert_eq!(writer.ok("txn", json!({ "txn": next })).await["succeeded"], true);
            assert_eq!(watcher.entries(1).await[0][3]["version"], round + 1);
            cluster.spawn(round);
            cluster.until_ready(round).await;
        }
        // Long enough for a lease that nobody renews to run out, with no outage to stop its clock.
        tokio::time::sleep(TTL * 3 / 2).await;
        assert_eq!(writer.get("node").await[2], "up");
        writer.ok("revoke", json!({ "lease_id": lease })).await;
    };
    assert_eq!(tokio::join!(keeper.error("keep_alive", json!({ "lease_id": lease })), watch).0, "LeaseGone");
}

pub async fn a_kept_lease_outlasts_a_clean_move(language: Language) {
    const TTL: Duration = Duration::from_secs(12);
    let mut cluster = Cluster::start(1).await;
    let mut keeper = language.client(&cluster).await;
    let lease = keeper.ok("grant", json!({ "ttl_ms": TTL.as_millis() })).await;
    keeper.append(json!({ "writes": [{ "key": "node", "value": "up", "lease_id": lease }] })).await;
    let operate = async {
        cluster.stop(0).await;
        crate::harness::succeed(&mut cluster.command_for("vouch", 0));
        tokio::time::sleep(TTL).await;
        cluster.spawn(0);
        cluster.until_ready(0).await;
        tokio::time::sleep(TTL * 3 / 2).await;
        let mut other = language.client(&cluster).await;
        assert_eq!(other.get("node").await[2], "up");
        other.ok("revoke", json!({ "lease_id": lease })).await;
    };
    assert_eq!(
        tokio::join!(keeper.error("keep_alive", json!({ "lease_id": lease })), operate).0,
        "LeaseGone"
    );
}

pub async fn a_keep_alive_loop_ends_if_its_lease_has_lost_a_key(language: Language) {
    let mut cluster = Cluster::start(1).await;
    let proxy = Proxy::to(cluster.address(0)).await;
    let mut keeper = language.connect(json!({ "addresses": [proxy.address] })).await;
    let lease = keeper.ok("grant", json!({ "ttl_ms": 600_000 })).await;
    // A session that has seen a lost position would be refused altogether.
    proxy.set(Flow::Frozen);
    cluster.stop(0).await;
    let data = cluster.data(0).display().to_string();
    cluster.shell(&format!("cp -a {data} {data}.old"));
    cluster.spawn(0);
    let take = json!({ "writes": [{ "key": "job", "value": "mine", "lease_id": lease }] });
    assert!(Language::Rust.client(&cluster).await.append(take).await["ok"].is_u64());
    cluster.stop(0).await;
    cluster.shell(&format!("rm -r {data} && mv {data}.old {data}"));
    crate::harness::succeed(cluster.command_for("vouch", 0).args(["--accept-data-loss", "--end-leases"]));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    proxy.set(Flow::Both);
    let ended = keeper.ask("keep_alive", json!({ "lease_id": lease }));
    assert_eq!(Language::Rust.client(&cluster).await.get("job").await, json!(null));
    let ended = tokio::time::timeout(Duration::from_secs(10), ended).await.expect("the loop goes on");
    assert_eq!(ended["error"], "LeaseGone");
}

pub async fn a_transaction_in_doubt_takes_effect_once_and_repeats_its_reads(language: Language) {
    let cluster = Cluster::start(1).await;
    let (proxy, mut patient) = (Proxy::to(cluster.address(0)).await, language.client(&cluster).await);
    let mut hasty = language.connect(json!({ "addresses": [proxy.address], "patience_ms": 500 })).await;
    patient.put("k", "old").await;
    let mut txn = json!({ "txn": { "if": [{ "key": "k", "value": "old" }], "then": [{ "put": { "key": "k", "value": "new", "with_previous": true } }] } });
    // If the machine stalls, the client may give up before it has sent anything.
    txn["id"] = eventually("a transaction is left in doubt", async || {
        hasty.ask("get", json!({ "key": "k" })).await.get("ok")?;
        proxy.set(Flow::RequestsOnly);
        let reply = hasty.ask("txn", txn.clone()).await;
        proxy.set(Flow::Both);
        assert!(reply["error"] == "OutcomeUnknown" || reply["error"] == "Unavailable", "{reply}");
        (reply["error"] == "OutcomeUnknown").then(|| reply["id"].clone())
    })
    .await;
    let first = patient.ok("txn", txn.clone()).await;
    assert_eq!(
        json!([first["succeeded"], pairs(&first["results"][0]["entries"])]),
        json!([true, [["k", "old"]]])
    );
    assert_eq!(patient.put("k", "later").await, 3);
    assert_eq!(patient.ok("txn", txn.clone()).await, first);

    proxy.set(Flow::Frozen);
    assert_eq!(hasty.error("txn", txn).await, "OutcomeUnknown");
}
