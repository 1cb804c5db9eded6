//! What commands and replicas do with credentials that fall short.

use std::fs;

use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use crate::harness::{Cluster, refuse};

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_command_that_is_denied_exits_with_7() {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify web --cluster . --out web");
    for line in ["backup file", "backup -", "member list", "member remove r0", "raise-version 3", "followers"]
    {
        let mut command = cluster.command(line.split(' ').chain(["--credentials", "web"]));
        let output = command.current_dir(cluster.dir()).output().unwrap();
        assert_eq!(output.status.code(), Some(7), "{line}: {output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_whose_certificate_has_expired_still_takes_up_other_authorities() {
    let (mut cluster, other) = (Cluster::found(1, &["init"]), Cluster::found(1, &["init"]));
    let (mut expired, key) = (CertificateParams::new(["a".into()]).unwrap(), KeyPair::generate().unwrap());
    expired.not_after = date_time_ymd(2001, 1, 1);
    fs::write(cluster.folder(0).join("tls/server.pem"), expired.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(cluster.folder(0).join("tls/server.key"), key.serialize_pem()).unwrap();
    cluster.spawn(0);
    cluster.until_logged(0, "clients will refuse this port").await;
    cluster.shell(&format!("cat {}/root/authority.pem >>r0/tls/authority.pem", other.dir().display()));
    cluster.until_logged(0, "reloaded the client port's certificates").await;
}

#[test]
fn a_signature_that_cannot_be_checked_is_refused_with_the_kinds_that_can() {
    let cluster = Cluster::found(1, &["init"]);
    cluster.shell(
        "openssl x509 -x509toreq -in r0/tls/peer.pem -key r0/tls/peer.key -copy_extensions copy -out request
         openssl x509 -req -in request -copy_extensions copy -sha512 -CA authority/authority.pem -CAkey authority/authority.key >r0/tls/peer.pem",
    );
    refuse(&mut cluster.command_for("serve", 0), "ECDSA with SHA-256 or SHA-384");
}
