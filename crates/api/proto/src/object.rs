//! Which keys a large object takes.

use crate::{DeleteOp, Keys, Txn};

pub const OBJECT_BYTES_MAX: u64 = 256 << 20;
/// What follows an object's key in the keys of its chunks.
pub const INFIX: &str = "/.object/";

impl Txn {
    /// Deletes an object with its chunks, and ends any upload of it.
    pub fn delete_object(key: &str) -> Self {
        Self::new().then(DeleteOp::new(key)).then(DeleteOp::new(Keys::prefix(format!("{key}{INFIX}"))))
    }
}
