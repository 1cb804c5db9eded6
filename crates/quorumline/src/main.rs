fn main() -> std::process::ExitCode {
    quorumline::main()
}
