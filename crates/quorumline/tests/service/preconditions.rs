//! HTTP's own guards: `If-Match`, `If-None-Match`, and the headers that we refuse rather than ignore.

use super::*;

/// The status and the ETag. Only a PUT and a POST have a body.
fn send(cluster: &Cluster, method: &str, path: &str, headers: &[&str]) -> (u16, String) {
    let mut arguments = vec!["--include", "--request", method];
    arguments.extend(headers.iter().flat_map(|header| ["--header", header]));
    if method.starts_with('P') {
        arguments.extend(["--data", r#"{"writes": [{"key": "k", "value": "v"}]}"#]);
    }
    let (status, response) = curl(&format!("http://{}/v1/{path}", cluster.address(0)), &arguments);
    (status, response.lines().find_map(|line| line.strip_prefix("etag: ")).unwrap_or_default().into())
}

#[tokio::test]
async fn preconditions_decide_reads_writes_and_deletes_as_rfc_9110_says() {
    let cluster = Cluster::start(1).await;
    // TAG stands for the key's ETag. The statuses are those of a GET, of a write, and of a write once the key is absent.
    let cases: [(&[&str], [u16; 3]); 17] = [
        (&["If-Match: TAG"], [200, 200, 412]),
        (&["If-Match: *"], [200, 200, 412]),
        (&[r#"If-Match: "9999", "a,b",TAG"#], [200, 200, 412]),
        (&[r#"If-Match: "9999""#, "If-Match: TAG"], [200, 200, 412]),
        (&[r#"If-Match: "9999""#], [412, 412, 412]),
        (&[r#"If-Match: "0""#], [412, 412, 412]),
        (&["If-Match: W/TAG"], [412, 412, 412]),
        (&["If-None-Match: *"], [304, 412, 200]),
        (&["If-None-Match: TAG"], [304, 412, 200]),
        (&[r#"If-None-Match: "9999", W/TAG"#], [304, 412, 200]),
        (&[r#"If-None-Match: "9999""#], [200, 200, 200]),
        (&["If-Match: *", "If-None-Match: TAG"], [304, 412, 412]),
        (&["If-Match: *", "If-None-Match: *"], [304, 412, 412]),
        (&["If-None-Match: 1"], [400; 3]),
        (&["If-None-Match: TAG TAG"], [400; 3]),
        (&["If-Match: *, TAG"], [400; 3]),
        // This is how curl sends an empty header.
        (&["If-None-Match;"], [400; 3]),
    ];
    for (case, [read, present, absent]) in cases {
        for (method, expected) in [("PUT", present), ("DELETE", present), ("absent", absent)] {
            let (_, tag) = send(&cluster, "PUT", "keys/k", &[]);
            let headers = Vec::from_iter(case.iter().map(|header| header.replace("TAG", &tag)));
            let headers = Vec::from_iter(headers.iter().map(String::as_str));
            assert_eq!(send(&cluster, "GET", "keys/k", &headers).0, read, "GET {case:?}");
            if method == "absent" {
                send(&cluster, "DELETE", "keys/k", &[]);
            }
            let before = send(&cluster, "GET", "keys/k", &[]);
            let (status, _) = send(&cluster, &method.replace("absent", "PUT"), "keys/k", &headers);
            let has_changed = send(&cluster, "GET", "keys/k", &[]) != before;
            assert_eq!((status, has_changed), (expected, expected == 200), "{method} {case:?}");
        }
    }
}

#[tokio::test]
async fn of_racing_writes_with_one_precondition_just_one_succeeds() {
    let cluster = Cluster::start(1).await;
    for (method, header) in
        [("PUT", "If-None-Match: *"), ("PUT", r#"If-Match: "7", "1""#), ("DELETE", "If-Match: *")]
    {
        let mut statuses = std::thread::scope(|scope| {
            let racers = [(); 6].map(|()| scope.spawn(|| send(&cluster, method, "keys/k", &[header]).0));
            racers.map(|racer| racer.join().unwrap())
        });
        statuses.sort();
        assert_eq!(statuses, [200, 412, 412, 412, 412, 412], "{header}");
    }
}

#[tokio::test]
async fn a_precondition_works_with_a_request_id_and_with_if_at() {
    let cluster = Cluster::start(1).await;
    for _attempt in 0..2 {
        assert_eq!(send(&cluster, "PUT", "keys/k?id=7-0-1", &["If-None-Match: *"]), (200, r#""1""#.into()));
        assert_eq!(send(&cluster, "PUT", "keys/k?id=7-0-2", &[r#"If-Match: "1""#]), (200, r#""2""#.into()));
    }
    assert_eq!(send(&cluster, "PUT", "keys/k?id=7-0-3", &["If-Match: *"]).0, 400);
    assert_eq!(send(&cluster, "PUT", "keys/k?if_at=2", &[r#"If-Match: "1""#]).0, 412);
    assert_eq!(send(&cluster, "PUT", "keys/k?if_at=1", &[r#"If-Match: "2""#]).0, 412);
    assert_eq!(send(&cluster, "GET", "keys/k", &[]), (200, r#""2""#.into()));
}

#[tokio::test]
async fn a_header_that_would_change_a_write_is_never_ignored() {
    let cluster = Cluster::start(1).await;
    for (method, path, header) in [
        ("POST", "log", r#"If-Match: "1""#),
        ("POST", "log", "If-None-Match: *"),
        ("DELETE", "leases/1", "If-Match: *"),
        ("POST", "log", "Idempotency-Key: 7"),
        ("PUT", "keys/k", "If-Unmodified-Since: Sat, 29 Oct 1994 19:43:31 GMT"),
        ("PUT", "keys/k", "Content-Range: bytes 0-39/80"),
        ("PUT", "keys/k", "Content-Encoding: gzip"),
    ] {
        assert_eq!(send(&cluster, method, path, &[header]).0, 400, "{header}");
    }
    assert_eq!(send(&cluster, "PUT", "keys/k", &["Content-Encoding: identity"]), (200, r#""1""#.into()));
}
