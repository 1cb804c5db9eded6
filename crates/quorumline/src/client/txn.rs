//! The commands that are transactions: `txn`, `put` and `delete`; and `compact`.

use std::{
    ffi::OsString,
    io::{self, Write},
    os::unix::ffi::OsStringExt,
};

use clap::{ArgGroup, Args};
use quorumline_api::limits::DELETE_STEP_KEYS;
use quorumline_client::{
    Append, Client, Committed, Compare, Condition, Consistency, DeleteOp, Error, Keys, Op, OpResult, Operand,
    PutOp, ReadOp, Relation, Txn, TxnResult,
};
use quorumline_http::documents as api_json;
use serde_json::json;

use super::{
    Target,
    exit::{Exited, Unfinished, after_write, with_position},
    input,
    keys::Span,
    output::{entry_json, print_json},
    parse,
    write::{Lifetime, Terms},
};

const COMPARISON_FAILED: u8 = 12;

#[derive(Args)]
pub struct TxnCommand {
    /// The transaction; without it, stdin is read
    txn: Option<String>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(Args)]
pub struct PutCommand {
    #[arg(value_parser = parse::key_bytes())]
    key: parse::Bytes,
    /// Without it, stdin is read
    value: Option<OsString>,
    #[command(flatten)]
    lifetime: Lifetime,
    /// Then also print the entry that it replaced
    #[arg(long)]
    previous: bool,
    /// Keep the key's value, and change only its lease or time to live. The key must exist
    #[arg(long, conflicts_with = "value")]
    keep_value: bool,
    /// Keep the key's lease. The key must exist
    #[arg(long, conflicts_with = "Lifetime")]
    keep_lease: bool,
    #[command(flatten)]
    terms: Terms,
}

#[derive(Args)]
#[command(group = ArgGroup::new("what").required(true).multiple(true).args(["keys", "prefix", "start", "end", "all"]))]
pub struct DeleteCommand {
    /// Whole keys, not prefixes. A key that is absent already is no error
    #[arg(value_parser = parse::key_bytes(), conflicts_with_all = ["prefix", "start", "end", "all", "in_steps"])]
    keys: Vec<parse::Bytes>,
    /// The keys that begin with this
    #[arg(long, conflicts_with_all = ["start", "end", "all"])]
    #[arg(value_parser = parse::bytes("a prefix cannot be empty; to delete every key, use --all"))]
    prefix: Option<parse::Bytes>,
    #[command(flatten)]
    span: Span,
    /// Every key. Rights and quotas stay
    #[arg(long, conflicts_with_all = ["start", "end"])]
    all: bool,
    /// Then also print the entries that it deleted
    #[arg(long)]
    previous: bool,
    /// Delete 1,000 keys at a time, as it does anyway beyond about 50,000. Readers can see it half done
    #[arg(long, conflicts_with_all = ["previous", "id", "if_at", "if_absent"])]
    in_steps: bool,
    #[command(flatten)]
    terms: Terms,
}

#[derive(Args)]
pub struct CompactCommand {
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    revision: u64,
    #[command(flatten)]
    target: Target,
}

impl TxnCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let text = self.txn.map_or_else(input::whole, |text| Ok(text.into()))?;
        let txn = api_json::parse_txn(input::without_byte_order_mark(&text)?).map_err(Error::from)?;
        let (terms, client) = (&self.terms, self.terms.connect().await?);
        let is_query = txn.is_read_only()
            && terms.id.is_none()
            && terms.holding.is_none()
            && conditions(terms).is_empty();
        let (result, revision) = if is_query {
            let found = client.query_whole(txn.clone(), None, Consistency::Linearizable).await?;
            (found.txn.unwrap_or_default(), found.revision)
        } else {
            let Committed { succeeded, results, revision } = commit(terms, &client, txn.clone()).await?;
            (TxnResult { succeeded, results }, revision)
        };
        let as_of = terms.format(&client).as_of(client.session().position, None);
        let mut object = as_of.add_to(api_json::txn_results(&txn, &result));
        object["revision"] = revision.into();
        match print_json(&object) {
            printed if is_query => printed?,
            printed => after_write(as_of.position, printed)?,
        }
        if result.succeeded { Ok(()) } else { Err(Exited(COMPARISON_FAILED).into()) }
    }
}

