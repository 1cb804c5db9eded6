//! The commands that work on finished runs.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use super::{Report, compare, table};
use crate::history::History;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check a history against every promise. Exits 0 only if all were kept.
    Check {
        /// A run's history.jsonl.
        file: PathBuf,
        /// Also write report.json and report.html into this folder.
        #[arg(long)]
        out: Option<PathBuf>,
    },
    /// Put finished runs side by side, as a Markdown table.
    Compare {
        /// The runs' folders.
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// Also plot their p99 waits over time into this SVG file. They must be runs of one scenario.
        #[arg(long, value_name = "FILE")]
        svg: Option<PathBuf>,
        /// The second at which the plot begins.
        #[arg(long, requires = "svg")]
        from_s: Option<f64>,
        /// The second at which the plot ends.
        #[arg(long, requires = "svg")]
        to_s: Option<f64>,
    },
    /// Show when and where the slowest 1% of a run's appends were due, and the faults in force.
    Slowest {
        /// The run's folder.
        folder: PathBuf,
        /// Rank appends by wait over floor instead of by wait.
        #[arg(long)]
        stretch: bool,
        /// How many seconds to show.
        #[arg(long, default_value_t = 25)]
        top: usize,
    },
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Check { file, out } => {
                let report = Report::of(&History::read(&file)?);
                out.map_or(Ok(()), |folder| report.write(&folder))?;
                println!("{}", table::promises(&report).markdown());
                report.violations.iter().for_each(|violation| println!("{violation}"));
                println!("{}", report.figures());
                return Ok(ExitCode::from(u8::from(!report.violations.is_empty())));
            }
            Command::Compare { folders, svg, from_s, to_s } => {
                let runs = compare::read(&folders)?;
                print!("{}", compare::table(&runs).markdown());
                if let Some(path) = svg {
                    let span = from_s.unwrap_or(0.0)..to_s.unwrap_or(runs[0].report.duration_s);
                    ensure!(!span.is_empty(), "--from-s must be before --to-s and the end of the run");
                    std::fs::write(&path, compare::plot(&runs, span)?)
                        .with_context(|| format!("cannot write {}", path.display()))?;
                }
            }
            Command::Slowest { folder, stretch, top } => {
                let slowest = Report::read(&folder)?.measures.slowest;
                let seconds = if stretch { slowest.by_stretch } else { slowest.by_wait };
                print!("{}", table::slowest(&seconds, top).markdown());
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
