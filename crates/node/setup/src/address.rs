//! The check of a new member's addresses. A typing error here would otherwise cost the cluster a voter.
//!
//! Addresses that are already in the log or in a configuration get only the looser check of [`host`], so that a cluster
//! which holds a bad one still starts, and can remove that member.

use std::net::SocketAddr;

use anyhow::{Result, ensure};

use crate::config::{Contact, host};

/// Fails unless peers and clients could dial this member.
pub fn check_new_addresses(member: &Contact) -> Result<()> {
    check(&member.peer_address).and(check(&member.client_address))
}

fn check(address: &str) -> Result<()> {
    let refusal = |advice: &str| format!("{address:?} is not an address: write HOST:PORT, {advice}");
    ensure!(!address.contains("://"), refusal("without a scheme"));
    ensure!(!address.contains(char::is_whitespace), refusal("without spaces"));
    ensure!(
        is_dns_name(host(address)?) && !address.contains(['[', ']']) || address.parse::<SocketAddr>().is_ok(),
        refusal("where the host is a DNS name, an IPv4 address, or an IPv6 address in brackets")
    );
    Ok(())
}

fn is_dns_name(host: &str) -> bool {
    // Container runtimes put underscores in the names that they resolve.
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    let mut labels = host.strip_suffix('.').unwrap_or(host).rsplit('.');
    // A name whose last label is a number is a mistyped IPv4 address.
    labels.next().is_some_and(|last| is_label(last) && last.parse::<u64>().is_err()) && labels.all(is_label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_ip_addresses_pass() {
        for address in ["a:1", "log-1.example.com.:7500", "my_service:1", "10.0.0.1:65535", "[::1]:1"] {
            check(address).unwrap();
        }
    }

    #[test]
    fn a_malformed_address_is_refused_with_its_cause() {
        for (address, cause) in [
            (" 10.0.0.1:7400", "without spaces"),
            ("http://10.0.0.1:7400", "without a scheme"),
            ("10.0.0.1:7400,y=10.0.0.2:7500", "DNS name"),
            ("10.0.0.256:7400", "DNS name"),
            ("10.0.0:7400", "DNS name"),
            ("::1:7400", "in brackets"),
            ("[name]:7400", "DNS name"),
            ("a..b:7400", "DNS name"),
            ("user@host:7400", "DNS name"),
            ("\x1b[2J:7400", "DNS name"),
            ("10.0.0.1:0", "HOST:PORT"),
            ("host", "HOST:PORT"),
        ] {
            assert!(check(address).unwrap_err().to_string().contains(cause), "{address:?}");
        }
    }
}
