//! `append`, and the options that every write has.

use std::{
    io::{self, Write},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use quorumline_client::{Append, Client, Error, Lease, LeaseId, RequestId};
use serde::{Deserialize, Deserializer, de::IgnoredAny};
use tokio::sync::{Notify, mpsc};

use super::{
    Target,
    exit::{InDoubt, Unfinished, with_position},
    input,
    output::{Bookmarks, Format},
    parse,
};
use crate::text;

const OPEN_LINES_MAX: usize = 4096;

#[derive(Args)]
pub struct AppendCommand {
    /// The value; without it, stdin is read
    value: Option<String>,
    /// Give the entry a key, whose latest value outlives the log's trimming
    #[arg(short, long, value_parser = parse::key)]
    key: Option<String>,
    #[command(flatten)]
    lifetime: Lifetime,
    /// Append each line of stdin as an entry of its own, in order, without waiting for each in turn
    ///
    /// A line ends with LF or CRLF. Neither that nor a byte order mark is part of the value.
    ///
    /// After a line has failed no more are sent, but those that are on their way may still be written. Each line that
    /// was sent gets either its position on stdout, or an error with its number on stderr.
    #[arg(long, conflicts_with_all = ["value", "id", "if_at", "if_absent"])]
    lines: bool,
    /// Append all of stdin or none of it; each line is like {"key":"k","value":"v"} or {"key":"k","delete":true}
    #[arg(long, conflicts_with_all = ["value", "key", "lease", "lease_id", "ttl", "lines"])]
    batch: bool,
    #[command(flatten)]
    terms: Terms,
}

/// What deletes a key, unless it has been written again.
#[derive(Args)]
#[group(multiple = false, requires = "key")]
pub struct Lifetime {
    /// Delete the key when the lease with this token ends
    #[arg(long, value_name = "TOKEN", value_parser = parse::lease)]
    pub lease: Option<Lease>,
    /// Delete the key when the lease that `lease grant` gave ends
    #[arg(long, value_name = "ID", value_parser = parse::lease_id)]
    pub lease_id: Option<LeaseId>,
    /// Delete the key after so long, from 1s to 366days
    #[arg(long, value_parser = humantime::parse_duration)]
    pub ttl: Option<Duration>,
}

#[derive(Args)]
pub struct Terms {
    /// Write only if the key's latest entry is at this position
    #[arg(long, value_name = "KEY=POSITION", value_parser = parse_condition)]
    pub if_at: Vec<(String, u64)>,
    /// Write only if the key is absent
    #[arg(long, value_name = "KEY", value_parser = parse::key)]
    pub if_absent: Vec<String>,
    /// Write only while the lease with this token is held
    #[arg(long, value_name = "TOKEN", value_parser = parse::lease)]
    pub holding: Option<Lease>,
    /// The request ID: however often the command is repeated with it, it writes once
    #[arg(long)]
    pub id: Option<RequestId>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    bookmarks: Bookmarks,
    #[command(flatten)]
    target: Target,
}

/// A misspelt `key` must not make an entry without one, so unknown fields are errors.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchLine {
    #[serde(default, deserialize_with = "not_null")]
    key: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    #[serde(default, alias = "deleted")]
    delete: bool,
    // These are ignored, so that the output of `get --json` and `list --json` is valid input.
    #[serde(rename = "position")]
    _position: Option<IgnoredAny>,
    #[serde(rename = "bookmark")]
    _bookmark: Option<IgnoredAny>,
    #[serde(rename = "as_of")]
    _as_of: Option<IgnoredAny>,
    #[serde(rename = "staleness_ms")]
    _staleness_ms: Option<IgnoredAny>,
}

fn not_null<'de, D: Deserializer<'de>>(key: D) -> Result<Option<String>, D::Error> {
    String::deserialize(key).map(Some)
}

impl AppendCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let append = match &self.value {
            Some(value) => self.entry(value.clone().into_bytes()),
            None if self.lines => return self.stream_lines().await,
            None if self.batch => parse_batch(input::without_byte_order_mark(&input::whole()?)?)?,
            None => self.entry(input::whole()?),
        };
        self.terms.send(&self.terms.connect().await?, append).await
    }

    fn entry(&self, value: Vec<u8>) -> Append {
        let Some(key) = &self.key else { return Append::new().value(value) };
        match self.lifetime {
            Lifetime { lease: Some(lease), .. } => Append::new().put_leased(key, value, lease),
            Lifetime { lease_id: Some(id), .. } => Append::new().put_granted(key, value, id),
            Lifetime { ttl: Some(ttl), .. } => Append::new().put_expiring(key, value, ttl),
            _ => Append::new().put(key, value),
        }
    }

    /// After a failure it sends no more, but waits for the lines that are on their way, which may still be written.
    async fn stream_lines(&self) -> anyhow::Result<()> {
        let client = self.terms.connect().await?;
        let mut stream = client.ordered();
        let (sent, mut open) = mpsc::channel(OPEN_LINES_MAX);
        let failed = Notify::new();
        let send = async {
            let (mut lines, sent) = (input::lines(), sent);
            loop {
                // Reserve a place in the channel of answers first, so that no append is sent without its answer being
                // reported.
                let next = async { Some((sent.reserve().await.ok()?, lines.recv().await?)) };
                let (room, line) = tokio::select! {
                    biased;
                    () = failed.notified() => break,
                    next = next => if let Some(next) = next { next } else { break },
                };
                let answer = async { anyhow::Ok(stream.send(self.terms.guard(self.entry(line?))).await?) };
                // A failure takes its turn, after the answers to the lines before it.
                let answer = answer.await;
                let is_sent = answer.is_ok();
                room.send(answer);
                if !is_sent {
                    break;
                }
            }
        };
        let mut tally = Tally::default();
        let print = async {
            while let Some(answer) = open.recv().await {
                tally.add(async { anyhow::Ok(answer?.await?) }.await, self.terms.format(&client));
                if tally.failure.is_some() {
                    failed.notify_one();
                }
            }
        };
        tokio::join!(send, print);
        tally.conclude()
    }
}

