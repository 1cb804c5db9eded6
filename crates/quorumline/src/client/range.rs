//! The commands that print keys: `get` and `list`.

use std::io::{self, IsTerminal, Write};

use clap::Args;
use quorumline_client::{Client, Consistency, Entry, Error, Keys, OpResult, ReadOp, Txn};
use serde_json::json;

use super::{
    exit::Absent,
    keys::Span,
    output::{AsOf, print_json},
    parse,
    read::Reader,
};
use crate::text;

#[derive(Args)]
pub struct GetCommand {
    /// Of several keys, those that exist are printed as by `list`, and the exit code says whether all do. A purged value counts as absent
    #[arg(required = true, value_name = "KEY", value_parser = parse::key_bytes())]
    keys: Vec<parse::Bytes>,
    #[command(flatten)]
    past: Past,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
pub struct ListCommand {
    /// Only keys that begin with this. With any option that a range alone has, rights and quotas are listed only by their prefix
    #[arg(value_parser = parse::prefix_bytes(), conflicts_with_all = ["start", "end"])]
    prefix: Option<parse::Bytes>,
    #[command(flatten)]
    span: Span,
    /// The most keys to print
    #[arg(short = 'n', long, value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Print no values
    #[arg(long)]
    keys_only: bool,
    /// Print only how many keys there are
    #[arg(long, conflicts_with_all = ["limit", "keys_only", "meta"])]
    count: bool,
    #[command(flatten)]
    past: Past,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args, Clone, Copy)]
#[group(multiple = false)]
struct Past {
    /// Read as of a position, a time like 2030-01-31T12:00:00Z, or so long ago, like 90m
    #[arg(long, value_name = "WHEN", value_parser = super::history::past)]
    at: Option<quorumline_client::Past>,
    /// Read as of this revision
    #[arg(long, value_name = "REVISION", value_parser = clap::value_parser!(u64).range(1..))]
    at_revision: Option<u64>,
}

impl Past {
    fn is_given(self) -> bool {
        self.at.is_some() || self.at_revision.is_some()
    }

    async fn position(
        self,
        client: &Client,
        all: impl IntoIterator<Item = Keys>,
        consistency: Consistency,
    ) -> Result<Option<u64>, Error> {
        let Some(past) = self.at else { return Ok(None) };
        client.position_of_all(all, past, consistency).await.map(Some)
    }

    fn read(self, keys: Keys) -> ReadOp {
        ReadOp { at_revision: self.at_revision.unwrap_or(0), ..ReadOp::new(keys) }
    }
}

impl GetCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.reader.connect().await?;
        let (entries, as_of) = self.fetch(&client).await?;
        let format = self.reader.format(&client);
        match &entries[..] {
            [None] => {}
            [Some(entry)] if format.json => print_json(&as_of.add_to(format.entry_json(entry)))?,
            // A pipe would take any text for the value.
            [Some(entry)] if entry.deleted && !self.reader.meta => {}
            [Some(entry)] if !self.reader.meta => print_value(&entry.value)?,
            _ => format.entries(entries.iter().flatten())?,
        }
        let lacks_value = |entry: &Option<Entry>| entry.as_ref().is_none_or(|entry| entry.deleted);
        if let Some((key, entry)) = self.keys.iter().zip(&entries).find(|(_, entry)| lacks_value(entry)) {
            let absent = Absent { key: String::from_utf8_lossy(key).into(), position: as_of.position };
            return Err(match entry {
                Some(entry) => anyhow::Error::new(absent)
                    .context(format!("the value was purged at position {}", entry.purged_by)),
                None => absent.into(),
            });
        }
        if !(format.json && entries.len() == 1) {
            self.reader.report(as_of);
        }
        Ok(())
    }

    async fn fetch(&self, client: &Client) -> Result<(Vec<Option<Entry>>, AsOf), Error> {
        let as_of = |position, staleness_ms| self.reader.format(client).as_of(position, staleness_ms);
        if let [key] = &self.keys[..]
            && let Ok(key) = str::from_utf8(key)
            && !(self.reader.meta || self.past.is_given())
        {
            let found = client.get(key, self.reader.consistency()).await?;
            return Ok((vec![found.entry], as_of(found.position, found.staleness_ms)));
        }
        let reads = self.keys.iter().map(|key| self.past.read(Keys::one(key))).fold(Txn::new(), Txn::then);
        let at =
            self.past.position(client, self.keys.iter().map(Keys::one), self.reader.consistency()).await?;
        let found = client.query_whole(reads, at, self.reader.consistency()).await?;
        let results = found.txn.unwrap_or_default().results;
        let as_of = as_of(results.first().map_or(found.position, |it| it.position), found.staleness_ms);
        Ok((results.into_iter().map(|mut result| result.entries.pop()).collect(), as_of))
    }
}