impl PutCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let value = match self.value {
            Some(value) => value.into_vec(),
            None if self.keep_value => Vec::new(),
            None => input::whole()?,
        };
        let Lifetime { lease, lease_id, ttl } = self.lifetime;
        let put = PutOp {
            lease: lease.map_or(0, |lease| lease.token),
            lease_id: lease_id.map_or(0, |id| id.0),
            with_previous: self.previous,
            keep_value: self.keep_value,
            keep_lease: self.keep_lease,
            ..PutOp::new(&self.key, value)
        };
        let client = self.terms.connect().await?;
        let txn = Txn::new().then(ttl.into_iter().fold(put, PutOp::expiring));
        let Committed { results, revision, .. } = commit(&self.terms, &client, txn).await?;
        let position = results.first().map_or(0, |put| put.position) + 1;
        print_outcome(
            &self.terms,
            &client,
            json!({ "revision": revision }),
            position,
            self.previous.then_some(&results),
        )
    }
}

impl DeleteCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let (terms, client) = (&self.terms, self.terms.connect().await?);
        let texts = Vec::from_iter(self.keys.iter().filter_map(|key| str::from_utf8(key).ok()));
        // A repeat under the same ID must get the first outcome, although the key has gone since.
        for key in texts.iter().filter(|_| terms.id.is_none()) {
            refuse_prefix(&client, key).await?;
        }
        if !texts.is_empty() && texts.len() == self.keys.len() && !self.previous {
            return terms.send(&client, texts.into_iter().fold(Append::new(), Append::delete)).await;
        }
        let mut all = Vec::from_iter(self.keys.iter().map(Keys::one));
        if all.is_empty() {
            all.push(self.span.keys(self.prefix.as_ref()));
        }
        let may_take_steps = !self.previous && terms.id.is_none() && conditions(terms).is_empty();
        let (mut limit, with_previous) = (if self.in_steps { DELETE_STEP_KEYS } else { 0 }, self.previous);
        let mut count = 0;
        loop {
            let deletes =
                all.iter().map(|keys| DeleteOp { limit, with_previous, ..DeleteOp::new(keys.clone()) });
            let txn = deletes.fold(Txn::new(), Txn::then);
            let Committed { results, revision, .. } = match commit(terms, &client, txn).await {
                Err(error)
                    if limit == 0
                        && may_take_steps
                        && matches!(error.downcast_ref(), Some(Error::TooManyKeys(_))) =>
                {
                    let _ =
                        writeln!(io::stderr(), "too many keys for one transaction: deleting them in steps");
                    limit = DELETE_STEP_KEYS;
                    continue;
                }
                Err(error) if count > 0 => {
                    return Err(Unfinished(format!("{count} keys were deleted, but then: {error:#}")).into());
                }
                // A step's ID would not finish the job.
                Err(error)
                    if limit > 0 && matches!(error.downcast_ref(), Some(Error::OutcomeUnknown { .. })) =>
                {
                    return Err(super::exit::InDoubt(format!(
                        "some keys may be deleted; repeat the command: {error:#}"
                    ))
                    .into());
                }
                committed => committed?,
            };
            count += results.iter().map(|delete| delete.count).sum::<u64>();
            if results.iter().all(|delete| !delete.more) {
                let _ = writeln!(io::stderr(), "deleted {count} {}", if count == 1 { "key" } else { "keys" });
                let position = results.last().map_or(0, |last| last.position + last.count);
                let fields = json!({ "deleted": count, "revision": revision });
                return print_outcome(terms, &client, fields, position, self.previous.then_some(&results));
            }
            for (keys, delete) in
                all.iter_mut().zip(results).filter(|(_, delete)| !delete.last_key.is_empty())
            {
                *keys = keys.from_next(&delete.last_key);
            }
        }
    }
}

