//! Replays the traces of lock modes (`docs/internals/trace.md`) in time order, looking for two holders,
//! and for a host that does not have its inode's lock deferred.
//!
//! A hold ends when its holder lowers it, leaves cleanly, or is fenced by the store, and at no
//! other time. So a lock that moves before the fence shows as a conflict. A long run's traces are
//! larger than memory, and are read as streams.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{Promise, Verdict};
use crate::record::trace::{Happening, Line, Mode, Reader, name_of, node_named};
use crate::record::{Reach, Record};
use crate::time::{Nanos, Span};

/// A broken lock manager would otherwise fill memory with violations.
const MOST_CONFLICTS: usize = 1000;

pub fn judge(record: &Record, verdict: &mut Verdict) -> Result<()> {
    replay(record, &record.traces, "traced mode changes", verdict)?;
    if !record.holders.is_empty() {
        let store = record.traces.iter().filter(|path| name_of(path) == "store");
        let paths: Vec<_> = record.holders.iter().chain(store).cloned().collect();
        replay(record, &paths, "holders' own records", verdict)?;
    }
    let traced = ["traced mode changes", "holders' own records"];
    if record.header.traced && !traced.iter().any(|what| verdict.checked.contains_key(what)) {
        verdict.blame_at(Promise::Soundness, record.header.began, "no mode was traced".into());
    }
    Ok(())
}

fn replay(record: &Record, paths: &[PathBuf], what: &'static str, out: &mut Verdict) -> Result<()> {
    let mut readers = paths.iter().map(|path| Reader::open(path)).collect::<Result<Vec<_>>>()?;
    let mut next = Vec::new();
    let mut due = BinaryHeap::new();
    for (index, reader) in readers.iter_mut().enumerate() {
        next.push(reader.next_line()?);
        due.extend(next[index].as_ref().map(|line| Reverse((line.ns, index))));
    }
    let (names, ended, locks) = Default::default();
    let mut table = Table { record, names, ended, locks };
    while let Some(Reverse((_, index))) = due.pop()
        && out.violations.len() < MOST_CONFLICTS
        && let Some(line) = std::mem::replace(&mut next[index], readers[index].next_line()?)
    {
        if line.event == Happening::Mode {
            out.count(what);
        }
        table.apply(&paths[index], line, out);
        due.extend(next[index].as_ref().map(|line| Reverse((line.ns, index))));
    }
    Ok(())
}

struct Holder {
    incarnation: u64,
    mode: Mode,
    since: Nanos,
}

struct Table<'a> {
    record: &'a Record,
    names: HashMap<u64, String>,
    ended: HashSet<u64>,
    locks: HashMap<String, Vec<Holder>>,
}

