//! `bench populate`: fills a volume with many files, to see how it behaves at a farm's size.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::in_parallel;
use super::measure::rounded;
use crate::size::Size;

const FILES_PER_FOLDER: u64 = 1000;
const FOLDERS_PER_SHOW: u64 = 1000;
/// The kernel lets one create run in a folder at a time, so each thread fills its own.
const THREADS_PER_MOUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files to create, a thousand to a folder
    #[arg(long)]
    files: u64,
    /// The size of each file
    #[arg(long, default_value = "0")]
    file_size: Size,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Where to create them; give one folder through several mounts to share the work
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { files, file_size, json, directories } = arguments;
    super::require_directories(directories)?;
    ensure!(file_size.0 <= 1 << 30, "--file-size can be 1G at most");
    let content = vec![b'g'; file_size.0 as usize];
    let name = format!("populate-{:08x}", rand::random::<u32>());
    let progress = crate::progress::bar("Creating files", *files);
    let started = Instant::now();

    let threads = directories.len() * THREADS_PER_MOUNT;
    in_parallel(threads, files.div_ceil(FILES_PER_FOLDER), |thread, folder| {
        let path = directories[thread % directories.len()]
            .join(format!("{name}/show-{}/shot-{folder}", folder / FOLDERS_PER_SHOW));
        let count = FILES_PER_FOLDER.min(files - folder * FILES_PER_FOLDER);
        fill(&path, count, &content, &progress)
            .with_context(|| format!("cannot fill {}", path.display()))
    })?;
    progress.finish_and_clear();

    let seconds = rounded(started.elapsed().as_secs_f64());
    let per_s = (*files as f64 / started.elapsed().as_secs_f64()).round();
    println!("Created {files} files under {name}/ in {seconds:.1} s, {per_s} a second.");
    if *json {
        println!("{}", serde_json::json!({ "files": files, "seconds": seconds, "per_s": per_s }));
    }
    Ok(())
}

fn fill(folder: &Path, count: u64, content: &[u8], progress: &ProgressBar) -> std::io::Result<()> {
    fs::create_dir_all(folder)?;
    for file in 0..count {
        File::create_new(folder.join(format!("frame.{file:04}.exr")))?.write_all(content)?;
        progress.inc(1);
    }
    File::open(folder)?.sync_all()
}
