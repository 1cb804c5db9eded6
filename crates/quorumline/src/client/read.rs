//! `get`, `list`, `read` and `tail`.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io::{self, IsTerminal, Write},
    time::{Duration, Instant},
};

use clap::Args;
use quorumline_client::{Bookmark, Client, Consistency, Entry, Error, Event, Range, Start};
use serde_json::json;

use super::{
    Target,
    exit::Absent,
    lag::Lag,
    output::{AsOf, Bookmarks, Format, entry_json, print_json},
    parse,
};
use crate::text;

const QUIET_BEFORE_REPORT: Duration = Duration::from_secs(2);
/// Longer, because a large request on a thin link also makes a connected subscription fall silent.
const SILENCE_BEFORE_REPORT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct GetCommand {
    #[arg(value_parser = parse::key)]
    key: String,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
pub struct ListCommand {
    /// Only keys that begin with this
    #[arg(value_parser = parse::prefix)]
    prefix: Option<String>,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
pub struct ReadCommand {
    /// The first position, or its bookmark [default: the first that is still kept]
    #[arg(long, value_name = "POSITION")]
    from: Option<Bookmark>,
    /// The most entries to print [default: up to the end]
    #[arg(short = 'n', long)]
    limit: Option<u64>,
    /// Only entries whose keys begin with this
    #[arg(long, value_parser = parse::prefix)]
    prefix: Option<String>,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
pub struct TailCommand {
    /// Go on printing entries as they are appended
    #[arg(short, long)]
    follow: bool,
    /// How many of the last entries to begin with
    #[arg(short = 'n', long, default_value_t = 10)]
    entries: usize,
    /// Begin at this position or bookmark instead
    #[arg(long, value_name = "POSITION", requires = "follow", conflicts_with = "entries")]
    from: Option<Bookmark>,
    /// Begin with the latest entry of every key instead
    #[arg(long, requires = "follow", conflicts_with_all = ["entries", "from"])]
    snapshot: bool,
    /// Only entries whose keys begin with this
    #[arg(long, value_parser = parse::prefix)]
    prefix: Option<String>,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
struct Reader {
    /// Take what one replica has, without asking a majority
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    bookmarks: Bookmarks,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

impl Reader {
    async fn connect(&self) -> Result<Client, Error> {
        self.connect_for(None).await
    }

    /// The position in `from` is only wanted, but the history in it has been seen.
    async fn connect_for(&self, from: Option<Bookmark>) -> Result<Client, Error> {
        let seen = self.bookmarks.at_least.unwrap_or_default();
        match (seen.mark, from.and_then(|from| from.mark)) {
            (Some(one), Some(other)) if one != other => {
                Err(Error::Invalid("give a bookmark to only one of --from and --at-least".into()))
            }
            (one, other) => self.target.connect_after(Bookmark { mark: one.or(other), ..seen }).await,
        }
    }

    fn format(&self, client: &Client) -> Format {
        self.bookmarks.apply_to(self.format, client)
    }

    fn consistency(&self) -> Consistency {
        if self.stale { Consistency::Stale } else { Consistency::Linearizable }
    }

    fn report(&self, as_of: AsOf) {
        if self.stale || self.bookmarks.bookmark || io::stdout().is_terminal() {
            eprintln!("{as_of}");
        }
    }
}

impl GetCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.reader.connect().await?;
        let found = client.get(&self.key, self.reader.consistency()).await?;
        let entry = found.entry.ok_or(Absent { key: self.key, position: found.position })?;
        let as_of = self.reader.format(&client).as_of(found.position, found.staleness_ms);
        if self.reader.format.json {
            return Ok(print_json(&as_of.add_to(entry_json(&entry)))?);
        }
        // A pipe gets the value's bytes and nothing else.
        let mut stdout = io::stdout();
        if stdout.is_terminal() {
            writeln!(stdout, "{}", text::lines(entry.value.strip_suffix(b"\n").unwrap_or(&entry.value)))?;
        } else {
            stdout.write_all(&entry.value)?;
        }
        stdout.flush()?;
        self.reader.report(as_of);
        Ok(())
    }
}

impl ListCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.reader.connect().await?;
        let (mut next_page, mut as_of, mut is_empty) = (Default::default(), None, true);
        loop {
            let page = client
                .list_page(self.prefix.as_deref().unwrap_or_default(), next_page, self.reader.consistency())
                .await?;
            self.reader.format(&client).entries(&page.entries)?;
            is_empty &= page.entries.is_empty();
            let as_of =
                *as_of.get_or_insert(self.reader.format(&client).as_of(page.position, page.staleness_ms));
            if page.next_page.is_empty() {
                // An empty listing shows no position by itself, and a script may need one for `--at-least`.
                if is_empty {
                    eprintln!("{as_of}");
                } else {
                    self.reader.report(as_of);
                }
                return Ok(());
            }
            next_page = page.next_page;
        }
    }
}

impl ReadCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.reader.connect_for(self.from).await?;
        let scan = Scan {
            reader: &self.reader,
            client: &client,
            prefix: self.prefix.as_deref().unwrap_or_default(),
            consistency: self.reader.consistency(),
        };
        let print = |entries: Vec<Entry>| self.reader.format(&client).entries(&entries);
        let end =
            scan.run(self.from.unwrap_or_default().position, self.limit.unwrap_or(u64::MAX), print).await?;
        self.reader.report(end);
        Ok(())
    }
}