impl Table<'_> {
    fn apply(&mut self, path: &Path, line: Line, verdict: &mut Verdict) {
        if line.event != Happening::Fence {
            self.names.entry(line.incarnation).or_insert_with(|| name_of(path));
        }
        match line.event {
            Happening::Join | Happening::Over => {}
            Happening::Leave => drop(self.ended.insert(line.incarnation)),
            Happening::Fence => {
                if self.ended.insert(line.incarnation) {
                    self.judge_fence(&line, verdict);
                }
            }
            // What a fenced node still believes is judged by what its applications get.
            Happening::Mode if self.ended.contains(&line.incarnation) => {}
            Happening::Mode => {
                self.change_mode(&line, verdict);
                self.judge_hosting(&line, verdict);
            }
        }
    }

    fn is_struck(&self, incarnation: u64, at: Nanos) -> bool {
        let name = self.names.get(&incarnation);
        let node = name.and_then(|name| node_named(name));
        self.record.faults_during(Span::new(at, at)).any(|fault| match node {
            Some(node) => fault.strikes(node),
            None => fault.reach == Reach::Everyone,
        })
    }

    fn judge_fence(&self, line: &Line, verdict: &mut Verdict) {
        let Some(name) = self.names.get(&line.incarnation) else { return };
        verdict.count("fences");
        if !self.is_struck(line.incarnation, line.ns) {
            let text = format!("{name} was fenced, though nothing had struck it");
            verdict.blame_at(Promise::Containment, line.ns, text);
        }
    }

    fn judge_hosting(&self, line: &Line, verdict: &mut Verdict) {
        let Some(("Inode" | "Host", inode)) = line.lock.split_once('/') else { return };
        let mode_of = |kind| {
            let mut holders = self.locks.get(&format!("{kind}/{inode}"))?.iter();
            holders.find(|it| it.incarnation == line.incarnation).map(|it| it.mode)
        };
        if mode_of("Host").is_some() && mode_of("Inode") != Some(Mode::Df) {
            let name = &self.names[&line.incarnation];
            let text = format!("{name} held Host/{inode} without Inode/{inode} in Df");
            verdict.blame_at(Promise::Exclusion, line.ns, text);
        }
    }

    fn change_mode(&mut self, line: &Line, verdict: &mut Verdict) {
        let Line { ns, incarnation, ref lock, mode, .. } = *line;
        let (lock, mut holders) =
            self.locks.remove_entry(lock).unwrap_or_else(|| (lock.clone(), Vec::new()));
        holders.retain(|it| it.incarnation != incarnation && !self.ended.contains(&it.incarnation));
        if mode != Mode::Un {
            for other in holders.iter().filter(|it| it.mode != mode || mode == Mode::Ex) {
                let who = |incarnation| format!("{} ({incarnation})", self.names[&incarnation]);
                let (taker, holder) = (who(incarnation), who(other.incarnation));
                let text = format!(
                    "{taker} took {lock} in {mode:?} at ns {ns}, while {holder}, not fenced, had \
                     held it in {:?} since ns {}",
                    other.mode, other.since,
                );
                let struck = self.is_struck(other.incarnation, ns);
                verdict.blame_at(
                    if struck { Promise::Fencing } else { Promise::Exclusion },
                    ns,
                    text,
                );
            }
            holders.push(Holder { incarnation, mode, since: ns });
        }
        if !holders.is_empty() {
            self.locks.insert(lock, holders);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;

    fn held(first: &str, second: &str) -> Story {
        Story::new().mode(0, 1.0, first).mode(1, 3.0, second)
    }

    #[test]
    fn only_like_shared_modes_go_together() {
        for first in ["SH", "DF", "EX"] {
            for second in ["SH", "DF", "EX"] {
                if first == second && first != "EX" {
                    held(first, second).passes();
                } else {
                    held(first, second).breaks(Promise::Exclusion);
                }
            }
        }
    }

    #[test]
    fn a_lock_moves_after_its_release() {
        Story::new().mode(0, 1.0, "EX").mode(0, 2.0, "UN").mode(1, 3.0, "EX").passes();
    }

    #[test]
    fn a_host_lock_is_held_only_under_a_deferred_one() {
        let hosting = |mode| Story::new().mode(0, 1.0, mode).mode_of("Host", 0, 2.0, "EX");
        hosting("DF").mode_of("Host", 0, 3.0, "UN").mode(0, 4.0, "UN").passes();
        hosting("DF").mode(0, 4.0, "UN").breaks(Promise::Exclusion);
        hosting("SH").breaks(Promise::Exclusion);
    }

    #[test]
    fn a_dead_nodes_lock_moves_only_after_its_fence() {
        held("EX", "EX").crash(0, 2.0).fence(0, 2.5).passes();
        held("EX", "EX").crash(0, 2.0).fence(0, 3.5).breaks(Promise::Fencing);
    }

    #[test]
    fn a_healthy_node_must_not_be_fenced() {
        held("SH", "SH").crash(0, 4.0).fence(1, 4.5).breaks(Promise::Containment);
    }
}