/// A pipe gets the value's bytes and nothing else.
fn print_value(value: &[u8]) -> io::Result<()> {
    let mut stdout = io::stdout();
    if stdout.is_terminal() {
        writeln!(stdout, "{}", text::lines(value.strip_suffix(b"\n").unwrap_or(value)))?;
    } else {
        stdout.write_all(value)?;
    }
    stdout.flush()
}

impl ListCommand {
    pub async fn run(mut self) -> anyhow::Result<()> {
        self.reader.format.columns.omits_value = self.keys_only;
        let client = self.reader.connect().await?;
        let is_range = self.span.is_given()
            || self.past.is_given()
            || self.limit.is_some()
            || self.keys_only
            || self.count
            || self.reader.meta;
        let (as_of, is_empty) = match str::from_utf8(self.prefix.as_deref().unwrap_or_default()) {
            Ok(prefix) if !is_range => self.print_listing(&client, prefix).await?,
            _ => self.print_range(&client).await?,
        };
        // An empty listing shows no position by itself, and a script may need one for `--at-least`.
        if is_empty {
            eprintln!("{as_of}");
        } else {
            self.reader.report(as_of);
        }
        Ok(())
    }

    /// This and the next also return whether they printed nothing.
    async fn print_listing(&self, client: &Client, prefix: &str) -> anyhow::Result<(AsOf, bool)> {
        let (mut next_page, mut as_of, mut is_empty) = (Default::default(), None, true);
        loop {
            let page = client.list_page(prefix, next_page, self.reader.consistency()).await?;
            self.reader.format(client).entries(&page.entries)?;
            is_empty &= page.entries.is_empty();
            let as_of =
                *as_of.get_or_insert(self.reader.format(client).as_of(page.position, page.staleness_ms));
            if page.next_page.is_empty() {
                return Ok((as_of, is_empty));
            }
            next_page = page.next_page;
        }
    }

    async fn print_range(&self, client: &Client) -> anyhow::Result<(AsOf, bool)> {
        let keys = self.span.keys(self.prefix.as_ref());
        // A read of keys only also leaves out their authors and times.
        let (limit, keys_only) = (self.limit.unwrap_or(0), self.keys_only && !self.reader.meta);
        let first = ReadOp { limit, keys_only, count_only: self.count, ..self.past.read(keys.clone()) };
        let at = self.past.position(client, [keys.clone()], self.reader.consistency()).await?;
        let (mut page, staleness_ms) = page_of(client, first, at, self.reader.consistency()).await?;
        let format = self.reader.format(client);
        let (as_of, mut printed) = (format.as_of(page.position, staleness_ms), 0);
        if self.count {
            match format.json {
                true => print_json(&as_of.add_to(json!({ "count": page.count })))?,
                false => writeln!(io::stdout(), "{}", page.count)?,
            }
            return Ok((as_of, false));
        }
        loop {
            format.entries(&page.entries)?;
            printed += page.entries.len() as u64;
            if page.next_key.is_empty() {
                return Ok((as_of, printed == 0));
            }
            if printed == u64::from(limit) {
                eprintln!("more keys follow, from {}", text::field(&page.next_key));
                return Ok((as_of, false));
            }
            let limit = u64::from(limit).saturating_sub(printed) as u32;
            let rest = ReadOp { limit, keys_only, ..ReadOp::new(keys.from_next(&page.next_key)) };
            (page, _) = page_of(client, rest, Some(as_of.position), Consistency::Stale).await?;
        }
    }
}

/// Also returns its staleness.
async fn page_of(
    client: &Client,
    read: ReadOp,
    at: Option<u64>,
    consistency: Consistency,
) -> Result<(OpResult, Option<u64>), Error> {
    let found = client.query(Txn::new().then(read), at, consistency).await?;
    Ok((found.txn.and_then(|mut txn| txn.results.pop()).unwrap_or_default(), found.staleness_ms))
}
