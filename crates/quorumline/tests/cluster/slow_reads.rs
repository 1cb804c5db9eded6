//! What a replica answers while its disk is slow to read.

use std::fs;
use std::time::Duration;

use quorumline_api::append_request::Operation;
use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Code, Grant};
use quorumline_client::{Append, Compare, Keys, LeaseId, Operand, PutOp, Relation, Txn};
use tokio::time::sleep;

use crate::formats::Fixture;
use crate::harness::eventually;
use crate::stalls::start_with_two_faulty_disks;

/// Makes each read take 1.2 s while that file exists, which is long enough for a store to count as hung.
const SLOW_READS: &str = r#"
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *data, size_t size, off64_t at) {
    for (int turn = 0; turn < 120 && !access(getenv("FROZEN"), F_OK); turn++) usleep(10000);
    return syscall(SYS_pread64, file, data, size, at);
}
"#;

/// A replica looks at its store once more before it answers a grant. By then the next slot's lookup may hold that up.
#[tokio::test(flavor = "multi_thread")]
async fn at_version_2_a_grant_that_was_written_is_not_refused_when_the_store_hangs() {
    let mut cluster = Fixture::unpack("5").cluster().started().await;
    cluster.client().append(Append::new().put("stored", "value")).await.unwrap();
    cluster.until_applied().await;
    // After a restart, that value is only on the disk.
    for index in 0..3 {
        cluster.stop(index).await;
    }
    let (cluster, slow) = start_with_two_faulty_disks(cluster, SLOW_READS).await;
    let (sound, log) = (cluster.client_of(0), LogClient::new(cluster.client_of(1).channel().await.unwrap()));
    let compare = Compare::new(Keys::one("stored"), Relation::Equal, Operand::Value("value".into()));
    let look_up = Txn::new().when(compare).then(PutOp::new("other", ""));
    let send = |operation| {
        let (mut log, operation) = (log.clone(), Some(operation));
        tokio::spawn(async move { log.append(AppendRequest { operation, ..Default::default() }).await })
    };
    let mut ids = 1 << 60..;
    eventually("a grant's answer meets the hung store", async || {
        cluster.until_applied().await;
        // The replica takes the grants before the first lookup can begin.
        cluster.pause(0);
        cluster.pause(2);
        send(Operation::Txn(Box::new(look_up.clone())));
        let grant = |id| (id, send(Operation::Grant(Grant { ttl_ms: 600_000, id })));
        let grants = Vec::from_iter(ids.by_ref().take(50).map(grant));
        sleep(Duration::from_millis(100)).await;
        fs::write(&slow, "").unwrap();
        cluster.resume(0);
        cluster.resume(2);
        for _ in 0..10 {
            sleep(Duration::from_millis(400)).await;
            sound.txn(look_up.clone()).await.unwrap();
        }
        fs::remove_file(&slow).unwrap();
        let mut has_met_it = false;
        for (id, grant) in grants {
            if let Err(status) = grant.await.unwrap()
                && sound.lease_info(LeaseId(id)).await.unwrap().is_some()
            {
                assert_eq!(
                    quorumline_api::Error::from(status.clone()).code(),
                    Code::OutcomeUnknown,
                    "{status:?}"
                );
                has_met_it |= status.message().contains("waiting for its disk");
            }
        }
        has_met_it.then_some(())
    })
    .await;
}
