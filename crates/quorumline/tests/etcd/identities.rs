//! The certificates of an organisation's own authorities, as `docs/security.md` describes them.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quorumline_client::Consistency::Stale;
use quorumline_client::{Append, Config, Credentials, Error, Event as Update, Start};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, IsCa, KeyPair, SanType,
};
use rustls::pki_types::ServerName;

use super::harness::{refuse, succeed};
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

struct Organisation<'a> {
    cluster: &'a Cluster,
    name: &'static str,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl<'a> Organisation<'a> {
    /// All have the same subject, so that only their keys tell them apart.
    fn trusted(cluster: &'a Cluster, name: &'static str) -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let file = cluster.dir().join(format!("{name}.pem"));
        fs::write(&file, issuer.pem()).unwrap();
        succeed(cluster.command(["identity", "trust", name]).arg(file));
        Self { cluster, name, issuer }
    }

    fn map(&self, identity: &str, service: &str) {
        succeed(&mut self.cluster.command([
            "identity",
            "map",
            identity,
            "--authority",
            self.name,
            "--service",
            service,
        ]));
    }

    /// Writes credentials with these identities to the folder. They last an hour, of which `left` is still to come.
    fn issue_for(&self, folder: &str, identities: &[&str], left: Duration) {
        let (mut params, end) = (CertificateParams::default(), SystemTime::now() + left);
        (params.not_before, params.not_after, params.distinguished_name) =
            ((end - HOUR).into(), end.into(), DistinguishedName::new());
        params.distinguished_name.push(DnType::OrganizationName, "Halcyon");
        for identity in identities {
            match identity.split_once(':').unwrap() {
                ("cn", name) => params.distinguished_name.push(DnType::CommonName, name),
                ("dns", name) => params.subject_alt_names.push(SanType::DnsName(name.try_into().unwrap())),
                _ => params.subject_alt_names.push(SanType::URI((*identity).try_into().unwrap())),
            }
        }
        let (key, folder) = (KeyPair::generate().unwrap(), self.cluster.dir().join(folder));
        fs::create_dir_all(&folder).unwrap();
        fs::copy(self.cluster.dir().join("root/authority.pem"), folder.join("authority.pem")).unwrap();
        fs::write(folder.join("service.key"), key.serialize_pem()).unwrap();
        fs::write(folder.join("service.pem"), params.signed_by(&key, &self.issuer).unwrap().pem()).unwrap();
    }

    fn issue(&self, folder: &str, identities: &[&str]) {
        self.issue_for(folder, identities, HOUR / 2);
    }

    /// The service that the replica takes such a certificate for, or else the start of its reason.
    fn who_is(&self, identities: &[&str]) -> String {
        self.issue("asker", identities);
        let mut curl = std::process::Command::new("curl");
        curl.args([
            "--silent",
            "--noproxy",
            "*",
            "--cacert",
            "authority.pem",
            "--cert",
            "service.pem",
            "--key",
            "service.key",
        ]);
        curl.arg(format!("https://{}/v1/keys/secret", self.cluster.address(0)))
            .current_dir(self.cluster.dir().join("asker"));
        let answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let known = ["no rule maps", "several identity rules", "without naming it", "revoked", "treasure"];
        match answer.split_once(" may not read") {
            Some((before, _)) => before.rsplit([' ', '"']).next().unwrap().into(),
            None => known.into_iter().find(|it| answer.contains(it)).map_or(answer, Into::into),
        }
    }
}

