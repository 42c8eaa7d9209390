//! The `glockworks` program. All of it is in the library, where tests can reach it.

#[global_allocator]
static ALLOCATOR: glockworks_runtime::Allocator = glockworks_runtime::Allocator;

#[allow(unsafe_code)]
fn main() -> std::process::ExitCode {
    if std::env::var("HUGE").is_ok() {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        for line in
            maps.lines().filter(|line| line.ends_with("glockworks") && line.contains(" r-x"))
        {
            let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
            let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).unwrap());
            // SAFETY: advice changes no contents.
            unsafe { libc::madvise(start as *mut _, end - start, 25) };
        }
    }
    glockworks_cli::main()
}
