//! `bench render`: the I/O of a farm night, by many processes on many mounts, with every answer
//! checked. It makes POSIX calls only, so it also runs on any other file system.

mod check;
mod job;
mod notebook;
mod trace;
mod worker;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::in_parallel;
use super::measure::{Waits, nanoseconds, now_ns, positive, rounded};
pub use job::Job;
use job::{SEARCH_PATH, SHADERS, TEXTURE_FOLDERS, TEXTURE_TILES, Task, shader_source};
use notebook::{Note, Notebook};
pub use worker::{WorkerArguments, work};

/// A worker that is still in its last task this long after it had to begin is hung.
const PATIENCE: Duration = Duration::from_secs(60);
/// Whoever records a traced run needs this long to find its processes.
const NOTICE_SECONDS: f64 = 3.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// Render processes, spread over the mounts [default: 4 for each mount]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    procs: Option<u64>,
    /// How long to run
    #[arg(long, default_value = "10", value_parser = positive)]
    seconds: f64,
    /// Tasks offered a second, whose waits count from when they were due [default: flat out]
    #[arg(long, value_name = "PER_S", value_parser = positive)]
    rate: Option<f64>,
    /// Files of 256 KiB in the texture library
    #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u64).range(1..))]
    textures: u64,
    /// Let only one task run at a time, so that the events that it causes can be counted
    #[arg(long)]
    in_turn: bool,
    /// For `scripts/where-time-goes`: write a line for each task here, and announce the start
    #[arg(long, hide = true)]
    trace: Option<PathBuf>,
    /// Decides the data, and names the folder that the run leaves behind [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// The same folder of the volume, through each node's mount
    #[arg(required = true, value_name = "MOUNT")]
    mounts: Vec<PathBuf>,
}

/// What one worker did.
struct Story {
    /// In order of turn.
    done: Vec<Done>,
    outputs_gone: Vec<(Task, u64)>,
    wrong: Vec<String>,
    ending: Ending,
}

struct Done {
    task: Task,
    due_ns: u64,
    began_ns: u64,
    ended_ns: u64,
}

enum Ending {
    Finished { missed: u64 },
    Failed(String),
    Hung,
}

impl Story {
    /// `ending` stands if the worker did not live to note its own.
    fn from_notes(notes: Vec<Note>, ending: Ending) -> Self {
        let mut story = Self { done: vec![], outputs_gone: vec![], wrong: vec![], ending };
        for note in notes {
            match note {
                Note::Done { task, due_ns, began_ns, ended_ns } => {
                    story.done.push(Done { task, due_ns, began_ns, ended_ns });
                }
                Note::OutputGone { task, seen_ns } => story.outputs_gone.push((task, seen_ns)),
                Note::Wrong(complaint) => story.wrong.push(complaint),
                Note::Failed(error) => story.ending = Ending::Failed(error),
                Note::Finished { missed } => story.ending = Ending::Finished { missed },
            }
        }
        story
    }

    fn finished(&self) -> bool {
        matches!(self.ending, Ending::Finished { .. })
    }

    fn tasks(&self) -> impl DoubleEndedIterator<Item = Task> {
        self.done.iter().map(|done| done.task)
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    pub tasks: u64,
    pub per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub slowest_node_share: f64,
    pub wrong: usize,
    pub errors: u64,
    pub nodes_with_errors: std::collections::BTreeSet<usize>,
    pub hung: u64,
    pub missed: u64,
    pub checked: bool,
    /// When each task was due, from the start, and how long it took from then.
    #[serde(skip)]
    pub timeline_ns: Vec<(u64, u64)>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    super::require_directories(&arguments.mounts)?;
    let job = Job {
        seed: arguments.seed.unwrap_or_else(rand::random),
        mounts: arguments.mounts.clone(),
        workers: arguments.procs.unwrap_or(4 * arguments.mounts.len() as u64),
        seconds: arguments.seconds,
        rate: arguments.rate,
        textures: arguments.textures,
        in_turn: arguments.in_turn,
        trace: arguments.trace.clone(),
    };
    let report = perform(&job, |_| ())?;
    report.print();
    println!("  Its files      {}", job.seen_from(0).root().display());
    super::conclude(&report, arguments.json, report.is_faultless())
}

/// Calls `meanwhile` with the time of the start, once the workers have been set going.
pub fn perform(job: &Job, meanwhile: impl FnOnce(u64)) -> Result<Report> {
    let root = job.seen_from(0).root().to_owned();
    prepare(job).with_context(|| format!("cannot prepare {}", root.display()))?;
    let (start_ns, stories) = render(job, meanwhile)?;

    println!("Checking every tile, output and log line");
    let checked = check::check(job, &stories)
        .inspect_err(|error| eprintln!("The check could not finish: {error:#}"));
    Ok(report(job, start_ns, &stories, checked.ok()))
}

fn prepare(job: &Job) -> Result<()> {
    println!("Writing a library of {} textures", job.textures);
    let paths = job.seen_from(0);
    fs::create_dir(paths.root())?;
    let shader_folders = SEARCH_PATH.map(|folder| paths.shader(folder, 0).with_file_name(""));
    let texture_folders = (0..TEXTURE_FOLDERS).map(|folder| paths.texture_folder(folder));
    for folder in texture_folders.chain(shader_folders).chain([paths.frames(), paths.outputs()]) {
        fs::create_dir_all(folder)?;
    }
    for shader in 0..SHADERS {
        let mut file = File::create_new(paths.shader(SEARCH_PATH[SEARCH_PATH.len() - 1], shader))?;
        file.write_all(shader_source(shader).as_bytes())?;
        file.sync_all()?;
    }
    let progress = crate::progress::bar("Textures", job.textures);
    in_parallel(32, TEXTURE_FOLDERS, |thread, folder| {
        let paths = job.seen_from(thread % job.mounts.len());
        for texture in (folder..job.textures).step_by(TEXTURE_FOLDERS as usize) {
            let tiles: Vec<_> =
                (0..TEXTURE_TILES).map(|at| job.texture_tile(texture, at)).collect();
            let mut file = File::create_new(paths.texture(texture))?;
            file.write_all(&tiles.concat())?;
            file.sync_all()?;
            progress.inc(1);
        }
        Ok(())
    })?;
    progress.finish_and_clear();
    Ok(())
}

/// Workers are processes, as on a farm. Threads would queue for their shared address space.
fn render(job: &Job, meanwhile: impl FnOnce(u64)) -> Result<(u64, Vec<Story>)> {
    let folder = tempfile::tempdir()?;
    let notebook = Notebook(folder.path().to_owned());
    notebook.write_job(job)?;
    let (wait_for_start, start) = io::pipe()?;
    let (mut ready, say_ready) = io::pipe()?;
    let mut workers = Vec::new();
    for worker in 0..job.workers {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "render-worker"]).arg(folder.path()).arg(worker.to_string());
        command.stdin(wait_for_start.try_clone()?).stdout(say_ready.try_clone()?);
        workers.push(command.spawn().context("cannot start that many processes")?);
    }
    drop(say_ready);
    ensure!(io::copy(&mut ready, &mut io::sink())? == job.workers, "a worker did not start");

    // Far enough ahead for all of them to wake.
    let mut start_ns = now_ns() + nanoseconds(0.1 + job.workers as f64 * 1e-4);
    if let Some(path) = &job.trace {
        trace::create(path)?;
        start_ns += nanoseconds(NOTICE_SECONDS);
        println!("Starting at {:.6}", trace::unix_seconds(start_ns));
    }
    notebook.write_start_ns(start_ns)?;
    drop(start);
    let Job { seconds, mounts, .. } = job;
    println!("Rendering for {seconds} s: {} processes on {} mounts", job.workers, mounts.len());

    let deadline = Instant::now() + Duration::from_secs_f64(*seconds) + worker::GRACE + PATIENCE;
    meanwhile(start_ns);
    let mut stories = Vec::new();
    for (number, worker) in (0..).zip(&mut workers) {
        let ending = wait_for(worker, deadline)?;
        stories.push(Story::from_notes(notebook.notes(number)?, ending));
    }
    Ok((start_ns, stories))
}

