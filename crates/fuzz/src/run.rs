//! Runs cases, and fails on a panic in any thread or task, a hang, or too much memory.

use std::cell::Cell;
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use crate::Fuzzer;

// This tries cases that the fixed seeds never reach. A minute of each target at 9183bbf found
// nothing more (journal/fuzzing-without-coverage.md). It is off so that `make test` is short and
// has the same cases each time. Set it, as `make fuzz` does, after changing a decoder or server.
/// Run this long instead, from a fresh seed.
const SECONDS_VARIABLE: &str = "FUZZ_SECONDS";
// This goes straight to one case. The time that saves was not measured. It is off because it skips
// all the others. Set it to the seed that a failure names. No journal entry covers it;
// crates/fuzz/README.md does.
/// Run only the case with this seed.
const SEED_VARIABLE: &str = "FUZZ_SEED";
/// Far beyond what any case needs, on however busy a machine.
const HANG: Duration = Duration::from_secs(120);

/// On threads that run no test, and so may be working for any case.
static OTHER_PANICS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// `None` unless this thread runs cases.
    static OWN_PANICS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Gives `case` the seeds from 0 up to `cases`, unless the environment asks for others. It may have
/// `memory_bytes` allocated at once, on its own thread.
pub fn run(cases: u64, memory_bytes: u64, mut case: impl FnMut(&mut Fuzzer)) {
    count_panics();
    let (began, mut count) = (Instant::now(), 0);
    let seeds: Box<dyn Iterator<Item = u64>> =
        match (setting(SEED_VARIABLE), setting(SECONDS_VARIABLE)) {
            (Some(seed), _) => Box::new(seed..=seed),
            (None, Some(seconds)) => Box::new(
                (rand::random::<u64>() >> 1..)
                    .take_while(move |_| began.elapsed().as_secs() < seconds),
            ),
            (None, None) => Box::new(0..cases),
        };
    let (name, watchdog) = (thread::current().name().unwrap_or("").to_owned(), watchdog());
    for seed in seeds {
        watchdog.send(seed).expect("the watchdog lives as long as the run");
        let before = panics();
        let memory = allocation_counter::measure(|| {
            _ = panic::catch_unwind(AssertUnwindSafe(|| case(&mut Fuzzer::new(seed))));
        });
        let replay = format_args!("repeat it with {SEED_VARIABLE}={seed}");
        assert!(panics() == before, "a case, or a thread beside it, panicked; {replay}");
        assert!(
            memory.bytes_max <= memory_bytes,
            "a case took {} bytes; {replay}",
            memory.bytes_max
        );
        count += 1;
    }
    println!("{name}: {count} cases in {:.0?}", began.elapsed());
}

fn setting(variable: &str) -> Option<u64> {
    let text = std::env::var(variable).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{variable} must be a number")))
}

/// An event loop catches the panics of its tasks, so they have to be seen as they happen.
fn count_panics() {
    static HOOK: Once = Once::new();
    OWN_PANICS.set(Some(0));
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            match OWN_PANICS.get() {
                Some(count) => OWN_PANICS.set(Some(count + 1)),
                None if is_another_test() => {}
                None => _ = OTHER_PANICS.fetch_add(1, Ordering::SeqCst),
            }
            print(panic);
        }));
    });
}

/// A test's thread has the test's path for a name. It works for no case, and may be meant to panic.
fn is_another_test() -> bool {
    thread::current().name().is_some_and(|name| name.contains("::"))
}

fn panics() -> (Option<u64>, u64) {
    (OWN_PANICS.get(), OTHER_PANICS.load(Ordering::SeqCst))
}

/// Takes the seed of each case as it starts, and ends the process if the next is long in coming.
fn watchdog() -> mpsc::Sender<u64> {
    let (sender, started) = mpsc::channel();
    let name = thread::current().name().unwrap_or("a case").to_owned();
    thread::spawn(move || {
        let mut seed = 0;
        loop {
            match started.recv_timeout(HANG) {
                Ok(next) => seed = next,
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {
                    // Not `eprintln!`, which the test harness holds back.
                    _ = writeln!(std::io::stderr(), "{name} hangs with {SEED_VARIABLE}={seed}");
                    std::process::abort();
                }
            }
        }
    });
    sender
}

#[cfg(test)]
mod tests {
    use super::*;

    fn panic_in_a_thread_called(name: &str) {
        _ = thread::Builder::new().name(name.into()).spawn(|| panic!("planted")).unwrap().join();
    }

    #[test]
    fn a_run_fails_on_a_panic_that_is_caught_or_in_another_thread_and_on_too_much_memory() {
        let fails = |case: fn(&mut Fuzzer)| panic::catch_unwind(|| run(1, 1 << 20, case)).is_err();
        assert!(!fails(|_| {}));
        assert!(fails(|_| _ = panic::catch_unwind(|| panic!("planted"))));
        assert!(fails(|_| _ = thread::spawn(|| panic!("planted")).join()));
        assert!(fails(|_| panic_in_a_thread_called("store-log")));
        assert!(!fails(|_| panic_in_a_thread_called("tests::another")));
        assert!(fails(|_| _ = std::hint::black_box(vec![1_u8; 2 << 20])));
    }
}
