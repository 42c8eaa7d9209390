//! The `glockworks` program. All of it is in the library, where tests can reach it.

fn main() -> std::process::ExitCode {
    glockworks_cli::main()
}
