//! How results are printed: tab-separated for people and `cut`, or one JSON object a line.

use std::{
    fmt,
    io::{self, Write},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use quorumline_client::{Bookmark, Client, Entry, Mark};
use serde_json::{Value, json};

use super::exit::after_write;
use crate::text;

#[derive(Args, Clone, Copy)]
pub struct Format {
    /// Print one JSON object a line
    #[arg(long)]
    pub json: bool,
    /// The history to print with each position, if bookmarks are wanted.
    #[arg(skip)]
    mark: Option<Mark>,
}

/// The options by which a script carries a session from one command to the next.
#[derive(Args, Clone, Copy)]
pub struct Bookmarks {
    /// Print each position as a bookmark, which also names its history, so that a copy of the cluster refuses it
    #[arg(long)]
    pub bookmark: bool,
    /// Read nothing older than this position, which an earlier command gave. Given a bookmark, use only its history
    #[arg(long, value_name = "POSITION")]
    pub at_least: Option<Bookmark>,
}

impl Bookmarks {
    /// The format for what `client` has been given so far.
    pub fn apply_to(self, format: Format, client: &Client) -> Format {
        Format { mark: self.bookmark.then(|| client.session().mark), ..format }
    }
}

impl Format {
    /// It prints as the bare position unless bookmarks are wanted.
    fn position(self, position: u64) -> Bookmark {
        Bookmark::new(position, self.mark)
    }

    /// JSON keeps the position as a number, and has the bookmark beside it.
    fn with_bookmark(self, position: u64, mut object: Value) -> Value {
        if self.mark.is_some() {
            object["bookmark"] = self.position(position).to_string().into();
        }
        object
    }

    pub fn as_of(self, position: u64, staleness_ms: Option<u64>) -> AsOf {
        AsOf { position, staleness_ms, format: self }
    }

    pub fn number(self, name: &str, position: u64) -> io::Result<()> {
        match self.json {
            true => print_json(&self.with_bookmark(position, json!({ name: position }))),
            false => writeln!(io::stdout(), "{}", self.position(position)),
        }
    }

    /// Prints the position that a write has got.
    pub fn written(self, name: &str, position: u64) -> anyhow::Result<()> {
        after_write(position, self.number(name, position))
    }

    pub fn entries<'a>(self, entries: impl IntoIterator<Item = &'a Entry>) -> io::Result<()> {
        let mut stdout = io::BufWriter::new(io::stdout().lock());
        for entry in entries {
            if self.json {
                writeln!(stdout, "{}", text::json(&self.with_bookmark(entry.position, entry_json(entry)))?)?;
            } else {
                let value = if entry.deleted { "(deleted)".into() } else { text::field(&entry.value) };
                writeln!(stdout, "{}\t{}\t{value}", self.position(entry.position), text::field(&entry.key))?;
            }
        }
        stdout.flush()
    }
}

/// When an answer was true. Only a follower gives a staleness.
#[derive(Clone, Copy)]
pub struct AsOf {
    pub position: u64,
    staleness_ms: Option<u64>,
    format: Format,
}

impl AsOf {
    pub fn add_to(self, mut object: Value) -> Value {
        object["as_of"] = self.position.into();
        if let Some(staleness_ms) = self.staleness_ms {
            object["staleness_ms"] = staleness_ms.into();
        }
        self.format.with_bookmark(self.position, object)
    }
}

impl fmt::Display for AsOf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "as of position {}", self.format.position(self.position))?;
        self.staleness_ms.map_or(Ok(()), |staleness_ms| write!(f, ", at most {staleness_ms} ms stale"))
    }
}

pub fn print_json(value: &Value) -> io::Result<()> {
    writeln!(io::stdout(), "{}", text::json(value)?)
}

pub fn entry_json(entry: &Entry) -> Value {
    let mut object = json!({ "position": entry.position });
    if !entry.key.is_empty() {
        object["key"] = entry.key.as_str().into();
    }
    if entry.token != 0 {
        object["token"] = entry.token.into();
        object["fence"] = entry.fence.as_str().into();
    }
    match str::from_utf8(&entry.value) {
        _ if entry.deleted => object["deleted"] = true.into(),
        Ok(text) => object["value"] = text.into(),
        Err(_) => object["value_base64"] = BASE64_STANDARD.encode(&entry.value).into(),
    }
    object
}