impl TailCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.reader.connect_for(self.from).await?;
        let start = match self.from {
            Some(Bookmark { position, mark: None }) => Start::Position(position),
            Some(Bookmark { position, .. }) => {
                // A subscription would wait for ever for a replica of this history, whereas a read fails and says why.
                let check = Range::from(0).limit(1).prefix(self.prefix.as_deref().unwrap_or_default());
                client.read(check, Consistency::Stale).await?;
                Start::Position(position)
            }
            None if self.snapshot => Start::Snapshot,
            None => Start::Position(self.print_last(&client).await? + 1),
        };
        if !self.follow {
            return Ok(());
        }
        let mut subscription =
            client.subscribe(start, self.prefix.as_deref().unwrap_or_default()).with_progress();
        let mut lag = Lag::default();
        loop {
            let event = tokio::select! {
                event = subscription.next() => event?,
                never = report_outages(&client) => match never {},
            };
            let format = self.reader.format(&client);
            match event {
                Event::Entries(entries) => {
                    format.entries(&entries)?;
                    let notice = lag.notice(Instant::now(), subscription.position(), subscription.head());
                    notice.inspect(|notice| eprintln!("{notice}"));
                }
                Event::Snapshot { entries, .. } => format.entries(&entries)?,
                Event::SnapshotBegin if format.json => print_json(&json!({ "snapshot": "begin" }))?,
                Event::SnapshotBegin => eprintln!("a snapshot of the keys follows"),
                Event::SnapshotEnd { position } => {
                    let staleness_ms = subscription.staleness().map(|age| age.as_millis() as u64);
                    let as_of = format.as_of(position, staleness_ms);
                    if format.json {
                        print_json(&as_of.add_to(json!({ "snapshot": "end" })))?;
                    } else {
                        eprintln!("that was {as_of}; the log follows");
                    }
                }
            }
        }
    }

    /// Looks ever further back until it has enough entries with the prefix. Returns where the log ended.
    async fn print_last(&self, client: &Client) -> anyhow::Result<u64> {
        let first = |from| Range::from(from).limit(1).prefix(self.prefix.as_deref().unwrap_or_default());
        let read_first = |from| client.read(first(from), self.reader.consistency());
        let (oldest, mut end) = match read_first(0).await {
            // The oldest entries may be the rest of a batch.
            Err(Error::Trimmed { first_position }) => {
                (first_position, read_first(first_position).await?.position)
            }
            page => (0, page?.position),
        };
        let scan = Scan {
            reader: &self.reader,
            client,
            prefix: self.prefix.as_deref().unwrap_or_default(),
            consistency: Consistency::Stale,
        };
        let (mut last, mut span) = (VecDeque::new(), self.entries as u64);
        while last.len() < self.entries {
            let from = oldest.max(if span < end { end - span + 1 } else { 0 });
            last.clear();
            let keep = |entries: Vec<Entry>| {
                last.extend(entries);
                last.drain(..last.len().saturating_sub(self.entries));
                Ok(())
            };
            match scan.run(from, u64::MAX, keep).await {
                Ok(scanned) => end = scanned.position,
                Err(error)
                    if from > oldest && matches!(error.downcast_ref(), Some(Error::Trimmed { .. })) =>
                {
                    span = end
                }
                Err(error) => return Err(error),
            }
            if from == oldest {
                break;
            }
            span = span.saturating_mul(8);
        }
        self.reader.format(client).entries(&last)?;
        Ok(end)
    }
}

/// Says why not even heartbeats come. A subscription waits in silence for a replica that is in touch and has its history.
async fn report_outages(client: &Client) -> Infallible {
    let (began, mut reported) = (Instant::now(), String::new());
    loop {
        tokio::time::sleep(QUIET_BEFORE_REPORT).await;
        let outage = match client.channel().await {
            Err(error) => text::line(&error.to_string()),
            Ok(_) if began.elapsed() < SILENCE_BEFORE_REPORT => continue,
            Ok(_) => "no replica is sending the log; `quorumline status` may say why".into(),
        };
        if outage != reported {
            let _ = writeln!(io::stderr(), "waiting, because {outage}");
        }
        reported = outage;
    }
}

struct Scan<'a> {
    reader: &'a Reader,
    client: &'a Client,
    prefix: &'a str,
    consistency: Consistency,
}

impl Scan<'_> {
    /// Reads up to where the log ended when it began, however fast that grows, and returns that position.
    async fn run(
        &self,
        mut from: u64,
        mut limit: u64,
        mut take: impl FnMut(Vec<Entry>) -> io::Result<()>,
    ) -> anyhow::Result<AsOf> {
        let (mut end, mut consistency) = (None, self.consistency);
        // Until an entry has been taken, a scan from "the first that is kept" can follow the trimming of the log.
        let mut may_skip = from == 0;
        loop {
            let range = Range::from(from).limit(limit.try_into().unwrap_or(0)).prefix(self.prefix);
            let mut page = match self.client.read(range, consistency).await {
                Err(error @ Error::Trimmed { first_position }) if from == 0 => {
                    return Err(anyhow::Error::new(error).context(format!(
                        "the oldest entries may be the rest of a batch, because the release that wrote them did not \
                         record where batches end. `--from {first_position}` gives whole batches. To get the earlier \
                         entries too, name the first position that `quorumline status` shows"
                    )));
                }
                Err(Error::Trimmed { first_position }) if may_skip && (1..first_position).contains(&from) => {
                    from = first_position;
                    continue;
                }
                page => page?,
            };
            may_skip &= page.entries.is_empty();
            let end =
                *end.get_or_insert(self.reader.format(self.client).as_of(page.position, page.staleness_ms));
            // Entries never change, and the session keeps later pages from being any older.
            consistency = Consistency::Stale;
            page.entries.retain(|entry| entry.position <= end.position);
            page.entries.truncate(limit.try_into().unwrap_or(usize::MAX));
            (from, limit) = (page.next, limit - page.entries.len() as u64);
            take(page.entries)?;
            if from > end.position || limit == 0 {
                return Ok(end);
            }
        }
    }
}
