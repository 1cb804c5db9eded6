//! SeaweedFS as an S3 server on loopback. `cargo xtask setup` installs it.

use std::fs::{self, File};
use std::process::{Child, Command};

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::harness::{eventually, fresh_address};

const WEED: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../seaweedfs/bin/weed");
pub const ACCESS_KEY: &str = "test-access";
pub const SECRET_KEY: &str = "test-secret";
pub const BUCKET: &str = "backups";
const ANSWER_BYTES_MAX: u64 = 1 << 20;

pub struct S3 {
    address: String,
    process: Child,
    _folder: TempDir,
    _ports: File,
}

/// The first of four ports that no other server has while the file is open. SeaweedFS names sockets in /tmp by their ports alone.
fn claim_ports() -> (u16, File) {
    let claim = |port| {
        let lock = File::create(format!("/tmp/quorumline-s3-{port}.lock")).ok()?;
        lock.try_lock().ok().map(|()| (port, lock))
    };
    (18_000..19_000).step_by(4).find_map(claim).expect("some ports are free")
}

impl S3 {
    pub async fn start() -> Self {
        let (folder, any) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), fresh_address());
        let ((host, _), (port, _ports)) = (any.split_once(':').unwrap(), claim_ports());
        let address = format!("{host}:{port}");
        let identity = serde_json::json!({ "identities": [{
            "name": "test",
            "credentials": [{ "accessKey": ACCESS_KEY, "secretKey": SECRET_KEY }],
            "actions": ["Admin", "Read", "List", "Write"],
        }] });
        fs::write(folder.path().join("s3.json"), identity.to_string()).unwrap();
        let mut weed = Command::new(WEED);
        weed.current_dir(&folder).args(["-logtostderr", "server", "-dir=.", "-s3", "-s3.config=s3.json"]);
        weed.args([format!("-ip={host}"), format!("-ip.bind={host}"), format!("-s3.ip.bind={host}")]);
        weed.args([&format!("-s3.port={port}"), "-s3.port.iceberg=0", "-master.telemetry=false"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.minFreeSpace=0"]);
        weed.args([
            "-master.volumeSizeLimitMB=64",
            "-volume.max=100",
            "-master.raftHashicorp",
            "-master.electionTimeout=500ms",
        ]);
        for (part, port) in ["master", "volume", "filer"].into_iter().zip(port + 1..) {
            weed.arg(format!("-{part}.port={port}"));
        }
        let log = File::create(folder.path().join("log")).unwrap();
        let process =
            weed.stdout(log.try_clone().unwrap()).stderr(log).spawn().expect("run `cargo xtask setup`");
        let server = Self { address, process, _folder: folder, _ports };
        for path in [BUCKET, &format!("{BUCKET}/ready")] {
            eventually("the S3 server takes writes", async || server.put(path).then_some(())).await;
        }
        server
    }

    /// Passes connections to this address on to the server, until the result is dropped.
    pub async fn reach_at(&self, address: &str) -> JoinSet<()> {
        let (listener, server) = (TcpListener::bind(address).await.unwrap(), self.address.clone());
        JoinSet::from_iter([async move {
            let mut connections = JoinSet::new();
            while let Ok((mut near, _)) = listener.accept().await {
                let mut far = TcpStream::connect(&server).await.unwrap();
                connections.spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            }
        }])
    }

    /// Passes each request to this address on to the server, unless `judge` gives a status for its head. It cuts off long answers.
    pub async fn reach_through<Verdict: Future<Output = Option<u16>> + Send>(
        &self,
        address: &str,
        judge: impl Fn(String) -> Verdict + Clone + Send + 'static,
    ) -> JoinSet<()> {
        let (listener, server) = (TcpListener::bind(address).await.unwrap(), self.address.clone());
        JoinSet::from_iter([async move {
            let mut connections = JoinSet::new();
            while let Ok((near, _)) = listener.accept().await {
                let (judge, server, (reader, mut writer)) =
                    (judge.clone(), server.clone(), near.into_split());
                connections.spawn(async move {
                    let (mut reader, mut head) = (BufReader::new(reader), String::new());
                    while reader.read_line(&mut head).await? > "\r\n".len() {}
                    if let Some(status) = judge(head.clone()).await {
                        let refusal =
                            format!("HTTP/1.1 {status} No\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                        writer.write_all(refusal.as_bytes()).await?;
                        return copy(&mut reader, &mut sink()).await;
                    }
                    let (answer, mut far) = TcpStream::connect(&server).await?.into_split();
                    far.write_all(format!("{}\r\nconnection: close\r\n\r\n", head.trim_end()).as_bytes())
                        .await?;
                    let mut answer = answer.take(ANSWER_BYTES_MAX);
                    tokio::select! {
                        ended = copy(&mut reader, &mut far) => ended,
                        ended = copy(&mut answer, &mut writer) => ended,
                    }
                });
            }
        }])
    }

    fn put(&self, path: &str) -> bool {
        let mut curl = Command::new("curl");
        curl.args([
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--request",
            "PUT",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
        ]);
        curl.args([
            "--header",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--user",
            &format!("{ACCESS_KEY}:{SECRET_KEY}"),
        ]);
        if path != BUCKET {
            curl.args(["--data-binary", "ready"]);
        }
        curl.arg(format!("http://{}/{path}", self.address)).output().unwrap().status.success()
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
