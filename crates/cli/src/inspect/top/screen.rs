//! Drawing frames on a terminal. Sampling has a thread of its own, so a key never waits for a node.

use std::io::{self, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use crossterm::style::{Print, Stylize};
use crossterm::terminal::{self, Clear, ClearType};
use crossterm::{cursor, execute, queue};
use glockworks_runtime::{block_on, sleep};
use indicatif::HumanCount;

use super::frame::{Frame, Order, Rates};
use crate::config::Config;
use crate::inspect::asking::Asker;
use crate::inspect::text::{printable, span, table};

const KEY_POLL: Duration = Duration::from_millis(100);
const MOST_STUCK_SHOWN: usize = 3;

#[derive(Clone, Copy)]
pub enum Tone {
    Plain,
    Heading,
    Alarm,
}

pub fn run(config: Config, interval: Duration, mut order: Order) -> Result<()> {
    let (sender, frames) = mpsc::channel();
    std::thread::spawn(move || block_on(keep_sampling(&config, interval, &sender)));
    let _terminal = TakenOver::new()?;
    let mut latest = Err("Watching...".to_owned());
    let mut is_stale = true;
    loop {
        if let Some(frame) = frames.try_iter().last() {
            (latest, is_stale) = (frame, true);
        }
        if std::mem::take(&mut is_stale) {
            draw(&mut latest, order)?;
        }
        if !event::poll(KEY_POLL)? {
            continue;
        }
        is_stale = true;
        let Event::Key(KeyEvent { code, modifiers, .. }) = event::read()? else { continue };
        match code {
            KeyCode::Char('c') if modifiers == KeyModifiers::CONTROL => return Ok(()),
            KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
            KeyCode::Char('w') => order = Order::Waits,
            KeyCode::Char('h') => order = Order::Handoffs,
            KeyCode::Char('c') => order = Order::Calls,
            KeyCode::Char('b') => order = Order::Bytes,
            _ => {}
        }
    }
}

async fn keep_sampling(
    config: &Config,
    interval: Duration,
    frames: &mpsc::Sender<Result<Frame, String>>,
) {
    let asker = match Asker::new(config) {
        Ok(asker) => asker,
        Err(error) => return drop(frames.send(Err(error.to_string()))),
    };
    loop {
        let frame = Frame::take(&asker, interval).await;
        let has_failed = frame.is_err();
        if frames.send(frame.map_err(|error| format!("{error}; trying again"))).is_err() {
            return;
        }
        if has_failed {
            sleep(interval).await;
        }
    }
}

/// Gives the terminal back as it was when dropped.
struct TakenOver;

impl TakenOver {
    fn new() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let taken = Self;
        let no_wrap = terminal::DisableLineWrap;
        execute!(io::stdout(), terminal::EnterAlternateScreen, cursor::Hide, no_wrap)?;
        Ok(taken)
    }
}

impl Drop for TakenOver {
    fn drop(&mut self) {
        let wrap = terminal::EnableLineWrap;
        let _closed = execute!(io::stdout(), wrap, cursor::Show, terminal::LeaveAlternateScreen);
        let _closed = terminal::disable_raw_mode();
    }
}

fn draw(frame: &mut Result<Frame, String>, order: Order) -> io::Result<()> {
    let (width, height) = terminal::size()?;
    let (width, room) = (usize::from(width), usize::from(height).saturating_sub(1));
    let mut lines = match frame {
        Ok(frame) => {
            frame.sort(order);
            lay_out(frame, room)
        }
        Err(message) => vec![(Tone::Plain, message.clone())],
    };
    lines.resize(room, (Tone::Plain, String::new()));
    let choice = |of, name: &str| if of == order { format!("[{name}]") } else { name.to_owned() };
    let (waits, handoffs) = (choice(Order::Waits, "w)aits"), choice(Order::Handoffs, "h)andoffs"));
    let (calls, bytes) = (choice(Order::Calls, "c)alls"), choice(Order::Bytes, "b)ytes"));
    lines.push((Tone::Plain, format!("Sort by {waits} {handoffs} {calls} {bytes}    q)uit")));

    let mut screen = Vec::new();
    for (row, (tone, line)) in (0..).zip(lines) {
        let line = format!("{line:width$.width$}");
        let line = match tone {
            Tone::Plain => line.stylize(),
            Tone::Heading => line.reverse(),
            Tone::Alarm => line.red().bold(),
        };
        queue!(screen, cursor::MoveTo(0, row), Clear(ClearType::CurrentLine), Print(line))?;
    }
    io::stdout().write_all(&screen)?;
    io::stdout().flush()
}

