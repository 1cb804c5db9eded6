//! A thief has the key of a follower that may forward `flags/`, and makes appends in other services' names.

use futures::{StreamExt, stream};
use quorumline_api::append_request::Lease;

use super::*;

/// More than the table of request IDs holds.
const IDENTITIES: u64 = 50_100;

async fn site_with_thief() -> (Site, LogClient<Channel>) {
    let site = Site::start().await;
    site.cluster.client().append(Append::new().put(".rights/greedy", "forward flags/")).await.unwrap();
    let thief = LogClient::new(site.connect("greedy", site.cluster.address(0)).await);
    (site, thief)
}

async fn send(log: &LogClient<Channel>, append: AppendRequest) -> Result<u64, Code> {
    loop {
        match log.clone().append(append.clone()).await.map_err(|status| Error::from(status).code()) {
            Err(Code::Busy) => {}
            result => return result.map(|response| response.into_inner().position),
        }
    }
}

/// The thief repeats `forged` under fresh identities. A retry by the victim must still get its first answer.
async fn victim_keeps_its_ids(victim: &str, forged: AppendRequest, expected: Code) {
    let (site, thief) = site_with_thief().await;
    let honest = LogClient::new(site.connect(victim, site.cluster.address(0)).await);
    let id = |client| Some(RequestId { client, born: 1, sequence: 1 });
    let append = AppendRequest { id: id(u64::MAX), ..put("honest/k", 1) };
    let position = send(&honest, append.clone()).await.unwrap();

    let forge = |client| AppendRequest { id: id(client), forwarded_for: victim.into(), ..forged.clone() };
    send(&thief, forge(0)).await.unwrap_err();
    let flood = stream::iter(1..IDENTITIES).map(|client| send(&thief, forge(client)));
    flood.buffer_unordered(500).count().await;
    assert_eq!(send(&honest, append).await, Ok(position));
    assert_eq!(send(&thief, forge(0)).await, Err(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_cannot_speak_for_a_service_that_writes_nothing_under_its_prefix() {
    let renewal = AppendRequest { lease: Some(Lease::Renew(1)), ..AppendRequest::default() };
    victim_keeps_its_ids("honest", renewal, Code::Denied).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_floods_in_anothers_name_evicts_only_the_ids_that_it_brought() {
    let conditions = vec![Condition { key: "flags/absent".into(), position: 1 }];
    victim_keeps_its_ids("root", AppendRequest { conditions, ..put("flags/a", 1) }, Code::IdTooOld).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_follower_writes_in_the_name_of_root_counts_against_the_followers_quota() {
    let (site, thief) = site_with_thief().await;
    let quota = Append::new().put(".quotas/default", "live_bytes 1500");
    site.cluster.client().append(quota).await.unwrap();
    let as_root = |key| AppendRequest { forwarded_for: "root".into(), ..put(key, 1000) };
    send(&thief, as_root("flags/a")).await.unwrap();
    assert_eq!(send(&thief, as_root("flags/b")).await, Err(Code::QuotaExceeded));
}
