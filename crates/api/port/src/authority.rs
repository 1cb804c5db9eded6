//! Mends an HTTP/2 `:authority` that is none, such as the `#initially=[ADDRESS]` of etcd's Go client 3.5.0.
//!
//! etcd never looks at that header, while the `h2` crate resets the stream before we see it. So this rewrites it in the
//! incoming bytes. The new value has the old one's length, which keeps both ends' tables of headers in step. A connection whose
//! first request is sound is not looked at again.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::uri::Authority;
use bytes::{Buf, BytesMut};
use httlib_huffman::DecoderSpeed;
use tokio::io::{AsyncRead, ReadBuf};
use tokio_util::io::poll_read_buf;

use super::http2::PREFACE;

const FRAME_HEAD_BYTES: usize = 9;
/// We never allow larger frames than the protocol's default.
const FRAME_BYTES_MAX: usize = 16 << 10;
const READ_BYTES: usize = 2 << 10;
const HEADERS: u8 = 1;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

pub struct Mending<R> {
    reader: R,
    buffer: BytesMut,
    /// How many of the next bytes go on as they are. `usize::MAX` stands for all.
    settled: usize,
    has_mended: bool,
}

impl<R> Mending<R> {
    pub fn new(reader: R, is_http2: bool) -> Self {
        let settled = if is_http2 { PREFACE.len() } else { usize::MAX };
        Self { reader, buffer: BytesMut::new(), settled, has_mended: false }
    }

