//! `glockworks scrub`: has a node check files' data against their checksums, while the farm works.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use glockworks_fs::scrub::{self, Scrubbed};
use indicatif::{BinaryBytes, ProgressBar};
use rustix::io::Errno;
use walkdir::WalkDir;

use crate::inspect::NeedsAttention;
use crate::inspect::locks::mount_points;
use crate::{AlreadyReported, progress, wording};

pub const HELP: &str = "\
Exits with 0 if all is sound, 1 if a file is damaged or could not be checked, \
and 3 if all that could be checked is sound, but some data still has no checksums.";

#[derive(clap::Args)]
pub struct Arguments {
    /// Files or folders on a mount
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// How many files to check at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    jobs: u16,
}

#[derive(Default)]
struct Tally {
    files: AtomicU64,
    damaged_files: AtomicU64,
    unchecked_paths: AtomicU64,
    sound_bytes: AtomicU64,
    filled_bytes: AtomicU64,
    unsummed_bytes: AtomicU64,
}

struct Scrub {
    bar: ProgressBar,
    tally: Tally,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mounts = mount_points()?;
    let mut used_bytes = Some(0);
    for path in &arguments.paths {
        let real =
            path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
        let device = |path: &Path| rustix::fs::stat(path).map(|status| status.st_dev);
        let is_on = |mount: &PathBuf| real.starts_with(mount) && device(mount) == device(&real);
        ensure!(mounts.iter().any(is_on), "{} is not on a mount of Glockworks", path.display());
        // Only a whole volume's size is known without a walk.
        let usage = mounts.contains(&real).then(|| rustix::fs::statvfs(&real)).transpose()?;
        used_bytes = used_bytes
            .zip(usage)
            .map(|(sum, usage)| sum + (usage.f_blocks - usage.f_bfree) * usage.f_frsize);
    }

    let scrub = Scrub { bar: progress::bytes("Scrubbing", used_bytes), tally: Tally::default() };
    let walk = |path| WalkDir::new(path).same_file_system(true);
    let entries = Mutex::new(arguments.paths.iter().flat_map(walk));
    let next = || entries.lock().expect("no thread panics").next();
    std::thread::scope(|threads| {
        for _ in 0..arguments.jobs {
            threads.spawn(|| std::iter::from_fn(next).for_each(|entry| scrub.visit(entry)));
        }
    });
    scrub.bar.finish_and_clear();
    scrub.tally.conclude()
}

impl Scrub {
    fn visit(&self, entry: walkdir::Result<walkdir::DirEntry>) {
        match entry {
            // Only a link that the operator has named is followed.
            Ok(entry)
                if entry.file_type().is_file() || entry.depth() == 0 && entry.path().is_file() =>
            {
                self.check_file(entry.path());
            }
            Ok(_) => {}
            Err(error) => {
                let path = error.path().map(Path::to_owned).unwrap_or_default();
                self.note_failure(&path, &error.into_io_error().unwrap_or(Errno::LOOP.into()));
            }
        }
    }

    fn check_file(&self, path: &Path) {
        let mut found = Scrubbed { next: Some(0), ..Scrubbed::default() };
        while let Some(offset) = found.next.take() {
            match step(path, offset) {
                Ok(step) => {
                    self.bar.inc(step.sound_bytes + step.filled_bytes + step.unsummed_bytes);
                    found.add(step);
                }
                Err(error) => self.note_failure(path, &error),
            }
        }
        let tally = &self.tally;
        tally.files.fetch_add(1, Relaxed);
        tally.sound_bytes.fetch_add(found.sound_bytes, Relaxed);
        tally.filled_bytes.fetch_add(found.filled_bytes, Relaxed);
        tally.unsummed_bytes.fetch_add(found.unsummed_bytes, Relaxed);
        if !found.damaged.is_empty() {
            tally.damaged_files.fetch_add(1, Relaxed);
            let places = found.damaged.iter().map(|it| format!("{}-{}", it.start, it.end - 1));
            self.say(&format!("damaged: {}: bytes {}", path.display(), wording::some_of(places)));
        }
    }

    fn note_failure(&self, path: &Path, error: &io::Error) {
        let reason = match Errno::from_io_error(error) {
            // The farm has deleted it meanwhile.
            Some(Errno::NOENT | Errno::STALE) => return,
            Some(Errno::NODATA | Errno::OPNOTSUPP) => {
                "the upgrade is not finished; see `glockworks raise-level`".to_owned()
            }
            Some(Errno::IO) => format!("{error}; see this node's log"),
            _ => error.to_string(),
        };
        self.tally.unchecked_paths.fetch_add(1, Relaxed);
        self.say(&format!("not checked: {}: {reason}", path.display()));
    }

    fn say(&self, line: &str) {
        self.bar.suspend(|| println!("{line}"));
    }
}

fn step(path: &Path, offset: u64) -> io::Result<Scrubbed> {
    let mut value = [0; Scrubbed::BYTES_MAX];
    let length = rustix::fs::getxattr(path, scrub::attribute_at(offset), &mut value)?;
    Scrubbed::decode(&value[..length])
        .ok_or_else(|| io::Error::other("the node's answer is of another release"))
}

impl Tally {
    fn conclude(self) -> Result<()> {
        let (damaged, unchecked) =
            (self.damaged_files.into_inner(), self.unchecked_paths.into_inner());
        let (filled, unsummed) = (self.filled_bytes.into_inner(), self.unsummed_bytes.into_inner());
        let (files, sound) = (self.files.into_inner(), BinaryBytes(self.sound_bytes.into_inner()));
        println!(
            "Files: {files}. Sound data: {sound}. Damaged files: {damaged}. Not checked: {unchecked}."
        );
        if filled > 0 {
            println!("Gave checksums to {} that had none.", BinaryBytes(filled));
        }
        if unsummed > 0 {
            println!(
                "{} still has no checksums. That needs free space, and a volume with the feature: see `glockworks upgrade --help`.",
                BinaryBytes(unsummed)
            );
        }
        if damaged > 0 {
            println!("Restore each damaged file from a backup, or delete it.");
        }
        match (damaged + unchecked, unsummed) {
            (0, 0) => Ok(()),
            (0, _) => Err(NeedsAttention.into()),
            _ => Err(AlreadyReported.into()),
        }
    }
}
