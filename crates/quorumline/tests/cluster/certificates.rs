//! Lifetimes and revocation, as `docs/security.md` describes them.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use quorumline_api::CertificateView;
use quorumline_client::Consistency::Stale;
use quorumline_client::{Append, Client, Config, Credentials};
use quorumline_transport::unix_time;
use rcgen::{CertificateParams, Issuer, KeyPair, date_time_ymd};

use crate::follower::Follower;
use crate::harness::{Cluster, eventually, refuse, succeed};

/// A client of one address that keeps the files as they are now.
pub fn client_with(cluster: &Cluster, folder: &str, address: &str) -> Client {
    let credentials = Credentials { folder: None, ..Credentials::load(cluster.dir().join(folder)).unwrap() };
    Client::new(Config {
        credentials: Some(credentials),
        addresses: vec![address.into()],
        ..cluster.client_config()
    })
    .unwrap()
}

/// Waits until the client has lost its connection, and is refused another for this reason.
pub async fn until_refused(client: &Client, reason: &str) {
    let is_refused = async || client.channel().await.err().filter(|error| error.to_string().contains(reason));
    eventually(&format!("a client is told {reason:?}"), is_refused).await;
}

async fn until_shown(cluster: &Cluster, index: usize, role: &str, holds: impl Fn(&CertificateView) -> bool) {
    let is_shown = async || {
        cluster.status(index).await?.certificates.into_iter().find(|it| it.role == role && holds(it))
    };
    eventually(&format!("the status shows the {role} certificate"), is_shown).await;
}

fn cluster_name(cluster: &Cluster) -> String {
    let settings = fs::read_to_string(cluster.dir().join("authority/cluster.toml")).unwrap();
    settings.parse::<toml::Table>().unwrap()["name"].as_str().unwrap().into()
}

fn metric(cluster: &Cluster, address: &str, name: &str) -> i64 {
    let text = cluster
        .shell(&format!("curl -sS --noproxy '*' --cacert root/authority.pem https://{address}/metrics"));
    text.lines().find_map(|line| line.strip_prefix(name)).expect(name).trim().parse().unwrap()
}

