//! House rules that rustfmt and clippy cannot check.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::cycles;

const FILE_LINES_MAX: usize = 600;
const KNOWN_ISSUES: &str = "README.md";
const EXCUSE: &str = "\"known issue: ";
/// The simulator runs the `src` of each crate in these folders, and a seed must replay exactly.
const DETERMINISTIC: [&str; 3] = ["crates/core", "crates/disk", "testing/network"];
const NONDETERMINISTIC: [&str; 6] = ["Instant", "SystemTime", "HashMap", "HashSet", "ThreadRng", "getrandom"];
/// Pages whose worth is that the tests they name exist.
const CITING_TESTS: [&str; 2] = ["testing/GUARANTEES.md", "journal/hazards.md"];

struct Source {
    path: PathBuf,
    text: String,
}

pub fn check() -> Result<()> {
    let mut sources = Vec::new();
    for root in ["README.md", "crates", "docs", "examples", "journal", "testing"] {
        collect(Path::new(root), &mut sources)?;
    }
    let known_issues = open_bugs(&fs::read_to_string(KNOWN_ISSUES)?, &sources);
    let expected = Vec::from_iter(sources.iter().flat_map(expected_issues));
    let mut problems = Vec::new();
    for source in &sources {
        let found = match source.path.extension().and_then(|extension| extension.to_str()) {
            Some("rs") => [
                code_problems(source),
                hidden_failures(source, &known_issues),
                stale_excuses(source, &expected),
                cycle_problems(&source.path)?,
            ]
            .concat(),
            _ => [broken_links(source), missing_tests(source, &sources)].concat(),
        };
        problems.extend(found.iter().map(|problem| format!("{}: {problem}", source.path.display())));
    }
    ensure!(problems.is_empty(), "house rules are broken:\n{}", problems.join("\n"));
    Ok(())
}

fn collect(path: &Path, sources: &mut Vec<Source>) -> Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| collect(&entry?.path(), sources))?;
    } else if path.is_file()
        && path.extension().is_some_and(|extension| extension == "rs" || extension == "md")
    {
        sources.push(Source { path: path.into(), text: fs::read_to_string(path)? });
    }
    Ok(())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_')
}

fn code_problems(Source { path, text }: &Source) -> Vec<String> {
    let mut problems = Vec::new();
    if text.lines().count() > FILE_LINES_MAX {
        problems.push(format!("has over {FILE_LINES_MAX} lines: split it by idea"));
    }
    let is_in_src = path.iter().any(|part| part == "src");
    if is_in_src && DETERMINISTIC.iter().any(|folder| path.starts_with(folder)) {
        let banned = NONDETERMINISTIC.iter().filter(|banned| words(text).any(|word| word == **banned));
        problems.extend(banned.map(|banned| format!("uses {banned}, which a seed cannot replay")));
    }
    if path.starts_with("crates/core/strategy/src") && text.contains("mut Agreement") && !is_test(path) {
        problems.push("takes agreement mutably, where a strategy may only read it and make moves".into());
    }
    problems
}

/// The text of the records in `journal/bugs` that the README's known issues link to.
fn open_bugs(readme: &str, sources: &[Source]) -> String {
    let page = readme.split_once("## Known issues\n").unwrap_or_default().1;
    let is_linked = |path: &Path| page.contains(&format!("]({})", path.display()));
    let records = sources.iter().filter(|it| it.path.starts_with("journal/bugs") && is_linked(&it.path));
    records.map(|record| record.text.as_str()).collect()
}

/// A test that fails must still run, marked as expected to fail, and the record of an open bug must name it.
fn hidden_failures(Source { text, .. }: &Source, known_issues: &str) -> Vec<String> {
    let mut problems = Vec::new();
    for (attribute, name) in attributes(text) {
        let mut keywords = words(attribute.split('"').next().unwrap_or(""));
        if keywords.any(|word| word == "ignore") {
            problems.push(format!("ignores {name}: fix it, or mark it as a known issue that should panic"));
        }
        if attribute.contains(EXCUSE) && !known_issues.contains(&format!("`{name}`")) {
            problems.push(format!("expects {name} to fail, but no bug in {KNOWN_ISSUES} names it"));
        }
    }
    problems
}

/// What follows the words of [`EXCUSE`] in each string that begins with them.
fn excuses(text: &str) -> impl Iterator<Item = &str> {
    text.split(EXCUSE).skip(1).filter_map(|rest| rest.split(['"', '\\']).next()).filter(|it| !it.is_empty())
}

fn expected_issues(Source { text, .. }: &Source) -> impl Iterator<Item = &str> {
    text.split("expected = ").filter(|rest| rest.starts_with(EXCUSE)).filter_map(|rest| excuses(rest).next())
}

