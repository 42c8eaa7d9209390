//! The `glockworks` program. All of it is in the library, where tests can reach it.

#[global_allocator]
static ALLOCATOR: glockworks_runtime::Allocator = glockworks_runtime::Allocator;

fn main() -> std::process::ExitCode {
    glockworks_cli::main()
}
