//! `rights`. A service's rights are the value of a key, so these are ordinary appends and reads.

use std::io::{self, Write};

use clap::Subcommand;
use quorumline_client::{Append, Consistency};
use quorumline_state::RIGHTS_PREFIX;
use serde_json::json;

use super::{
    Target,
    exit::of_read,
    output::{Format, print_json},
    parse,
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
    Set {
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
        /// It has this right to the whole log; `admin` lets it run the cluster too
        #[arg(long, value_name = "RIGHT", value_parser = ["read", "write", "forward", "admin"])]
        all: Vec<String>,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Take away all of a service's rights, also on its open connections
    Revoke {
        service: String,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

impl RightsCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let (append, format, target) = match self {
            Self::List { format, target } => return of_read(list(format, target).await),
            Self::Set { service, read, write, forward, admin, all, format, target } => {
                let mut rules = String::from_iter(all.iter().map(|level| format!("{level}\n")));
                for (level, prefixes) in
                    [("read", read), ("write", write), ("forward", forward), ("admin", admin)]
                {
                    for prefix in prefixes {
                        // Rules are trimmed lines, so such a prefix would grant more than it says.
                        anyhow::ensure!(
                            prefix.trim() == prefix && !prefix.contains('\n'),
                            "the prefix {prefix:?} has a line break, or a space at one end"
                        );
                        rules += &format!("{level} {prefix}\n");
                    }
                }
                (Append::new().put(format!("{RIGHTS_PREFIX}{service}"), rules), format, target)
            }
            Self::Revoke { service, format, target } => {
                (Append::new().delete(format!("{RIGHTS_PREFIX}{service}")), format, target)
            }
        };
        format.written("position", target.connect().await?.append(append).await?)
    }
}

async fn list(format: Format, target: Target) -> anyhow::Result<()> {
    for entry in target.connect().await?.list(RIGHTS_PREFIX, Consistency::Linearizable).await?.entries {
        if entry.key == quorumline_state::REVOKED_KEY {
            continue;
        }
        let service = entry.key.strip_prefix(RIGHTS_PREFIX).unwrap_or(&entry.key);
        let rules = String::from_utf8_lossy(&entry.value);
        let rules: Vec<_> = rules.lines().map(str::trim).filter(|rule| !rule.is_empty()).collect();
        if format.json {
            print_json(&json!({ "service": service, "rules": rules }))?;
        } else {
            writeln!(io::stdout(), "{service}\t{}", text::field(rules.join(", ")))?;
        }
    }
    Ok(())
}
