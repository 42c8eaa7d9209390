//! For trials only: a trace of single events, and switches from the environment.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;

static TRACE: LazyLock<Option<File>> = LazyLock::new(|| {
    File::options().create(true).append(true).open(std::env::var_os("TILE_TRACE")?).ok()
});

pub fn is_tracing() -> bool {
    TRACE.is_some()
}

pub fn write(event: std::fmt::Arguments<'_>) {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    if let Some(mut file) = TRACE.as_ref() {
        _ = file.write_all(format!("{time} {} {event}\n", std::process::id()).as_bytes());
    }
}

#[macro_export]
macro_rules! note {
    ($($words:tt)*) => {
        if $crate::trial::is_tracing() {
            $crate::trial::write(format_args!($($words)*));
        }
    };
}

/// A number from the environment, which is read once.
#[macro_export]
macro_rules! switch {
    ($name:literal, $usual:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($usual)
        });
        *VALUE
    }};
}
