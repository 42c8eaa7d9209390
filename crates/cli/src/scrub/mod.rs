//! `glockworks scrub`: has a node check files' data against their checksums, while the farm works.

mod walk;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use glockworks_fs::scrub::{self, Scrubbed};
use indicatif::{BinaryBytes, ProgressBar};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::walk::{Found, Walk};
use crate::inspect::NeedsAttention;
use crate::inspect::locks::mount_points;
use crate::{AlreadyReported, progress, wording};

pub const HELP: &str = "\
Exits with 0 if all is sound, 1 if a file is damaged or could not be checked, \
and 3 if all that could be checked is sound, but some data still has no checksums, \
or folders kept changing, so that a moving file may have been missed.";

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
    // Each named path has a descriptor, and a shell's pattern can name thousands.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut tops = Vec::new();
    for path in &arguments.paths {
        let missing = || format!("cannot find {}", path.display());
        // First, so that no unmount can come between the check and the walk.
        let top = Found::named(path).with_context(missing)?;
        let real = path.canonicalize().with_context(missing)?;
        let has_it = |mount| rustix::fs::stat(mount).is_ok_and(|it| it.st_dev == top.id.device);
        let is_on = |mount: &PathBuf| real.starts_with(mount) && has_it(mount.clone());
        ensure!(mounts.iter().any(is_on), "{} is not on a mount of Glockworks", path.display());
        // Only a whole volume's size is known without a walk.
        let usage = mounts.contains(&real).then(|| rustix::fs::statvfs(&real)).transpose()?;
        used_bytes = used_bytes
            .zip(usage)
            .map(|(sum, usage)| sum + (usage.f_blocks - usage.f_bfree) * usage.f_frsize);
        tops.push(top);
    }

    let scrub = Scrub { bar: progress::bytes("Scrubbing", used_bytes), tally: Tally::default() };
    let walk = Mutex::new(Walk::new(tops));
    let lock = || walk.lock().expect("no thread panics");
    let work = || {
        for next in std::iter::from_fn(|| lock().next()) {
            match next {
                Ok(file) if scrub.check_file(&file) => {}
                Ok(file) => lock().note_lost(file.id, file.path),
                Err((path, error)) => scrub.note_failure(&path, &error),
            }
        }
    };
    while lock().begin_pass() {
        std::thread::scope(|threads| (0..arguments.jobs).for_each(|_| drop(threads.spawn(work))));
    }
    for path in lock().elusive() {
        scrub
            .note_failure(&path, &io::Error::other("it keeps moving; scrub it when it is at rest"));
    }
    scrub.bar.finish_and_clear();
    scrub.tally.conclude(lock().has_listed_all())
}

impl Scrub {
    /// Returns false if the file seems to have been deleted meanwhile.
    fn check_file(&self, Found { path, handle, .. }: &Found) -> bool {
        let mut found = Scrubbed { next: Some(0), ..Scrubbed::default() };
        while let Some(offset) = found.next.take() {
            match step(handle, offset) {
                Ok(step) => {
                    self.bar.inc(step.sound_bytes + step.filled_bytes + step.unsummed_bytes);
                    found.add(step);
                }
                Err(error) if walk::is_gone(&error) => return false,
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
        true
    }

    fn note_failure(&self, path: &Path, error: &io::Error) {
        let reason = match Errno::from_io_error(error) {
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

fn step(file: &OwnedFd, offset: u64) -> io::Result<Scrubbed> {
    // `fgetxattr` refuses a descriptor that has not opened its file.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let mut value = [0; Scrubbed::BYTES_MAX];
    let length = rustix::fs::getxattr(path, scrub::attribute_at(offset), &mut value)?;
    Scrubbed::decode(&value[..length])
        .ok_or_else(|| io::Error::other("the node's answer is of another release"))
}

impl Tally {
    fn conclude(self, has_listed_all: bool) -> Result<()> {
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
        if !has_listed_all {
            println!(
                "Folders kept changing, so a file that moved during each listing may have been missed. To be sure, scrub the busy folders' tree when it is at rest."
            );
        }
        if damaged > 0 {
            println!("Restore each damaged file from a backup, or delete it.");
        }
        match (damaged + unchecked, unsummed) {
            (0, 0) if has_listed_all => Ok(()),
            (0, _) => Err(NeedsAttention.into()),
            _ => Err(AlreadyReported.into()),
        }
    }
}
