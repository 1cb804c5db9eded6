//! `rights`. A service's rights are the value of a key, so these are ordinary appends and reads.

use std::io::{self, Write};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use quorumline_client::{Client, Consistency};
use quorumline_state::{RIGHTS_PREFIX, SERVICE_PLACEHOLDER};
use serde_json::json;

use super::{
    Target,
    exit::of_read,
    output::{Format, print_json},
    parse,
    settings::{Edit, edit, overwrite, withdraw},
};
use crate::text;

#[derive(Subcommand)]
pub enum RightsCommand {
    /// Print every service's rights
    List {
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Replace a service's rights, and print the position from which they hold
    Set(Grant),
    /// Add to a service's rights, and keep those that it has
    Add(Grant),
    /// Take away all of a service's rights, also on its open connections
    Revoke {
        service: String,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Args)]
pub struct Grant {
    /// A service, or a role such as 'pop-*' for all whose names begin so. A role's prefixes can have {service}
    service: String,
    /// It may read keys with this prefix
    #[arg(long, value_name = "PREFIX", value_parser = parse::granted_prefix)]
    #[arg(required_unless_present_any = ["write", "forward", "admin", "all"])]
    read: Vec<String>,
    /// It may also write them
    #[arg(long, value_name = "PREFIX", value_parser = parse::granted_prefix)]
    write: Vec<String>,
    /// For a follower: it may also pass on other services' appends under this prefix
    #[arg(long, value_name = "PREFIX", value_parser = parse::granted_prefix)]
    forward: Vec<String>,
    /// It may also give rights to them
    #[arg(long, value_name = "PREFIX", value_parser = parse::granted_prefix)]
    admin: Vec<String>,
    /// It has this right to the whole log; `admin` lets it run the cluster too, and `backup` only take backups
    #[arg(long, value_name = "RIGHT", value_parser = ["read", "write", "forward", "admin", "backup"])]
    all: Vec<String>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

impl Grant {
    /// The key, and each rule's line.
    fn rules(&self) -> Result<(String, Vec<String>)> {
        let Self { service, read, write, forward, admin, .. } = self;
        let mut rules = self.all.clone();
        for (level, prefixes) in [("read", read), ("write", write), ("forward", forward), ("admin", admin)] {
            for prefix in prefixes {
                // Rules are trimmed lines, so such a prefix would grant more than it says.
                ensure!(
                    prefix.trim() == prefix && !prefix.contains('\n'),
                    "the prefix {prefix:?} has a line break, or a space at one end"
                );
                ensure!(
                    service.ends_with('*') || !prefix.contains(SERVICE_PLACEHOLDER),
                    "only a role, such as 'pop-*', can have {SERVICE_PLACEHOLDER} in a prefix"
                );
                rules.push(format!("{level} {prefix}"));
            }
        }
        Ok((format!("{RIGHTS_PREFIX}{service}"), rules))
    }
}

impl RightsCommand {
    pub async fn run(self) -> Result<()> {
        let (position, format) = match self {
            Self::List { format, target } => return of_read(list(format, target).await),
            Self::Set(grant) => {
                let (key, rules) = grant.rules()?;
                (replace(&grant.target.connect().await?, key, &rules).await?, grant.format)
            }
            Self::Add(grant) => {
                let (key, added) = grant.rules()?;
                let add = |text: &str| {
                    let kept = rules_of(text).filter(|rule| !added.iter().any(|it| it == rule));
                    Ok(kept.chain(added.iter().map(String::as_str)).map(|rule| format!("{rule}\n")).collect())
                };
                (edit(&grant.target.connect().await?, &key, Edit::Grant, add).await?, grant.format)
            }
            Self::Revoke { service, format, target } => {
                let client = target.connect().await?;
                let (position, _) = withdraw(&client, &format!("{RIGHTS_PREFIX}{service}")).await?;
                check_no_role(&client, &service).await?;
                (position, format)
            }
        };
        format.written("position", position)
    }
}

fn rules_of(text: &str) -> impl Iterator<Item = &str> {
    text.lines().map(str::trim).filter(|rule| !rule.is_empty())
}

/// Also names the rules that it drops, if the caller may read them.
async fn replace(client: &Client, key: String, rules: &[String]) -> Result<u64> {
    let (position, before) = overwrite(client, &key, Some(rules.join("\n") + "\n")).await?;
    let before = String::from_utf8_lossy(before.as_deref().unwrap_or_default());
    let dropped = Vec::from_iter(rules_of(&before).filter(|rule| !rules.iter().any(|it| it == rule)));
    if !dropped.is_empty() {
        eprintln!("dropped: {}. `quorumline rights add` keeps other rules", text::field(dropped.join(", ")));
    }
    Ok(position)
}

/// Whoever revokes a service's rights must not believe that it has none left. An admin of a prefix cannot see the roles.
async fn check_no_role(client: &Client, service: &str) -> Result<()> {
    let Ok(all) = client.list(RIGHTS_PREFIX, Consistency::Linearizable).await else { return Ok(()) };
    let mut names = all.entries.iter().filter_map(|entry| entry.key.strip_prefix(RIGHTS_PREFIX));
    let covers = |role: &&str| role.strip_suffix('*').is_some_and(|it| service.starts_with(it));
    match names.find(covers).filter(|_| !service.ends_with('*')) {
        None => Ok(()),
        Some(role) => bail!(
            "{service} has lost its own rights, but keeps those of the role {role}: revoke its certificate or its identity too"
        ),
    }
}

async fn list(format: Format, target: Target) -> Result<()> {
    for entry in target.connect().await?.list(RIGHTS_PREFIX, Consistency::Linearizable).await?.entries {
        // The keys of certificates and identities have one more slash.
        let Some(service) = entry.key.strip_prefix(RIGHTS_PREFIX).filter(|name| !name.contains('/')) else {
            continue;
        };
        let rules = String::from_utf8_lossy(&entry.value);
        let rules = Vec::from_iter(rules_of(&rules));
        if format.json {
            print_json(&json!({ "service": service, "rules": rules }))?;
        } else {
            writeln!(io::stdout(), "{service}\t{}", text::field(rules.join(", ")))?;
        }
    }
    Ok(())
}
