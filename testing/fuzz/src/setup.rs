//! The files that a replica starts from.

use std::sync::LazyLock;

use quorumline_setup::Membership;
use quorumline_setup::config::Config;
use quorumline_transport::{Authority, Credentials, Identity};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::Dice;

const CONFIGURATION: &str = r#"version = 1
name = "a"
data_dir = "data"
tls_dir = "tls"
listen = { peer = "0.0.0.0:1", client = "[::]:2" }
routes.b = "b.example:3"
access.open = false
storage.retained_bytes = 2000000
members = [
  { id = 1, name = "a", peer_address = "[::1]:1", client_address = "a.example:2" },
  { id = 2, name = "b", peer_address = "[::1]:3", client_address = "a.example:4" },
]
[consensus]
mode = "hedged"
slot_spacing_ms = 0.5
history_bytes = 9
"#;

pub fn configurations(dice: &mut Dice) {
    let text = dice.mangle(CONFIGURATION.as_bytes());
    if let Ok(config) = Config::parse(&String::from_utf8_lossy(&text)) {
        _ = (config.me(), config.contacts(), config.consensus.settings());
    }
}

pub fn memberships(dice: &mut Dice) {
    let body = dice.mangle(b"quorumline-data 1 edge-01ab 3");
    let line = [&body, format!(" {:08x}\n", crc32c::crc32c(&body)).as_bytes()].concat();
    _ = (Membership::decode(&line), Membership::decode(&body));
}

/// Keys are made afresh by each process, so a failure that hangs on their bytes may not recur.
pub fn certificates(dice: &mut Dice) {
    static ISSUED: LazyLock<(String, [Credentials; 2])> = LazyLock::new(|| {
        let authority = Authority::generate("fuzz").unwrap();
        (authority.key_pem(), [authority.issue_peer(1).unwrap(), authority.issue_service("one").unwrap()])
    });
    let (key, issued) = (&ISSUED.0, dice.pick(&ISSUED.1));
    let mut text = |pem: &str| String::from_utf8_lossy(&dice.mangle(pem.as_bytes())).into_owned();
    Credentials { certificate: text(&issued.certificate), ..issued.clone() }.identity();
    _ = Authority::from_pem(&text(&issued.authority), &text(key));
    Identity::of(&dice.mangle(&CertificateDer::from_pem_slice(issued.certificate.as_bytes()).unwrap()));
}

#[test]
fn the_configuration_is_valid_before_it_is_mangled() {
    Config::parse(CONFIGURATION).unwrap();
}
