//! Errors keep their code, and name their cause.

use super::*;
use crate::harness::{quorumline, refuse, succeed};

/// As HTTP/2 counts them against a library's limit.
fn trailer_bytes(status: &tonic::Status) -> usize {
    let response = status.clone().into_http::<()>();
    response.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 32).sum()
}

#[tokio::test]
async fn an_error_fits_the_trailers_of_a_grpc_call_however_large_the_request() {
    let cluster = Cluster::start(1).await;
    let mut log = connect(&cluster, 0).await;
    for (count, key_bytes) in [(100, 20), (400, 20), (1000, 1), (1000, 1024)] {
        let condition = |index| Condition { key: format!("{index:0key_bytes$}"), position: 7 };
        let conditions = Vec::from_iter((0..count).map(condition));
        let status =
            log.append(AppendRequest { conditions: conditions.clone(), ..put("k", "") }).await.unwrap_err();
        assert_eq!(status.code(), tonic::Code::FailedPrecondition);
        assert!(trailer_bytes(&status) < 8000, "{} bytes", trailer_bytes(&status));
        let Error { current, current_omitted, .. } = status.into();
        assert_eq!(current.len() + current_omitted as usize, count);
        assert!(current.len() >= 4 && (current_omitted == 0) == (count == 100));
        assert!(current.iter().zip(&conditions).all(|(found, asked)| found.key == asked.key));
    }
}

#[test]
fn a_long_message_keeps_its_two_ends() {
    let status = tonic::Status::from(Error::new(Code::Denied, format!("cause {} advice", "é".repeat(9000))));
    assert!(trailer_bytes(&status) < 8000);
    assert!(status.message().starts_with("cause é") && status.message().ends_with("é advice"));
}

#[tokio::test]
async fn a_denial_names_the_service_the_key_and_the_right() {
    let cluster = Cluster::start_secure(1).await;
    let credentials = cluster.dir().join("dns");
    succeed(quorumline(["certify", "dns", "--cluster"]).arg(cluster.dir()).arg("--out").arg(&credentials));
    succeed(&mut cluster.command("rights set dns --write dns/".split(' ')));
    let lease = cluster.client().acquire("secret", "", std::time::Duration::from_secs(600)).await.unwrap();
    assert_eq!(lease.token, 2);
    for (line, lacks) in [
        ("delete dns/a flags/b", r#"the right to write "flags/b""#),
        ("append v", "the right to write the whole log"),
        ("append -k dns/a v --if-absent flags/b", r#"the right to read "flags/b""#),
        ("append -k dns/a v --holding 2", "the right to write the key of a lease"),
        ("rights set dns --write flags/", r#"the admin right that this change of ".rights/dns" needs"#),
    ] {
        let mut command = cluster.command(line.split(' '));
        refuse(command.env("QUORUMLINE_CREDENTIALS", &credentials), &format!("dns lacks {lacks}"));
    }
}