    /// Settles the frame at the start of the buffer, if enough of it is there.
    fn settle_frame(&mut self) -> Option<()> {
        let &[a, b, c, kind, flags, ..] = self.buffer.first_chunk::<FRAME_HEAD_BYTES>()?;
        let mut length = u32::from_be_bytes([0, a, b, c]) as usize;
        if kind == HEADERS && length <= FRAME_BYTES_MAX {
            let payload = self.buffer.get(FRAME_HEAD_BYTES..FRAME_HEAD_BYTES + length)?;
            let first = usize::from(flags & PADDED != 0) + 5 * usize::from(flags & PRIORITY != 0);
            match unsound_authority(payload, first) {
                Some((place, value)) => {
                    let rest = self.buffer.split_off(FRAME_HEAD_BYTES + place.end);
                    self.buffer.truncate(FRAME_HEAD_BYTES + place.start);
                    let literal = encode_string(&mended(&value));
                    length = length + literal.len() - place.len();
                    self.buffer.extend_from_slice(&literal);
                    self.buffer.extend_from_slice(&rest);
                    self.buffer[..3].copy_from_slice(&(length as u32).to_be_bytes()[1..]);
                    self.has_mended = true;
                }
                None if !self.has_mended => {
                    self.settled = usize::MAX;
                    return Some(());
                }
                None => {}
            }
        }
        self.settled = FRAME_HEAD_BYTES + length;
        Some(())
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Mending<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.settled == usize::MAX && this.buffer.is_empty() {
            return Pin::new(&mut this.reader).poll_read(context, out);
        }
        while this.buffer.is_empty() || this.settled == 0 && this.settle_frame().is_none() {
            this.buffer.reserve(READ_BYTES);
            if ready!(poll_read_buf(Pin::new(&mut this.reader), context, &mut this.buffer))? == 0 {
                return Poll::Ready(Ok(()));
            }
        }
        let count = this.settled.min(this.buffer.len()).min(out.remaining());
        out.put_slice(&this.buffer[..count]);
        this.buffer.advance(count);
        if this.settled < usize::MAX {
            this.settled -= count;
        } else if this.buffer.is_empty() {
            this.buffer = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

/// The place and the value of the string, if the header block spells out an authority that `h2` would refuse. See RFC 7541.
fn unsound_authority(block: &[u8], mut at: usize) -> Option<(Range<usize>, Vec<u8>)> {
    const AUTHORITY_INDEX: usize = 1;
    loop {
        let (is_literal, bits) = match *block.get(at)? {
            0x80.. => (false, 7),
            0x40.. => (true, 6),
            0x20.. => (false, 5),
            _ => (true, 4),
        };
        let index = take_integer(block, &mut at, bits)?;
        if is_literal {
            let is_authority =
                index == AUTHORITY_INDEX || index == 0 && take_string(block, &mut at)? == b":authority";
            let (start, value) = (at, take_string(block, &mut at)?);
            if is_authority {
                return (!value.is_empty() && Authority::try_from(&value[..]).is_err())
                    .then_some((start..at, value));
            }
        }
    }
}

fn take_integer(block: &[u8], at: &mut usize, bits: u32) -> Option<usize> {
    let mut take = || block.get(*at).map(|byte| usize::from(*byte)).inspect(|_| *at += 1);
    let most = (1 << bits) - 1;
    let mut number = take()? & most;
    if number < most {
        return Some(number);
    }
    for shift in [0, 7, 14] {
        let byte = take()?;
        number += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn take_string(block: &[u8], at: &mut usize) -> Option<Vec<u8>> {
    let (is_huffman, length) = (*block.get(*at)? >= 0x80, take_integer(block, at, 7)?);
    let (bytes, mut decoded) = (block.get(*at..*at + length)?, Vec::new());
    *at += length;
    match is_huffman {
        true => httlib_huffman::decode(bytes, &mut decoded, DecoderSpeed::FourBits).ok().map(|()| decoded),
        false => Some(bytes.into()),
    }
}

fn encode_string(text: &[u8]) -> Vec<u8> {
    let mut encoded = vec![text.len().min(0x7f) as u8];
    if let Some(more) = text.len().checked_sub(0x7f) {
        prost::encoding::encode_varint(more as u64, &mut encoded);
    }
    [&encoded, text].concat()
}

/// The first `HOST:PORT` in the value, if any, behind a user's name that fills the length up. A follower tells its clients that
/// address.
fn mended(value: &[u8]) -> Vec<u8> {
    let has_port = |word: &&[u8]| {
        Authority::try_from(*word).is_ok_and(|it| it.port().is_some() && !word.contains(&b'@'))
    };
    let address = value.split(|byte| b"[];,/=".contains(byte)).find(has_port);
    let end = address.map(|address| [b"@", address].concat()).unwrap_or_default();
    [vec![b'x'; value.len() - end.len()], end].concat()
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    fn request(authority: &[u8], is_huffman: bool) -> Vec<u8> {
        let mut string = encode_string(authority);
        if is_huffman {
            let mut coded = Vec::new();
            httlib_huffman::encode(authority, &mut coded).unwrap();
            string = encode_string(&coded);
            string[0] |= 0x80;
        }
        let block = [&[0x83, 0x44, 1, b'/', 0x41], &string[..], &[0x86]].concat();
        let [_, a, b, c] = (block.len() as u32).to_be_bytes();
        [&[a, b, c, HEADERS, 4, 0, 0, 0, 1], &block[..], &[0, 0, 2, 0, 1, 0, 0, 0, 1, 0x41, 1]].concat()
    }

    /// The bytes come one by one.
    async fn through(frames: &[u8]) -> Vec<u8> {
        let ((mut near, far), mut read) = (tokio::io::duplex(1), Vec::new());
        let all = [PREFACE, frames].concat();
        tokio::spawn(async move { tokio::io::AsyncWriteExt::write_all(&mut near, &all).await });
        Mending::new(far, true).read_to_end(&mut read).await.unwrap();
        read.split_off(PREFACE.len())
    }

    #[tokio::test]
    async fn an_authority_that_is_none_keeps_its_length_and_all_else_stays_as_it_is() {
        let long = format!("#initially=[{}]", ["http://a:1"; 20].join(";"));
        for (given, wanted) in [("#initially=[a:1;b:2]", "@a:1"), (&long[..], "@a:1"), ("/run/etcd.sock", "")]
        {
            let wanted = format!("{wanted:x>length$}", length = given.len());
            let sent = [request(given.as_bytes(), true), request(given.as_bytes(), false)].concat();
            assert_eq!(through(&sent).await, request(wanted.as_bytes(), false).repeat(2));
        }
        let sound = [request(b"a:1", true), request(b"#", false)].concat();
        assert_eq!(through(&sound).await, sound);
    }
}
