//! A process's certificates: the folder that holds them, reloading them, reporting their dates, and the revoked keys.

mod folder;
mod in_use;
pub mod limits;
mod revocations;

pub use self::folder::{Renewal, TlsFolder, write_file};
pub use self::in_use::{InUse, date};
pub use self::revocations::Revocations;
