//! Continuous backups and restores to a point, with real processes, a folder and a real S3 server.

#[path = "../harness/mod.rs"]
mod harness;

#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod follower;

mod archive;
mod doubts;
mod etcd;
mod faults;
mod foreign;
mod points;
mod refusals;
mod rollbacks;
mod s3;
mod stores;
mod successions;
