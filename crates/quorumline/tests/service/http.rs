use std::io::{BufRead, BufReader, Write as _};
use std::net::TcpStream;

use serde_json::{Value, json};

use super::*;

pub fn call(cluster: &Cluster, method: &str, path: &str, body: &str) -> (u16, Value) {
    let url = format!("http://{}{path}", cluster.address(0));
    let (status, body) = curl(&url, &["--request", method, "--data-binary", body]);
    (status, serde_json::from_str(&body).unwrap_or_default())
}

/// The name, the position in the ID, and the data of each server-sent event. HTTP/1.0 spares us the chunked encoding.
pub fn events(cluster: &Cluster, query: &str, header: &str) -> impl Iterator<Item = (String, Value)> + use<> {
    let mut socket = TcpStream::connect(cluster.address_for_clients(0)).unwrap();
    write!(socket, "GET /v1/subscribe?{query} HTTP/1.0\r\n{header}\r\n").unwrap();
    let mut name = String::new();
    BufReader::new(socket).lines().filter_map(move |line| match line.unwrap().split_once(": ")? {
        ("data", data) => Some((std::mem::take(&mut name), serde_json::from_str(data).unwrap())),
        ("event" | "id", part) => {
            name += part.split('-').next().unwrap();
            None
        }
        _ => None,
    })
}

#[tokio::test]
async fn a_write_and_its_failure_say_as_of_which_position_they_are_true() {
    let cluster = Cluster::start(1).await;
    let as_of = |method, path: &str| {
        let url = format!("http://{}/v1/keys/{path}", cluster.address(0));
        let (_, response) = curl(&url, &["--include", "--request", method]);
        response.lines().find_map(|line| line.strip_prefix("quorumline-as-of: ")?.parse::<u64>().ok())
    };
    assert_eq!([as_of("PUT", "k"), as_of("DELETE", "k"), as_of("PUT", "k?if_at=1")], [1, 2, 2].map(Some));
}

