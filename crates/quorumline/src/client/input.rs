//! Standard input: whole, as a value's exact bytes, or as text from any editor.

use std::io::{self, BufRead, IsTerminal, Read};

use quorumline_api::limits::CALL_BYTES_MAX;
use quorumline_client::Error;
use tokio::sync::mpsc;

/// Room for the largest batch in base64, so that it is the cluster that explains its limits.
const INPUT_BYTES_MAX: u64 = 2 * CALL_BYTES_MAX as u64;

fn prompt() {
    if io::stdin().is_terminal() {
        eprintln!("reading from the keyboard; end with Ctrl-D");
    }
}

pub fn whole() -> anyhow::Result<Vec<u8>> {
    prompt();
    let mut input = Vec::new();
    if io::stdin().take(INPUT_BYTES_MAX).read_to_end(&mut input)? as u64 == INPUT_BYTES_MAX {
        return Err(
            Error::Invalid("stdin is too large for one append; a value holds up to 1 MiB".into()).into()
        );
    }
    Ok(input)
}

/// The start of a text, less the byte order mark that Windows puts there. UTF-16 is refused, since splitting it at
/// the byte 0x0A would garble every line.
pub fn without_byte_order_mark(text: &[u8]) -> Result<&[u8], Error> {
    match text {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            Err(Error::Invalid("stdin is in UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`".into()))
        }
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => Ok(rest),
    }
}

/// Reads on a thread of its own, which does not hold up our exit while it waits for input.
pub fn lines() -> mpsc::Receiver<anyhow::Result<Vec<u8>>> {
    prompt();
    let (lines, received) = mpsc::channel(16);
    std::thread::spawn(move || {
        let mut read = (0_u64..).map_while(|index| next_line(index == 0).transpose());
        read.try_for_each(|line| lines.blocking_send(line))
    });
    received
}

fn next_line(is_first: bool) -> anyhow::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    io::stdin().lock().take(INPUT_BYTES_MAX).read_until(b'\n', &mut line)?;
    match if is_first { without_byte_order_mark(&line)? } else { &line[..] } {
        [] => Ok(None),
        [value @ .., b'\r', b'\n'] | [value @ .., b'\n'] => Ok(Some(value.to_vec())),
        [all @ .., _] if is_first && all.contains(&b'\r') => {
            let problem = r"stdin has carriage returns but no line feed; convert it with `tr '\r' '\n'`";
            Err(Error::Invalid(problem.into()).into())
        }
        // A shell's `$(...)` removes the last line feed, and leaves its carriage return.
        [value @ .., b'\r'] | value => Ok(Some(value.to_vec())),
    }
}