/// An assertion that no test expects to fail must not call its failure a known issue.
fn stale_excuses(Source { path, text }: &Source, expected: &[&str]) -> Vec<String> {
    let is_stale =
        |excuse: &&str| !path.ends_with(file!()) && !expected.iter().any(|it| excuse.starts_with(it));
    excuses(text)
        .filter(is_stale)
        .map(|it| format!("calls {it:?} a known issue, but no test expects that"))
        .collect()
}

/// Each attribute that begins a line, with the name of the next function.
fn attributes(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let starts = text.match_indices("#[").map(|(at, _)| text.split_at(at));
    starts.filter(|(before, _)| before.is_empty() || before.trim_end_matches(' ').ends_with('\n')).filter_map(
        |(_, rest)| {
            let (attribute, rest) = rest.split_once("]\n")?;
            Some((attribute, words(rest).skip_while(|word| *word != "fn").nth(1)?))
        },
    )
}

fn is_test(path: &Path) -> bool {
    path.iter().any(|part| part == "tests" || part == "tests.rs")
}

fn cycle_problems(path: &Path) -> Result<Vec<String>> {
    let is_root = path.ends_with("src/lib.rs") || path.ends_with("src/main.rs");
    if !is_root {
        return Ok(Vec::new());
    }
    let describe = |cycle| format!("has modules that depend on each other: {cycle}");
    Ok(cycles::find(path)?.into_iter().map(describe).collect())
}

fn broken_links(Source { path, text }: &Source) -> Vec<String> {
    let targets = text.split("](").skip(1).filter_map(|rest| rest.split([')', '#']).next());
    let is_broken = |target: &&str| {
        !target.is_empty() && !target.contains([':', ' ']) && !path.with_file_name(target).exists()
    };
    targets.filter(is_broken).map(|target| format!("links to {target}, which does not exist")).collect()
}

fn missing_tests(page: &Source, sources: &[Source]) -> Vec<String> {
    if !CITING_TESTS.iter().any(|citing| page.path == Path::new(citing)) {
        return Vec::new();
    }
    // Tests are named in sentences; nothing else has so many words, except metrics.
    let cited =
        words(&page.text).filter(|word| word.matches('_').count() >= 3 && !word.starts_with("quorumline_"));
    let is_missing = |name: &&str| !sources.iter().any(|source| source.text.contains(&format!("fn {name}(")));
    cited.filter(is_missing).map(|name| format!("names the test {name}, which does not exist")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_problems(attribute: &str, known_issues: &str) -> usize {
        let text = format!("    #[test]\n    {attribute}\n    async fn it_works() {{}}\n");
        hidden_failures(&Source { path: "tests/some.rs".into(), text }, known_issues).len()
    }

    #[test]
    fn only_an_assertion_that_is_expected_to_fail_may_speak_of_a_known_issue() {
        let text = format!("assert!(is_quick, {EXCUSE}it is slow: {{waited}}\");");
        let source = Source { path: "tests/some.rs".into(), text };
        assert_eq!(["it is slow", "it is wrong"].map(|it| stale_excuses(&source, &[it]).len()), [0, 1]);
    }

    #[test]
    fn a_bug_is_open_only_while_the_known_issues_link_to_it() {
        let paths = ["journal/bugs/open.md", "journal/bugs/fixed.md", "journal/design.md"];
        let sources = paths.map(|path| Source { path: path.into(), text: path.into() });
        let page = "[2](journal/bugs/fixed.md)\n## Known issues\n- [1](journal/bugs/open.md): see [this](journal/design.md).";
        assert_eq!(open_bugs(page, &sources), "journal/bugs/open.md");
    }

    #[test]
    fn no_test_may_be_ignored() {
        for attribute in ["#[ignore]", "#[ignore = \"slow\"]", "#[cfg_attr(unix, ignore)]"] {
            assert_eq!(count_problems(attribute, ""), 1, "{attribute}");
        }
        assert_eq!(count_problems("#[should_panic(expected = \"ignore this\")]", ""), 0);
    }

    #[test]
    fn a_test_that_is_expected_to_fail_must_be_named_among_the_known_issues() {
        for gap in ["", "\n        "] {
            let attribute = format!("#[should_panic({gap}expected = \"known issue: it is slow\"{gap})]");
            assert_eq!(count_problems(&attribute, "# Known issues\n- `it_works`\n"), 0);
            assert_eq!(count_problems(&attribute, "# Known issues\n"), 1);
            assert_eq!(count_problems(&attribute, "# Known issues\n- `it_works_too`\n"), 1);
        }
    }
}
