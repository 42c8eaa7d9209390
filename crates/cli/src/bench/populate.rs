//! `bench populate`: fills a volume with a studio's tree, to see how it behaves at a farm's size.
//!
//! What costs at that size is the number of files, so nearly all are empty or fit in their inodes.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use nix::sys::stat::{Mode, SFlag, mknod};

use super::in_parallel;
use super::measure::rounded;
use crate::size::Size;

const SHOTS_PER_SEQUENCE: u64 = 40;
const SEQUENCES_PER_SHOW: u64 = 25;
/// The kernel lets one create run in a folder at a time, so each thread fills its own.
const THREADS_PER_MOUNT: usize = 4;
const EMPTY_FILE: Mode = Mode::from_bits_truncate(0o666);

/// A folder of numbered files.
#[derive(Clone, Copy)]
struct Folder {
    path: &'static str,
    extension: &'static str,
    files: u64,
    file_bytes: u64,
}

const SHOT: [Folder; 6] = [
    Folder { path: "render/beauty", extension: "exr", files: 480, file_bytes: 0 },
    Folder { path: "render/shadow", extension: "exr", files: 240, file_bytes: 0 },
    Folder { path: "cache", extension: "abc", files: 120, file_bytes: 0 },
    Folder { path: "logs", extension: "log", files: 120, file_bytes: 200 },
    Folder { path: "notes", extension: "json", files: 35, file_bytes: 300 },
    Folder { path: "scenes", extension: "usda", files: 5, file_bytes: 6000 },
];

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files to create
    #[arg(long)]
    files: u64,
    /// How many of them go in one directory, though never more than half
    #[arg(long, default_value_t = 1_000_000, value_name = "FILES")]
    largest_directory: u64,
    /// The size of every file [default: mostly empty, and none over 6K]
    #[arg(long)]
    file_size: Option<Size>,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Where to create them; give one folder through several mounts to share the work
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { files, largest_directory, file_size, json, directories } = arguments;
    super::require_directories(directories)?;
    ensure!(file_size.is_none_or(|size| size.0 <= 1 << 30), "--file-size can be 1G at most");
    let name = format!("populate-{:08x}", rand::random::<u32>());
    let filler =
        Filler { file_size: *file_size, progress: crate::progress::bar("Creating files", *files) };
    let started = Instant::now();

    let crowd = (files / 2).min(*largest_directory);
    let thumbnails = Folder { path: "thumbnails", extension: "jpg", files: crowd, file_bytes: 0 };
    let files_per_shot: u64 = SHOT.iter().map(|folder| folder.files).sum();
    let shots = (files - crowd).div_ceil(files_per_shot);
    // The largest directory takes longest, so it starts first.
    in_parallel(directories.len() * THREADS_PER_MOUNT, 1 + shots, |thread, item| {
        let top = directories[thread % directories.len()].join(&name);
        match item.checked_sub(1) {
            None => filler.fill(&top, thumbnails),
            Some(shot) => filler.fill_shot(&top, shot, files - crowd - shot * files_per_shot),
        }
    })?;
    filler.progress.finish_and_clear();

    let seconds = rounded(started.elapsed().as_secs_f64());
    let per_s = (*files as f64 / started.elapsed().as_secs_f64()).round();
    println!("Created {files} files under {name}/ in {seconds:.1} s, {per_s} a second.");
    if *json {
        println!("{}", serde_json::json!({ "files": files, "seconds": seconds, "per_s": per_s }));
    }
    Ok(())
}

struct Filler {
    file_size: Option<Size>,
    progress: ProgressBar,
}

impl Filler {
    /// Stops early if there are too few `files_left` for a whole shot.
    fn fill_shot(&self, top: &Path, shot: u64, mut files_left: u64) -> Result<()> {
        let sequence = shot / SHOTS_PER_SEQUENCE;
        let show = sequence / SEQUENCES_PER_SHOW;
        let path = top.join(format!("show-{show:02}/sequence-{sequence:03}/shot-{shot:05}"));
        for folder in SHOT {
            let files = folder.files.min(files_left);
            files_left -= files;
            self.fill(&path, Folder { files, ..folder })?;
        }
        Ok(())
    }

    fn fill(&self, parent: &Path, folder: Folder) -> Result<()> {
        let path = parent.join(folder.path);
        let content = vec![b'g'; self.file_size.map_or(folder.file_bytes, |size| size.0) as usize];
        let create = || {
            fs::create_dir_all(&path)?;
            for number in 0..folder.files {
                let name = format!("frame.{number:04}.{}", folder.extension);
                match content.is_empty() {
                    // It has no handle, whose `close` would wait for a commit.
                    true => mknod(&path.join(name), SFlag::S_IFREG, EMPTY_FILE, 0)?,
                    false => File::create_new(path.join(name))?.write_all(&content)?,
                }
                self.progress.inc(1);
            }
            File::open(&path)?.sync_all()
        };
        create().with_context(|| format!("cannot fill {}", path.display()))
    }
}
