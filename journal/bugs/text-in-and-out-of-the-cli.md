# Text was misread on its way into the CLI, and printed raw on its way out

**Input.** `append --lines` stored `\r` and a byte order mark in its values. It now drops both, and `--batch` drops the mark. UTF-16, and a file with only carriage returns, are refused with the command that converts them.
A transcoding reader was considered, but lines may be binary, and a lossy conversion would be a new silent misread. A single value from stdin stays exact.

We then fed the CLI 49 rewritings of four small files: lines, a batch, rights and a quota. A batch given as one JSON array had an obscure error, which is fixed. One silent difference remains: rights whose lines end in a bare `\r` are one rule with an odd prefix.
That grants less than was meant, `rights list` shows it, and changing the parser would change how old logs apply.

**Addresses.** Go and Python took `a, b, c` and could reach only `a`, which showed when `a` failed. Rust refused the list. All three now trim spaces and refuse the same malformed addresses.

**`delete flags/`** deleted an absent key and exited with 0. Failing for every absent key would break cleanup scripts that run twice. It now fails only if the key ends in `/` or `*`, is absent, and has keys under it.

**Output.** Only `list`, `read` and `tail` escaped control characters. Escaping each value where it is printed is how the others were missed, so it is now done where output converges: tables, errors, JSON and the log's formatter (`crates/quorumline/src/text.rs`).
Two things looked safe and were not. JSON need not escape U+009B, which terminals take for the start of a control sequence. And the logging library lets line breaks in fields through. An error at the end of a command keeps its line breaks, since ours have several lines.
