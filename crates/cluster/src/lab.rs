//! A trial's trace.
use std::io::Write;
use std::sync::{LazyLock, Mutex};
pub static OUT: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    let dir = std::env::var("GW_T").ok()?;
    let file = std::fs::File::create(format!("{dir}/{}", std::process::id())).ok()?;
    Some(Mutex::new(std::io::BufWriter::with_capacity(1 << 16, file)))
});
pub fn on(name: &str) -> bool {
    static X: LazyLock<String> = LazyLock::new(|| std::env::var("GW_X").unwrap_or_default());
    X.split(',').any(|it| it == name)
}
struct Short(String);
impl std::fmt::Write for Short {
    fn write_str(&mut self, s: &str) -> std::fmt::Result {
        if self.0.len() > 200 {
            return Err(std::fmt::Error);
        }
        self.0.push_str(s);
        Ok(())
    }
}
pub fn line(args: std::fmt::Arguments) {
    let Some(out) = &*OUT else { return };
    let mut text = Short(String::new());
    _ = std::fmt::write(&mut text, args);
    let t = glockworks_runtime::wall_clock().as_micros();
    _ = writeln!(out.lock().unwrap(), "{t} {}", text.0);
}
#[macro_export]
macro_rules! lab { ($($a:tt)*) => { if $crate::lab::OUT.is_some() { $crate::lab::line(format_args!($($a)*)) } } }
