//! The client commands, as a shell script would use them.

mod harness;

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Output, Stdio},
};

use harness::{Cluster, fresh_address, quorumline, succeed};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};

/// Runs a command line whose words are separated by single spaces.
fn run(cluster: &Cluster, line: &str, stdin: &[u8]) -> Output {
    let mut command = cluster.command(line.split(' '));
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || input.write_all(stdin));
        child.wait_with_output().unwrap()
    })
}

#[track_caller]
fn feed(cluster: &Cluster, line: &str, stdin: &[u8]) -> String {
    let Output { status, stdout, stderr } = run(cluster, line, stdin);
    assert!(status.success(), "{line}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap().trim_end().into()
}

#[track_caller]
fn say(cluster: &Cluster, line: &str) -> String {
    feed(cluster, line, b"")
}

#[track_caller]
fn fails(output: Output, code: i32, message: &str) -> String {
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(code) && stderr.contains(message), "{}: {stderr}", output.status);
    assert_eq!(output.stdout, b"");
    stderr
}

/// A command that keeps running, until it is dropped.
struct Running(Child);

impl Running {
    fn start(cluster: &Cluster, line: &str) -> (Self, impl FnMut() -> String + use<>) {
        let mut child = cluster.command(line.split(' ')).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        (Self(child), move || lines.next().expect("the command ended").unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test]
async fn writing_and_reading() {
    let cluster = &Cluster::start(3).await;
    assert_eq!(say(cluster, "tail"), "");
    assert_eq!(say(cluster, "append -k flags/a on"), "1");
    assert_eq!(say(cluster, "append plain --json"), r#"{"position":2}"#);
    assert_eq!(feed(cluster, "append -k blob", b"\xff\n\0"), "3");
    let batch = br#"{"key":"flags/b","value":"off"} {"key":"flags/c","value_base64":"eA=="}"#;
    assert_eq!(feed(cluster, "append --batch", batch), "4");
    assert_eq!(say(cluster, "delete flags/c"), "6");

    assert_eq!(say(cluster, "get flags/a --stale --at-least 6"), "on");
    assert_eq!(run(cluster, "get blob", b"").stdout, b"\xff\n\0");
    let blob: Value = serde_json::from_str(&say(cluster, "get blob --json")).unwrap();
    assert_eq!(blob, json!({ "position": 3, "key": "blob", "value_base64": "/woA", "as_of": 6 }));
    fails(run(cluster, "get flags/c", b""), 3, "absent at position 6");

    assert_eq!(say(cluster, "list flags/"), "1\tflags/a\ton\n4\tflags/b\toff");
    assert_eq!(say(cluster, "read --from 2 -n 2"), "2\t\tplain\n3\tblob\t\\xff\\n\\u{0}");
    assert_eq!(say(cluster, "read").lines().count(), 6);
    assert_eq!(say(cluster, "tail -n 1"), "6\tflags/c\t(deleted)");
    assert_eq!(say(cluster, "tail -n 1 --prefix flags/a"), "1\tflags/a\ton");
    fails(run(cluster, "read --from 99", b""), 8, "hint:");
}

#[tokio::test]
async fn refusals_write_nothing_and_say_why() {
    let cluster = &Cluster::start(1).await;
    assert_eq!(say(cluster, "append -k k one --if-absent k"), "1");
    fails(run(cluster, "append -k k two --if-absent k", b""), 4, "\"k\" is at position 1");
    fails(run(cluster, "delete k --if-at absent=7", b""), 4, "as of position ");
    fails(run(cluster, "delete k --if-at k=7", b""), 4, "\"k\" is at position 1");
    fails(run(cluster, "delete k --if-at absent=7", b""), 4, "as of position ");
    fails(run(cluster, "append", &vec![0; (1 << 20) + 1]), 2, "1048576");
    fails(run(cluster, "append", &vec![0; 9 << 20]), 2, "too large");
    fails(run(cluster, "append --batch", br#"{"key":"k","value":"v"} {"key":"k"}"#), 2, "exactly one of");
    fails(run(cluster, "append --batch", br#"[{"key":"k","value":"v"}]"#), 2, "not an array");
    fails(run(cluster, "append x --id nonsense", b""), 2, "not a request ID");

    let id = say(cluster, "request-id");
    for _ in 0..2 {
        assert_eq!(say(cluster, &format!("append -k k two --if-at k=1 --id {id}")), "2");
    }
    fails(run(cluster, &format!("append other --id {id}"), b""), 2, "already used");
    assert_eq!(feed(cluster, "append", &vec![0; 1 << 20]), "3");
}

/// Two spaces in a row, or one at the end, are an empty argument: what an unset shell variable leaves.
#[tokio::test]
async fn an_empty_key_prefix_or_token_is_an_error() {
    let cluster = &Cluster::start(1).await;
    let lines = [
        "append --key  x",
        "append --lines --key ",
        "append x --if-absent ",
        "append x --if-at =1",
        "delete ",
        "get ",
        "list ",
        "read --prefix ",
        "tail --prefix ",
        "lease acquire ",
        "lock  -- true",
        "rights set edge --read ",
        "rights set edge --write ",
        "rights set edge --forward ",
        "rights set edge --admin ",
    ];
    for line in lines {
        fails(run(cluster, line, b""), 2, "cannot be empty");
    }
    for line in ["append x --holding 0", "append x --holding ", "append -k k x --lease 0"] {
        fails(run(cluster, line, b""), 2, "a token is");
    }
    for (key, problem) in [(r#""key":"""#, "empty"), (r#""key":null"#, "null"), (r#""kye":"k""#, "kye")] {
        fails(run(cluster, "append --batch", format!(r#"{{{key},"value":"v"}}"#).as_bytes()), 2, problem);
    }

    // Each can still be asked for on purpose.
    assert_eq!(feed(cluster, "append --batch", br#"{"value":"v"}"#), "1");
    say(cluster, "rights set edge --all read --write health/");
    assert_eq!(say(cluster, "rights list"), "edge\tread, write health/");
    for line in ["list .rights/ --json", "get .rights/edge --json"] {
        feed(cluster, "append --batch", say(cluster, line).as_bytes());
    }
}

#[tokio::test]
async fn an_unknown_outcome_is_settled_by_the_hinted_retry() {
    let mut cluster = Cluster::start(3).await;
    let id = say(&cluster, "request-id");
    cluster.kill(&[1, 2]);
    let hint = fails(run(&cluster, &format!("append once --timeout 3s --id {id}"), b""), 6, "is unknown");
    assert!(hint.contains(&format!("--id {id}")));

    cluster.spawn(1);
    assert_eq!(say(&cluster, &format!("append once --timeout 2m --id {id}")), "1");
    assert_eq!(say(&cluster, "read"), "1\t\tonce");
}

#[test]
fn a_retry_that_reaches_nobody_leaves_the_outcome_unknown() {
    for command in ["append", "delete"] {
        let retry = quorumline([command, "x", "--id", "1-0-1", "-e", &fresh_address()]).output().unwrap();
        fails(retry, 6, "is unknown");
    }
}

#[tokio::test]
async fn a_write_whose_output_is_lost_does_not_report_success() {
    let cluster = &Cluster::start(1).await;
    let unread = |line: &str, stdin: Stdio| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        cluster.command(line.split(' ')).stdin(stdin).stdout(writer).output().unwrap()
    };
    let input = cluster.dir().join("lines");
    std::fs::write(&input, "x\n".repeat(100_000)).unwrap();
    let stderr =
        fails(unread("append --lines", std::fs::File::open(input).unwrap().into()), 11, "Broken pipe");
    let count = say(cluster, "read").lines().count();
    assert!(
        stderr.contains(&format!("{count} of the first {count} lines were written")),
        "{count}: {stderr}"
    );

    for line in ["append x", "lease acquire a", "lease acquire b --keep", "quota reset --cluster"] {
        fails(unread(line, Stdio::null()), 11, "was written");
    }
    for line in ["read", "list", "get a --json", "tail -f", "status", "quota show"] {
        assert!(unread(line, Stdio::null()).status.success(), "{line}");
    }
}

#[tokio::test]
async fn every_line_that_was_sent_is_accounted_for() {
    let cluster = &Cluster::start(1).await;
    say(cluster, "quota set --cluster --live-bytes 5000");
    let large = "x".repeat(20_000);
    fails(run(cluster, "append --lines -k k", large.as_bytes()), 10, "line 1");

    let output = run(cluster, "append --lines -k k", format!("one\n{large}\nthree\nfour\n").as_bytes());
    let log = say(cluster, "read --prefix k");
    let written = Vec::from_iter(log.lines().map(|entry| entry.split('\t').next().unwrap()));
    assert_eq!(Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines()), written);
    fails(Output { stdout: Vec::new(), ..output }, 11, "line 2: not written");
}

#[test]
fn without_a_cluster() {
    let nobody = fresh_address();
    fails(quorumline(["append", "x", "-e", &nobody]).output().unwrap(), 5, "quorumline dev");
    fails(quorumline(["get", "k", "-e", "no-port"]).output().unwrap(), 2, "host:port");
    assert!(succeed(&mut quorumline(["completions", "bash"])).contains("--if-absent"));
}

#[tokio::test]
async fn lines_keep_their_order_and_tail_follows_them() {
    let cluster = &Cluster::start(3).await;
    say(cluster, "append -k k first");
    cluster.until_applied().await;
    let (_tail, mut tailed) = Running::start(cluster, "tail -f");
    let (_watch, mut watched) = Running::start(cluster, "tail -f --snapshot --prefix k --json");
    assert_eq!(tailed(), "1\tk\tfirst");
    let snapshot = [watched(), watched(), watched()].map(|line| line.parse::<Value>().unwrap());
    let first = json!({ "position": 1, "key": "k", "value": "first" });
    assert_eq!(snapshot, [json!({ "snapshot": "begin" }), first, json!({ "snapshot": "end", "as_of": 1 })]);

    let numbers: Vec<_> = (2..10_000).map(|number| number.to_string()).collect();
    assert_eq!(feed(cluster, "append --lines", numbers.join("\n").as_bytes()), numbers.join("\n"));
    for number in numbers {
        assert_eq!(tailed(), format!("{number}\t\t{number}"));
    }
    say(cluster, "delete k");
    assert_eq!(
        watched().parse::<Value>().unwrap(),
        json!({ "position": 10_000, "key": "k", "deleted": true })
    );
}

#[tokio::test]
async fn leases() {
    let cluster = &Cluster::start(3).await;
    let (mut holder, mut printed) = Running::start(cluster, "lease acquire lock me --ttl 10m --keep");
    assert_eq!(printed(), "1");
    fails(run(cluster, "lease acquire lock you", b""), 4, "\"lock\" is at position 1");
    say(cluster, "lease renew 1");
    say(cluster, "append -k tied x --lease 1 --holding 1");

    kill(Pid::from_raw(holder.0.id() as i32), Signal::SIGINT).unwrap();
    assert!(holder.0.wait().unwrap().success());
    assert_eq!(say(cluster, "list"), "");
    fails(run(cluster, "append late --holding 1", b""), 4, "lease has ended");
    fails(run(cluster, "lease renew 1", b""), 4, "lease has ended");
    let token = say(cluster, "lease acquire lock you --ttl 10m");
    let released = token.parse::<u64>().unwrap() + 1;
    assert_eq!(say(cluster, &format!("lease release {token}")), released.to_string());
    assert_eq!(run(cluster, "list", b"").stderr, format!("as of position {released}\n").as_bytes());
}

#[tokio::test]
async fn rights_are_given_and_taken_away() {
    let cluster = &Cluster::start_secure(1).await;
    let folder = cluster.dir().join("edge");
    succeed(quorumline(["certify", "edge", "--cluster"]).arg(cluster.dir()).arg("--out").arg(&folder));
    let as_edge = |line: &str| {
        cluster.command(line.split(' ')).env("QUORUMLINE_CREDENTIALS", &folder).output().unwrap()
    };
    say(cluster, "append -k certificates/a secret");
    say(cluster, "append -k routes/a pool");
    fails(as_edge("get routes/a"), 7, "hint:");

    say(cluster, "rights set edge --read routes/ --write health/");
    assert_eq!(say(cluster, "rights list"), "edge\tread routes/, write health/");
    assert_eq!(as_edge("get routes/a").stdout, b"pool");
    assert_eq!(as_edge("append -k health/a up").stdout, b"4\n");
    assert_eq!(as_edge("read --prefix routes/").stdout, b"2\troutes/a\tpool\n");
    for whole in ["read", "read --stale", "list", "tail", "tail -f --from 1", "tail -f --snapshot"] {
        fails(as_edge(whole), 7, "edge may not read the whole log");
    }
    // Denied even though every key that it matches today is one that edge may read.
    fails(as_edge("read --prefix routes"), 7, "edge may not read \"routes\"");
    fails(as_edge("get certificates/a"), 7, "hint:");
    fails(as_edge("append -k routes/a mine"), 7, "hint:");
    fails(as_edge("rights set edge --admin routes/"), 7, "hint:");

    say(cluster, "rights revoke edge");
    fails(as_edge("get routes/a"), 7, "hint:");
    let anonymous = cluster.command(["get", "routes/a"]).env_remove("QUORUMLINE_CREDENTIALS").output();
    fails(anonymous.unwrap(), 5, "--credentials");
}

#[tokio::test]
async fn text_from_windows_gives_the_same_entries_or_a_clear_error() {
    let cluster = &Cluster::start(1).await;
    feed(cluster, "append --lines", b"\xef\xbb\xbfone\r\n\r\nt\rwo\r\nthree\r");
    feed(cluster, "append --batch", b"\xef\xbb\xbf{\"value\":\"four\"}\r\n");
    fails(run(cluster, "append --lines", b"\xff\xfea\0\n\0b\0\n\0"), 2, "UTF-16");
    fails(run(cluster, "append --batch", b"\xfe\xff\0{\0}"), 2, "UTF-16");
    fails(run(cluster, "append --lines", b"one\rtwo\r"), 2, "no line feed");
    assert_eq!(say(cluster, "read"), "1\t\tone\n2\t\t\n3\t\tt\\rwo\n4\t\tthree\n5\t\tfour");
    feed(cluster, "append -k whole", b"\xef\xbb\xbfone\r\n");
    assert_eq!(run(cluster, "get whole", b"").stdout, b"\xef\xbb\xbfone\r\n", "a single value is bytes");
}

#[tokio::test]
async fn a_batch_does_not_ignore_a_lease() {
    let cluster = &Cluster::start(1).await;
    fails(run(cluster, "append --batch --lease 7", br#"{"key":"k","value":"v"}"#), 2, "--lease");
}

#[tokio::test]
async fn delete_does_not_pretend_to_delete_a_prefix() {
    let cluster = &Cluster::start(1).await;
    say(cluster, "append -k flags/a on");
    for line in ["delete flags/", "delete flags/a flags/*"] {
        fails(run(cluster, line, b""), 2, "not prefixes");
    }
    assert_eq!(say(cluster, "append -k flags/ itself"), "2");
    assert_eq!(say(cluster, "delete flags/ absent empty/"), "3");
    assert_eq!(say(cluster, "list"), "1\tflags/a\ton");
}

#[tokio::test]
async fn users_text_cannot_drive_a_terminal() {
    const TEXT: &str = "a\x1b[31m\rb\u{9b}c\u{202e}d";
    let is_clean =
        |output: &[u8]| !str::from_utf8(output).unwrap().contains(['\x1b', '\r', '\u{9b}', '\u{202e}']);
    let cluster = &Cluster::start(1).await;
    say(cluster, &format!("rights set x --read {TEXT}"));
    say(cluster, &format!("append -k {TEXT} {TEXT}"));
    for line in
        ["rights list", "rights list --json", "list", "list --json", &format!("serve --config {TEXT}")]
    {
        let Output { stdout, stderr, .. } = run(cluster, line, b"");
        let output = [stdout, stderr].concat();
        assert!(is_clean(&output) && String::from_utf8_lossy(&output).contains("[31m"), "{line:?}");
    }
    let entry: Value = serde_json::from_str(&say(cluster, "list a --json")).unwrap();
    assert_eq!(entry["value"], TEXT);

    let terminal = nix::pty::openpty(None, None).unwrap();
    succeed(cluster.command(["get", TEXT]).stdout(terminal.slave.try_clone().unwrap()));
    let shown = BufReader::new(std::fs::File::from(terminal.master)).lines().next().unwrap().unwrap();
    assert_eq!(shown, r"a\u{1b}[31m\rb\u{9b}c\u{202e}d");
}

/// The columns of each line, but for times.
fn untimed(lines: &str) -> String {
    let untimed = |line: &str| {
        Vec::from_iter(line.split('\t').filter(|field| humantime::parse_rfc3339(field).is_err())).join(" ")
    };
    Vec::from_iter(lines.lines().map(untimed)).join("\n")
}

#[tokio::test]
async fn ranges_previous_values_and_the_past() {
    let cluster = &Cluster::start_secure(1).await;
    assert_eq!(say(cluster, "put f/a one"), "1");
    assert_eq!(say(cluster, "put f/a two --previous --if-at f/a=1"), "2\n1\tf/a\tone");
    fails(run(cluster, "put f/a three --if-absent f/a", b""), 4, "\"f/a\" is at position 2");
    fails(run(cluster, "put f/b --keep-value", b""), 3, "does not exist");
    assert_eq!(feed(cluster, "put f/b --json", b"b"), r#"{"position":3,"revision":4}"#);
    assert_eq!(cluster.shell(r"quorumline put $'f/\xff' c; quorumline get $'f/\xff'"), "4\nc");

    assert_eq!(untimed(&say(cluster, "get f/a --meta")), "2 f/a two 3 2 root");
    assert_eq!(untimed(&say(cluster, "read -n 1 --meta")), "1 f/a one 2 1 root");
    assert_eq!(say(cluster, "get f/b f/a"), "3\tf/b\tb\n2\tf/a\ttwo");
    let some = run(cluster, "get f/b f/none", b"");
    assert_eq!((some.status.code(), &some.stdout[..]), (Some(3), &b"3\tf/b\tb\n"[..]));
    assert_eq!(say(cluster, "list f/ --keys-only"), "2\tf/a\n3\tf/b\n4\tf/\\xff");
    assert_eq!(say(cluster, "list --start f/b -n 1 --json"), r#"{"key":"f/b","position":3,"value":"b"}"#);
    assert_eq!(say(cluster, "list --end f/c --count"), "2");

    for line in ["delete --prefix ", "delete --start a --end ", "watch ", "put  v"] {
        fails(run(cluster, line, b""), 2, "cannot be empty");
    }
    fails(run(cluster, "delete --previous", b""), 2, "required");
    assert_eq!(say(cluster, "delete --start f/a --end f/b --previous"), "5\n2\tf/a\ttwo");
    assert_eq!(say(cluster, "delete --prefix f/ --json"), r#"{"deleted":2,"position":7,"revision":7}"#);
    assert_eq!(say(cluster, "get f/a --at 1"), "one");
    assert_eq!(say(cluster, "list f/ --at-revision 3"), "2\tf/a\ttwo");
    say(cluster, "compact 4");
    fails(run(cluster, "get f/a --at-revision 3", b""), 8, "from revision 4 on");

    // More than one response holds, and more than one step deletes.
    for batch in 0..3 {
        let line =
            |index| json!({ "key": format!("m/{batch}{index:03}"), "value": "v".repeat(2000) }).to_string();
        feed(cluster, "append --batch", String::from_iter((0..900).map(line)).as_bytes());
    }
    assert_eq!(say(cluster, "list m/ --meta").lines().count(), 2700);
    assert_eq!(say(cluster, "list m/ -n 2500").lines().count(), 2500);
    assert!(say(cluster, "delete --all --in-steps --json").contains(r#""deleted":2700"#));
}

#[tokio::test]
async fn a_transaction_says_by_its_exit_code_which_branch_it_took() {
    let cluster = &Cluster::start(1).await;
    let txn = br#"{"if": [{"key": "k", "version": 0}], "then": [{"put": {"key": "k", "value": "v"}}], "else": [{"read": {"key": "k"}}]}"#;
    let line = format!("txn --if-absent other --id {}", say(cluster, "request-id"));
    for _ in 0..2 {
        let first: Value = serde_json::from_str(&feed(cluster, &line, txn)).unwrap();
        assert_eq!(
            first,
            json!({ "succeeded": true, "results": [{ "position": 1 }], "revision": 2, "as_of": 1 })
        );
    }
    let second = run(cluster, "txn", txn);
    let shown: Value = serde_json::from_slice(&second.stdout).unwrap();
    assert_eq!((second.status.code(), &shown["results"][0]["entries"][0]["value"]), (Some(12), &json!("v")));
    assert!(
        say(cluster, r#"txn {"then":[{"read":{"prefix":"","count_only":true}}]}"#).contains(r#""count":1"#)
    );
    fails(run(cluster, r#"txn {"than":[]}"#, b""), 2, "unknown field `than`");
    fails(run(cluster, r#"txn {"then":[{"delete":{"prefix":""}}]}"#, b""), 2, "every key");
}

#[tokio::test]
async fn granted_leases_and_a_watch_that_tells_how_a_key_went() {
    let cluster = &Cluster::start_secure(1).await;
    let (_watch, mut watched) = Running::start(cluster, "watch n/a --from-revision 1 --previous");
    let lease = say(cluster, "lease grant 10m");
    fails(run(cluster, &format!("lease grant 10m --lease-id {lease}"), b""), 4, "exists");
    say(cluster, &format!("put n/a up --lease-id {lease}"));
    say(cluster, "append -k n/ab x --ttl 1h");
    let shown = say(cluster, &format!("lease show {lease}"));
    assert!(shown.starts_with(&format!("id\t{lease}\t")) && shown.ends_with("\t10m\troot\t\nn/a"), "{shown}");
    assert!(say(cluster, "lease show --key n/ab").ends_with("\t1h\troot\tn/ab"));
    assert_eq!(say(cluster, "lease list --json").lines().count(), 2);
    say(cluster, &format!("lease keep-alive {lease} --once"));
    assert_eq!(say(cluster, &format!("lease revoke {lease}")), "3");
    for verb in ["keep-alive", "show", "revoke"] {
        fails(run(cluster, &format!("lease {verb} {lease}"), b""), 4, "has ended");
    }
    fails(run(cluster, "append x --ttl 1h", b""), 2, "--key");
    fails(run(cluster, "put n/a x --ttl 0s", b""), 2, "");
    say(cluster, "put n/a brief --ttl 1s");
    let expected = [
        "1 n/a up 2 1 root (absent)",
        "3 n/a (released) 4 0 root up",
        "4 n/a brief 5 1 root (absent)",
        "5 n/a (expired) 6 0 - brief",
    ];
    assert_eq!(expected.map(|_| untimed(&watched())), expected);
}
