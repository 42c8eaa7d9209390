//! One render process: the I/O of one tile after another, with the computing left out.

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use super::job::{
    FRAME_BYTES, Job, LINE_BYTES, OUTPUTS_KEPT, Paths, SEARCH_PATH, SHADERS, TEXTURE_TILE_BYTES,
    TEXTURE_TILES, Task, shader_source,
};
use super::notebook::{Note, Notebook, Pen, append_to};
use super::trace::{Marks, Trace};
use crate::bench::measure::{nanoseconds, next_gap_ns, now_ns};

const OPEN_TEXTURES: usize = 100;
/// How long after the end of the run a task that was due before it may still begin.
pub const GRACE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct WorkerArguments {
    notebook: PathBuf,
    worker: u64,
}

/// Says that it is ready with a byte on standard output, and starts when standard input ends.
pub fn work(arguments: &WorkerArguments) -> Result<()> {
    let notebook = Notebook(arguments.notebook.clone());
    let job = notebook.job()?;
    let pen = notebook.pen(arguments.worker)?;
    io::stdout().write_all(b"\n")?;
    nix::unistd::dup2_stdout(File::open("/dev/null")?)?;
    io::stdin().read_to_end(&mut Vec::new())?;

    let mut worker = Worker {
        number: arguments.worker,
        paths: job.seen_from(job.node_of(arguments.worker)),
        random: SmallRng::seed_from_u64(!job.seed ^ arguments.worker),
        start_ns: notebook.start_ns()?,
        open_textures: VecDeque::new(),
        farm_log: None,
        job,
        pen,
    };
    let last = match worker.run(&notebook) {
        Ok(missed) => Note::Finished { missed },
        Err(error) => Note::Failed(format!("{error:#}")),
    };
    worker.pen.write(&last)
}

struct Worker {
    number: u64,
    job: Job,
    paths: Paths,
    pen: Pen,
    random: SmallRng,
    start_ns: u64,
    /// The least recently used comes first.
    open_textures: VecDeque<(u64, File)>,
    farm_log: Option<File>,
}

impl Worker {
    /// Returns how many tasks were due but never begun.
    fn run(&mut self, notebook: &Notebook) -> Result<u64> {
        let end_ns = self.start_ns + nanoseconds(self.job.seconds);
        let (mut due_ns, mut turn, mut missed) = (self.start_ns, 0, 0);
        let node = self.job.node_of(self.number);
        let mut trace = self.job.trace.as_ref().map(|path| Trace::open(path, node)).transpose()?;
        loop {
            due_ns = match self.job.rate {
                Some(rate) => {
                    due_ns + next_gap_ns(rate / self.job.workers as f64, &mut self.random)
                }
                None => now_ns().max(self.start_ns),
            };
            if due_ns >= end_ns {
                return Ok(missed);
            }
            std::thread::sleep(Duration::from_nanos(due_ns.saturating_sub(now_ns())));
            let _alone = self.job.in_turn.then(|| notebook.take_turn()).transpose()?;
            let began_ns = now_ns();
            // Tasks that take turns are there to be counted, however slow the machine is.
            if !self.job.in_turn && began_ns > end_ns + GRACE.as_nanos() as u64 {
                missed += 1;
                continue;
            }
            let task = Task { worker: self.number, turn, tile: self.pen.next_tile()? };
            let marks = self.render(task, due_ns, began_ns)?;
            self.pen.write(&Note::Done { task, due_ns, began_ns, ended_ns: now_ns() })?;
            if let Some(trace) = &mut trace {
                trace.add(marks)?;
            }
            turn += 1;
        }
    }

    fn render(&mut self, task: Task, due_ns: u64, began_ns: u64) -> Result<Marks> {
        for _ in 0..4 {
            self.find_shader().context("looking for a shader")?;
        }
        let searched = now_ns();
        for _ in 0..8 {
            self.read_texture().context("reading a texture")?;
        }
        let read = now_ns();
        self.paint(task).context("writing a tile through a mapping")?;
        let painted = now_ns();
        self.publish(task).context("publishing an output")?;
        let published = now_ns();
        self.log(task).context("appending to a log")?;
        let logged = now_ns();
        let mut reviewed = logged;
        if self.random.random_ratio(1, 10) {
            self.review_a_neighbour().context("reading another node's work")?;
            reviewed = now_ns();
        }
        Ok([due_ns, began_ns, searched, read, painted, published, logged, reviewed])
    }

    fn expect(&mut self, right: bool, complaint: impl FnOnce() -> String) -> Result<()> {
        if right { Ok(()) } else { self.pen.write(&Note::Wrong(complaint())) }
    }