/// Fails for `flags/` or `flags/*` if there is no such key, and there are keys under `flags/`. Success would tell the
/// user that those were gone.
async fn refuse_prefix(client: &Client, key: &str) -> Result<(), Error> {
    if !key.ends_with(['/', '*']) || client.get(key, Consistency::Linearizable).await?.entry.is_some() {
        return Ok(());
    }
    let (prefix, mut next_page) = (key.trim_end_matches('*'), Default::default());
    loop {
        let page = client.list_page(prefix, next_page, Consistency::Stale).await?;
        if let Some(entry) = page.entries.first() {
            return Err(Error::Invalid(format!(
                "nothing was deleted: there is no key {key:?}, and `delete` takes whole keys, such as {:?}, not prefixes; \
                 for those, use --prefix",
                String::from_utf8_lossy(entry.key_bytes())
            )));
        }
        if page.next_page.is_empty() {
            return Ok(());
        }
        next_page = page.next_page;
    }
}

impl CompactCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        Ok(self.target.connect().await?.compact(self.revision).await?)
    }
}

fn conditions(terms: &Terms) -> Vec<(&str, u64)> {
    let at = terms.if_at.iter().map(|(key, position)| (&key[..], *position));
    at.chain(terms.if_absent.iter().map(|key| (&key[..], 0))).collect()
}

/// The terms' conditions become a transaction around this one, and fail as those of an append do.
async fn commit(terms: &Terms, client: &Client, txn: Txn) -> anyhow::Result<Committed> {
    let conditions = conditions(terms);
    let guard = |txn: Txn, &(key, position): &(&str, u64)| {
        let position = Operand::Position(position.try_into().unwrap_or(i64::MAX));
        txn.when(Compare::new(key, Relation::Equal, position))
            .otherwise(ReadOp { keys_only: true, ..ReadOp::new(key) })
    };
    let whole = if conditions.is_empty() {
        txn
    } else {
        conditions.iter().fold(Txn::new().then(Op::from(txn)), guard)
    };
    let append = terms.holding.into_iter().fold(Append::with_empty_bounds(whole), Append::holding);
    let mut committed = terms.submit(client, append, async |append| client.txn(append).await).await?;
    if conditions.is_empty() {
        return Ok(committed);
    }
    if !committed.succeeded {
        let known = conditions.iter().zip(committed.results).filter(|(_, read)| !read.expired);
        let current = known.map(|(&(key, _), read)| Condition {
            key: key.into(),
            position: read.entries.first().map_or(0, |entry| entry.position),
        });
        return with_position(client, Err(Error::ConditionFailed { current: current.collect() }));
    }
    let TxnResult { succeeded, results } = committed.results.pop().and_then(|it| it.txn).unwrap_or_default();
    Ok(Committed { succeeded, results, ..committed })
}

/// Prints the position, and after it the entries that were replaced, if they are wanted.
fn print_outcome(
    terms: &Terms,
    client: &Client,
    mut fields: serde_json::Value,
    position: u64,
    previous: Option<&Vec<OpResult>>,
) -> anyhow::Result<()> {
    let (format, results) = (terms.format(client), previous.into_iter().flatten());
    let entries = results.clone().flat_map(|result| &result.entries);
    if format.json {
        fields["position"] = position.into();
        if previous.is_some() {
            fields["previous"] = entries.map(entry_json).collect();
        }
        after_write(position, print_json(&format.with_bookmark(position, fields)))?;
    } else {
        format.written("position", position)?;
        after_write(position, format.entries(entries))?;
    }
    let is_whole = results.clone().all(|result| !result.expired);
    after_write(
        position,
        if is_whole { Ok(()) } else { Err("not all of the previous entries could be read") },
    )
}
