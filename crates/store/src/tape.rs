//! For tests: a record of all that the store asks of its host's files, from which the state that a
//! power cut at any moment could leave is worked out.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use glockworks_disk::nbd::SECTOR_BYTES;
use parking_lot::Mutex;
use rand::Rng;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;

static TAPES: Mutex<BTreeMap<PathBuf, Arc<Tape>>> = Mutex::new(BTreeMap::new());

pub enum Action {
    Write {
        offset: u64,
        data: Vec<u8>,
    },
    Punch {
        offset: u64,
        length: u64,
    },
    Sync,
    /// All of a small file, at once.
    Replace(Vec<u8>),
}

struct Event {
    name: String,
    action: Action,
    is_forced: bool,
    began: u64,
    ended: u64,
}

pub struct Tape {
    directory: PathBuf,
    first: BTreeMap<String, Vec<u8>>,
    events: Mutex<Vec<Event>>,
    clock: AtomicU64,
    /// While set, writes to the sparse files stop half way, as on a full host that copies on write.
    pub is_full: AtomicBool,
    /// A file whose first block cannot be read, or changed in part, until all of it is written.
    pub unreadable: Mutex<Option<&'static str>>,
}

fn path_of(file: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap()
}

pub fn check_readable(file: &File, offset: u64) -> io::Result<()> {
    match tape_of(&path_of(file)) {
        Some((tape, name)) if offset < 4096 && *tape.unreadable.lock() == Some(&name) => {
            Err(Errno::IO.into())
        }
        _ => Ok(()),
    }
}

fn tape_of(path: &Path) -> Option<(Arc<Tape>, String)> {
    let tape = TAPES.lock().get(path.parent()?).cloned()?;
    Some((tape, path.file_name()?.to_str()?.to_owned()))
}

pub fn record(
    file: &File,
    action: impl FnOnce() -> Action,
    act: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let path = path_of(file);
    let Some((tape, name)) = tape_of(&path) else { return act() };
    let (began, mut action) = (tape.tick(), action());
    match &action {
        Action::Write { offset: 0, data } if data.len() >= 4096 => {
            _ = tape.unreadable.lock().take_if(|it| *it == name)
        }
        Action::Write { offset, .. } | Action::Punch { offset, .. } => {
            check_readable(file, *offset)?
        }
        Action::Sync | Action::Replace(_) => {}
    }
    let outcome = match &mut action {
        Action::Write { offset, data } if tape.is_full.load(SeqCst) && name != "log" => {
            data.truncate(data.len() / 2 / 4096 * 4096);
            File::options().write(true).open(&path)?.write_all_at(data, *offset)?;
            Err(io::ErrorKind::StorageFull.into())
        }
        _ => act(),
    };
    let is_forced = outcome.is_ok() && fcntl_getfl(file)?.intersects(OFlags::DSYNC);
    let mut events = tape.events.lock();
    events.push(Event { name, action, is_forced, began, ended: tape.tick() });
    outcome
}

pub fn record_replacement(path: &Path, bytes: &[u8]) {
    if let Some((tape, name)) = tape_of(path) {
        let (mut events, now) = (tape.events.lock(), tape.tick());
        events.push(Event {
            name,
            action: Action::Replace(bytes.into()),
            is_forced: true,
            began: now,
            ended: now,
        });
    }
}

impl Tape {
    /// What is in the directory now is taken to be durable.
    pub fn start(directory: &Path) -> Arc<Self> {
        let names = fs::read_dir(directory)
            .unwrap()
            .map(|it| it.unwrap().file_name().into_string().unwrap());
        let read = |name: String| (name.clone(), fs::read(directory.join(name)).unwrap());
        let tape = Arc::new(Self {
            directory: directory.to_owned(),
            first: names.filter(|name| name != "reserve").map(read).collect(),
            events: Mutex::default(),
            clock: AtomicU64::new(1),
            is_full: AtomicBool::new(false),
            unreadable: Mutex::new(None),
        });
        TAPES.lock().insert(directory.to_owned(), Arc::clone(&tape));
        tape
    }

    pub fn stop(&self) {
        TAPES.lock().remove(&self.directory);
    }

    pub fn has_tried_to_change(&self, name: &str) -> bool {
        self.events.lock().iter().any(|it| it.name == name && !matches!(it.action, Action::Sync))
    }

    pub fn tick(&self) -> u64 {
        self.clock.fetch_add(1, SeqCst)
    }

    /// Fills `target` with what a power cut at `moment` may leave: all that was durable, and any
    /// sectors of the rest.
    pub fn cut_power(&self, moment: u64, random: &mut impl Rng, target: &Path) {
        let (events, mut files) = (self.events.lock(), self.first.clone());
        let mut synced = BTreeMap::<&str, u64>::new();
        for event in
            events.iter().filter(|it| matches!(it.action, Action::Sync) && it.ended < moment)
        {
            synced
                .entry(&event.name)
                .and_modify(|at| *at = event.began.max(*at))
                .or_insert(event.began);
        }
        // Otherwise a change that was tried many times would always land.
        let unwritten = Vec::from_iter(self.first.keys().filter(|_| random.random_bool(0.3)));
        for event in events.iter().filter(|event| event.began < moment) {
            let is_durable = event.is_forced && event.ended < moment
                || synced.get(&*event.name).is_some_and(|at| event.ended < *at);
            let chance = if is_durable {
                1.0
            } else if unwritten.contains(&&event.name) {
                0.0
            } else {
                [0.0, 0.5, 1.0][random.random_range(0..3)]
            };
            let file = files.entry(event.name.clone()).or_default();
            let (offset, data) = match &event.action {
                Action::Write { offset, data } => (*offset, data),
                Action::Punch { offset, length } => (*offset, &vec![0; *length as usize]),
                Action::Sync => continue,
                Action::Replace(bytes) => {
                    file.clone_from(bytes);
                    continue;
                }
            };
            let end = offset + data.len() as u64;
            file.resize(file.len().max(end as usize), 0);
            for sector in glockworks_disk::extents::split(offset..end, SECTOR_BYTES as u64) {
                if random.random_bool(chance) {
                    let bytes =
                        &data[(sector.start - offset) as usize..(sector.end - offset) as usize];
                    file[sector.start as usize..sector.end as usize].copy_from_slice(bytes);
                }
            }
        }
        for (name, mut bytes) in files {
            if name != "manifest" {
                // Files grow before the manifest says so, and may be longer than it says.
                bytes.resize(fs::metadata(self.directory.join(&name)).unwrap().len() as usize, 0);
            }
            fs::write(target.join(name), bytes).unwrap();
        }
    }
}
