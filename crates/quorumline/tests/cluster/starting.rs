//! Every way to start a replica wrongly gets an error that says what to do, and loses nothing.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_client::{Append, Client, Config, Consistency};

use crate::harness::{Cluster, Load, eventually, quorumline, refuse, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_held_folder_or_port_is_named() {
    let mut cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
    refuse(&mut cluster.command_for("serve", 0), "another process is using");
    cluster.stop(0).await;

    let squatter = TcpListener::bind(cluster.address(0)).unwrap();
    refuse(&mut cluster.command_for("serve", 0), "cannot open the client port");
    drop(squatter);
    let squatter = UdpSocket::bind(cluster.address(0)).unwrap();
    refuse(&mut cluster.command_for("serve", 0), "cannot open the peer port");
    drop(squatter);

    cluster.spawn(0);
    assert!(cluster.client().get("key", Consistency::Linearizable).await.unwrap().entry.is_some());
}

#[test]
fn wrong_files_are_refused() {
    let (cluster, other) = (Cluster::found(3, &["init"]), Cluster::found(3, &["init"]));
    refuse(&mut quorumline(["serve", "--config", "/nowhere.toml"]), "cannot read /nowhere.toml");
    refuse(quorumline(["init", "--member", "a=a:1,a:2", "--out"]).arg(cluster.dir()), "is not empty");
    refuse(&mut cluster.command_for("rejoin", 0), "already holds a replica's data");

    cluster.configure(0, "consensus", "timeout_ms", 1);
    refuse(&mut cluster.command_for("serve", 0), "unknown field `timeout_ms`");

    fs::remove_dir_all(cluster.data(1)).unwrap();
    refuse(&mut cluster.command_for("serve", 1), "quorumline rejoin --config");
    fs::rename(other.data(1), cluster.data(1)).unwrap();
    refuse(&mut cluster.command_for("serve", 1), "belongs to member 2 of cluster");

    let line = "quorumline-data 2";
    let identity = format!("{line} {:08x}\n", crc32c::crc32c(line.as_bytes()));
    fs::write(cluster.data(2).join("identity"), identity).unwrap();
    refuse(&mut cluster.command_for("serve", 2), "has format version 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_of_another_cluster_is_refused() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[2]);
    // It has the dead member's name, ID and peer address, and dials the other two.
    let mut other = Cluster::found(3, &["init", "--open"]);
    other.configure(2, "listen", "peer", cluster.address(2));
    (0..2).for_each(|peer| other.configure(2, "routes", &format!("r{peer}"), cluster.address(peer)));
    other.spawn(2);
    other.until_logged(2, "started").await;

    let load = Load::start(&cluster);
    load.advance(500).await;
    let acknowledged = load.finish().await;
    // It would make the majority that the survivor lacks.
    cluster.kill(&[1]);
    let patience = Some(Duration::from_secs(2));
    let hasty = Client::new(Config { patience, ..cluster.client_config() }).unwrap();
    assert!(hasty.get("key", Consistency::Linearizable).await.is_err());

    let stranger = other.status(2).await.unwrap();
    assert_eq!(
        (stranger.position, stranger.replicas.iter().filter(|replica| replica.connected).count()),
        (0, 1)
    );
    cluster.spawn(1);
    acknowledged.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_certificates_are_taken_up_without_a_restart() {
    let mut cluster = Cluster::start_secure(3).await;
    let load = Load::start(&cluster);
    succeed(cluster.command_for("recertify", 0).arg("--cluster").arg(cluster.dir()));
    cluster.until_logged(0, "reloaded the peer certificates").await;
    cluster.until_logged(0, "reloaded the client port's certificates").await;
    // The only majority now needs a new connection to it.
    cluster.kill(&[1, 2]);
    cluster.spawn(1);
    load.advance(100).await;
    load.finish().await.verify(&cluster).await;
}

#[test]
fn dev_keeps_its_data_from_one_run_to_the_next() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    // Below the ports that the system hands out, and unlikely to be another run's.
    let port = (10_000 + std::process::id() % 3_000 * 3).to_string();
    let endpoint = format!("127.0.0.1:{port}");
    let dev = |replicas| {
        let mut command = quorumline(["dev", "--replicas", replicas, "--port", &port, "--dir"]);
        command.arg(dir.path());
        command
    };
    for expected_position in ["1", "2"] {
        let mut process = dev("3").stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap);
        let greeting = lines.next().unwrap();
        let appended =
            quorumline(["append", "-e", &endpoint, "--key", "greeting", "hello"]).output().unwrap();
        kill(Pid::from_raw(process.id() as i32), Signal::SIGINT).unwrap();
        assert!(process.wait().unwrap().success() && greeting.contains("is serving"), "{greeting}");
        assert_eq!(String::from_utf8_lossy(&appended.stdout).trim(), expected_position);
        assert!(TcpListener::bind(&endpoint).is_ok(), "a replica outlived `dev`");
    }
    refuse(&mut dev("5"), "holds a cluster of 3");
    succeed(
        quorumline(["certify", "billing", "--out"])
            .arg(dir.path().join("billing"))
            .arg("--cluster")
            .arg(dir.path()),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_the_replica_may_not_write_is_named_and_not_called_a_failed_disk() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    for name in ["store/manifest", "wal/wal-00000000000000000000"] {
        let cluster = Cluster::found(1, &["init", "--open"]);
        let (path, mut serve) = (cluster.data(0).join(name), cluster.command_for("serve", 0));
        fs::set_permissions(&path, fs::Permissions::from_mode(0o400)).unwrap();
        // Root may write any file, unless it gives up that capability.
        if path.metadata().unwrap().uid() == 0 {
            let mut limited = std::process::Command::new("setpriv");
            limited.args(["--bounding-set=-dac_override", "--inh-caps=-dac_override"]);
            limited.arg(serve.get_program()).args(serve.get_args());
            limited.envs(serve.get_envs().filter_map(|(name, value)| Some((name, value?))));
            serve = limited;
        }
        refuse(&mut serve, &format!("error: cannot use {}: Permission denied", path.display()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_with_a_wide_area_goes_on_appending_while_a_replica_is_paused() {
    struct Dev(std::process::Child);

    impl Drop for Dev {
        fn drop(&mut self) {
            let _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGINT).map(|()| self.0.wait());
        }
    }

    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    // Above the other test's ports, and below those that the system hands out.
    let is_free = |port: &u16| (*port..port + 3).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    let port = (19_000 + (std::process::id() % 300 * 3) as u16..).step_by(3).find(is_free).unwrap();
    let mut command = quorumline(["dev", "--wan", "--replicas", "3", "--port", &port.to_string(), "--dir"]);
    let mut dev = Dev(command.arg(dir.path()).stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(dev.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.contains("Virginia")).unwrap();
    assert!(line.trim_start().starts_with("virginia "), "the page shows that name: {line}");
    let virginia = line.split_whitespace().skip_while(|word| *word != "pid").nth(1).unwrap().parse().unwrap();

    // London is 76 ms from Virginia, and 135 ms from California.
    let position_once_floor_is = async |floor_ms: f64, position: u64| {
        eventually("the log grows", async || {
            let output =
                quorumline(["status", "--json", "-e", &format!("127.0.0.1:{port}")]).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
            status["position"]
                .as_u64()
                .filter(|it| *it >= position && status["floor_ms"].as_f64() > Some(floor_ms))
        })
        .await
    };
    position_once_floor_is(60.0, 5).await;
    kill(Pid::from_raw(virginia), Signal::SIGSTOP).unwrap();
    let position = position_once_floor_is(120.0, 0).await;
    position_once_floor_is(120.0, position + 60).await;
}
