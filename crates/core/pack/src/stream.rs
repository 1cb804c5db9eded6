//! A stream of any length, as a series of packs.
//!
//! ```text
//! "QLPACKED" | chunk | chunk | ...
//! chunk: the CRC-32C of the rest (4 bytes) | the body's length (4) | 1 if the body is a pack, and 0 if it is plain | body
//! ```
//!
//! Numbers are little-endian. Nothing marks the end, which the format inside must know.

use std::io::{self, Cursor, ErrorKind, Read, Write};

use crate::limits::CHUNK_BYTES;
use crate::pack::{Garbled, Item, pack, unpack};

const MAGIC: &[u8; 8] = b"QLPACKED";
const HEADER_BYTES: usize = 9;

/// Packs what it is given. Nothing is whole until [`Self::finish`].
pub struct Writer<W> {
    out: W,
    plain: Vec<u8>,
    /// The authors' names, joined, and for each item the lengths of its author's name and of its bytes.
    authors: Vec<u8>,
    items: Vec<(usize, usize)>,
}

impl<W: Write> Writer<W> {
    pub fn new(mut out: W) -> io::Result<Self> {
        out.write_all(MAGIC)?;
        Ok(Self { out, plain: Vec::new(), authors: Vec::new(), items: Vec::new() })
    }

    pub fn get_ref(&self) -> &W {
        &self.out
    }

    pub fn push(&mut self, Item { author, mut bytes }: Item) -> io::Result<()> {
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - self.plain.len()));
            self.plain.extend_from_slice(part);
            self.authors.extend_from_slice(author);
            self.items.push((author.len(), part.len()));
            bytes = rest;
            if self.plain.len() == CHUNK_BYTES {
                self.write_chunk()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<W> {
        if !self.plain.is_empty() {
            self.write_chunk()?;
        }
        Ok(self.out)
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let (mut authors, mut plain) = (&self.authors[..], &self.plain[..]);
        let packed = pack(self.items.drain(..).map_while(|(author, bytes)| {
            Some(Item { author: authors.split_off(..author)?, bytes: plain.split_off(..bytes)? })
        }));
        let body = packed.as_ref().unwrap_or(&self.plain);
        let mut header = [0; HEADER_BYTES];
        header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[8] = packed.is_some().into();
        let checksum = checksum(&header, body);
        header[..4].copy_from_slice(&checksum);
        self.out.write_all(&header)?;
        self.out.write_all(body)?;
        self.plain.clear();
        self.authors.clear();
        Ok(())
    }
}

fn checksum(header: &[u8; HEADER_BYTES], body: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(&header[4..]), body).to_le_bytes()
}

/// Gives back what a [`Writer`] was given, or the bytes of a stream that was never packed. It takes a chunk from its input only when it needs
/// the chunk's first byte, so something else may follow the stream.
///
/// Damage is an error that holds [`Garbled`], and a chunk that is cut short one of the kind [`ErrorKind::UnexpectedEof`].
pub struct Reader<R> {
    input: R,
    /// `None` until the first read.
    is_packed: Option<bool>,
    unread: Cursor<Vec<u8>>,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R) -> Self {
        Self { input, is_packed: None, unread: Cursor::default() }
    }

    /// Whether what has been read so far was packed.
    pub fn is_packed(&self) -> bool {
        self.is_packed == Some(true)
    }

    fn read_up_to(&mut self, count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(count);
        self.input.by_ref().take(count as u64).read_to_end(&mut bytes).map(|_| bytes)
    }

    /// It is empty at the end of the input.
    fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        let header: [u8; HEADER_BYTES] = match self.read_up_to(HEADER_BYTES)? {
            none if none.is_empty() => return Ok(none),
            header => header.try_into().map_err(|_| ErrorKind::UnexpectedEof)?,
        };
        let [_, _, _, _, length @ .., is_pack] = header;
        let garbled = |error: Garbled| io::Error::new(ErrorKind::InvalidData, error);
        let length = u32::from_le_bytes(length) as usize;
        if length > CHUNK_BYTES {
            return Err(garbled(Garbled));
        }
        let body = self.read_up_to(length)?;
        match is_pack {
            _ if body.len() < length => Err(ErrorKind::UnexpectedEof.into()),
            _ if header[..4] != checksum(&header, &body) => Err(garbled(Garbled)),
            0 => Ok(body),
            1 => unpack(&body, CHUNK_BYTES).map_err(garbled),
            _ => Err(garbled(Garbled)),
        }
    }
}

impl<R: Read> Read for Reader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_packed.is_none() {
            let start = self.read_up_to(MAGIC.len())?;
            self.is_packed = Some(start == MAGIC);
            self.unread = Cursor::new(if start == MAGIC { Vec::new() } else { start });
        }
        if self.unread.position() == self.unread.get_ref().len() as u64 && !buffer.is_empty() {
            match self.is_packed {
                Some(true) => self.unread = Cursor::new(self.read_chunk()?),
                _ => return self.input.read(buffer),
            }
        }
        self.unread.read(buffer)
    }
}
