//! Rewrites one machine's calls and traces in the witness's time.
//!
//! Doubt always favours the product: a call is stretched to all the time in which it may have run,
//! and a hold is shrunk to the time in which it surely was held. So a violation is a real one, and
//! one shorter than the doubt is missed.

use std::collections::{HashMap, VecDeque};

use super::clock::Bounds;
use crate::record::trace::{self, Happening, Mode};
use crate::record::{Line, Reply};
use crate::time::Nanos;

/// A call that was still open when its machine lost power ends at `last_alive`.
pub fn calls(mut lines: Vec<Line>, last_alive: Nanos, bounds: &Bounds) -> Vec<Line> {
    let last = lines.iter().rfind(|line| !matches!(line, Line::WholeMount));
    if let Some(&(Line::Begin(at, _) | Line::Lap(at))) = last {
        lines.push(Line::End(at.max(last_alive), Reply::Signal(libc::SIGKILL)));
    }
    for line in &mut lines {
        match line {
            Line::Begin(at, _) => *at = bounds.at(*at).from,
            Line::Lap(at) | Line::End(at, _) => *at = bounds.at(*at).to,
            Line::WholeMount => {}
        }
    }
    lines
}

/// The mode that a node has for sure, if it has one of these.
fn surely(possible: &VecDeque<Mode>) -> Mode {
    let common = |one, other| match (one, other) {
        (Mode::Ex, mode) | (mode, Mode::Ex) => mode,
        _ if one == other => one,
        _ => Mode::Un,
    };
    possible.iter().copied().fold(Mode::Ex, common)
}

pub fn trace(lines: &[trace::Line], bounds: &Bounds) -> Vec<trace::Line> {
    // Each line may have happened from one moment on, and has happened from a second.
    let mut moments = Vec::new();
    for (index, line) in lines.iter().enumerate() {
        let span = bounds.at(line.ns);
        moments.push((span.from, false, index));
        moments.extend((line.event == Happening::Mode).then_some((span.to, true, index)));
    }
    moments.sort_unstable();

    let mut locks = HashMap::new();
    let mut retimed = Vec::new();
    for (ns, has_happened, index) in moments {
        let line = &lines[index];
        let mut mode = line.mode;
        if line.event == Happening::Mode {
            let possible = locks.entry((line.incarnation, &line.lock));
            let possible = possible.or_insert_with(|| VecDeque::from([Mode::Un]));
            let before = surely(possible);
            if has_happened {
                possible.pop_front();
            } else {
                possible.push_back(line.mode);
            }
            mode = surely(possible);
            if mode == before {
                continue;
            }
        }
        retimed.push(trace::Line { ns, mode, lock: line.lock.clone(), ..*line });
    }
    retimed
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::apart::clock::tests::tick;
    use crate::record::Request;
    use crate::time::MILLISECOND;

    /// The two clocks agree to within 10 ms either way.
    fn bounds() -> Bounds {
        Bounds::new([tick(0, 10, 20)]).unwrap()
    }

    fn rounded(at: Nanos) -> u64 {
        (at + MILLISECOND / 2) / MILLISECOND
    }

    fn sure(changes: &[(u64, Mode)]) -> Vec<(u64, Mode)> {
        let line = |&(at, mode)| {
            let (ns, event) = (at * MILLISECOND, Happening::Mode);
            trace::Line { ns, incarnation: 1, event, lock: "Inode/5/0".into(), mode }
        };
        let lines = trace(&changes.iter().map(line).collect::<Vec<_>>(), &bounds());
        lines.iter().map(|line| (rounded(line.ns), line.mode)).collect()
    }

    #[test]
    fn a_hold_shrinks_to_what_is_sure() {
        use Mode::*;
        assert_eq!(sure(&[(100, Ex), (200, Sh), (300, Un)]), [(110, Ex), (190, Sh), (290, Un)]);
        assert_eq!(sure(&[(100, Sh), (200, Df)]), [(110, Sh), (190, Un), (210, Df)]);
        assert_eq!(sure(&[(100, Ex), (105, Un)]), []);
        assert_eq!(sure(&[(100, Sh), (200, Ex), (205, Sh)]), [(110, Sh)]);
    }

    #[test]
    fn a_call_is_stretched_and_ends_with_its_machine() {
        let begun = vec![Line::Begin(100 * MILLISECOND, Request::List)];
        let [Line::Begin(from, _), Line::End(to, Reply::Signal(_))] =
            calls(begun, 200 * MILLISECOND, &bounds())[..]
        else {
            panic!("the call has no end")
        };
        assert_eq!([from, to].map(rounded), [90, 210]);
    }
}