fn wait_for(worker: &mut Child, deadline: Instant) -> io::Result<Ending> {
    loop {
        if let Some(status) = worker.try_wait()? {
            return Ok(Ending::Failed(format!("ended by {status}")));
        }
        if Instant::now() > deadline {
            return worker.kill().map(|()| Ending::Hung);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn report(job: &Job, start_ns: u64, stories: &[Story], checked: Option<Vec<String>>) -> Report {
    let mut report = Report { checked: checked.is_some(), ..Report::default() };
    let mut wrong = checked.unwrap_or_default();
    let mut waits = Waits::default();
    let mut tasks_by_node = vec![0.0; job.mounts.len().min(job.workers as usize)];
    let mut end_ns = start_ns + nanoseconds(job.seconds);
    for (worker, story) in (0..).zip(stories) {
        let node = job.node_of(worker);
        tasks_by_node[node] += story.done.len() as f64;
        wrong.extend(story.wrong.iter().map(|complaint| format!("node {node}: {complaint}")));
        for done in &story.done {
            waits.add(done.ended_ns - done.due_ns);
            report.timeline_ns.push((done.due_ns - start_ns, done.ended_ns - done.due_ns));
            end_ns = end_ns.max(done.ended_ns);
        }
        match &story.ending {
            Ending::Finished { missed } => report.missed += missed,
            Ending::Hung => report.hung += 1,
            Ending::Failed(error) => {
                report.errors += 1;
                if report.nodes_with_errors.insert(node) {
                    eprintln!("Error on node {node}: {error}");
                }
            }
        }
    }
    wrong.iter().take(10).for_each(|complaint| eprintln!("Wrong: {complaint}"));

    let tasks = waits.count();
    let mean = tasks.max(1) as f64 / tasks_by_node.len() as f64;
    Report {
        tasks,
        per_s: rounded(tasks as f64 * 1e9 / (end_ns - start_ns) as f64),
        p50_ms: waits.quantile_ms(0.5),
        p99_ms: waits.quantile_ms(0.99),
        max_ms: waits.quantile_ms(1.0),
        slowest_node_share: rounded(tasks_by_node.into_iter().fold(mean, f64::min) / mean),
        wrong: wrong.len(),
        ..report
    }
}

impl Report {
    pub fn is_faultless(&self) -> bool {
        self.checked && self.wrong as u64 + self.errors + self.hung + self.missed == 0
    }

    pub fn print(&self) {
        let Self { tasks, per_s, p50_ms, p99_ms, max_ms, wrong, errors, hung, missed, .. } = self;
        println!();
        println!("  Tasks          {tasks}, or {per_s:.0} a second");
        println!("  A task's wait  median {p50_ms:.1} ms, p99 {p99_ms:.1} ms, most {max_ms:.1} ms");
        println!("  Slowest node   {:.0}% of the mean", self.slowest_node_share * 100.0);
        println!("  Faults         {wrong} wrong, {errors} errors, {hung} hung, {missed} missed");
        println!("  Final check    {}", if self.checked { "complete" } else { "INCOMPLETE" });
    }
}
