//! The archive that `quorumline backup --follow` keeps. This crate has its format and its logic, and does no I/O.
//!
//! An archive is a set of immutable files, called *pieces*. A replica makes and signs each one.
//!
//! | piece | holds |
//! |---|---|
//! | snapshot | A whole store, in the format of an ordinary backup |
//! | log | The commands of some consecutive slots. A restore applies them as a replica would, and so gets the very same state. |
//! | restrictions | The rights, revoked keys and purges, whenever those change. A restore to an earlier point honours them. |
//!
//! There is no index: the pieces' names say all that is needed to resume, prune and plan a restore. So any number of
//! processes can add to one archive, and none needs the secret key.
//!
//! `name` and `piece` define a file, and `slots` and `restrictions` its contents. `catalog` reasons about a listing, and `job`
//! decides what a process that adds to the archive does next. `reader` checks, verifies and restores pieces: `replay` applies the
//! log to a store, and `later` what was forbidden or erased after it, which for rights `past_rights` works out.
//! journal/continuous-backup.md has the reasons.

mod catalog;
mod error;
mod job;
mod later;
mod name;
mod past_rights;
mod piece;
mod reader;
mod replay;
mod restrictions;
mod slots;

pub use self::catalog::{Catalog, Listed, Plan, Span, Target};
pub use self::error::{Error, Result};
pub use self::job::{Job, Settings, Start};
pub use self::later::{Enforced, Later};
pub use self::name::{Kind, Name, Point, show_time};
pub use self::piece::{FRAME_BYTES_MAX, PieceReader, PieceWriter, Seal, Signed};
pub use self::reader::{Archive, Fetched, Files, Import, Signer, Spool, Verified};
pub use self::replay::{Replay, apply, make_room, tidy};
pub use self::restrictions::Restrictions;
pub use self::slots::{Slot, Slots};