pub fn lay_out(frame: &Frame, height: usize) -> Vec<(Tone, String)> {
    let [calls, handoffs, waits, _, longest] = cells(frame.total);
    let nodes = frame.nodes.len();
    let summary = format!(
        "{nodes} nodes. Each second: {calls} calls, {handoffs} handoffs, {waits} waits (longest {longest})"
    );
    let mut lines = vec![(Tone::Plain, summary)];
    lines.extend(frame.warnings.iter().map(|warning| (Tone::Alarm, warning.clone())));
    for lock in frame.stuck.iter().take(MOST_STUCK_SHOWN) {
        let waited = span(lock.waiters[0].waited_ms);
        let line = format!("Stuck {waited}: {}: {}", lock.description, lock.root.explanation);
        lines.push((Tone::Alarm, printable(&line)));
    }

    // Each table also takes a blank line and a heading.
    let room = height.saturating_sub(lines.len() + 6);
    let folders = &frame.folders[..frame.folders.len().min((room / 3).saturating_sub(2))];
    let room = room - if folders.is_empty() { 0 } else { folders.len() + 2 };
    let programs = &frame.programs[..frame.programs.len().min(room / 3)];
    let room = room - programs.len();
    let node_rows = nodes.min((room / 3).max(room.saturating_sub(frame.paths.len())));
    let paths = &frame.paths[..frame.paths.len().min(room - node_rows)];
    // The name comes last, as it is what a narrow terminal can best afford to cut short.
    let rows = paths.iter().map(|row| {
        let [calls, handoffs, _, waited, longest] = cells(row.rates);
        let host = row.host.clone().unwrap_or("-".to_owned());
        let path = row.path.as_deref().map_or_else(|| format!("inode {}", row.inode), shortened);
        [calls, handoffs, waited, longest, row.nodes.to_string(), host, path]
    });
    let heading = [">CALLS/S", ">HANDOFFS", ">WAITED/S", ">LONGEST", ">NODES", "HOST", "PATH"];
    add_table(&mut lines, table(heading, rows));

    if !folders.is_empty() {
        let rows = folders.iter().map(|row| {
            let ([calls, _, _, waited, _], [read, written]) = (cells(row.rates), sizes(row.rates));
            [calls, read, written, waited, row.nodes.to_string(), shortened(&row.path)]
        });
        add_table(
            &mut lines,
            table([">CALLS/S", ">READ", ">WROTE", ">WAITED/S", ">NODES", "FOLDER"], rows),
        );
    }

    let rows = frame.nodes[..node_rows].iter().map(|row| {
        let [calls, handoffs, _, waited, longest] = cells(row.rates);
        let (hosted, busy) = (HumanCount(row.hosted_calls_per_s), row.calls_in_progress);
        let [read, written] = sizes(row.rates);
        [
            calls,
            read,
            written,
            handoffs,
            waited,
            longest,
            hosted.to_string(),
            busy.to_string(),
            row.node.clone(),
        ]
    });
    let heading = [
        ">CALLS/S",
        ">READ",
        ">WROTE",
        ">HANDOFFS",
        ">WAITED/S",
        ">LONGEST",
        ">HOSTED",
        ">BUSY",
        "NODE",
    ];
    add_table(&mut lines, table(heading, rows));

    let rows = programs.iter().map(|row| {
        let ([calls, ..], [read, written]) = (cells(row.rates), sizes(row.rates));
        let nodes = match &row.nodes[..] {
            [only] => only.clone(),
            several => format!("{} nodes", several.len()),
        };
        let user = row.user_name.clone().unwrap_or(row.user.to_string());
        [calls, read, written, user, row.program.clone(), nodes]
    });
    add_table(&mut lines, table([">CALLS/S", ">READ", ">WROTE", "USER", "PROGRAM", "ON"], rows));
    lines
}

fn add_table(lines: &mut Vec<(Tone, String)>, table: Vec<String>) {
    lines.push((Tone::Plain, String::new()));
    let tones = std::iter::once(Tone::Heading).chain(std::iter::repeat(Tone::Plain));
    lines.extend(tones.zip(table));
}

/// In a second, and short enough for a narrow column.
fn sizes(rates: Rates) -> [String; 2] {
    [rates.read_bytes_per_s, rates.written_bytes_per_s].map(|bytes| match bytes {
        0 => "0".to_owned(),
        1..10_000_000 => format!("{}K", bytes.div_ceil(1 << 10)),
        _ => format!("{}M", bytes >> 20),
    })
}

fn cells(rates: Rates) -> [String; 5] {
    let count = |count| HumanCount(count).to_string();
    [
        count(rates.calls_per_s),
        count(rates.handoffs_per_s),
        count(rates.waits_per_s),
        span(rates.waited_ms_per_s),
        span(rates.longest_wait_ms),
    ]
}

/// Keeps the end of a path that the terminal has no room for, since the end tells paths apart.
fn shortened(path: &str) -> String {
    const OTHER_COLUMNS: usize = 56;
    let is_live = terminal::is_raw_mode_enabled().unwrap_or(false);
    let width = terminal::size().ok().filter(|_| is_live).map(|(width, _)| usize::from(width));
    let room = width.map_or(usize::MAX, |width| width.saturating_sub(OTHER_COLUMNS).max(12));
    match path.chars().count().checked_sub(room) {
        Some(excess @ 1..) => format!("…{}", path.chars().skip(excess + 1).collect::<String>()),
        _ => path.to_owned(),
    }
}
