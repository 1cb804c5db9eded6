//! Other authorities than a cluster's first, as `docs/security.md` describes them. OpenSSL stands for the organisation.

use quorumline_client::Append;
use quorumline_client::Consistency::Linearizable;

use crate::certificates::{client_with, until_refused};
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, quorumline, refuse};

/// Makes `org/root.pem`, and under it an authority in `org/ca` whose name is in the style of Active Directory.
fn organisation(new_key: &str) -> String {
    format!(
        "mkdir -p org/ca
         openssl req -x509 -newkey rsa:2048 -nodes -keyout org/root.key -subj /CN=Root -out org/root.pem
         {new_key} >org/ca/authority.key
         openssl req -x509 -key org/ca/authority.key -subj /DC=example/DC=corp/CN=Issuing -days 20 -text \
             -CA org/root.pem -CAkey org/root.key | cat - org/root.pem >org/ca/authority.pem
        "
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_founded_with_an_organisations_authority_of_any_kind() {
    let as_secret = "cd org/ca; openssl x509 -in authority.pem >tls.crt; mv authority.key tls.key; cp ../root.pem ca.crt; rm *.pem";
    for (new_key, then) in [
        ("openssl genrsa -traditional 2048", as_secret),
        ("openssl ecparam -name secp384r1 -genkey", ""),
        ("openssl genpkey -algorithm ed25519", ""),
    ] {
        let desk = Cluster::found(1, &["init"]);
        desk.shell(&(organisation(new_key) + then));
        let org = desk.dir().join("org");
        let cluster =
            Cluster::found(3, &["init", "--authority", org.join("ca").to_str().unwrap()]).started().await;
        cluster.shell(&format!(
            "quorumline certify web --cluster . --out web; quorumline rights set web --write web/
             curl -sSf --noproxy '*' --cacert {}/root.pem --cert web/service.pem --key web/service.key -X PUT -d 1 https://{}/v1/keys/web/a",
            org.display(),
            cluster.address(0)
        ));
        let shown = cluster.status(0).await.unwrap().certificates;
        let end = |role| shown.iter().find(|it| it.role == role).unwrap().not_after;
        assert_eq!(end("server"), end("server authority"), "nothing outlasts the authority's 20 days");
    }
}

#[test]
fn a_certificate_that_may_not_sign_founds_nothing() {
    let desk = Cluster::found(1, &["init"]);
    desk.shell("mkdir leaf; cp root/service.pem leaf/authority.pem; cp root/service.key leaf/authority.key");
    let mut init = quorumline(["init", "--out", "new", "--member", "a=a:1,a:2", "--authority", "leaf"]);
    refuse(init.current_dir(desk.dir()), "may not sign others");
    desk.shell("cat root/service.key >>leaf/authority.pem");
    refuse(&mut init, "have a private key among them");
    assert!(!desk.dir().join("new").exists());
}

/// The organisation never gives out its key. The files are those of Kubernetes secrets, with RSA keys in PKCS #1 for the services.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_runs_on_certificates_that_the_organisation_has_signed() {
    let cluster = Cluster::found(3, &["init"]);
    let host = cluster.address(0).split_once(':').unwrap().0;
    cluster.shell(&format!(
        "{}
         name=$(sed -n 's/^name = \"\\(.*\\)\"/\\1/p' authority/cluster.toml)
         secret() {{
             mkdir -p $2; cp org/root.pem $2/ca.crt; mv $1.key $2/tls.key
             openssl x509 -req -in $1.csr -copy_extensions copy -CA org/ca/authority.pem -CAkey org/ca/authority.key >$2/tls.crt
             openssl x509 -in org/ca/authority.pem >>$2/tls.crt
         }}
         for id in 1 2 3; do
             tls=r$((id - 1))/tls; rm $tls/*
             quorumline certificate request --member $id --cluster-name $name --out new; secret new/peer $tls/peer
             quorumline certificate request --host {host} --out new; secret new/server $tls/server
         done
         rm root/*; openssl genrsa -traditional 4096 >new/root.key
         openssl req -new -key new/root.key -subj /CN=ops -addext subjectAltName=URI:quorumline://$name/service/root >new/root.csr
         secret new/root root",
        organisation("openssl genrsa 4096")
    ));
    let mut cluster = cluster.started().await;
    // After a restart it is believed only by a membership check, whose answers carry these chains.
    cluster.kill(&[0]);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    cluster.shell("quorumline append value");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signing_request_gets_the_name_that_the_signer_gives() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell(
        "mkdir web; cp root/authority.pem web
         openssl req -newkey rsa:2048 -nodes -keyout web/service.key -subj /CN=root -addext basicConstraints=CA:TRUE -out web.csr
         quorumline certificate sign web.csr --service web --cluster . >web/service.pem
         quorumline rights set web --write web/; quorumline append --key web/a 1 --credentials web",
    );
    let in_folder = |arguments: &[&str]| {
        let mut command = cluster.command(arguments.iter().copied());
        command.current_dir(cluster.dir());
        command
    };
    refuse(&mut in_folder(&["append", "--key", "other", "1", "--credentials", "web"]), "web lacks");
    refuse(
        &mut in_folder(&[
            "certificate",
            "request",
            "--service",
            "web",
            "--cluster-name",
            "a",
            "--out",
            "web",
        ]),
        "may be in use",
    );
}

/// A folder with the intermediates `ca` and `next` of one root. The second lists the root first, and the first intermediate too, as an organisation's bundle may.
fn two_intermediates(desk: &Cluster) -> String {
    desk.shell(&format!(
        "{} mkdir org/next; cat org/root.pem org/ca/authority.pem >org/next/authority.pem
         openssl req -x509 -newkey rsa:2048 -nodes -keyout org/next/authority.key -subj /CN=Next \
             -CA org/root.pem -CAkey org/root.key >>org/next/authority.pem",
        organisation("openssl genrsa 2048")
    ));
    desk.dir().join("org").display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_to_another_intermediate_of_one_root_withdraws_the_old_certificates() {
    let desk = Cluster::found(1, &["init"]);
    let org = two_intermediates(&desk);
    let cluster = Cluster::found(1, &["init", "--authority", &format!("{org}/ca")]).started().await;
    cluster.shell(&format!(
        "quorumline new-authority --cluster . --out next --authority {org}/next
         cp -r root old; cp next/authority/authority.pem old; openssl x509 -in {org}/ca/authority.pem >>old/service.pem"
    ));
    let old = client_with(&cluster, "old", cluster.address(0));
    old.append(Append::new().value("before")).await.unwrap();

    cluster.shell(
        "cp next/authority/new.pem next/authority/authority.pem
         quorumline recertify --config r0/config.toml --cluster next; quorumline certify root --cluster next --out root",
    );
    client_with(&cluster, "root", cluster.address(0)).append(Append::new().value("after")).await.unwrap();
    let mut append = cluster.command(["append", "stolen", "--credentials", "old", "--timeout", "3s"]);
    refuse(append.current_dir(cluster.dir()), "no replica could be reached");
    until_refused(&old, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_root_stays_trusted_during_a_move_to_an_intermediate_that_came_without_it() {
    let desk = Cluster::found(1, &["init"]);
    desk.shell(&format!(
        "{} cd org; cp root.pem authority.pem; cp root.key authority.key
         openssl x509 -in ca/authority.pem >alone; mv alone ca/authority.pem",
        organisation("openssl genrsa 2048")
    ));
    let org = desk.dir().join("org").display().to_string();
    let cluster = Cluster::found(1, &["init", "--authority", &org]).started().await;
    cluster.shell(&format!(
        "quorumline new-authority --cluster . --out next --authority {org}/ca
         cp next/authority/authority.pem root; quorumline append meanwhile"
    ));
}

/// Release 0.1.0 wrote no `cluster.toml`, and dates from 1975 to 4096.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_endless_certificates_moves_to_short_ones_while_it_runs() {
    let cluster = Cluster::found(3, &["init"]);
    cluster.shell(
        "rm authority/cluster.toml
         for file in r?/tls/{peer,server}.pem root/service.pem; do
             openssl x509 -x509toreq -in $file -key ${file%.pem}.key -copy_extensions copy >request
             openssl x509 -req -in request -copy_extensions copy -CA authority/authority.pem -CAkey authority/authority.key -days 750000 >$file
         done; cp -r root old",
    );
    let cluster = cluster.started().await;
    let (client, old) = (cluster.client(), client_with(&cluster, "old", cluster.address(0)));
    old.append(Append::new().value("endless")).await.unwrap();
    assert!(cluster.shell("quorumline status").contains("valid until"));

    let mut reloads = 0;
    let mut step = async |script| {
        cluster.shell(script);
        reloads += 1;
        for index in 0..3 {
            let has_reloaded =
                |role| cluster.log(index).matches(&format!("reloaded the {role}")).count() >= reloads;
            eventually("it has the files", async || {
                (has_reloaded("peer") && has_reloaded("client port")).then_some(())
            })
            .await;
        }
        client.append(Append::new().value("meanwhile")).await.unwrap();
    };
    step(
        "quorumline new-authority --cluster . --out next --lifetime 90d
         for to in r?/tls root; do cp next/authority/authority.pem $to; done",
    )
    .await;
    step("for r in r?; do quorumline recertify --config $r/config.toml --cluster next; done; quorumline certify root --cluster next --out root").await;
    step("for to in r?/tls root next/{root,authority}; do cp next/authority/new.pem $to/authority.pem; done")
        .await;

    until_refused(&old, "").await;
    for it in cluster.status(0).await.unwrap().certificates.iter().filter(|it| !it.role.contains("authority"))
    {
        assert_eq!(it.not_after - it.not_before, 91 * 86_400, "{it:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_keeps_the_authority_admits_the_old_services_and_followers_but_no_old_member() {
    let mut old = Cluster::start_secure(3).await;
    old.shell(
        "quorumline certify web --cluster . --out web; quorumline certify web --cluster . --out stolen
         quorumline rights set web --write web/; quorumline rights set edge --read .rights/ --read web/
         quorumline certificate revoke stolen/service.pem; quorumline append --key web/a old; quorumline backup backup",
    );
    let [dir, file] = [old.dir(), &old.dir().join("backup")].map(|path| path.to_str().unwrap().to_owned());
    let mut new = Cluster::found(3, &["restore", &file, "--keep-authority", &dir]).started().await;

    let web = client_with(&old, "web", new.address(0));
    web.append(Append::new().put("web/a", "new")).await.unwrap();
    assert_ne!(web.session().cluster, {
        let client = old.client();
        client.ready().await.unwrap();
        client.session().cluster
    });
    until_refused(&client_with(&old, "stolen", new.address(0)), "revoked").await;
    let follower = Follower::start(&old, "edge", &new.addresses(), &["web/"]);
    new.shell("quorumline certify web --cluster . --out web");
    for client in [follower.client_as("web"), client_with(&new, "web", &follower.address)] {
        assert_eq!(client.get("web/a", Linearizable).await.unwrap().entry.unwrap().value, "new");
    }
    drop(follower);
    refuse(old.command_for("recertify", 0).arg("--cluster").arg(new.dir()), "but the authority is that of");

    // An old member takes the address of the new one with its ID, and dials the other new ones.
    new.stop(2).await;
    old.stop(2).await;
    old.configure(2, "listen", "peer", new.address(2));
    (0..2).for_each(|index| old.configure(2, "routes", &format!("r{index}"), new.address(index)));
    old.spawn(2);
    new.until_logged(0, "it is not the expected member").await;
    old.until_logged(2, "it is not the expected member").await;
    assert!(!new.status(0).await.unwrap().replicas[2].connected);

    // A second disaster, and a restore that does not ask for the authority.
    new.shell("quorumline backup backup");
    let [dir, file] = [new.dir(), &new.dir().join("backup")].map(|path| path.to_str().unwrap().to_owned());
    let third = Cluster::found(1, &["restore", &file, "--keep-authority", &dir]).started().await;
    client_with(&old, "web", third.address(0)).append(Append::new().put("web/a", "third")).await.unwrap();
    let staging =
        Cluster::found(1, &["restore", &file, "--authority", &format!("{dir}/authority")]).started().await;
    until_refused(&client_with(&old, "web", staging.address(0)), "names another cluster").await;
}

/// OpenSSL stands for the clients that are not ours. Like curl and Go, it takes an intermediate as the end of a chain here.
#[tokio::test]
async fn other_clients_trust_no_server_of_an_earlier_intermediate_of_one_root() {
    let desk = Cluster::found(1, &["init"]);
    let org = two_intermediates(&desk);
    let [old, next] =
        ["ca", "next"].map(|it| Cluster::found(1, &["init", "--authority", &format!("{org}/{it}")]));
    let trusts_old_server = |cluster: &Cluster| {
        let mut verify = std::process::Command::new("openssl");
        verify.args([
            "verify",
            "-partial_chain",
            "-untrusted",
            &format!("{org}/ca/authority.pem"),
            "-CAfile",
        ]);
        verify.arg(cluster.dir().join("root/authority.pem")).arg(old.dir().join("r0/tls/server.pem"));
        verify.output().unwrap().status.success()
    };
    assert!(trusts_old_server(&old) && !trusts_old_server(&desk));
    assert!(!trusts_old_server(&next));

    // Release 0.3.0 wrote the root into both files, and no `chain.pem`.
    next.shell(&format!(
        "cat {org}/root.pem | tee -a root/authority.pem >>authority/authority.pem; rm authority/chain.pem"
    ));
    assert!(trusts_old_server(&next));
    next.shell("quorumline certify root --cluster . --out root");
    assert!(!trusts_old_server(&next));
}

#[tokio::test(flavor = "multi_thread")]
async fn curl_trusts_a_server_by_the_issued_file_until_a_move_has_withdrawn_its_intermediate() {
    let desk = Cluster::found(1, &["init"]);
    let org = two_intermediates(&desk);
    let cluster = Cluster::found(1, &["init", "--authority", &format!("{org}/ca")]).started().await;
    cluster.shell(&format!("quorumline new-authority --cluster . --out next --authority {org}/next"));
    let exit_code = |authority: &str| {
        let curl =
            format!("curl -sf --noproxy '*' --cacert {authority} https://{}/readyz", cluster.address(0));
        cluster.shell(&format!("{curl} >/dev/null && echo 0 || echo $?")).trim().to_owned()
    };
    let files = [
        "root/authority.pem",
        "next/authority/authority.pem",
        "next/root/authority.pem",
        "next/authority/new.pem",
    ];
    const UNTRUSTED_SERVER: &str = "60";
    assert_eq!(files.map(exit_code), ["0", "0", "0", UNTRUSTED_SERVER]);
}

#[test]
fn a_renewed_server_still_shows_every_intermediate_to_clients_that_trust_only_the_root() {
    let desk = Cluster::found(1, &["init"]);
    desk.shell(&format!(
        "{} mkdir org/low
         openssl req -x509 -newkey rsa:2048 -nodes -keyout org/low/authority.key -subj /CN=Low \
             -CA org/ca/authority.pem -CAkey org/ca/authority.key | cat - org/ca/authority.pem >org/low/authority.pem",
        organisation("openssl genrsa 2048")
    ));
    let org = desk.dir().join("org").display().to_string();
    let cluster = Cluster::found(1, &["init", "--authority", &format!("{org}/low")]);
    cluster.shell(&format!(
        "quorumline recertify --config r0/config.toml --cluster .
         test $(grep -c 'BEGIN CERTIFICATE' r0/tls/authority.pem) = 1
         openssl verify -CAfile {org}/root.pem -untrusted r0/tls/server.pem r0/tls/server.pem"
    ));
}
