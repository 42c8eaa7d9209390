//! The `glockworks` program. All of it is in the library, where tests can reach it.

#[global_allocator]
static ALLOCATOR: glockworks_runtime::Allocator = glockworks_runtime::Allocator;

// Only a whole huge page of code can be mapped as one, and the busiest code comes last. So the code ends
// on such a boundary. The linker then also gives it the same alignment in the file as in memory.
#[expect(unsafe_code, reason = "only assembly can align a section, and this has no instruction")]
mod end_of_code {
    std::arch::global_asm!(
        ".pushsection end_of_code, \"axR\", %progbits",
        ".balign 0x200000",
        ".4byte 0",
        ".popsection",
    );
}

fn main() -> std::process::ExitCode {
    glockworks_cli::main()
}
