use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::*;

/// Without a body it is a GET.
fn call(address: &str, path: &str, body: Option<&str>) -> (u16, Value) {
    let mut curl = std::process::Command::new("curl");
    curl.args([
        "--silent",
        "--noproxy",
        "*",
        "--write-out",
        "\n%{http_code}",
        &format!("http://{address}{path}"),
    ]);
    let output = harness::succeed(curl.args(body.iter().flat_map(|body| ["--data", body])));
    let (body, status) = output.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[tokio::test]
async fn the_gateway_speaks_the_json_of_etcd() {
    let cluster = Cluster::start(1).await;
    let post = |path: &str, body| call(cluster.address(0), path, Some(body));
    assert_eq!(call(cluster.address(0), "/version", None).1["etcdcluster"], "3.7.0");
    assert_eq!(post("/v3/lease/grant", r#"{"TTL": "600", "ID": 7, "unknown": [1]}"#).1["ID"], "7");
    assert_eq!(
        post("/v3/kv/put", r#"{"key": "/w==", "value": "-_8", "lease": "7"}"#).1["header"]["revision"],
        "2"
    );
    let kv = json!({"key": "/w==", "value": "+/8=", "create_revision": "2", "mod_revision": "2", "version": "1", "lease": "7"});
    assert_eq!(
        post("/v3beta/kv/range", r#"{"key": "AA==", "rangeEnd": "AA==", "sort_order": "DESCEND"}"#).1["kvs"],
        json!([kv])
    );
    assert_eq!(post("/v3/lease/keepalive", r#"{"ID": 7}"#).1["result"]["TTL"], "600");
    assert_eq!(
        post("/v3/cluster/member/list", "").1["members"][0]["clientURLs"][0],
        format!("http://{}", cluster.address(0))
    );

    let not_found = json!({"code": 5, "message": "etcdserver: requested lease not found"});
    assert_eq!(post("/v3/kv/lease/revoke", r#"{"ID": 8}"#), (404, not_found));
    assert_eq!(post("/v3/kv/put", r#"{"key": 5"#).0, 400);
    assert_eq!(post("/v3/lease/keepalive", "{]}").1["error"]["code"], 3);
    assert_eq!(post("/v3/kv/nothing", "{}"), (404, json!({"code": 5, "message": "Not Found"})));
    for left_out in ["/v3/auth/user/add", "/v3/cluster/member/add", "/v3/maintenance/snapshot"] {
        assert_eq!(post(left_out, "{}").0, 501);
    }
}

#[tokio::test]
async fn a_watch_over_http_takes_requests_while_it_streams() {
    let cluster = Cluster::start(1).await;
    let (reader, mut writer) = TcpStream::connect(cluster.address(0)).await.unwrap().into_split();
    let mut lines = BufReader::new(reader).lines();
    let mut next = async || loop {
        let line = tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        if line.starts_with('{') {
            return serde_json::from_str::<Value>(&line).unwrap()["result"].take();
        }
    };
    writer
        .write_all(b"POST /v3/watch HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\n")
        .await
        .unwrap();
    let mut send = async |text: &str| {
        writer.write_all(format!("{:x}\r\n{text}\r\n", text.len()).as_bytes()).await.unwrap()
    };
    send(r#"{"create_request": {"key""#).await;
    send(r#": "YQ=="}} {"cancel_request": {}"#).await;
    assert_eq!(next().await["created"], true);
    Etcd::at(&cluster, 0).await.put("a", "b").await;
    assert_eq!(next().await["events"][0]["kv"]["value"], "Yg==");
    send("}").await;
    assert_eq!(next().await["canceled"], true);
}

#[tokio::test]
async fn a_follower_names_only_itself_and_is_unhealthy_without_a_source() {
    let mut cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    Etcd::through(&follower).await;
    let members = call(&follower.address, "/v3/cluster/member/list", Some("{}")).1["members"].take();
    assert_eq!(
        (&members[0]["clientURLs"], &members[1]),
        (&json!([format!("http://{}", follower.address)]), &Value::Null)
    );
    let health = async |wanted| {
        eventually("its health changes", async || {
            Some(call(&follower.address, "/health", None)).filter(|it| it.0 == wanted)
        })
        .await
        .1
    };
    assert_eq!(health(200).await["health"], "true");
    cluster.kill(&[0]);
    assert_eq!(health(503).await["health"], "false");
}
