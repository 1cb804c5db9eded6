//! A piece's bytes before encryption. Both ends can stream them, since the signature comes last.
//!
//! ```text
//! "QLPIECE1" | frame of the body | ... | empty frame | frame with the seal and the body's SHA-256 | frame with the signature
//! ```
//!
//! A frame is its length, as four bytes in little-endian order, and then that many bytes.

use std::io::{self, ErrorKind, Read, Write};

use bytes::Bytes;
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::name::Name;

const MAGIC: &[u8; 8] = b"QLPIECE1";
/// Sets a piece's statement apart from all else that a peer's key signs.
const DOMAIN: &[u8] = b"quorumline archive piece\n";
pub const FRAME_BYTES_MAX: usize = 1 << 20;
const LENGTH_BYTES: usize = 4;

/// What a replica states about a piece, besides its name and contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The archive has restrictions from this position or a later one, unless somebody has deleted them.
    pub restrictions_at: u64,
    /// In a log piece, the hash of every entry and outcome up to its end.
    pub results_hash: u64,
    /// The name of the [epoch](quorumline_state::Epoch) at its end, which tells a clone's log. It follows the digest, and may be absent.
    #[serde(skip)]
    pub epoch: Option<u64>,
}

/// Writes a piece's body, and passes the piece on in chunks of about [`FRAME_BYTES_MAX`] at most.
pub struct PieceWriter<F> {
    emit: F,
    digest: Context,
    chunk: Vec<u8>,
    /// Where the open frame's bytes begin in `chunk`.
    frame_start: usize,
    written: u64,
}

impl<F: FnMut(Bytes) -> io::Result<()>> PieceWriter<F> {
    pub fn new(emit: F) -> Self {
        let chunk = [&MAGIC[..], &[0; LENGTH_BYTES]].concat();
        Self { emit, digest: Context::new(&SHA256), frame_start: chunk.len(), chunk, written: 0 }
    }

    /// The size of the body so far.
    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn finish(
        mut self,
        name: &Name,
        seal: Seal,
        sign: impl FnOnce(&[u8]) -> Option<Vec<u8>>,
    ) -> io::Result<()> {
        self.flush()?;
        let stated = encode(&(name.to_string(), seal, self.digest.finish().as_ref(), seal.epoch));
        let signature = sign(&[DOMAIN, &stated].concat());
        for frame in [stated, signature.ok_or_else(|| io::Error::other("its peer key cannot sign"))?] {
            self.chunk.extend((frame.len() as u32).to_le_bytes().iter().chain(&frame));
        }
        (self.emit)(self.chunk.into())
    }
}

impl<F: FnMut(Bytes) -> io::Result<()>> Write for PieceWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() - self.frame_start == FRAME_BYTES_MAX {
            self.flush()?;
        }
        let count = bytes.len().min(self.frame_start + FRAME_BYTES_MAX - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..count]);
        self.written += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        let (head, body) = self.chunk.split_at_mut(self.frame_start);
        if body.is_empty() {
            return Ok(());
        }
        head[self.frame_start - LENGTH_BYTES..].copy_from_slice(&(body.len() as u32).to_le_bytes());
        self.digest.update(body);
        let mut next = Vec::with_capacity(self.chunk.len());
        next.resize(LENGTH_BYTES, 0);
        self.frame_start = LENGTH_BYTES;
        (self.emit)(std::mem::replace(&mut self.chunk, next).into())
    }
}

/// A piece whose body and name match its statement. Whoever trusts it must check the signature.
pub struct Signed {
    pub seal: Seal,
    pub statement: Vec<u8>,
    pub signature: Vec<u8>,
}

/// Reads a piece's body. Nothing that it gives is to be trusted until [`Self::finish`] has succeeded.
pub struct PieceReader<R> {
    input: R,
    digest: Context,
    frame: io::Cursor<Vec<u8>>,
    has_ended: bool,
}

impl<R: Read> PieceReader<R> {
    pub fn new(mut input: R) -> Result<Self> {
        let mut magic = [0; MAGIC.len()];
        input.read_exact(&mut magic).map_err(explain)?;
        if magic != *MAGIC {
            return Err(Error::Damaged("it does not begin as a piece does"));
        }
        Ok(Self { input, digest: Context::new(&SHA256), frame: Default::default(), has_ended: false })
    }

