//! The options that name a range of keys.

use clap::Args;
use quorumline_client::Keys;

use super::parse;

#[derive(Args)]
pub struct Span {
    /// The keys from this one on, in the order of their bytes
    #[arg(long, value_name = "KEY", value_parser = parse::key_bytes())]
    start: Option<parse::Bytes>,
    /// The keys before this one
    #[arg(long, value_name = "KEY", value_parser = parse::key_bytes())]
    end: Option<parse::Bytes>,
}

impl Span {
    pub fn is_given(&self) -> bool {
        self.start.is_some() || self.end.is_some()
    }

    /// With neither bounds nor a prefix, that is every key.
    pub fn keys(&self, prefix: Option<impl AsRef<[u8]>>) -> Keys {
        match prefix {
            Some(prefix) => Keys::prefix(prefix),
            None => Keys::range(
                self.start.as_deref().unwrap_or_default(),
                self.end.as_deref().unwrap_or_default(),
            ),
        }
    }
}
