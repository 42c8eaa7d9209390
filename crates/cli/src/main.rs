//! The `glockworks` program. All of it is in the library, where tests can reach it.

/// glibc's allocator hands large buffers back to the kernel at once, and faults them in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    glockworks_cli::main()
}
