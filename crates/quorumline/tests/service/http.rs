use std::io::{BufRead, BufReader, Write as _};
use std::net::TcpStream;

use serde_json::{Value, json};

use super::*;

fn call(cluster: &Cluster, method: &str, path: &str, body: &str) -> (u16, Value) {
    let url = format!("http://{}{path}", cluster.address(0));
    let (status, body) = curl(&url, &["--request", method, "--data-binary", body]);
    (status, serde_json::from_str(&body).unwrap_or_default())
}

/// The name, ID and data of each server-sent event. HTTP/1.0 spares us the chunked encoding.
fn events(cluster: &Cluster, query: &str, header: &str) -> impl Iterator<Item = (String, Value)> + use<> {
    let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
    write!(socket, "GET /v1/subscribe?{query} HTTP/1.0\r\n{header}\r\n").unwrap();
    let mut name = String::new();
    BufReader::new(socket).lines().filter_map(move |line| match line.unwrap().split_once(": ")? {
        ("data", data) => Some((std::mem::take(&mut name), serde_json::from_str(data).unwrap())),
        ("event" | "id", part) => {
            name += part;
            None
        }
        _ => None,
    })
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

    assert_eq!(call("POST", "/v1/leases", r#"{"key": "lock", "ttl_ms": 600000}"#).1, json!({ "token": 2 }));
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

#[tokio::test]
async fn events_give_a_snapshot_then_the_tail_and_resume_by_their_ids() {
    let cluster = Cluster::start(1).await;
    call(&cluster, "PUT", "/v1/keys/a", "1");
    let mut fresh = events(&cluster, "snapshot=true", "");
    let entries = |position, key| json!([{ "position": position, "key": key, "value": "1" }]);
    assert_eq!(fresh.next(), Some(("snapshot".into(), json!({ "entries": entries(1, "a"), "position": 1 }))));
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
            let path = path.replace("{key}", "a").replace("{token}", "1") + "?unknown";
            let (status, body) = call(&cluster, &method.to_uppercase(), &path, "");
            assert!(body.is_object() && [200, 400].contains(&status), "{method} {path}: {status}");
        }
    }
}
