//! After the run: is the volume exactly what the workers say that they made it?

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};

use super::Story;
use super::job::{FRAME_BYTES, Job, LINE_BYTES, OUTPUTS_KEPT, TILES_PER_FRAME, Task, output_name};
use super::worker::if_present;
use crate::bench::in_parallel;

const THREADS: usize = 16;

struct Checker<'a> {
    job: &'a Job,
    stories: &'a [Story],
    /// The nodes on which no call failed.
    healthy: Vec<usize>,
    wrong: Mutex<Vec<String>>,
}

/// Returns what is wrong. Of a worker that did not finish, only the synced tiles are demanded.
pub fn check(job: &Job, stories: &[Story]) -> Result<Vec<String>> {
    let healthy: Vec<_> = (0..job.mounts.len())
        .filter(|&node| stories.iter().skip(node).step_by(job.mounts.len()).all(Story::finished))
        .collect();
    anyhow::ensure!(!healthy.is_empty(), "calls failed on every node");
    let checker = Checker { job, stories, healthy, wrong: Mutex::default() };

    let tasks: Vec<_> = stories.iter().flat_map(Story::tasks).collect();
    let mut frames = BTreeMap::<_, Vec<_>>::new();
    for task in &tasks {
        frames.entry(task.frame()).or_default().push(*task);
    }
    let frames: Vec<_> = frames.into_iter().collect();
    in_parallel(THREADS, frames.len() as u64, |_, at| {
        let (frame, tasks) = &frames[at as usize];
        checker.frame(*frame, tasks).with_context(|| format!("reading frame {frame}"))
    })?;
    in_parallel(THREADS, job.workers, |_, worker| checker.outputs_of(worker))
        .context("reading outputs")?;
    checker.listing().context("listing the outputs")?;
    let farm_log = job.seen_from(checker.healthy[0]).farm_log();
    checker.log(&farm_log, &tasks).context("reading the farm log")?;
    checker.deletions();
    Ok(checker.wrong.into_inner()?)
}

impl Checker<'_> {
    fn expect(&self, right: bool, complaint: impl FnOnce() -> String) {
        if !right {
            self.wrong.lock().expect("no checker panics").push(complaint());
        }
    }

    /// The next healthy node after `node`, going round.
    fn other_than(&self, node: usize) -> usize {
        *self.healthy.iter().find(|&&other| other > node).unwrap_or(&self.healthy[0])
    }

    fn cut_short(&self, worker: u64) -> bool {
        self.stories.get(worker as usize).is_some_and(|story| !story.finished())
    }

    fn frame(&self, frame: u64, tasks: &[Task]) -> Result<()> {
        let paths = self.job.seen_from(self.healthy[frame as usize % self.healthy.len()]);
        let mut bytes = fs::read(paths.frame(frame))?;
        let length = bytes.len();
        self.expect(length as u64 == FRAME_BYTES, || format!("frame {frame} has {length} bytes"));
        bytes.resize(FRAME_BYTES as usize, 0);

        let done: BTreeSet<_> = tasks.iter().map(|task| task.tile).collect();
        let all_finished = self.stories.iter().all(Story::finished);
        for tile in frame * TILES_PER_FRAME..(frame + 1) * TILES_PER_FRAME {
            let range = self.job.tile_range(tile);
            let found = &mut bytes[range.start as usize..range.end as usize];
            if done.contains(&tile) {
                self.expect(*found == *self.job.tile(tile), || format!("tile {tile} differs"));
                found.fill(0);
            } else if !all_finished {
                // It may have been under way, so any part of it may be there.
                for (byte, painted) in found.iter_mut().zip(self.job.tile(tile)) {
                    *byte = if *byte == painted { 0 } else { *byte };
                }
            }
        }
        let stray = bytes.iter().position(|&byte| byte != 0);
        self.expect(stray.is_none(), || format!("frame {frame} has stray data at {stray:?}"));
        self.log(&paths.frame_log(frame), tasks)
    }

    fn log(&self, path: &Path, tasks: &[Task]) -> Result<()> {
        let name = path.display();
        let mut unseen: BTreeSet<_> = tasks.iter().copied().collect();
        let mut last_turns = BTreeMap::new();
        for line in if_present(fs::read(path))?.unwrap_or_default().chunks(LINE_BYTES) {
            let Some(task) = Task::from_line(line) else {
                self.expect(false, || format!("{name} has a torn line"));
                continue;
            };
            let in_order = last_turns.insert(task.worker, task.turn) < Some(task.turn);
            self.expect(in_order, || format!("{name} has {task:?} twice or out of order"));
            let known = unseen.remove(&task) || self.cut_short(task.worker);
            self.expect(known, || format!("{name} has {task:?}, which nobody appended"));
        }
        for task in unseen {
            self.expect(self.cut_short(task.worker), || format!("{name} lacks {task:?}"));
        }
        Ok(())
    }

    fn kept_by(&self, worker: u64) -> impl Iterator<Item = Task> {
        let kept = if self.cut_short(worker) { 0 } else { OUTPUTS_KEPT as usize };
        self.stories[worker as usize].tasks().rev().take(kept)
    }

    fn outputs_of(&self, worker: u64) -> Result<()> {
        let paths = self.job.seen_from(self.other_than(self.job.node_of(worker)));
        for task in self.kept_by(worker) {
            let found = if_present(fs::read(paths.output(worker, task.turn)))?;
            let right = found == Some(self.job.output(task));
            self.expect(right, || format!("the output of {task:?} is missing or differs"));
        }
        Ok(())
    }

    fn listing(&self) -> Result<()> {
        let mut unseen: BTreeSet<_> = (0..self.job.workers)
            .flat_map(|worker| self.kept_by(worker))
            .map(|task| output_name(task.worker, task.turn))
            .collect();
        for entry in fs::read_dir(self.job.seen_from(self.other_than(0)).outputs())? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let owner = name.split('-').next().and_then(|worker| worker.parse().ok());
            let known = unseen.remove(&name) || owner.is_some_and(|worker| self.cut_short(worker));
            self.expect(known, || format!("output {name} is listed twice, or should be gone"));
        }
        for name in unseen {
            self.expect(false, || format!("output {name} is not listed"));
        }
        Ok(())
    }

    fn deletions(&self) {
        for &(task, seen_ns) in self.stories.iter().flat_map(|story| &story.outputs_gone) {
            let story = self.stories.get(task.worker as usize);
            let right = story.is_some_and(|story| {
                match story.done.get((task.turn + OUTPUTS_KEPT) as usize) {
                    Some(deleter) => deleter.began_ns < seen_ns,
                    None => !story.finished(),
                }
            });
            self.expect(right, || format!("the output of {task:?} was missing once logged"));
        }
    }
}
