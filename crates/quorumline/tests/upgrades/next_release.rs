//! The `quorumline` binary as the made-up next release, for tests and the lab. See [`quorumline_version::rehearsal`].
//!
//! It is built as an example, because only examples and tests get the `rehearsal` feature, and nothing installs them.

fn main() -> std::process::ExitCode {
    quorumline_version::rehearsal::play_next_in_this_process();
    quorumline::main()
}
