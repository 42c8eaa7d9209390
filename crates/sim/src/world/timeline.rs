//! What happened and when, in virtual time: the faults, the scenario's notes and the farm's logs.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fmt::{self, Write};
use std::sync::Once;

use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::subscriber::Interest;
use tracing::{Level, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use super::{World, try_world, world};

const LINES_KEPT: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// Keep the faults and the latest lines, and print them only if the run fails.
    OnFailure,
    /// Print every line as it happens, down to single requests and debug logs.
    Everything,
}

pub(super) struct Timeline {
    detail: Cell<Detail>,
    /// Faults that have scrolled out of `latest`.
    earlier_faults: RefCell<Vec<String>>,
    latest: RefCell<VecDeque<Line>>,
}

struct Line {
    text: String,
    is_fault: bool,
}

impl Timeline {
    pub fn new(detail: Detail) -> Self {
        let (earlier_faults, latest) = Default::default();
        Self { detail: Cell::new(detail), earlier_faults, latest }
    }

    pub fn silence(&self) {
        self.detail.set(Detail::OnFailure);
    }

    fn record(&self, world: &World, message: fmt::Arguments, is_fault: bool) {
        let process = &world.current.borrow().name;
        let text = format!("{:11.6}  {process:<9} {message}", world.now().as_secs_f64());
        if self.detail.get() == Detail::Everything {
            return println!("{text}");
        }
        let mut latest = self.latest.borrow_mut();
        latest.push_back(Line { text, is_fault });
        if latest.len() > LINES_KEPT {
            let oldest = latest.pop_front().filter(|line| line.is_fault);
            self.earlier_faults.borrow_mut().extend(oldest.map(|line| line.text));
        }
    }

    fn print(&self) {
        for text in self.earlier_faults.take() {
            eprintln!("{text}");
        }
        for line in self.latest.take() {
            eprintln!("{}", line.text);
        }
    }
}

/// Records a fault or its repair. These are kept however long the run is.
pub fn fault(message: fmt::Arguments) {
    let world = world();
    world.timeline.record(&world, format_args!("** {message}"), true);
}

pub fn note(message: fmt::Arguments) {
    let world = world();
    world.timeline.record(&world, message, false);
}

/// Records something too frequent to keep, unless the run is being replayed to find a bug.
pub fn detail(message: fmt::Arguments) {
    if world().timeline.detail.get() == Detail::Everything {
        note(message);
    }
}

pub(super) fn capture_logs_and_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        tracing::subscriber::set_global_default(tracing_subscriber::registry().with(Logs))
            .expect("a program that runs simulations must leave logging to them");
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let Some(world) = try_world() else { return print_panic(panic) };
            note(format_args!("FAILED"));
            world.timeline.print();
            print_panic(panic);
            eprintln!("To replay: {}", world.replay);
        }));
    });
}

struct Logs;

impl<S: Subscriber> Layer<S> for Logs {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::TRACE)
    }

    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        try_world().is_some_and(|world| {
            *metadata.level() <= Level::INFO || world.timeline.detail.get() == Detail::Everything
        })
    }

    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            // Writing to a string cannot fail.
            let _ = match field.name() {
                "message" => write!(text, "{value:?} "),
                name => write!(text, "{name}={value:?} "),
            };
        });
        note(format_args!("{text}"));
    }
}
