//! Clients take up renewed certificates while they run.

use serde_json::json;

use crate::adapter::Language;
use crate::harness::{Cluster, eventually};

/// The new authority is an organisation's, with an intermediate and RSA. Unusable files come first.
pub async fn a_running_client_follows_its_files_to_a_new_authority(language: Language) {
    let mut cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify web --cluster . --out web; quorumline rights set web --write web/");
    let mut web = language
        .connect(json!({ "addresses": cluster.addresses(), "credentials": cluster.dir().join("web") }))
        .await;
    web.ok("subscribe", json!({ "prefix": "web/", "from": 1 })).await;
    let mut write_and_see = async |value| {
        let position = web.put("web/a", value).await;
        assert_eq!(web.next().await["entries"], json!([[position, "web/a", value]]));
    };
    write_and_see("first").await;

    cluster.shell("cp root/service.key web; sleep 3");
    cluster.kill(&[0]);
    cluster.spawn(0);
    write_and_see("with half of a new pair").await;

    cluster.shell(
        "mkdir org; openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj /CN=Root -out org/ca.crt
         openssl req -x509 -newkey rsa:2048 -nodes -keyout org/tls.key -subj /CN=Issuing -CA org/ca.crt -CAkey root.key -out org/tls.crt
         quorumline new-authority --cluster . --out next --authority org; cp next/authority/new.pem next/authority/authority.pem
         quorumline recertify --config r0/config.toml --cluster next; quorumline certify web --cluster next --out web",
    );
    cluster.until_logged(0, "its authority is no longer trusted").await;
    write_and_see("with the new authority").await;
}

/// Otherwise every connection would close at the same moment, when the old one expires. The files are a Kubernetes secret's.
pub async fn a_client_leaves_its_old_certificate_without_being_refused(language: Language) {
    let cluster = Cluster::start_secure(3).await;
    let issue = |lifetime| {
        cluster.shell(&format!(
            "quorumline certify root --cluster . --out new --lifetime {lifetime}; mkdir -p secret
             mv new/authority.pem secret/ca.crt; mv new/service.pem secret/tls.crt; mv new/service.key secret/tls.key"
        ))
    };
    // A certificate that lasts an hour has used more of its life than the harness's own, so the status names it.
    let until_callers = async |are_short: bool| {
        for index in 0..3 {
            let is_shown = async || {
                let caller =
                    cluster.status(index).await?.certificates.into_iter().find(|it| it.role == "caller")?;
                (are_short == (caller.not_after - caller.not_before < 86_400)).then_some(())
            };
            eventually("the status shows the expected caller", is_shown).await;
        }
    };
    issue("1h");
    let folder = cluster.dir().join("secret");
    let mut client =
        language.connect(json!({ "addresses": cluster.addresses(), "credentials": folder })).await;
    until_callers(true).await;
    issue("365d");
    until_callers(false).await;
    client.put("key", "value").await;
    assert!((0..3).all(|index| !cluster.log(index).contains("closing a client's connection")));
}