    /// Skips what is left of the body, and checks that the statement is about that body and this name.
    pub fn finish(mut self, name: &Name) -> Result<Signed> {
        io::copy(&mut self, &mut io::sink())?;
        let (stated, signature) = (read_frame(&mut self.input)?, read_frame(&mut self.input)?);
        let ((signed_name, seal, digest), epoch): ((&str, Seal, &[u8]), _) =
            decode(&stated).or_else(|_| decode(&stated).map(|earlier| (earlier, None)))?;
        // Only this last read makes the decryption check its own end.
        if digest != self.digest.finish().as_ref() || self.input.read(&mut [0])? > 0 {
            return Err(Error::Damaged("its contents are not those that were signed"));
        }
        if signed_name != name.to_string() {
            return Err(Error::Damaged("it was signed under another name"));
        }
        Ok(Signed { seal: Seal { epoch, ..seal }, statement: [DOMAIN, &stated].concat(), signature })
    }
}

impl<R: Read> Read for PieceReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.has_ended && self.frame.position() == self.frame.get_ref().len() as u64 {
            let frame = read_frame(&mut self.input).map_err(io::Error::other)?;
            self.digest.update(&frame);
            (self.has_ended, self.frame) = (frame.is_empty(), io::Cursor::new(frame));
        }
        self.frame.read(buffer)
    }
}

fn read_frame(input: &mut impl Read) -> Result<Vec<u8>> {
    read_record(input, FRAME_BYTES_MAX)?.ok_or(CUT_SHORT)
}

const CUT_SHORT: Error = Error::Damaged("it has been cut short");

/// Reads a length and that many bytes, or `None` at the end of the input.
pub(crate) fn read_record(input: &mut impl Read, bytes_max: usize) -> Result<Option<Vec<u8>>> {
    let mut length = [0; LENGTH_BYTES];
    if input.read(&mut length[..1])? == 0 {
        return Ok(None);
    }
    input.read_exact(&mut length[1..]).map_err(explain)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > bytes_max {
        return Err(Error::Damaged("a length in it is out of range"));
    }
    let mut record = Vec::with_capacity(length.min(FRAME_BYTES_MAX));
    input.take(length as u64).read_to_end(&mut record)?;
    if record.len() == length { Ok(Some(record)) } else { Err(CUT_SHORT) }
}

pub(crate) fn write_record(out: &mut impl Write, record: &[u8]) -> io::Result<()> {
    out.write_all(&u32::try_from(record.len()).map_err(io::Error::other)?.to_le_bytes())?;
    out.write_all(record)
}

fn explain(error: io::Error) -> Error {
    if error.kind() == ErrorKind::UnexpectedEof { CUT_SHORT } else { error.into() }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("pieces hold only plain data")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Error::Damaged("a record in it is garbled")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Kind, Point};

    fn piece(name: &Name, body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = PieceWriter::new(|chunk: Bytes| bytes.write_all(&chunk));
        writer.write_all(body).unwrap();
        writer.finish(name, Seal::default(), |statement| Some(statement.to_vec())).unwrap();
        bytes
    }

    /// The body, if the piece is sound. Here a signature is a copy of the statement.
    fn open(name: &Name, bytes: &[u8]) -> Option<Vec<u8>> {
        let (mut reader, mut body) = (PieceReader::new(bytes).ok()?, Vec::new());
        reader.read_to_end(&mut body).ok()?;
        reader.finish(name).ok().filter(|it| it.signature == it.statement).map(|_| body)
    }

    #[test]
    fn a_piece_of_any_size_reads_back_and_no_change_to_it_or_its_name_goes_unnoticed() {
        let name = Name::at(Kind::Snapshot, 1, Point::default());
        for size in [0, 1, FRAME_BYTES_MAX, 2 * FRAME_BYTES_MAX + 1] {
            assert_eq!(open(&name, &piece(&name, &vec![7; size])), Some(vec![7; size]));
        }
        let sound = piece(&name, b"body");
        for index in 0..sound.len() {
            let mut changed = sound.clone();
            changed[index] ^= 1;
            assert_eq!([open(&name, &changed), open(&name, &sound[..index])], [None, None], "{index}");
        }
        assert_eq!(open(&name, &[&sound[..], b"x"].concat()), None);
        assert_eq!(open(&Name { cluster: 2, ..name }, &sound), None);
    }
}
