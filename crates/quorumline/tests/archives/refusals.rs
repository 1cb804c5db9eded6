//! Bad input gets a clear error, and changes nothing.

use std::fs;
use std::path::Path;

use quorumline_client::Append;

use crate::archive::Archive;
use crate::harness::{Cluster, quorumline, refuse, succeed};

/// A cluster whose archive has at least two log pieces.
async fn archived() -> (Cluster, Archive) {
    let cluster = Cluster::start(1).await;
    let archive = Archive::in_folder(&cluster);
    let backup = archive.follow(&cluster, &[]);
    for _ in 0..3 {
        cluster.client().append(Append::new().put("key", "value")).await.unwrap();
        backup.until_complete(&cluster).await;
    }
    (cluster, archive)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_damaged_renamed_or_forged_piece_is_named_and_founds_nothing() {
    let ((cluster, archive), (_other_cluster, other)) = tokio::join!(archived(), archived());
    let out = cluster.dir().join("new");
    let check = |file: &Path, words: &str| {
        for mut command in [archive.restore_command(&out, &[]), archive.command(&["backups"])] {
            refuse(&mut command, words);
            refuse(&mut command, file.file_name().unwrap().to_str().unwrap());
        }
        assert_eq!(fs::read_dir(&out).map_or(0, Iterator::count), 0);
    };
    for kind in ["snapshots", "log", "restrictions"] {
        let file = archive.files(kind).pop().unwrap();
        let sound = fs::read(&file).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() - 100] ^= 1;
        let foreign = fs::read(other.files(kind).pop().unwrap()).unwrap();
        for bytes in [&flipped[..], &sound[..sound.len() - 1], b"", &foreign] {
            fs::write(&file, bytes).unwrap();
            check(&file, "damaged");
        }
        fs::write(&file, sound).unwrap();
    }
    let mut log = archive.files("log");
    let (last, missing, aside) = (log.pop().unwrap(), log.pop().unwrap(), cluster.dir().join("aside"));
    fs::rename(&missing, &aside).unwrap();
    check(&last, "is missing");
    fs::rename(&aside, &missing).unwrap();

    let stolen = cluster.folder(0).join("tls/peer.pem");
    refuse(archive.restore_command(&out, &["--revoked"]).arg(stolen), "--revoked names its signer");

    // Anyone can encrypt to the public key, and sign with an authority of their own.
    let forged = Archive { authority: archive.authority.clone(), ..other };
    refuse(&mut forged.restore_command(&out, &[]), "It is forged, or from another cluster");
    succeed(&mut forged.restore_command(&out, &["--signed-by-anyone"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_key_cluster_or_destination_is_refused() {
    let ((cluster, archive), other) = tokio::join!(archived(), Cluster::start_secure(1));
    let (out, key) = (cluster.dir().join("new"), cluster.dir().join("other.key"));
    fs::write(&key, succeed(&mut quorumline(["backup-key"]))).unwrap();
    refuse(archive.restore_command(&out, &["--key"]).arg(&key), "another key");
    refuse(archive.command(&["backups"]).arg("--key").arg(&key), "another key");
    refuse(&mut quorumline(["backups", &archive.location]), "--signed-by");
    refuse(
        cluster.command(["backup", "--follow", &archive.location, "--public-key"]).arg(&key),
        "a secret key",
    );

    let before = archive.files("restrictions");
    refuse(&mut archive.follow_command(&other), "not that of this cluster");
    assert_eq!(archive.files("restrictions"), before);
    other.shell("quorumline certify web --cluster . --out web; quorumline rights set web --all read");
    let own = Archive::in_folder(&other);
    refuse(own.follow_command(&other).arg("--credentials").arg(other.dir().join("web")), "may not back up");

    // No piece can be written below a file.
    fs::write(format!("{}/restrictions", own.location), "").unwrap();
    refuse(&mut own.follow_command(&other), &own.location);
    let at = |location: &str| {
        let mut archive = Archive::in_folder(&other);
        archive.location = location.into();
        archive.follow_command(&other)
    };
    refuse(&mut at("gs://bucket"), "a folder or s3://");
    refuse(&mut at(key.to_str().unwrap()), "cannot make the folder");
    // The address is this test's own, in case the refusal ever stops working.
    let nowhere = format!("http://{}", crate::harness::fresh_address());
    let mut keyless = at("s3://bucket");
    refuse(
        keyless.env("AWS_ENDPOINT_URL", &nowhere).env("AWS_METADATA_ENDPOINT", &nowhere),
        "AWS_ACCESS_KEY_ID",
    );
}
