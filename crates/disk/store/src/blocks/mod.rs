//! Checksummed blocks, and the numbered files that are made of them. The rest of the store is built on these.

mod block;
mod fingerprint;
mod folder;
mod frame;
mod segment;
pub(super) mod varint;

pub(super) use self::block::{Block, HEADER_BYTES, Unreadable};
pub(super) use self::fingerprint::Fingerprints;
pub use self::folder::is_numbered_file;
pub(super) use self::folder::{BlockFile, Folder, Writer, kind};
pub use self::frame::POSITION_END;
pub(super) use self::frame::{Frame, Mark};
pub(super) use self::segment::{Chunk, Extent, Rest, Segment, SegmentWriter};