    fn find_shader(&mut self) -> Result<()> {
        let shader = self.random.random_range(0..SHADERS);
        for (place, folder) in SEARCH_PATH.iter().enumerate() {
            let path = self.paths.shader(folder, shader);
            let found = if_present(path.metadata())?.map(|metadata| metadata.len() as usize);
            let expected = (place == SEARCH_PATH.len() - 1).then(|| shader_source(shader).len());
            self.expect(found == expected, || format!("{} has size {found:?}", path.display()))?;
        }
        Ok(())
    }

    fn read_texture(&mut self) -> Result<()> {
        // A few textures are wanted by everyone, and which ones changes as the shots go by.
        let rank = self.random.sample(Zipf::new(self.job.textures as f64, 1.0)?) as u64;
        let head = now_ns().saturating_sub(self.start_ns) / nanoseconds(0.25);
        let texture = (head + rank) % self.job.textures;
        let tile = self.random.random_range(0..TEXTURE_TILES);

        let place = self.open_textures.iter().position(|(open, _)| *open == texture);
        let file = match place.and_then(|place| self.open_textures.remove(place)) {
            Some((_, file)) => file,
            None => File::open(self.paths.texture(texture))?,
        };
        let mut bytes = vec![0; TEXTURE_TILE_BYTES as usize];
        file.read_exact_at(&mut bytes, tile * TEXTURE_TILE_BYTES)?;
        if self.open_textures.len() == OPEN_TEXTURES {
            self.open_textures.pop_front();
        }
        self.open_textures.push_back((texture, file));
        let right = bytes == self.job.texture_tile(texture, tile);
        self.expect(right, || format!("tile {tile} of texture {texture} differs"))
    }

    fn paint(&mut self, task: Task) -> io::Result<()> {
        let mut options = OpenOptions::new();
        let frame = options.read(true).write(true).create(true).truncate(false);
        let frame = frame.open(self.paths.frame(task.frame()))?;
        if frame.metadata()?.len() < FRAME_BYTES {
            frame.set_len(FRAME_BYTES)?;
        }
        store_and_sync(&frame, self.job.tile_range(task.tile).start, &self.job.tile(task.tile))
    }

    fn publish(&mut self, task: Task) -> io::Result<()> {
        let published = self.paths.output(task.worker, task.turn);
        let draft = published.with_extension("part");
        let mut file = File::create_new(&draft)?;
        file.write_all(&self.job.output(task))?;
        file.sync_all()?;
        drop(file);
        fs::rename(draft, published)?;
        match task.turn.checked_sub(OUTPUTS_KEPT) {
            Some(older) => fs::remove_file(self.paths.output(task.worker, older)),
            None => Ok(()),
        }
    }

    fn log(&mut self, task: Task) -> io::Result<()> {
        let line = task.line();
        append_to(&self.paths.frame_log(task.frame()))?.write_all(line.as_bytes())?;
        let farm_log = match &mut self.farm_log {
            Some(open) => open,
            closed => closed.insert(append_to(&self.paths.farm_log())?),
        };
        farm_log.write_all(line.as_bytes())
    }

    /// A task that is in the log is complete, so its tile and output must be visible here.
    fn review_a_neighbour(&mut self) -> Result<()> {
        let log = File::open(self.paths.farm_log())?;
        let length = log.metadata()?.len();
        let mut tail = vec![0; length.min(32 * LINE_BYTES as u64) as usize];
        let offset = length - tail.len() as u64;
        log.read_exact_at(&mut tail, offset)?;
        let tasks: Option<Vec<_>> = tail.chunks(LINE_BYTES).map(Task::from_line).collect();
        let Some(tasks) = tasks.filter(|tasks| !tasks.is_empty()) else {
            return self.expect(false, || format!("the farm log is torn near byte {length}"));
        };
        let here = self.job.node_of(self.number);
        let Some(&task) = tasks.iter().rfind(|task| self.job.node_of(task.worker) != here) else {
            return Ok(());
        };

        let expected = self.job.tile(task.tile);
        let mut tile = vec![0; expected.len()];
        File::open(self.paths.frame(task.frame()))?
            .read_exact_at(&mut tile, self.job.tile_range(task.tile).start)?;
        self.expect(tile == expected, || format!("the tile of {task:?} is stale"))?;

        match if_present(fs::read(self.paths.output(task.worker, task.turn)))? {
            Some(output) => {
                let right = output == self.job.output(task);
                self.expect(right, || format!("the output of {task:?} differs"))
            }
            None => self.pen.write(&Note::OutputGone { task, seen_ns: now_ns() }),
        }
    }
}

pub fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[allow(unsafe_code)]
fn store_and_sync(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let mut options = memmap2::MmapOptions::new();
    // SAFETY: a mapping is unsound if its bytes change under the slice. Others do write to the
    // same pages, but the slice covers only this task's tile, and frames never shrink.
    let mut mapping = unsafe { options.offset(offset).len(bytes.len()).map_mut(file)? };
    mapping.copy_from_slice(bytes);
    mapping.flush()
}
