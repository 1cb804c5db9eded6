//! Clients take up renewed certificates while they run.

use std::fs;
use std::time::Duration;

use rcgen::{CertificateParams, Issuer, KeyPair, SanType, date_time_ymd};
use serde_json::json;

use crate::adapter::{Language, put};
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, fresh_address};

pub async fn a_running_client_follows_its_files_to_a_new_authority(language: Language) {
    change_authority(language, false).await;
}

pub async fn a_running_client_and_its_replica_change_authority_at_once(language: Language) {
    change_authority(language, true).await;
}

/// The new authority is an organisation's, with an intermediate and RSA. Unusable files come first.
async fn change_authority(language: Language, is_at_once: bool) {
    let mut cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify web --cluster . --out web; quorumline rights set web --write web/");
    let mut web = language
        .connect(json!({ "addresses": cluster.addresses(), "credentials": cluster.dir().join("web") }))
        .await;
    web.ok("subscribe", json!({ "prefix": "web/", "from": 1 })).await;
    let mut write_and_see = async |value| {
        let position = web.put("web/a", value).await;
        assert_eq!(web.next().await["entries"], json!([[position, "web/a", value]]));
    };
    write_and_see("first").await;

    cluster.shell("cp root/service.key web; sleep 3");
    cluster.kill(&[0]);
    cluster.spawn(0);
    write_and_see("with half of a new pair").await;

    cluster.shell(
        "mkdir org; openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj /CN=Root -out org/ca.crt
         openssl req -x509 -newkey rsa:2048 -nodes -keyout org/tls.key -subj /CN=Issuing -CA org/ca.crt -CAkey root.key -out org/tls.crt
         quorumline new-authority --cluster . --out next --authority org; cp next/authority/new.pem next/authority/authority.pem
         quorumline recertify --config r0/config.toml --cluster next",
    );
    if !is_at_once {
        cluster.until_logged(0, "its authority is no longer trusted").await;
    }
    cluster.shell("quorumline certify web --cluster next --out web");
    if is_at_once {
        // Either end may close the old connection first, so no line of the log marks the change.
        for _ in 0..16 {
            write_and_see("while both change").await;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        cluster.kill(&[0]);
        cluster.spawn(0);
    }
    write_and_see("with the new authority").await;
}

/// The replica stands for a thief, who keeps its key. Both authorities have one root, and the old one is in its chain.
pub async fn a_running_client_leaves_a_node_whose_authority_it_no_longer_trusts(language: Language) {
    let desk = Cluster::found(1, &["init"]);
    desk.shell(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj /CN=Root -out ca.crt
         for name in old new; do
             mkdir $name; cp ca.crt $name
             openssl req -x509 -newkey rsa:2048 -nodes -keyout $name/tls.key -subj /CN=$name -CA ca.crt -CAkey root.key -out $name/tls.crt
         done",
    );
    let org = desk.dir().display();
    let cluster = Cluster::found(1, &["init", "--authority", &format!("{org}/old")]).started().await;
    cluster.shell(&format!(
        "quorumline certify web --cluster . --out web --lifetime 1h; quorumline rights set web --write web/
         quorumline new-authority --cluster . --out next --authority {org}/new"
    ));
    let credentials = cluster.dir().join("web");
    let mut web =
        language.connect(json!({ "addresses": cluster.addresses(), "credentials": credentials })).await;
    web.ok("subscribe", json!({ "prefix": "web/", "from": 1 })).await;
    web.put("web/a", "before").await;
    // The status names the caller that has used most of its life.
    let until_connected = async |is_connected: bool| {
        let is_shown = async || {
            let shown = cluster.status(0).await?.certificates;
            (shown.iter().any(|it| it.holder.starts_with("service web ")) == is_connected).then_some(())
        };
        eventually(&format!("the client has a connection: {is_connected}"), is_shown).await;
    };
    until_connected(true).await;

    cluster.shell("cp next/authority/new.pem web/authority.pem");
    until_connected(false).await;
    let secret = put("web/a", "secret");
    let sent = tokio::time::timeout(Duration::from_secs(5), web.append(secret)).await;
    assert_eq!(cluster.shell("quorumline get web/a").trim(), "before", "{sent:?}");
}

/// Otherwise every connection would close at the same moment, when the old one expires. The files are a Kubernetes secret's.
pub async fn a_client_leaves_its_old_certificate_without_being_refused(language: Language) {
    let cluster = Cluster::start_secure(3).await;
    let issue = |lifetime| {
        cluster.shell(&format!(
            "quorumline certify root --cluster . --out new --lifetime {lifetime}; mkdir -p secret
             mv new/authority.pem secret/ca.crt; mv new/service.pem secret/tls.crt; mv new/service.key secret/tls.key"
        ))
    };
    // A certificate that lasts an hour has used more of its life than the harness's own, so the status names it.
    let until_callers = async |are_short: bool| {
        for index in 0..3 {
            let is_shown = async || {
                let caller =
                    cluster.status(index).await?.certificates.into_iter().find(|it| it.role == "caller")?;
                (are_short == (caller.not_after - caller.not_before < 86_400)).then_some(())
            };
            eventually("the status shows the expected caller", is_shown).await;
        }
    };
    issue("1h");
    let folder = cluster.dir().join("secret");
    let mut client =
        language.connect(json!({ "addresses": cluster.addresses(), "credentials": folder })).await;
    until_callers(true).await;
    issue("365d");
    until_callers(false).await;
    client.put("key", "value").await;
    assert!((0..3).all(|index| !cluster.log(index).contains("closing a client's connection")));
}

/// The replica's is the last of many addresses.
pub async fn a_client_takes_up_a_new_key_at_once_however_many_addresses_it_has(language: Language) {
    let cluster = Cluster::start_secure(1).await;
    let issue = |lifetime| {
        cluster.shell(&format!(
            "quorumline certify root --cluster . --out new --lifetime {lifetime}; mkdir -p app; mv new/* app"
        ))
    };
    let uses_old_key = async || {
        let certificates = cluster.status(0).await?.certificates;
        Some(certificates.iter().any(|it| it.role == "caller" && it.not_after - it.not_before < 86_400))
    };
    issue("1h");
    let addresses = Vec::from_iter((0..40).map(|_| fresh_address()).chain(cluster.addresses()));
    let config = json!({ "addresses": addresses, "credentials": cluster.dir().join("app") });
    let _client = language.connect(config).await;
    eventually("it uses the old key", async || uses_old_key().await.filter(|uses| *uses)).await;
    issue("365d");
    let has_left = eventually("it uses the new key", async || uses_old_key().await.filter(|uses| !uses));
    tokio::time::timeout(Duration::from_secs(30), has_left).await.expect("it keeps the old key");
}

/// The replica's restart makes the client and the follower show what they hold.
pub async fn a_certificate_that_is_out_of_date_does_not_replace_a_valid_one(language: Language) {
    let mut cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline rights set edge --all forward");
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let connect =
        |address, folder| language.connect(json!({ "addresses": [address], "credentials": folder }));
    let mut clients = [
        connect(cluster.address(0), edge.folder.clone()).await,
        connect(&edge.address, cluster.dir().join("root")).await,
    ];
    clients[1].put("key", "").await;
    let read = |name| fs::read_to_string(cluster.dir().join("authority").join(name)).unwrap();
    let key = KeyPair::from_pem(&read("authority.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&read("authority.pem"), key).unwrap();
    let settings = read("cluster.toml").parse::<toml::Table>().unwrap();
    let name = format!("quorumline://{}/service/edge", settings["name"].as_str().unwrap());
    for year in [2001, 3000] {
        let (mut dated, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        dated.subject_alt_names = vec![SanType::URI(name.clone().try_into().unwrap())];
        (dated.not_before, dated.not_after) = (date_time_ymd(year, 1, 1), date_time_ymd(year + 1, 1, 1));
        fs::write(edge.folder.join("service.pem"), dated.signed_by(&key, &issuer).unwrap().pem()).unwrap();
        fs::write(edge.folder.join("service.key"), key.serialize_pem()).unwrap();
        // Nothing shows that a client has read files and ignored them.
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.stop(0).await;
        cluster.spawn(0);
        for client in &mut clients {
            client.put("key", "").await;
        }
    }
}