/// What has become of the lines that `--lines` has taken from stdin.
#[derive(Default)]
struct Tally {
    lines: u64,
    written: u64,
    unknown: u64,
    failure: Option<anyhow::Error>,
}

impl Tally {
    /// A line that is written has its position on stdout, and any other has its error on stderr.
    fn add(&mut self, outcome: anyhow::Result<u64>, format: Format) {
        self.lines += 1;
        let line = self.lines;
        let error = match outcome {
            Ok(position) => {
                self.written += 1;
                let Err(error) = format.number("position", position) else { return };
                anyhow::Error::new(error).context(format!("cannot print the position of line {line}"))
            }
            Err(error) => {
                let is_unknown =
                    matches!(error.downcast_ref(), Some(Error::OutcomeUnknown { .. } | Error::IdTooOld));
                self.unknown += u64::from(is_unknown);
                let error = error.context(format!("line {line}"));
                if self.failure.is_some() {
                    let _ = writeln!(io::stderr(), "error: {}", text::line(&format!("{error:#}")));
                }
                error
            }
        };
        self.failure.get_or_insert(error);
    }

    fn conclude(self) -> anyhow::Result<()> {
        let Self { lines, written, unknown, failure: Some(failure) } = self else { return Ok(()) };
        let report = format!(
            "{failure:#}\n{written} of the first {lines} lines were written, and {unknown} more may be. No later line was sent."
        );
        Err(match (written, unknown) {
            (0, 0) => failure,
            (_, 0) => Unfinished(report).into(),
            _ => InDoubt(report).into(),
        })
    }
}

impl Terms {
    fn guard(&self, mut append: Append) -> Append {
        append = self.if_at.iter().fold(append, |append, (key, position)| append.if_at(key, *position));
        append = self.if_absent.iter().fold(append, Append::if_absent);
        self.holding.into_iter().fold(append, Append::holding)
    }

    pub fn format(&self, client: &Client) -> Format {
        self.bookmarks.apply_to(self.format, client)
    }

    pub async fn connect(&self) -> Result<Client, Error> {
        self.target.connect_after(self.bookmarks.at_least.unwrap_or_default()).await.map_err(|error| {
            match (error, self.id) {
                (Error::Unavailable(reason), Some(id)) => Error::OutcomeUnknown { id, reason },
                (error, _) => error,
            }
        })
    }

    pub async fn send(&self, client: &Client, append: Append) -> anyhow::Result<()> {
        let position =
            self.submit(client, self.guard(append), async |append| client.append(append).await).await?;
        self.format(client).written("position", position)
    }

    /// Sends under an ID that we can name if we are interrupted.
    pub async fn submit<T>(
        &self,
        client: &Client,
        append: Append,
        send: impl AsyncFnOnce(Append) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let (id, append) = match self.id {
            Some(id) => (id, append.with_id(id)),
            None => client.request_id().await.map(|id| (id, append.with_unsent_id(id)))?,
        };
        let outcome = tokio::select! {
            outcome = send(append) => outcome,
            _ = tokio::signal::ctrl_c() => Err(Error::OutcomeUnknown { id, reason: "interrupted".into() }),
        };
        with_position(client, outcome)
    }
}

fn parse_condition(text: &str) -> Result<(String, u64), &'static str> {
    let parse =
        || text.rsplit_once('=').and_then(|(key, position)| Some((key.into(), position.parse().ok()?)));
    parse().ok_or("write it like flags/http3=17")
}

fn parse_batch(input: &[u8]) -> Result<Append, Error> {
    let invalid = |problem: String| Error::Invalid(format!("in the batch: {problem}"));
    let input = input.strip_prefix("\u{feff}".as_bytes()).unwrap_or(input);
    if input.trim_ascii_start().starts_with(b"[") {
        return Err(invalid("give one object a line, not an array; `jq -c '.[]'` converts it".into()));
    }
    let mut lines = serde_json::Deserializer::from_slice(input).into_iter::<BatchLine>();
    lines.try_fold(Append::new(), |append, line| {
        let line = line.map_err(|error| invalid(error.to_string()))?;
        let value = match (line.value, line.value_base64, line.delete) {
            (Some(text), None, false) => text.into_bytes(),
            (None, Some(encoded), false) => {
                BASE64_STANDARD.decode(encoded).map_err(|error| invalid(error.to_string()))?
            }
            (None, None, true) => return Ok(append.delete(line.key.unwrap_or_default())),
            _ => return Err(invalid("each line needs exactly one of value, value_base64 and delete".into())),
        };
        Ok(match line.key {
            Some(key) => append.put(key, value),
            None => append.value(value),
        })
    })
}