fn client_as(cluster: &Cluster, folder: &str) -> Client {
    let credentials = Some(Credentials::load(cluster.dir().join(folder)).unwrap());
    Client::new(Config { credentials, ..cluster.client_config() }).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_holder_of_an_unknown_authoritys_certificate_is_always_told_why() {
    let cluster = Cluster::start_secure(1).await;
    Organisation::trusted(&cluster, "corp").issue("web", &["cn:web"]);
    for _ in 0..20 {
        let mut get = cluster.command(["get", "key", "--credentials", "web"]);
        refuse(get.current_dir(cluster.dir()), "and then `quorumline identity map`");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn setting_rights_names_the_rules_that_it_drops() {
    let cluster = Cluster::start_secure(1).await;
    let set = |rules: [&str; 2]| {
        let output = cluster.command(["rights", "set", "web"]).args(rules).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(set(["--read=a/", "--write=b/"]), "");
    assert!(set(["--read=a/", "--write=c/"]).starts_with("dropped: write b/. "));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_is_a_service_only_by_exactly_one_rule_of_its_own_authority() {
    let cluster = Cluster::start_secure(1).await;
    cluster.client().append(Append::new().put("secret", "treasure")).await.unwrap();
    let (corp, partner) =
        (Organisation::trusted(&cluster, "corp"), Organisation::trusted(&cluster, "partner"));
    assert_eq!(corp.who_is(&["cn:root"]), "", "an authority without a rule does not even pass the handshake");
    corp.map("spiffe://corp/pop/{name}", "pop-{name}");
    corp.map("dns:{name}.svc.corp", "{name}");
    corp.map("cn:Billing Service", "billing");
    partner.map("cn:reports", "reports");
    let ours = fs::read_to_string(cluster.dir().join("root/service.pem")).unwrap();
    let root = quorumline_transport::Description::of_first(&ours).unwrap().names.remove(0);
    for (by, identities, wanted) in [
        (&corp, &["spiffe://corp/pop/fra"][..], "pop-fra"),
        (&corp, &["dns:WEB.svc.corp", "cn:unknown"], "web"),
        (&corp, &["cn:Billing Service"], "billing"),
        (&partner, &["cn:reports"], "reports"),
        (&corp, &["cn:billing"], "no rule maps"),
        (&corp, &["cn:reports"], "no rule maps"),
        (&partner, &["spiffe://corp/pop/fra"], "no rule maps"),
        (&corp, &["spiffe://corp/pop/fra", "https://other"], "no rule maps"),
        (&corp, &["spiffe://corp/pop/fra", "cn:Billing Service"], "several identity rules"),
        (&corp, &["dns:a.svc.corp", "dns:b.svc.corp"], "several identity rules"),
        (&corp, &["dns:root.svc.corp"], "without naming it"),
        (&corp, &[&root], "no rule maps"),
        (&corp, &[&root, "cn:Billing Service"], "billing"),
    ] {
        assert_eq!(by.who_is(identities), wanted, "{identities:?} from {}", by.name);
    }
    corp.map("cn:operator", "root");
    assert_eq!(corp.who_is(&["cn:operator"]), "treasure");
    succeed(&mut cluster.command(["identity", "revoke", "cn:unknown"]));
    assert_eq!(corp.who_is(&["dns:web.svc.corp", "cn:unknown"]), "revoked");
    assert!(
        succeed(&mut cluster.command(["identity", "list"]))
            .contains("rule\tcorp\tcn:Billing Service\tbilling\n")
    );
    succeed(&mut cluster.command(["identity", "revoke", "cn:unknown", "--undo"]));
    assert_eq!(corp.who_is(&["dns:web.svc.corp", "cn:unknown"]), "web");
    succeed(&mut cluster.command(["identity", "distrust", "partner"]));
    assert_eq!(partner.who_is(&["cn:reports"]), "");
    refuse(
        &mut cluster.command(["identity", "map", "cn:x", "--authority", "typo", "--service", "x"]),
        "no such authority",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn sites_share_one_role_have_their_own_quotas_and_are_revoked_by_identity_behind_followers_too() {
    let cluster = Cluster::start_secure(1).await;
    let (root, corp) = (cluster.client(), Organisation::trusted(&cluster, "corp"));
    corp.map("spiffe://corp/pop/{name}", "pop-{name}");
    corp.map("cn:edge", "edge");
    cluster.shell(
        "quorumline rights set 'pop-*' --write 'acks/{service}/'; quorumline rights add 'pop-*' --read routes/
         quorumline rights set edge --all forward; quorumline rights add edge --read x/; quorumline rights set hub --all forward",
    );
    refuse(&mut cluster.command(["rights", "revoke", "pop-fra"]), "keeps those of the role pop-*");
    root.append(Append::new().put(".quotas/services/pop-fra", "live_bytes 1000")).await.unwrap();
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let mut edge = Follower::start_proxy(&cluster, "edge", &cluster.addresses(), &[]);
    // The proxy too has the organisation's certificate.
    edge.kill();
    corp.issue("edge", &["cn:edge"]);
    edge.spawn();
    Etcd::through(&hub).await;
    Etcd::through(&edge).await;
    for site in ["fra", "gru"] {
        corp.issue(site, &[&format!("spiffe://corp/pop/{site}")]);
    }

    let [fra, gru] =
        ["fra", "gru"].map(|site| [client_as(&cluster, site), hub.client_as(site), edge.client_as(site)]);
    let from = root.append(Append::new().put("routes/a", "old")).await.unwrap();
    let mut subscriptions = Vec::new();
    for (fra, gru) in fra.iter().zip(&gru) {
        let write = |key: &str, bytes| Append::new().put(key, vec![0; bytes]);
        fra.append(write("acks/pop-fra/x", 1)).await.unwrap();
        gru.append(write("acks/pop-gru/x", 2000)).await.unwrap();
        assert!(matches!(fra.append(write("acks/pop-fra/x", 2000)).await, Err(Error::QuotaExceeded(_))));
        assert!(matches!(fra.append(write("acks/pop-gru/x", 1)).await, Err(Error::Denied(_))));
        assert!(matches!(fra.get("acks/pop-gru/x", Stale).await, Err(Error::Denied(_))));
        for client in [fra, gru] {
            let (mut ours, mut watches) =
                (client.subscribe(Start::Position(from), "routes/"), Etcd::of(client).await.watches().await);
            assert!(matches!(ours.next().await, Ok(Update::Entries(_))));
            watches.create(watch("routes/", 0)).await;
            subscriptions.push(watches);
        }
    }

    // One site is revoked, and the other's rule removed, in the very append that they must not see.
    let revoked =
        format!("{} today identity fra", quorumline_transport::identity_fingerprint("spiffe://corp/pop/fra"));
    let change = Append::new().put(quorumline_state::REVOKED_KEY, revoked).put("routes/a", "for gru");
    root.append(change).await.unwrap();
    let sees = async |watches: &mut Watches| {
        next(&mut watches.responses).await.is_ok_and(|it| !it.events.is_empty())
    };
    for pair in subscriptions.chunks_mut(2) {
        assert!(!sees(&mut pair[0]).await && sees(&mut pair[1]).await);
    }
    corp.issue("fra", &["spiffe://corp/pop/fra"]);
    assert_eq!(corp.who_is(&["spiffe://corp/pop/fra"]), "revoked", "a new key does not help");
    let change = Append::new()
        .put(quorumline_state::IDENTITY_RULES_KEY, "edge corp cn:edge")
        .put("routes/a", "for none");
    root.append(change).await.unwrap();
    for pair in subscriptions.chunks_mut(2) {
        assert!(!sees(&mut pair[1]).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_identity_and_the_key_are_revoked_through_a_follower_that_has_not_heard_of_it() {
    let cluster = Cluster::start_secure(1).await;
    let (root, corp) = (cluster.client(), Organisation::trusted(&cluster, "corp"));
    corp.map("cn:{name}", "pop-{name}");
    cluster.shell(
        "quorumline rights set 'pop-*' --write routes/; quorumline rights set edge --all forward
         cat corp.pem >>r0/tls/authority.pem",
    );
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let hosts = Vec::from_iter((100..227).map(|number| format!("dns:host{number}.corp")));
    let with_hosts =
        |name, count| [vec![name], hosts.iter().take(count).map(String::as_str).collect()].concat();
    corp.issue("named", &with_hosts("cn:named", 126));
    corp.issue("keyed", &["cn:keyed"]);
    corp.issue("honest", &with_hosts("cn:honest", 1));
    assert!(corp.who_is(&with_hosts("cn:crowded", 127)).contains("more than 127 identities"));
    let [named, keyed, honest] = ["named", "keyed", "honest"].map(|folder| edge.client_as(folder));
    let write = || Append::new().put("routes/a", "");
    for client in [&named, &keyed] {
        eventually("it may write", async || client.append(write()).await.ok()).await;
    }

    // Without its right to read the rights, the follower is fed nothing more, and still forwards.
    root.append(Append::new().put(".rights/edge", "forward routes/")).await.unwrap();
    cluster.shell("quorumline certificate revoke keyed/service.pem");
    refuse(
        cluster.command(["certificate", "revoke", "corp.pem"]).current_dir(cluster.dir()),
        "new authority",
    );
    cluster.shell("quorumline identity revoke dns:host225.corp; quorumline identity revoke cn:root");
    for thief in [named, keyed] {
        assert!(matches!(thief.append(write()).await, Err(Error::Denied(_))));
        assert!(matches!(thief.leases().await, Err(Error::Denied(_))));
    }
    honest.append(write()).await.unwrap();

    // The replica's own list of authorities has this one too, so these certificates are root's.
    let ours = fs::read_to_string(cluster.dir().join("root/service.pem")).unwrap();
    let uri = quorumline_transport::Description::of_first(&ours).unwrap().names.remove(0);
    root.append(Append::new().put("secret", "treasure")).await.unwrap();
    eventually("it is root", async || (corp.who_is(&[&uri, "cn:root"]) == "treasure").then_some(())).await;
    assert_eq!(corp.who_is(&[&uri, "dns:host225.corp"]), "revoked");
}

/// Begins a handshake with these credentials. The result ends it, and gives the answer to a read.
fn slow_reader(cluster: &Cluster, folder: &str) -> impl FnOnce() -> String + use<> {
    use std::io::{Read, Write};
    let config = tls_config(&Credentials::load(cluster.dir().join(folder)).unwrap()).unwrap();
    let host = ServerName::try_from(cluster.address(0).split_once(':').unwrap().0.to_owned()).unwrap();
    let mut tls = rustls::ClientConnection::new(Arc::new(config), host).unwrap();
    let mut socket = std::net::TcpStream::connect(cluster.address(0)).unwrap();
    tls.write_tls(&mut socket).unwrap();
    tls.read_tls(&mut socket).unwrap();
    tls.process_new_packets().unwrap();
    move || {
        let (mut stream, mut answer) = (rustls::Stream::new(&mut tls, &mut socket), String::new());
        stream
            .write_all(b"GET /v1/keys/secret HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            .unwrap();
        _ = stream.read_to_string(&mut answer);
        answer
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handshake_is_judged_by_the_authorities_that_are_trusted_at_its_end() {
    let cluster = Cluster::start_secure(1).await;
    cluster.client().append(Append::new().put("secret", "treasure")).await.unwrap();
    let (old, corp) = (Organisation::trusted(&cluster, "old"), Organisation::trusted(&cluster, "corp"));
    corp.map("cn:web", "web");
    let ours = fs::read_to_string(cluster.dir().join("root/service.pem")).unwrap();
    let root = quorumline_transport::Description::of_first(&ours).unwrap().names.remove(0);
    cluster.shell("cat old.pem >>r0/tls/authority.pem");
    eventually("it is trusted", async || (old.who_is(&[&root]) == "treasure").then_some(())).await;
    old.issue("old", &[&root]);
    corp.issue("corp", &[&root, "cn:web"]);
    assert!(slow_reader(&cluster, "old")().contains("treasure"));

    let readers = ["old", "corp"].map(|folder| slow_reader(&cluster, folder));
    cluster.shell("quorumline identity distrust corp; cp root/authority.pem r0/tls/authority.pem");
    eventually("it is withdrawn", async || (old.who_is(&[&root]) != "treasure").then_some(())).await;
    let [old, corp] = readers.map(|read| read());
    assert!(old.contains("no longer trusted") && corp.contains("no rule maps"), "{old}\n{corp}");
}

fn tls_config(files: &Credentials) -> anyhow::Result<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(quorumline_pem::certificates(&files.authority)?);
    let chain = quorumline_pem::certificates(&files.certificate)?;
    let key = rustls::sign::CertifiedKey::new(chain, quorumline_pem::key(&files.key)?);
    Ok(rustls::ClientConfig::builder_with_provider(quorumline_transport::crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_cert_resolver(Arc::new(rustls::sign::SingleCertAndKey::from(key))))
}

/// Calls as etcd's Go client does: it reads its files for each new connection, and makes one only when it must.
async fn stock_client(cluster: &Cluster, folder: &str) -> Etcd {
    let (address, folder) = (cluster.address(0).to_owned(), cluster.dir().join(folder));
    let dial = move |_| {
        let (address, files) = (address.clone(), Credentials::load(&folder).unwrap());
        async move {
            let config = tls_config(&files)?;
            let host = ServerName::try_from(address.split_once(':').unwrap().0.to_owned())?;
            let socket = tokio::net::TcpStream::connect(&address).await?;
            let socket = tokio_rustls::TlsConnector::from(Arc::new(config)).connect(host, socket).await?;
            anyhow::Ok(hyper_util::rt::TokioIo::new(socket))
        }
    };
    Etcd(Channel::from_static("http://etcd").connect_with_connector(tower::service_fn(dial)).await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_rotates_without_a_failed_call() {
    // The last tenth of its life begins after a few seconds.
    const LEFT: Duration = Duration::from_secs(300 + 8);
    let cluster = Cluster::start_secure(1).await;
    let corp = Organisation::trusted(&cluster, "corp");
    corp.map("spiffe://corp/{name}", "{name}");
    cluster.shell("quorumline rights set '*' --write k/");
    corp.issue_for("app", &["spiffe://corp/old"], LEFT);
    let (library, stock) = (client_as(&cluster, "app"), stock_client(&cluster, "app").await);
    library.append(Append::new().put("k/library", "")).await.unwrap();
    stock.put("k/stock", "").await;
    // Generated stubs can subscribe too, and are no library for that.
    let subscribe = quorumline_api::SubscribeRequest { prefix: "k/".into(), ..Default::default() };
    quorumline_api::log_client::LogClient::new(stock.0.clone()).subscribe(subscribe).await.unwrap();
    // Only so that the entries show which certificate wrote them, the next has another name.
    corp.issue("app", &["spiffe://corp/new"]);
    eventually("both have moved, long before the old certificate ends", async || {
        library.append(Append::new().put("k/library", "")).await.unwrap();
        // Go's client repeats a call that it has not sent yet when a connection makes way. Tonic leaves that to us.
        let is_unsent = |status: &Status| {
            format!("{status:?}").contains("GoAway") || format!("{status:?}").contains("Canceled")
        };
        assert!(stock.kv().put(put("k/stock", "")).await.err().iter().all(is_unsent));
        let read = quorumline_client::Txn::new()
            .then(quorumline_client::ReadOp::new(quorumline_client::Keys::prefix("k/")));
        let entries =
            library.query(read, None, Linearizable).await.unwrap().txn.unwrap().results.remove(0).entries;
        entries.iter().all(|entry| entry.meta.as_ref().unwrap().author == "new").then_some(())
    })
    .await;
}
