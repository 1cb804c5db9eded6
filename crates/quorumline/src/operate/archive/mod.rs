//! The I/O of continuous backups: `backup --follow`, `backups`, and a `restore` from an archive. The format and the logic are
//! in `quorumline-archive`.

mod bucket;
mod follow;
mod health;
mod keeper;
mod limits;
mod past;
mod progress;
mod reader;
mod restore;
mod s3;
mod scratch;
mod trust;
mod verify;

pub use self::bucket::is_archive;
pub use self::follow::{Options as FollowOptions, run as follow};
pub use self::past::{PastArguments, PastKeys};
pub use self::restore::{Opened, Restored, target_of};
pub use self::trust::TrustArguments;
pub use self::verify::{Arguments as VerifyArguments, run as verify};
