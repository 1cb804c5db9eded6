//! What editors and the tools that renew certificates do to a running replica.

use std::fs;

use nix::sys::signal::Signal;
use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use crate::harness::{Cluster, succeed};

fn append_on_a_new_connection(cluster: &Cluster) {
    succeed(&mut cluster.command(["append", "value"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_outlives_a_hang_up_and_says_so() {
    let cluster = Cluster::start(1).await;
    cluster.signal(0, Signal::SIGHUP);
    cluster.until_logged(0, "ignoring SIGHUP").await;
    append_on_a_new_connection(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_has_expired_or_cannot_be_read_is_logged_and_replaces_none() {
    let cluster = Cluster::start_secure(1).await;
    let (tls, key) = (cluster.folder(0).join("tls"), KeyPair::generate().unwrap());
    let mut expired = CertificateParams::new(["localhost".into()]).unwrap();
    expired.not_after = date_time_ymd(2000, 1, 1);
    fs::write(tls.join("server.pem"), expired.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(tls.join("server.key"), key.serialize_pem()).unwrap();
    cluster.until_logged(0, "server.pem is not valid at this time").await;
    append_on_a_new_connection(&cluster);

    fs::remove_file(tls.join("server.key")).unwrap();
    cluster.until_logged(0, "server.key as PEM text").await;
    append_on_a_new_connection(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_and_keys_may_begin_with_a_byte_order_mark() {
    let cluster = Cluster::found(1, &["init"]);
    for folder in [cluster.folder(0).join("tls"), cluster.dir().join("root")] {
        for file in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
            fs::write(&file, format!("\u{feff}{}", fs::read_to_string(&file).unwrap())).unwrap();
        }
    }
    append_on_a_new_connection(&cluster.started().await);
}
