//! One client in one language, driven by JSON: a command a line, and a reply a line.
//!
//! A command is `{"op": NAME, ...}`; [`crate::rust`] shows every operation and its arguments. A reply is
//! `{"ok": RESULT}` or `{"error": KIND, ...}` with the error's details. An entry is `[position, key, value]`,
//! with no value if it deletes its key, and then its metadata if it has any. A key that is not UTF-8 is a list of bytes.
//! Adapters only translate: they never retry, and judge nothing.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::LazyLock;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::harness::{Cluster, PATIENCE, succeed};
use crate::rust;

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

static GO_ADAPTER: LazyLock<PathBuf> = LazyLock::new(|| {
    let binary = Path::new(env!("CARGO_TARGET_TMPDIR")).join("go-adapter");
    // Each test is a process. The first builds the adapter, and Go leaves it alone for the others.
    let turn = std::fs::File::create(binary.with_extension("lock")).unwrap();
    turn.lock().unwrap();
    let mut go = std::process::Command::new("go");
    go.current_dir(format!("{ROOT}/clients/go")).args(["build", "-race", "-o"]);
    succeed(go.arg(&binary).arg("./internal/adapter").env("CGO_ENABLED", "1"));
    binary
});

#[derive(Clone, Copy)]
pub enum Language {
    Rust,
    Go,
    Python,
}

pub enum Adapter {
    Rust(Box<rust::Adapter>),
    Process(Box<(Child, Lines<BufReader<ChildStdout>>)>),
}

impl Language {
    /// A patient client of every replica of an open cluster.
    pub async fn client(self, cluster: &Cluster) -> Adapter {
        self.connect(json!({ "addresses": cluster.addresses() })).await
    }

    pub async fn connect(self, mut config: Value) -> Adapter {
        let mut adapter = match self {
            Self::Rust => Adapter::Rust(Box::default()),
            Self::Go => Adapter::spawn(Command::new(&*GO_ADAPTER).env("GORACE", "halt_on_error=1")),
            Self::Python => Adapter::spawn(
                Command::new(format!("{ROOT}/target/python/bin/python"))
                    .arg(format!("{ROOT}/clients/python/tests/adapter.py")),
            ),
        };
        if config["patience_ms"].is_null() {
            config["patience_ms"] = json!(PATIENCE.as_millis());
        }
        adapter.ok("connect", config).await;
        adapter
    }
}

impl Adapter {
    fn spawn(command: &mut Command) -> Self {
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut process = spawned.expect("cannot start the adapter: run `cargo xtask setup`");
        let replies = BufReader::new(process.stdout.take().unwrap()).lines();
        Self::Process(Box::new((process, replies)))
    }

    pub async fn ask(&mut self, operation: &str, mut command: Value) -> Value {
        command["op"] = operation.into();
        let reply = async {
            match self {
                Self::Rust(adapter) => rust::reply(adapter.obey(&command).await),
                Self::Process(process) => {
                    let (process, replies) = &mut **process;
                    process
                        .stdin
                        .as_mut()
                        .unwrap()
                        .write_all(format!("{command}\n").as_bytes())
                        .await
                        .unwrap();
                    serde_json::from_str(&replies.next_line().await.unwrap().expect("the adapter ended"))
                        .unwrap()
                }
            }
        };
        tokio::time::timeout(PATIENCE * 2, reply).await.unwrap_or_else(|_| panic!("`{operation}` is stuck"))
    }

    /// The result of an operation that must succeed.
    pub async fn ok(&mut self, operation: &str, command: Value) -> Value {
        result(&self.ask(operation, command).await)
    }

    /// The reply for one batch.
    pub async fn append(&mut self, batch: Value) -> Value {
        self.ok("append", json!({ "batches": [batch] })).await[0].take()
    }

    pub async fn put(&mut self, key: &str, value: &str) -> u64 {
        number(&result(&self.append(put(key, value)).await))
    }

    /// The key's entry, or null.
    pub async fn get(&mut self, key: &str) -> Value {
        self.ok("get", json!({ "key": key })).await["entries"][0].clone()
    }

    pub async fn next(&mut self) -> Value {
        self.ok("next", json!({})).await
    }

    /// The keys and the position of the subscription's next complete snapshot.
    pub async fn snapshot(&mut self) -> (Vec<Value>, u64) {
        assert_eq!(self.next().await["event"], "snapshot_begin");
        let mut keys = Vec::new();
        loop {
            let event = self.next().await;
            match event["event"].as_str().unwrap() {
                "snapshot_begin" => keys.clear(),
                "snapshot" => keys.extend_from_slice(items(&event["entries"])),
                "snapshot_end" => return (keys, number(&event["position"])),
                _ => panic!("{event} came inside a snapshot"),
            }
        }
    }
}

pub fn put(key: &str, value: &str) -> Value {
    json!({ "writes": [{ "key": key, "value": value }] })
}

#[track_caller]
pub fn result(reply: &Value) -> Value {
    reply.get("ok").unwrap_or_else(|| panic!("it failed: {reply}")).clone()
}

#[track_caller]
pub fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is no number"))
}

pub fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}
