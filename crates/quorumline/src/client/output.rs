//! How results are printed: tab-separated for people and `cut`, or one JSON object a line.

use std::{
    fmt,
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use clap::Args;
use quorumline_client::{Bookmark, Client, Entry, LeaseEnd, Mark, Meta};
use serde_json::{Value, json};

use super::exit::after_write;
use crate::text;

/// The end of the year 9999, which is the last that RFC 3339 can name.
const TIME_MS_MAX: u64 = 253_402_300_799_999;

#[derive(Args, Clone, Copy)]
pub struct Format {
    /// Print one JSON object a line
    #[arg(long)]
    pub json: bool,
    /// The history to print with each position, if bookmarks are wanted.
    #[arg(skip)]
    mark: Option<Mark>,
    #[arg(skip)]
    pub columns: Columns,
}

/// What is printed of an entry besides its position and key. In text, they come in this order.
#[derive(Clone, Copy, Default)]
pub struct Columns {
    pub omits_value: bool,
    /// Its revision, version, time and author.
    pub meta: bool,
    /// The value that it replaced.
    pub previous: bool,
}

/// The options by which a script carries a session from one command to the next.
#[derive(Args, Clone, Copy)]
pub struct Bookmarks {
    /// Print each position as a bookmark, which also names its history, so that a clone of the cluster refuses it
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
    pub fn with_bookmark(self, position: u64, mut object: Value) -> Value {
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
                writeln!(
                    stdout,
                    "{}",
                    text::json(&self.with_bookmark(entry.position, self.entry_json(entry)))?
                )?;
            } else {
                writeln!(stdout, "{}", self.entry_text(entry))?;
            }
        }
        stdout.flush()
    }

    /// Without metadata that was not asked for, it is valid input for `append --batch`.
    pub fn entry_json(self, entry: &Entry) -> Value {
        let mut object = match self.columns.meta || entry.meta.is_none() {
            true => entry_json(entry),
            false => entry_json(&Entry { meta: None, ..entry.clone() }),
        };
        if self.columns.omits_value {
            remove(&mut object, "value");
        }
        object
    }

    fn entry_text(self, entry: &Entry) -> String {
        let Columns { omits_value, meta, previous } = self.columns;
        let mut fields = vec![self.position(entry.position).to_string(), text::field(entry.key_bytes())];
        fields.extend((!omits_value || entry.purged_by > entry.position).then(|| value_text(entry)));
        fields.extend(entry.meta.as_deref().filter(|_| meta).map(meta_text));
        fields.extend(previous.then(|| entry.previous.as_deref().map_or("(absent)".into(), value_text)));
        fields.join("\t")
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
    let mut object = quorumline_http::documents::entry(entry);
    remove(&mut object, "continued");
    object
}

fn remove(object: &mut Value, field: &str) {
    object.as_object_mut().map(|fields| fields.remove(field));
}

pub fn value_text(entry: &Entry) -> String {
    match entry.meta.as_deref().map(Meta::lease_end) {
        _ if !entry.deleted => text::field(&entry.value),
        _ if entry.purged_by != 0 => "(purged)".into(),
        Some(LeaseEnd::Expired) => "(expired)".into(),
        Some(LeaseEnd::Released) => "(released)".into(),
        _ => "(deleted)".into(),
    }
}

/// A field that the entry lacks is a dash.
pub fn format_time(time_ms: u64) -> String {
    match UNIX_EPOCH + Duration::from_millis(time_ms.min(TIME_MS_MAX)) {
        UNIX_EPOCH => "-".into(),
        time => humantime::format_rfc3339_millis(time).to_string(),
    }
}

fn meta_text(meta: &Meta) -> String {
    let time = format_time(meta.time_ms);
    let author = if meta.author.is_empty() { "-".into() } else { text::field(&meta.author) };
    format!("{}\t{}\t{time}\t{author}", meta.revision, meta.version)
}
