//! What a check has found.

use std::fmt;

use serde::Serialize;

/// One fault can have millions of consequences. The rest are only counted.
const PROBLEMS_LISTED_MAX: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemClass {
    /// A block fails its verifier.
    BadBlock,
    /// A journal cannot be read, or two journals change one block.
    Journal,
    /// The nodes of a tree do not fit together.
    Tree,
    /// An inode's items disagree with each other or with its fields.
    Contents,
    /// Blocks are in use, but are marked free or have two owners.
    Ownership,
    /// Blocks or inodes are marked in use, but nothing will ever free them.
    Leak,
    /// A directory entry is wrong.
    Name,
    LinkCount,
    /// A directory has the wrong parent, or is cut off from the root.
    Hierarchy,
    /// The slots' counters do not add up to what the bitmaps show, or to what a user or a tree has.
    Usage,
}

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    pub class: ProblemClass,
    pub description: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The first of the `problem_count` problems.
    pub problems: Vec<Problem>,
    pub problem_count: u64,
    /// Slots whose journals hold changes. The volume was checked as replay will leave it.
    pub unreplayed_slots: Vec<u32>,
    /// Slots whose journals are damaged, and cannot be replayed.
    pub unreadable_slots: Vec<u32>,
    pub directories: u64,
    /// Inodes with a name that are not directories.
    pub files: u64,
    /// Inodes without a name, which a node will free.
    pub orphans: u64,
    pub used_inodes: u64,
    pub used_blocks: u64,
    /// How many of the used inodes and blocks only wait for their bits to be cleared.
    pub pending_inodes: u64,
    pub pending_blocks: u64,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.problem_count == 0
    }

    pub(super) fn add(&mut self, class: ProblemClass, description: impl fmt::Display) {
        self.problem_count += 1;
        if self.problems.len() < PROBLEMS_LISTED_MAX {
            self.problems.push(Problem { class, description: description.to_string() });
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for problem in &self.problems {
            writeln!(out, "problem: {}", problem.description)?;
        }
        if !self.unreplayed_slots.is_empty() {
            let slots = &self.unreplayed_slots;
            writeln!(out, "note: the next mount will replay the journals of slots {slots:?}")?;
        }
        let Self { directories, files, used_blocks, pending_blocks, .. } = self;
        let inodes = self.orphans + self.pending_inodes;
        if inodes + pending_blocks > 0 {
            writeln!(out, "note: {inodes} inodes and {pending_blocks} blocks wait to be freed")?;
        }
        write!(out, "{directories} directories, {files} files, {used_blocks} blocks in use: ")?;
        match self.problem_count {
            0 => write!(out, "clean"),
            1 => write!(out, "damaged, 1 problem"),
            count => write!(out, "damaged, {count} problems"),
        }
    }
}