#[tokio::test]
async fn curl_alone_can_do_everything() {
    let cluster = Cluster::start(1).await;
    let call = |method, path: &str, body| call(&cluster, method, path, body);
    let id = call("POST", "/v1/ids", "").1["id"].as_str().unwrap().to_owned();
    for _attempt in 0..2 {
        assert_eq!(call("PUT", &format!("/v1/keys/a/1?id={id}"), "one"), (200, json!({ "position": 1 })));
    }
    let first = json!({ "position": 1, "key": "a/1", "value": "one" });
    assert_eq!(call("GET", "/v1/keys/a/1", ""), (200, json!({ "entry": first, "position": 1 })));
    let (status, failed) = call("PUT", "/v1/keys/a/1?if_at=0", "two");
    assert_eq!((status, &failed["current"]), (412, &json!([{ "key": "a/1", "position": 1 }])));

    assert_eq!(
        call("POST", "/v1/leases", r#"{"key": "lock", "ttl_ms": 600000}"#).1,
        json!({ "token": 2, "fence": format!("{:020}-{:020}", 0, 2) })
    );
    let batch = r#"{"writes": [{"key": "a/2", "value_base64": "/w==", "lease": 2}], "holding": 2}"#;
    assert_eq!(call("POST", "/v1/log", batch).1, json!({ "position": 3 }));
    let page = call("GET", "/v1/keys?prefix=a/&limit=1", "").1;
    assert_eq!(page["entries"], json!([first]));
    assert_eq!(call("POST", "/v1/leases/2/renew", "").0, 200);
    assert_eq!(call("DELETE", "/v1/leases/2", "").0, 200);
    assert_eq!(call("GET", "/v1/keys/a/2", "").0, 404);

    let next = call("GET", &format!("/v1/keys?prefix=a/&page={}", page["next_page"].as_str().unwrap()), "").1;
    let second = json!({ "position": 3, "key": "a/2", "value_base64": "/w==" });
    assert_eq!(
        next,
        json!({ "entries": [second], "position": 3, "next_page": null }),
        "as of the first page"
    );
    assert_eq!(call("DELETE", "/v1/keys/a/1", "").1, json!({ "position": 6 }));
    let deleted = json!({ "position": 5, "key": "a/2", "deleted": true });
    let range = call("GET", "/v1/log?from=2&prefix=a/&limit=2&stale=true", "").1;
    assert_eq!(range, json!({ "entries": [second, deleted], "position": 6, "next": 6 }));
}

#[tokio::test]
async fn mistakes_are_explained_and_write_nothing() {
    let cluster = Cluster::start(1).await;
    let mistakes = [
        ("PUT", "/v1/keys/a?ifat=1", "", "if_at"),
        ("PUT", "/v1/keys/a?id=7", "", "/v1/ids"),
        ("POST", "/v1/log", r#"{"writes": [{}], "condition": []}"#, "conditions"),
        ("POST", "/v1/log", "{", "JSON"),
        ("POST", "/v1/leases", r#"{"key": "a", "ttl_ms": 1}"#, "one second"),
        ("GET", "/v1/keys?page=AA", "", "next_page"),
    ];
    for (method, path, body, advice) in mistakes {
        let (status, error) = call(&cluster, method, path, body);
        assert!(status == 400 && error["message"].as_str().unwrap().contains(advice), "{path}: {error}");
    }
    let from_a_page = ["--header", "Origin: https://example.com", "--data", r#"{"writes": [{}]}"#];
    assert_eq!(curl(&format!("http://{}/v1/log", cluster.address(0)), &from_a_page).0, 403);
    assert_eq!(call(&cluster, "GET", "/v1/log", "").1["position"], 0);
}

/// None of these may be carried out as if the part that is named had not been sent.
#[tokio::test]
async fn nothing_in_a_request_is_ignored() {
    let cluster = Cluster::start(1).await;
    call(&cluster, "PUT", "/v1/keys/a", "1");
    let mistakes = [
        ("GET", "/v1/keys/a?from=1", "", "`from`"),
        ("GET", "/v1/keys/a?prefix=a", "", "`prefix`"),
        ("GET", "/v1/keys/a?stale=true&stale=false", "", "`stale`"),
        ("GET", "/v1/keys?from=1", "", "`from`"),
        ("GET", "/v1/keys?snapshot=true", "", "`snapshot`"),
        ("GET", "/v1/log?page=AA", "", "`page`"),
        ("GET", "/v1/subscribe?limit=1&from=9", "", "`limit`"),
        ("GET", "/v1/subscribe?stale=true&from=9", "", "`stale`"),
        ("POST", "/v1/ids?count=2", "", "`count`"),
        ("GET", "/v1/openapi.json?format=yaml", "", "`format`"),
        ("GET", "/readyz?quiet", "", "`quiet`"),
        ("GET", "/livez?quiet", "", "`quiet`"),
        ("GET", "/metrics?name=x", "", "`name`"),
        ("GET", "/status.json?peer=a", "", "`peer`"),
        ("DELETE", "/v1/keys/a?lease=0", "", "`lease`"),
        ("PUT", "/v1/keys/a?holding=0", "", "holding"),
        ("PUT", "/v1/keys/a?lease=0", "", "lease"),
        ("DELETE", "/v1/keys/a", r#"{"if_at": 7}"#, "body"),
        ("GET", "/v1/keys", r#"{"prefix": "b"}"#, "body"),
        ("POST", "/v1/leases/1/renew", r#"{"ttl_ms": 5000}"#, "body"),
        ("POST", "/v1/log", r#"{"writes": [{"key": "a", "value": "", "delete": true}]}"#, "delete"),
        ("POST", "/v1/log", r#"{"writes": [{}], "holding": null}"#, "null"),
        ("POST", "/v1/log", r#"{"writes": [{"key": null, "value": "x"}]}"#, "null"),
        ("POST", "/v1/log", r#"{"writes": [{"key": "a", "value": null}]}"#, "null"),
        ("POST", "/v1/log", r#"{"writes": [{"key": "a", "value_base64": null}]}"#, "null"),
        ("POST", "/v1/leases", r#"{"key": "b", "value": null, "ttl_ms": 5000}"#, "null"),
        ("POST", "/v1/log", r#"{"writes": [{"key": "", "value": "x"}]}"#, "empty"),
        ("POST", "/v1/log", r#"{"writes": [{}], "conditions": [{"key": "", "position": 0}]}"#, "empty"),
        ("POST", "/v1/leases", r#"{"key": "", "ttl_ms": 5000}"#, "empty"),
        ("PUT", "/v1/keys/", "x", "empty"),
        ("GET", "/v1/keys/", "", "empty"),
        ("DELETE", "/v1/keys/", "", "empty"),
    ];
    let is_explained = |(method, path, body, named): &(&str, &str, &str, &str)| {
        let (status, error) = call(&cluster, method, path, body);
        status == 400 && error["message"].as_str().is_some_and(|message| message.contains(named))
    };
    assert_eq!(Vec::from_iter(mistakes.into_iter().filter(|mistake| !is_explained(mistake))), []);
    assert_eq!(call(&cluster, "GET", "/v1/log", "").1["position"], 1);
}

#[tokio::test]
async fn a_web_page_can_neither_write_nor_read_through_an_open_port() {
    let cluster = Cluster::found(1, &["init", "--open"]).with("access", "hosts", vec!["log.example"]);
    let cluster = cluster.started().await;
    let url = |path: &str| format!("http://{}{path}", cluster.address(0));

    // A form can send this without asking the server first. The body is an append of one empty entry.
    let message = cluster.dir().join("message");
    std::fs::write(&message, b"\0\0\0\0\x02\x12\0").unwrap();
    let append = |headers: &[&str]| {
        let body = format!("@{}", message.display());
        let mut arguments = vec!["--data-binary", &body, "--output", "/dev/null"];
        arguments.extend(headers.iter().flat_map(|header| ["--header", header]));
        curl(&url("/quorumline.v1.Log/Append"), &arguments).0
    };
    assert_eq!(append(&["Content-Type: text/plain", "Origin: https://evil.example"]), 403);
    assert_eq!(append(&["Content-Type: application/grpc", "Origin: https://evil.example"]), 403);
    assert_eq!(append(&["Content-Type: text/plain"]), 400);
    assert_eq!(call(&cluster, "GET", "/v1/log", "").1["position"], 0);
    assert_eq!(append(&["Content-Type: application/grpc"]), 200);
    assert_eq!(call(&cluster, "GET", "/v1/log", "").1["position"], 1);

    // A page whose own name now resolves to the replica reads from its own origin, and sends no `Origin`.
    for path in ["/v1/log", "/status.json", "/"] {
        let status = |host: &str| curl(&url(path), &["--header", &format!("Host: {host}")]).0;
        let foreign = ["evil.example:7400", "localhost.evil.example", "127.0.0.1.evil.example"];
        assert_eq!(foreign.map(status), [403; 3]);
        assert_eq!(["localhost:1", "10.1.2.3", "[::1]:7400", "LOG.example:7400"].map(status), [200; 4]);
    }
}

#[tokio::test]
async fn events_give_a_snapshot_then_the_tail_and_resume_by_their_ids() {
    let cluster = Cluster::start(1).await;
    call(&cluster, "PUT", "/v1/keys/a", "1");
    let mut fresh = events(&cluster, "snapshot=true", "");
    let entries = |position, key| json!([{ "position": position, "key": key, "value": "1" }]);
    let snapshot = json!({ "entries": entries(1, "a"), "position": 1, "head": 1, "begin": true });
    let (name, mut data) = fresh.next().unwrap();
    assert!(data.as_object_mut().unwrap().remove("clock_ms").is_some());
    assert_eq!((name.as_str(), data), ("snapshot", snapshot));
    call(&cluster, "PUT", "/v1/keys/b", "1");
    for mut events in [fresh, events(&cluster, "snapshot=true", "Last-Event-ID: 1\r\n")] {
        let (name, data) = events.find(|(_, data)| data["entries"] != json!([])).unwrap();
        assert_eq!((name.as_str(), &data["entries"]), ("tail2", &entries(2, "b")));
    }
}

#[tokio::test]
async fn every_described_operation_exists() {
    let cluster = Cluster::start(1).await;
    let description = call(&cluster, "GET", "/v1/openapi.json", "").1;
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            // An unknown parameter ends even a subscription at once.
            let path =
                path.replace("{key}", "a").replace("{token}", "1").replace("{lease_id}", "1") + "?unknown";
            let (status, body) = call(&cluster, &method.to_uppercase(), &path, "");
            assert!(body.is_object() && status == 400, "{method} {path}: {status}");
        }
    }
}

#[tokio::test]
async fn an_event_or_a_plain_subscriptions_response_has_whole_requests() {
    let cluster = Cluster::start(1).await;
    let mut log = connect(&cluster, 0).await;
    let write = Write { key: "k".into(), value: vec![b'x'; 200_000].into(), ..Write::default() };
    for _ in 0..2 {
        append(&log, AppendRequest { writes: vec![write.clone(); 3], ..Default::default() }).await.unwrap();
    }
    let ends = events(&cluster, "from=1", "").map(|(_, event)| event["position"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(ends.take(2)), [3, 6]);
    let request = SubscribeRequest { from: 1, ..SubscribeRequest::default() };
    let mut responses = log.subscribe(request).await.unwrap().into_inner();
    assert_eq!(responses.message().await.unwrap().unwrap().entries.len(), 3);
    let page = call(&cluster, "GET", "/v1/log?from=1", "").1;
    assert_eq!(page["next"], 4, "a page ends with a request");
}
