//! The commands that print the log: `read`, `tail` and `watch`.

use std::{
    collections::VecDeque,
    io::{self, IsTerminal, Write},
    time::{Duration, Instant},
};

use clap::Args;
use quorumline_client::{
    Bookmark, Client, Consistency, Entry, Error, Event, Keys, Range, ReadOp, Start, Subscription, Watch,
};
use serde_json::json;

use super::{
    Target,
    keys::Span,
    lag::Lag,
    output::{AsOf, Bookmarks, Columns, Format, print_json},
    parse,
};
use crate::text;

const QUIET_BEFORE_REPORT: Duration = Duration::from_secs(2);
/// Longer, because a large request on a thin link also makes a connected subscription fall silent.
const SILENCE_BEFORE_REPORT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct ReadCommand {
    /// The first position, or its bookmark [default: the first that is still kept]
    #[arg(long, value_name = "POSITION")]
    from: Option<Bookmark>,
    /// Begin at a time like 2030-01-31T12:00:00Z, or so long ago, like 90m
    #[arg(long, value_name = "TIME", value_parser = super::history::time, conflicts_with = "from")]
    since: Option<std::time::SystemTime>,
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
    /// Begin at a time like 2030-01-31T12:00:00Z, or so long ago, like 90m
    #[arg(long, value_name = "TIME", value_parser = super::history::time, requires = "follow")]
    #[arg(conflicts_with_all = ["entries", "from", "snapshot"])]
    since: Option<std::time::SystemTime>,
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
pub struct WatchCommand {
    /// Exactly this key [default: every key]
    #[arg(value_parser = parse::key_bytes(), conflicts_with_all = ["prefix", "start", "end"])]
    key: Option<parse::Bytes>,
    /// The keys that begin with this. Repeat it to follow several prefixes in one order
    #[arg(long, value_parser = parse::prefix_bytes(), conflicts_with_all = ["start", "end"])]
    prefix: Vec<parse::Bytes>,
    #[command(flatten)]
    span: Span,
    /// Begin at this position or bookmark [default: now]
    #[arg(long, value_name = "POSITION")]
    from: Option<Bookmark>,
    /// Begin at this revision instead
    #[arg(long, value_name = "REVISION", conflicts_with = "from", value_parser = clap::value_parser!(u64).range(1..))]
    from_revision: Option<u64>,
    /// Begin with the latest entry of every key instead
    #[arg(long, conflicts_with_all = ["from", "from_revision"])]
    snapshot: bool,
    /// Also print the value that each change replaced
    #[arg(long)]
    previous: bool,
    #[command(flatten)]
    reader: Reader,
}

#[derive(Args)]
pub struct Reader {
    /// Take what one replica has, without asking a majority
    #[arg(long)]
    stale: bool,
    /// Also print each entry's revision, version, time and author
    #[arg(long)]
    pub meta: bool,
    #[command(flatten)]
    bookmarks: Bookmarks,
    #[command(flatten)]
    pub format: Format,
    #[command(flatten)]
    target: Target,
}

impl Reader {
    pub async fn connect(&self) -> Result<Client, Error> {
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

    pub fn format(&self, client: &Client) -> Format {
        let mut format = self.bookmarks.apply_to(self.format, client);
        format.columns = Columns { meta: self.meta, ..format.columns };
        format
    }

    pub fn consistency(&self) -> Consistency {
        if self.stale { Consistency::Stale } else { Consistency::Linearizable }
    }

    pub fn report(&self, as_of: AsOf) {
        if self.stale || self.bookmarks.bookmark || io::stdout().is_terminal() {
            eprintln!("{as_of}");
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
        let from = match self.since {
            Some(time) => client.position_since(scan.prefix, time).await?,
            None => self.from.unwrap_or_default().position,
        };
        let end = scan.run(from, self.limit.unwrap_or(u64::MAX), print).await?;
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
                let check = client.read(self.one_entry(1), Consistency::Stale);
                match check.await {
                    Ok(_) | Err(Error::Trimmed { .. }) => Start::Position(position),
                    Err(error) => return Err(error.into()),
                }
            }
            None if self.snapshot => Start::Snapshot,
            None if let Some(time) = self.since => Start::Position(
                client.position_since(self.prefix.as_deref().unwrap_or_default(), time).await?,
            ),
            None => Start::Position(self.print_last(&client).await? + 1),
        };
        if !self.follow {
            return Ok(());
        }
        let prefix = self.prefix.as_deref().unwrap_or_default();
        let subscription = client.subscribe(start, prefix);
        follow(&self.reader, &client, if self.reader.meta { subscription.with_meta() } else { subscription })
            .await
    }

    fn one_entry(&self, from: u64) -> Range {
        Range::from(from).limit(1).prefix(self.prefix.as_deref().unwrap_or_default())
    }

    /// How far back to look, where 0 is the oldest entry, and where the log ends.
    async fn extent(&self, client: &Client) -> Result<(u64, u64), Error> {
        let read = |from| client.read(self.one_entry(from), self.reader.consistency());
        // A follower that is cut off cannot tell which of a prefix's entries is the oldest, but it names its own first.
        if self.reader.stale
            && self.prefix.is_some()
            && let Err(error) = read(1).await
        {
            let Error::Trimmed { first_position } = error else { return Err(error) };
            match read(first_position).await {
                Ok(page) if page.staleness_ms.is_some() => return Ok((first_position, page.position)),
                Ok(_) | Err(Error::Trimmed { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        match read(0).await {
            // The oldest entries may be the rest of a batch.
            Err(Error::Trimmed { first_position }) => {
                Ok((first_position, read(first_position).await?.position))
            }
            page => Ok((0, page?.position)),
        }
    }

    /// Looks ever further back until it has enough entries with the prefix. Returns where the log ended.
    async fn print_last(&self, client: &Client) -> anyhow::Result<u64> {
        let (mut oldest, mut end) = self.extent(client).await?;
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
                Err(error) if from > 0 && matches!(error.downcast_ref(), Some(Error::Trimmed { .. })) => {
                    // The log may have been trimmed since `oldest` was its first position.
                    (span, oldest) = (end, if from == oldest { 0 } else { oldest });
                    continue;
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

impl WatchCommand {
    pub async fn run(mut self) -> anyhow::Result<()> {
        (self.reader.meta, self.reader.format.columns.previous) = (true, self.previous);
        let client = self.reader.connect_for(self.from).await?;
        let keys = match &self.prefix[..] {
            [] | [_] => self.key.map_or_else(|| self.span.keys(self.prefix.first()), Keys::one),
            several => {
                let texts =
                    several.iter().map(|prefix| str::from_utf8(prefix)).collect::<Result<Vec<_>, _>>();
                Keys::prefixes(
                    texts.map_err(|_| Error::Invalid("several prefixes must all be UTF-8".into()))?,
                )
            }
        };
        let start = match self.from {
            Some(from) => Start::Position(from.position),
            None if self.snapshot => Start::Snapshot,
            None => Start::Now,
        };
        if self.from.is_some_and(|from| from.mark.is_some()) {
            // As for `tail`: a read fails on another history, and says why.
            let some = self.prefix.first().map_or_else(|| keys.clone(), Keys::prefix);
            let check = ReadOp { limit: 1, keys_only: true, ..ReadOp::new(some) };
            client.range(check, Consistency::Stale).await?;
        }
        let watch =
            Watch { keys, with_previous: self.previous, from_revision: self.from_revision.unwrap_or(0) };
        follow(&self.reader, &client, client.watch(start, watch)).await
    }
}

async fn follow(reader: &Reader, client: &Client, subscription: Subscription) -> anyhow::Result<()> {
    let mut subscription = subscription.with_progress();
    let mut lag = Lag::default();
    loop {
        let event = next_event(client, &mut subscription).await?;
        let format = reader.format(client);
        match event {
            Event::Entries(entries) => {
                format.entries(&entries)?;
                let notice = lag.notice(Instant::now(), subscription.position(), subscription.head());
                notice.inspect(|notice| eprintln!("{notice}"));
            }
            Event::Snapshot { entries, .. } => {
                let mut format = format;
                format.columns.previous = false;
                format.entries(&entries)?
            }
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

/// Meanwhile says why not even heartbeats come. A subscription waits in silence for a replica that is in touch and has its
/// history.
async fn next_event(client: &Client, subscription: &mut Subscription) -> Result<Event, Error> {
    let (began, mut reported) = (Instant::now(), String::new());
    loop {
        let look = async {
            tokio::time::sleep(QUIET_BEFORE_REPORT).await;
            client.channel().await
        };
        let channel = tokio::select! {
            event = subscription.next() => return event,
            channel = look => channel,
        };
        let silence = began.elapsed().min(subscription.since_last_part().unwrap_or(Duration::MAX));
        let outage = match channel {
            Err(error) => text::lines(error.to_string()),
            Ok(_) if silence < SILENCE_BEFORE_REPORT => continue,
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
            let range = if self.reader.meta { range.with_meta() } else { range };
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
