//! Continuous backups and restores to a point, with real processes, a folder and a real S3 server.

#[path = "../harness/mod.rs"]
mod harness;

mod archive;
mod etcd;
mod faults;
mod points;
mod refusals;
mod s3;
