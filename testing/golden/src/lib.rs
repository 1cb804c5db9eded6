//! Golden bytes: what each cluster version writes, recorded in `v2/`, `v3/` and so on beside this crate.
//!
//! A test of mixed releases builds both from one source, so it cannot see a format change under an unchanged number.
//! These files can. Each crate that owns a format has a test with `golden` in its name, which calls [`check`].

mod samples;

use std::fmt::{Debug, Write};
use std::fs;
use std::path::Path;

use quorumline_version::{ClusterVersion, VersionRange, readable};
pub use samples::samples;

/// The text of one golden file.
#[derive(Default)]
pub struct Page(String);

impl Page {
    /// Adds a value, and the bytes that it encodes to.
    pub fn add(&mut self, value: impl Debug, bytes: impl AsRef<[u8]>) {
        self.note(value);
        let lines = Vec::from_iter(bytes.as_ref().chunks(48));
        for equal in lines.chunk_by(|line, next| line == next) {
            let times = if equal.len() > 1 { format!(" {} times", equal.len()) } else { String::new() };
            self.note(format_args!("    {}{times}", hex(equal[0])));
        }
    }

    /// Adds one value of each shape that `T` can have.
    pub fn add_samples<T: serde::Deserialize<'static> + Debug, B: AsRef<[u8]>>(
        &mut self,
        encode: impl Fn(&T) -> B,
    ) {
        samples::<T>().iter().for_each(|sample| self.add(sample, encode(sample)));
    }

    pub fn text(&self) -> &str {
        &self.0
    }

    pub fn note(&mut self, value: impl Debug) {
        writeln!(self.0, "{value:?}").expect("writing to memory");
    }
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// For each cluster version that this release reads, compares the page that `fill` makes with the file of this name.
/// If `QUORUMLINE_RECORD` is set, it writes the file instead.
pub fn check(name: &str, fill: impl Fn(&mut Page, ClusterVersion)) {
    check_at(readable(), name, fill);
}

/// Like [`check`], for only some cluster versions.
pub fn check_at(versions: VersionRange, name: &str, fill: impl Fn(&mut Page, ClusterVersion)) {
    for version in versions.newest_first() {
        let mut page = Page::default();
        quorumline_version::codec::at(version, || fill(&mut page, version));
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("v{version}"));
        let path = folder.join(format!("{name}.txt"));
        if std::env::var_os("QUORUMLINE_RECORD").is_some() {
            fs::create_dir_all(&folder)
                .and_then(|()| fs::write(&path, &page.0))
                .expect("the checkout is writable");
        }
        if let Some(difference) = first_difference(&fs::read_to_string(&path).unwrap_or_default(), &page.0) {
            panic!(
                "cluster version {version} no longer matches testing/golden/v{version}/{name}.txt\n{difference}\n\
                 If no release has this cluster version yet, or only a name has changed, run `cargo xtask golden` and commit \
                 the files. Otherwise the change needs a new cluster version: see docs/versions.md."
            );
        }
    }
}

fn first_difference(recorded: &str, now: &str) -> Option<String> {
    let [recorded, now] = [recorded, now].map(|text| text.lines().chain(["(the end)"]));
    let (number, (recorded, now)) =
        (1..).zip(recorded.zip(now)).find(|(_, (recorded, now))| recorded != now)?;
    Some(format!("line {number} was: {recorded}\nand is now: {now}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_table() {
        check("table", |page, version| page.note(format_args!("{:#?}", version.formats())));
    }

    #[test]
    fn a_changed_a_missing_and_an_extra_line_are_all_differences() {
        assert_eq!(first_difference("a\nb\n", "a\nb\n"), None);
        for now in ["a\nc\n", "a\n", "a\nb\nc\n"] {
            assert!(first_difference("a\nb\n", now).is_some());
        }
    }
}
