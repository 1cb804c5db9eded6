//! Runs each program in `examples/` twice, as a curious reader would.

// Their `main`s only read the environment.
#![allow(dead_code)]

mod harness;

#[path = "../../../examples/certificates.rs"]
mod certificates;
#[path = "../../../examples/flags.rs"]
mod flags;
#[path = "../../../examples/leases.rs"]
mod leases;
#[path = "../../../examples/routing.rs"]
mod routing;

#[tokio::test]
async fn every_example_runs() {
    let cluster = harness::Cluster::start_secure(3).await;
    for _ in 0..2 {
        certificates::run(cluster.client_config()).await.unwrap();
        flags::run(cluster.client_config()).await.unwrap();
        leases::run(cluster.client_config()).await.unwrap();
        routing::run(cluster.client_config()).await.unwrap();
    }
}