/// To a replica, a wrong clock of its own looks the same as these dates do.
#[tokio::test(flavor = "multi_thread")]
async fn peer_certificates_from_the_past_and_the_future_raise_alerts_and_cost_no_vote() {
    let cluster = Cluster::found(3, &["init"]);
    let read = |name| fs::read_to_string(cluster.dir().join("authority").join(name)).unwrap();
    let issuer =
        Issuer::from_ca_cert_pem(&read("authority.pem"), KeyPair::from_pem(&read("authority.key")).unwrap())
            .unwrap();
    let name = cluster_name(&cluster);
    for (index, year) in [2001, 2002, 3000].into_iter().enumerate() {
        let mut params =
            CertificateParams::new([format!("{}.peer.{name}.quorumline.internal", index + 1)]).unwrap();
        (params.not_before, params.not_after) = (date_time_ymd(year, 1, 1), date_time_ymd(year, 2, 1));
        let (tls, key) = (cluster.folder(index).join("tls"), KeyPair::generate().unwrap());
        fs::write(tls.join("peer.pem"), params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
        fs::write(tls.join("peer.key"), key.serialize_pem()).unwrap();
    }
    let mut cluster = cluster.started().await;
    cluster.kill(&[1]);
    cluster.client().append(Append::new().value("between 2001 and 3000")).await.unwrap();

    for (index, trouble) in
        [(0, "the peer certificate has expired"), (2, "the peer certificate is not valid yet")]
    {
        let status = succeed(&mut cluster.command(["status", "-e", cluster.address(index)]));
        assert!(status.contains(trouble), "{status}");
        cluster.until_logged(index, trouble).await;
    }
    let left = || metric(&cluster, cluster.address(0), "quorumline_certificate_left_seconds{role=\"peer\"}");
    assert!(left() < 0);
    cluster.shell("quorumline recertify --config r0/config.toml --cluster . --lifetime 30d");
    until_shown(&cluster, 0, "peer", |it| it.trouble.is_empty()).await;
    assert!((29 * 86_400..=30 * 86_400).contains(&left()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callers_certificate_is_reported_before_it_expires_and_then_loses_its_connection() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify web --cluster . --out web --lifetime 15s");
    let web = client_with(&cluster, "web", cluster.address(0));
    web.channel().await.unwrap();
    until_shown(&cluster, 0, "caller", |it| it.holder.starts_with("service web ")).await;
    cluster.until_logged(0, "the caller certificate expires soon").await;
    let url = format!("https://{}/status.json", cluster.address(0));
    assert!(
        !cluster.shell(&format!("curl -sS --noproxy '*' --cacert root/authority.pem {url}")).contains("web")
    );
    until_refused(&web, "expired").await;
}

/// Gives root a certificate in the folder `signed`, from an intermediate that is valid over these seconds, counted from now.
async fn sign_with_intermediate(cluster: &Cluster, seconds: Range<i64>) {
    let [root_key, middle_key, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let [root, mut middle] = ["Root", "Middle"].map(|name| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params
    });
    cluster.shell(&format!("echo '{}' >>r0/tls/authority.pem", root.self_signed(&root_key).unwrap().pem()));
    cluster.until_logged(0, "reloaded the client port").await;
    [middle.not_before, middle.not_after] = [seconds.start, seconds.end]
        .map(|after| date_time_ymd(1970, 1, 1) + Duration::from_secs((unix_time() + after) as u64));
    let mut leaf = CertificateParams::default();
    let uri = format!("quorumline://{}/service/root", cluster_name(cluster));
    leaf.subject_alt_names = vec![rcgen::SanType::URI(uri.try_into().unwrap())];
    let chain = [
        leaf.signed_by(&key, &Issuer::from_params(&middle, &middle_key)),
        middle.signed_by(&middle_key, &Issuer::from_params(&root, &root_key)),
    ];
    cluster.shell(&format!(
        "cp -r root signed; echo '{}' >signed/service.pem; echo '{}' >signed/service.key",
        chain.map(|it| it.unwrap().pem()).concat(),
        key.serialize_pem()
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_callers_intermediate_is_reported_before_it_expires_and_then_loses_its_connection() {
    let cluster = Cluster::start_secure(1).await;
    sign_with_intermediate(&cluster, -3600..20).await;
    let client = client_with(&cluster, "signed", cluster.address(0));
    client.channel().await.unwrap();
    until_refused(&client, "an intermediate certificate has expired").await;
    let log = cluster.log(0);
    let warning = log.lines().find(|line| line.contains("the caller certificate expires soon"));
    assert!(warning.is_some_and(|line| line.contains("CN=Middle, which signed service root")), "{log}");
}

/// To a replica, a clock of its own that is behind looks the same. curl keeps its connection, as etcd's clients do.
#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_was_denied_for_the_time_is_admitted_once_that_is_right() {
    let cluster = Cluster::start_secure(1).await;
    sign_with_intermediate(&cluster, 10..3600).await;
    let statuses = cluster.shell(&format!(
        "curl -sS --noproxy '*' --cacert root/authority.pem --cert signed/service.pem --key signed/service.key \
             --rate 1/s -o 'answer#1' -w '%{{http_code}} ' -X PUT -d 1 'https://{}/v1/keys/[1-20]' || true",
        cluster.address(0)
    ));
    assert!(statuses.starts_with("403") && statuses.trim_end().ends_with("200"), "{statuses}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_loses_its_connections_at_replicas_and_followers_for_good() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.shell(
        "quorumline rights set edge --read .rights/ --read web/; quorumline rights set web --write web/
         quorumline certify web --cluster . --out stolen; cp authority/issued/service-web.*.pem stolen.pem
         quorumline certify web --cluster . --out web",
    );
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["web/"]);
    let addresses = [cluster.addresses(), vec![follower.address.clone()]].concat();
    let connect = |cluster: &Cluster, folder| {
        Vec::from_iter(addresses.iter().map(|it| client_with(cluster, folder, it)))
    };
    let (thieves, owners) = (connect(&cluster, "stolen"), connect(&cluster, "web"));
    for client in thieves.iter().chain(&owners) {
        eventually("it may read", async || client.get("web/a", Stale).await.ok()).await;
    }
    let alerts = include_str!("../../../../deploy/alerts.yml").split([' ', '\n', '{']);
    let names = Vec::from_iter(
        alerts.filter_map(|word| Some(&word[word.find("quorumline_follower_certificate_")?..])),
    );
    assert!(!names.is_empty());
    for name in names {
        assert!(metric(&cluster, &follower.address, &format!("{name}{{role=\"service\"}}")) > 0);
    }

    refuse(
        cluster
            .command(["certificate", "revoke", "stolen.pem", "--credentials", "web"])
            .current_dir(cluster.dir()),
        "may not",
    );
    cluster.shell("quorumline certificate revoke stolen.pem; quorumline certificate revoke stolen.pem");
    assert_eq!(cluster.shell("quorumline get .rights/revoked/certificates").trim().lines().count(), 1);
    assert!(!cluster.shell("quorumline rights list").contains("revoked"));
    for (thief, owner) in thieves.iter().zip(&owners) {
        until_refused(thief, "revoked").await;
        owner.get("web/a", Stale).await.unwrap();
    }

    cluster.stop(0).await;
    follower.stop();
    cluster.spawn(0);
    follower.spawn();
    for thief in connect(&cluster, "stolen") {
        let is_refused =
            async || thief.channel().await.expect_err("a restart has let it in").to_string().find("revoked");
        eventually("it is refused", is_refused).await;
    }
}

/// The thief reads without a pause: at a replica, at a follower, and at a replica that copies the state onto an empty disk.
#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_is_shown_nothing_that_was_written_after_its_revocation() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.shell(
        "quorumline rights set edge --read .rights/ --read web/; quorumline rights set web --write web/
         quorumline certify web --cluster . --out stolen; cp authority/issued/service-web.*.pem stolen.pem",
    );
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["web/"]);
    let thieves = [cluster.address(0), &follower.address, cluster.address(2)]
        .map(|it| client_with(&cluster, "stolen", it));
    for thief in &thieves {
        eventually("it may read", async || thief.get("web/secret", Stale).await.ok()).await;
    }
    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 2));

    cluster.shell("quorumline certificate revoke stolen.pem; quorumline append --key web/secret new");
    cluster.spawn(2);
    let gets_the_secret = async |thief: &Client| {
        let steal = async {
            while !thief.get("web/secret", Stale).await.is_ok_and(|found| found.entry.is_some()) {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            () = steal => true,
            () = until_refused(thief, "revoked") => false,
        }
    };
    assert_eq!(futures::future::join_all(thieves.iter().map(gets_the_secret)).await, [false; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn root_can_be_revoked_but_not_with_its_own_certificate() {
    let cluster = Cluster::start_secure(1).await;
    let old = client_with(&cluster, "root", cluster.address(0));
    let revoke =
        |file| cluster.command(["certificate", "revoke", cluster.dir().join(file).to_str().unwrap()]);
    refuse(&mut revoke("root/service.pem"), "this command is using that certificate");
    refuse(&mut revoke("r0/tls/server.pem"), "new authority");
    cluster.shell(
        "key=$(openssl x509 -in root/service.pem -pubkey -noout | openssl pkey -pubin -outform der | sha256sum | cut -c-64)
         [[ $(quorumline certificate show root/service.pem) == *$key* ]]
         quorumline certify root --cluster . --out root; quorumline certificate revoke $key",
    );
    until_refused(&old, "revoked").await;
    cluster.shell("quorumline append value");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peers_key_is_revoked_once_its_member_has_another_and_then_gets_no_link() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.shell("cp -r r2/tls stolen");
    let mut revoke = cluster.command(["certificate", "revoke", "stolen/peer.pem", "-e", cluster.address(0)]);
    refuse(revoke.current_dir(cluster.dir()), "the member r2 still uses that key");
    cluster.shell("quorumline recertify --config r2/config.toml --cluster .");
    cluster.until_logged(2, "reloaded the peer certificates").await;
    succeed(&mut revoke);

    cluster.stop(2).await;
    cluster.shell("cp stolen/peer.* r2/tls");
    cluster.spawn(2);
    cluster.until_logged(0, "or is revoked").await;
    let is_linked = async || cluster.status(0).await.unwrap().replicas[2].connected;
    eventually("the link is gone", async || (!is_linked().await).then_some(())).await;
    cluster.client().append(Append::new().value("without it")).await.unwrap();
    assert!(!is_linked().await);

    cluster.shell("quorumline recertify --config r2/config.toml --cluster .");
    cluster.client_of(2).append(Append::new().value("with it")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balancers_name_is_in_every_members_certificate_and_outlasts_renewals() {
    let mut cluster = Cluster::found(1, &["init", "--host", "log.example"]).started().await;
    cluster.configure(0, "access", "hosts", vec!["second.example", "fd00::1"]);
    let (_, newcomer) = cluster.plan_replica("r1");
    cluster.shell(&format!("quorumline recertify --config r0/config.toml --cluster .; quorumline member add {newcomer} --cluster ."));
    cluster.until_logged(0, "reloaded the client port's certificates").await;
    for name in ["log.example", "second.example", "[fd00::1]"] {
        let address = cluster.address(0);
        cluster.shell(&format!(
            "curl -sS --noproxy '*' --cacert root/authority.pem --connect-to ::{address} https://{name}/livez"
        ));
    }
    assert!(cluster.shell("quorumline certificate show r1/tls/server.pem").contains("log.example"));
    let mut certify =
        cluster.command(["certify", "edge", "--cluster", ".", "--out", "edge", "--host", "log.example:7400"]);
    refuse(certify.current_dir(cluster.dir()), "without a scheme or a port");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_unusable_file_is_refused_with_its_name_and_its_cause() {
    let cluster = Cluster::found(1, &["init"]);
    let [pem, key] = ["$role.pem", "$role.key"];
    for (file, spoil, cause) in [
        (key, "openssl pkey -aes256 -passout pass:word", "encrypted with a passphrase"),
        (key, "openssl ec -aes256 -passout pass:word", "encrypted with a passphrase"),
        (key, "openssl pkey -outform der", "binary"),
        (key, "openssl ecparam -name secp521r1 -genkey", "not supported"),
        (key, "openssl genrsa 1024", "not supported"),
        (key, "openssl ecparam -name prime256v1 -genkey", "issued for another key"),
        (key, "cat $role.pem", "no private key"),
        (pem, "openssl x509 -outform der", "binary"),
        (pem, "openssl pkcs12 -export -inkey $role.key -in $role.pem -passout pass:", "PKCS #12"),
        (pem, "openssl crl2pkcs7 -nocrl -certfile $role.pem", "PKCS #7"),
        (pem, "openssl x509 -trustout", "trust settings"),
        (pem, "openssl req -new -key $role.key -subj /CN=a", "signing request"),
        (pem, "iconv -t utf-16", "UTF-16"),
        (pem, "base64", "inside base64"),
        (pem, "cat authority.pem -", "must come first"),
        (pem, "head -n 3", "cut short"),
        (pem, "true", "is empty"),
        ("authority.pem", "sed 's/^/  /' | cat authority.pem -", "not indented"),
    ] {
        for (folder, role) in [("r0/tls", "peer"), ("root", "service")] {
            let path = cluster.dir().join(folder).join(file.replace("$role", role));
            let good = fs::read(&path).unwrap();
            cluster.shell(&format!("cd {folder}; role={role}; ({spoil}) <{file} >spoilt; mv spoilt {file}"));
            for expected in [cause, path.to_str().unwrap()] {
                match role {
                    "peer" => refuse(&mut cluster.command_for("serve", 0), expected),
                    _ => refuse(&mut cluster.command(["status", "-e", cluster.address(0)]), expected),
                }
            }
            fs::write(path, good).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_missed_a_revocation_passes_that_key_nothing_that_was_written_later() {
    let mut cluster = Cluster::start_secure(5).await;
    let (client, thief) = (cluster.client_of(1), cluster.client_of(4));
    client.append(Append::new().put("key", "before")).await.unwrap();
    cluster.until_applied().await;
    cluster.kill(&[0]);
    cluster.pause(4);
    let mut revoke = cluster.command(["certificate", "revoke", "r4/tls/peer.pem", "-e", cluster.address(1)]);
    succeed(revoke.current_dir(cluster.dir()));
    let is_unlinked = async |cluster: &Cluster, index| {
        let status = cluster.status(index).await?;
        (!status.replicas.get(4)?.connected).then_some(())
    };
    cluster.resume(4);
    for index in 1..4 {
        cluster.until_logged(index, "is revoked").await;
    }
    let position = client.append(Append::new().put("key", "the secret")).await.unwrap();
    for lost in [&[][..], &["store"], &["store", "wal"]] {
        if !lost.is_empty() {
            cluster.kill(&[0]);
            lost.iter().for_each(|part| fs::remove_dir_all(cluster.data(0).join(part)).unwrap());
        }
        cluster.spawn(0);
        eventually("it has caught up", async || cluster.status(0).await.filter(|it| it.position >= position))
            .await;
        eventually("it refuses the key", async || is_unlinked(&cluster, 0).await).await;
        assert_eq!(thief.get("key", Stale).await.unwrap().entry.unwrap().value, "before");
        cluster.shell("if grep -rq 'the secret' r4/data; then exit 1; fi");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_restarts_beside_one_honest_peer_sends_a_revoked_key_nothing() {
    let mut cluster = Cluster::start_secure(5).await;
    cluster.until_applied().await;
    cluster.kill(&[0, 4]);
    let mut revoke = cluster.command(["certificate", "revoke", "r4/tls/peer.pem", "-e", cluster.address(1)]);
    succeed(revoke.current_dir(cluster.dir()));
    cluster.kill(&[2, 3]);
    [0, 4].into_iter().for_each(|index| cluster.spawn(index));
    let client = cluster.client_of(0);
    // A replica that does not vote writes batches to its WAL only once it has a mebibyte of them.
    for _ in 0..16 {
        let append = client.append(Append::new().put("key", "the secret".repeat(10_000)));
        assert!(!matches!(tokio::time::timeout(Duration::from_millis(500), append).await, Ok(Ok(_))));
    }
    cluster.spawn(2);
    cluster.client_of(0).append(Append::new().put("key", "the secret")).await.unwrap();
    cluster.shell("if grep -rq 'the secret' r4/data; then exit 1; fi");
}

/// Such a list is what the raise to cluster version 4 finds, and what a restore brings.
#[tokio::test(flavor = "multi_thread")]
async fn the_members_follow_a_list_of_revoked_keys_that_the_command_has_not_written() {
    let cluster = Cluster::start_secure(3).await;
    let version = async || {
        let members: serde_json::Value =
            serde_json::from_str(&cluster.shell("quorumline member list --json")).unwrap();
        members["version"].to_string().trim_matches('"').parse::<u64>().unwrap_or(0)
    };
    for list in ["7".repeat(64), String::new()] {
        let before = version().await;
        cluster.client().append(Append::new().put(".rights/revoked/certificates", list)).await.unwrap();
        eventually("the members have changed", async || (version().await > before).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_a_peers_key_names_the_members_that_could_still_form_a_majority_with_it() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.until_applied().await;
    cluster.kill(&[2]);
    let revoke = |key: &str| {
        cluster.shell(&format!("quorumline certificate revoke {key} -e {} 2>&1", cluster.address(0)))
    };
    assert!(revoke(&"7".repeat(64)).contains("have yet to hear of the revocation: r2."));
    assert!(!revoke("r2/tls/peer.pem").contains("Warning"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_of_the_rights_undoes_no_revocation() {
    let cluster = Cluster::start_secure(1).await;
    let root = cluster.client();
    let to = root.append(Append::new().put(".rights/web", "write web/")).await.unwrap();
    root.append(Append::new().put(".rights/other", "read")).await.unwrap();
    cluster
        .shell("quorumline certify web --cluster . --out web; quorumline certificate revoke web/service.pem");
    assert!(
        cluster
            .shell(&format!("quorumline rollback --prefix .rights/ --to {to}"))
            .starts_with("changed 1 key")
    );
    until_refused(&client_with(&cluster, "web", cluster.address(0)), "revoked").await;
    assert!(
        cluster
            .shell(&format!("quorumline rollback .rights/revoked/certificates --to {to}"))
            .starts_with("changed 1 key")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_starts_wherever_recertify_is_cut_short() {
    let cluster = Cluster::found(1, &["init"]);
    let recertify = "quorumline recertify --config r0/config.toml --cluster .";
    let old_key =
        cluster.shell("ln r0/tls/server.key opened.key; cp r0/tls/server.pem old.pem; cat opened.key");
    cluster.shell(recertify);
    assert!(cluster.shell("cat opened.key") == old_key, "the key was written over in place");
    // One is killed after it has replaced the key, and the next fails before it does.
    cluster.shell("cd r0/tls; mv server.pem server.pem.new; cp ../../old.pem server.pem");
    let mut cluster = cluster.started().await;
    cluster.stop(0).await;
    cluster.shell(&format!("mkdir r0/tls/server.key.new; ! {recertify}"));
    cluster.spawn(0);
    cluster.until_ready(0).await;
}
