//! Output in aligned columns.

use std::io::{self, Write};

use crate::text;

/// Prints rows in columns as wide as their contents.
pub fn print_table(rows: &[Vec<String>]) -> io::Result<()> {
    let rows = Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.iter().map(text::field))));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    for row in &rows {
        let cells: Vec<_> =
            row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}", width(column))).collect();
        writeln!(io::stdout(), "{}", cells.join("  ").trim_end())?;
    }
    Ok(())
}
