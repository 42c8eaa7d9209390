//! What one Linux machine with a local file system may answer.
//!
//! A call is not one step there either. Each name of a path is searched for and looked up by itself,
//! and an `open` finds, judges and empties its file in three steps.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use glockworks_fs::interface::PAGE_BYTES;
use libc::{S_IFDIR, S_IFREG};
use nix::errno::Errno::{self, *};

use super::judge::Event;
use crate::kernel::{Answer, Call, Status};

const ROOT: usize = 0;
const READ: u32 = 4;
const WRITE: u32 = 2;
const SEARCH: u32 = 1;

#[derive(Clone, Hash, PartialEq, Eq)]
pub struct System {
    inodes: Vec<Rc<Inode>>,
    programs: Vec<Program>,
}

#[derive(Clone, Default, Hash, PartialEq, Eq)]
struct Inode {
    /// Known once a `stat` has shown it.
    number: Option<u64>,
    mode: u32,
    user: u32,
    /// The one user that its access list names, and their rights.
    listed: Option<(u32, u32)>,
    names: u32,
    parent: usize,
    /// It is a directory that has had another parent.
    has_moved: bool,
    entries: BTreeMap<String, usize>,
    size: u64,
    /// By offset. What a store past the end leaves is unspecified, which is `None`.
    words: BTreeMap<u64, Option<u64>>,
    /// Until a truncate has returned, mappings may still reach the pages that it has cut off.
    truncates: u32,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Program {
    working_directory: usize,
    file: usize,
    appends: bool,
}

/// How far a call has got.
#[derive(Clone, Default, Hash)]
pub struct Progress {
    steps: usize,
    /// Where the walk along each of its paths is.
    at: [usize; 2],
    has_created: bool,
    /// The names whose presence or absence in a listing has not been true yet.
    unexplained: BTreeSet<String>,
}

#[derive(PartialEq, Eq)]
pub enum Turn {
    /// A check has passed that the call never failed.
    Passes,
    GoesOn,
    Ends,
}

/// The numbers say which of the call's paths a step belongs to.
#[derive(Clone, Copy)]
enum Step<'a> {
    Search(usize),
    LookUp(usize, &'a str),
    FindOrCreate(i32, u32),
    Permit(u32),
    Act,
    /// A long write goes page by page.
    WritePage(u64),
    Truncate(u64),
    EndTruncate,
    BeginListing,
    /// Is repeated until nothing is unexplained.
    GoOnListing,
}

/// The errors that apply to a step. Any one of them is right.
type Refusals = Vec<(bool, Errno)>;

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// Its paths, each with whether its last name is looked up beforehand, and the steps after those.
fn plan(call: &Call) -> (Vec<(&str, bool)>, Vec<Step<'_>>) {
    use Step::*;
    match call {
        Call::Stat(path) | Call::SetMode(path, _) | Call::SetOwner(path, _) => {
            (vec![(path, true)], vec![Act])
        }
        Call::SetTimes(path, _) | Call::SetList(path, ..) | Call::RemoveList(path) => {
            (vec![(path, true)], vec![Act])
        }
        Call::ChangeDirectory(path) => (vec![(path, true)], vec![Search(0), Act]),
        Call::List(path) => (vec![(path, true)], vec![Permit(READ), BeginListing, GoOnListing]),
        Call::MakeDirectory(path, _) | Call::Unlink(path) | Call::RemoveDirectory(path) => {
            (vec![(path, false)], vec![Act])
        }
        Call::Link(from, to) => (vec![(from, true), (to, false)], vec![Act]),
        Call::Rename(from, to, _) => (vec![(from, false), (to, false)], vec![Act]),
        Call::TruncatePath(path, size) => {
            (vec![(path, true)], vec![Permit(WRITE), Truncate(*size), EndTruncate])
        }
        Call::Open(path, flags, mode) | Call::OpenAndClose(path, flags, mode) => {
            let (access, empties) = (flags & libc::O_ACCMODE, flags & libc::O_TRUNC != 0);
            let wanted = if access == libc::O_WRONLY { 0 } else { READ }
                | if access != libc::O_RDONLY || empties { WRITE } else { 0 };
            let mut steps = vec![FindOrCreate(*flags, *mode), Permit(wanted), Act];
            steps.extend([Truncate(0), EndTruncate].into_iter().filter(|_| empties));
            (vec![(path, false)], steps)
        }
        Call::Truncate(size) => (vec![], vec![Truncate(*size), EndTruncate]),
        Call::WriteWords(offset, count, _) => {
            let pages = offset / PAGE_BYTES..(offset + 8 * count).div_ceil(PAGE_BYTES);
            (vec![], pages.map(WritePage).collect())
        }
        _ => (vec![], vec![Act]),
    }
}

impl Inode {
    fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == S_IFDIR
    }

    fn grants(&self, user: u32, wanted: u32) -> bool {
        let mask = self.mode >> 3 & 7;
        let rights = match self.listed {
            _ if user == self.user => self.mode >> 6,
            Some((listed, rights)) if listed == user && mask != 0 => rights & mask,
            _ => self.mode,
        };
        user == 0 || rights & wanted == wanted
    }

    fn is_owned_by(&self, user: u32) -> bool {
        user == 0 || user == self.user
    }

    fn may_hold(&self, offset: u64, answer: &Answer) -> bool {
        let word = self.words.get(&offset).copied().unwrap_or(Some(0));
        matches!(*answer, Answer::Number(read) if word.is_none_or(|word| word == read))
    }
}

impl System {
    pub fn new(programs: usize) -> Self {
        let root = Inode { mode: S_IFDIR | 0o755, names: 1, ..Inode::default() };
        Self { inodes: vec![Rc::new(root)], programs: vec![Program::default(); programs] }
    }

    pub fn forget_words(&mut self, is_forgotten: impl Fn(u64) -> bool) {
        for inode in &mut self.inodes {
            if inode.words.keys().any(|&offset| is_forgotten(offset)) {
                Rc::make_mut(inode).words.retain(|&offset, _| !is_forgotten(offset));
            }
        }
    }

    /// Takes the next step of `event`'s call. `None` if its answer rules out that this was done now.
    pub fn take_step(&mut self, event: &Event, progress: &mut Progress) -> Option<Turn> {
        let ((paths, rest), program) = (plan(&event.call), self.programs[event.program]);
        let mut steps = Vec::new();
        for (index, &(path, is_found_first)) in paths.iter().enumerate() {
            let names = path.trim_start_matches('/').split('/');
            steps.extend(names.flat_map(|name| [Step::Search(index), Step::LookUp(index, name)]));
            steps.truncate(steps.len() - usize::from(!is_found_first));
        }
        steps.extend(rest);
        if progress.steps == 0 {
            progress.at = [program.file; 2];
            for (at, (path, _)) in progress.at.iter_mut().zip(&paths) {
                *at = if path.starts_with('/') { ROOT } else { program.working_directory };
            }
        }
        let names = [0, 1].map(|index| paths.get(index).map_or("", |(path, _)| last_name(path)));
        let step = steps[progress.steps];
        let mut refusals = self.refusals(step, event, progress, names);
        let may_fail_here = refusals.iter().any(|&(_, error)| event.answer == Err(error));
        refusals.retain(|(applies, _)| *applies);
        let is_last = progress.steps + 1 == steps.len();
        match &event.answer {
            Err(error) if refusals.contains(&(true, *error)) => return Some(Turn::Ends),
            Err(_) if is_last => return None,
            _ if !refusals.is_empty() => return None,
            _ => {}
        }
        if !self.apply(step, event, progress, names) {
            return None;
        }
        progress.steps += usize::from(!is_last);
        Some(match step {
            Step::Search(_) | Step::Permit(_) if !may_fail_here => Turn::Passes,
            _ if is_last && progress.unexplained.is_empty() => Turn::Ends,
            _ => Turn::GoesOn,
        })
    }

    fn refusals(
        &self,
        step: Step,
        event: &Event,
        progress: &Progress,
        names: [&str; 2],
    ) -> Refusals {
        let (user, inode) = (event.user, &self.inodes[progress.at[0]]);
        match step {
            Step::Search(path) => {
                let directory = &self.inodes[progress.at[path]];
                vec![
                    (!directory.is_directory(), ENOTDIR),
                    (!directory.grants(user, SEARCH), EACCES),
                    // Unlike Linux, POSIX takes `.` and `..` from a removed directory.
                    (
                        directory.names == 0 && directory.has_moved && event.answer == Err(ENOENT),
                        ENOENT,
                    ),
                ]
            }
            Step::LookUp(path, name) => {
                vec![(self.child(progress.at[path], name).is_none(), ENOENT)]
            }
            Step::FindOrCreate(flags, _) => match self.child(progress.at[0], names[0]) {
                _ if flags & libc::O_EXCL != 0 => {
                    self.reasons_not_to_add(user, progress.at[0], names[0])
                }
                Some(found) => {
                    vec![(flags & libc::O_CREAT != 0 && self.inodes[found].is_directory(), EISDIR)]
                }
                None if flags & libc::O_CREAT == 0 => vec![(true, ENOENT)],
                None => self.reasons_not_to_add(user, progress.at[0], names[0]),
            },
            Step::Permit(wanted) => vec![
                (!progress.has_created && !inode.grants(user, wanted), EACCES),
                (wanted & WRITE != 0 && inode.is_directory(), EISDIR),
                (matches!(event.call, Call::List(_)) && !inode.is_directory(), ENOTDIR),
            ],
            Step::BeginListing => vec![(inode.names == 0 && event.answer.is_err(), ENOENT)],
            Step::Act => self.reasons_not_to_act(event, progress.at, names),
            Step::Truncate(_) | Step::EndTruncate | Step::GoOnListing | Step::WritePage(_) => {
                Vec::new()
            }
        }
    }

    fn reasons_not_to_act(&self, event: &Event, at: [usize; 2], names: [&str; 2]) -> Refusals {
        let (user, inode) = (event.user, &self.inodes[at[0]]);
        match event.call {
            Call::MakeDirectory(..) => self.reasons_not_to_add(user, at[0], names[0]),
            Call::Link(..) => {
                let own = vec![(inode.is_directory(), EPERM), (inode.names == 0, ENOENT)];
                [own, self.reasons_not_to_add(user, at[1], names[1])].concat()
            }
            Call::Unlink(_) => self.reasons_not_to_remove(user, at[0], names[0], Some(false)),
            Call::RemoveDirectory(_) => {
                self.reasons_not_to_remove(user, at[0], names[0], Some(true))
            }
            Call::Rename(.., flags) => self.reasons_not_to_rename(user, at, names, flags),
            Call::SetMode(..) | Call::SetTimes(..) | Call::SetList(..) | Call::RemoveList(_) => {
                vec![(!inode.is_owned_by(user), EPERM)]
            }
            Call::SetOwner(_, new) => vec![(user != 0 && [inode.user, new] != [user; 2], EPERM)],
            Call::Load(offset) | Call::Store(offset, _) => {
                let is_beyond = offset >= inode.size.next_multiple_of(PAGE_BYTES);
                vec![(is_beyond && inode.truncates == 0, EFAULT)]
            }
            _ => Vec::new(),
        }
    }

    fn reasons_not_to_add(&self, user: u32, directory: usize, name: &str) -> Refusals {
        let inode = &self.inodes[directory];
        vec![
            (inode.entries.contains_key(name), EEXIST),
            (inode.names == 0, ENOENT),
            (!inode.grants(user, WRITE | SEARCH), EACCES),
        ]
    }

    /// `as_directory` is `None` if the inode only moves.
    fn reasons_not_to_remove(
        &self,
        user: u32,
        directory: usize,
        name: &str,
        as_directory: Option<bool>,
    ) -> Refusals {
        let Some(victim) = self.child(directory, name) else { return vec![(true, ENOENT)] };
        let (directory, victim) = (&self.inodes[directory], &self.inodes[victim]);
        let is_sticky = directory.mode & libc::S_ISVTX != 0;
        vec![
            (!directory.grants(user, WRITE | SEARCH), EACCES),
            (is_sticky && !victim.is_owned_by(user) && !directory.is_owned_by(user), EPERM),
            (as_directory == Some(false) && victim.is_directory(), EISDIR),
            (as_directory == Some(true) && !victim.is_directory(), ENOTDIR),
            (as_directory.is_some() && !victim.entries.is_empty(), ENOTEMPTY),
        ]
    }

    fn reasons_not_to_rename(
        &self,
        user: u32,
        at: [usize; 2],
        names: [&str; 2],
        flags: u32,
    ) -> Refusals {
        let Some(moved) = self.child(at[0], names[0]) else { return vec![(true, ENOENT)] };
        let (replaced, exchanges) = (self.child(at[1], names[1]), flags == libc::RENAME_EXCHANGE);
        let encloses_source = replaced.is_some_and(|replaced| self.encloses(replaced, at[0]));
        let mut reasons = vec![
            (replaced.is_some() && flags == libc::RENAME_NOREPLACE, EEXIST),
            (replaced.is_none() && exchanges, ENOENT),
            (self.encloses(moved, at[1]) || encloses_source && exchanges, EINVAL),
            (encloses_source && !exchanges, ENOTEMPTY),
        ];
        if replaced == Some(moved) {
            return reasons;
        }
        let as_directory = (!exchanges).then(|| self.inodes[moved].is_directory());
        reasons.extend(self.reasons_not_to_remove(user, at[0], names[0], None));
        reasons.extend(match replaced {
            Some(_) => self.reasons_not_to_remove(user, at[1], names[1], as_directory),
            None => self.reasons_not_to_add(user, at[1], names[1]),
        });
        for traveller in replaced.filter(|_| exchanges).into_iter().chain([moved]) {
            let inode = &self.inodes[traveller];
            reasons.push((
                at[0] != at[1] && inode.is_directory() && !inode.grants(user, WRITE),
                EACCES,
            ));
        }
        reasons
    }

    /// False if the recorded answer is not what the step gives.
    fn apply(
        &mut self,
        step: Step,
        event: &Event,
        progress: &mut Progress,
        names: [&str; 2],
    ) -> bool {
        let id = progress.at[0];
        match step {
            Step::Search(_) | Step::Permit(_) => {}
            Step::LookUp(path, name) => {
                progress.at[path] =
                    self.child(progress.at[path], name).expect("it was not refused");
            }
            Step::FindOrCreate(_, mode) => {
                let found = self.child(id, names[0]);
                progress.has_created = found.is_none();
                progress.at[0] =
                    found.unwrap_or_else(|| self.create(id, names[0], S_IFREG | mode, event.user));
            }
            Step::Truncate(_) | Step::EndTruncate if progress.has_created => {}
            Step::Truncate(size) => {
                let inode = self.inode(id);
                inode.words.retain(|&offset, word| offset < size || word.is_none());
                (inode.size, inode.truncates) = (size, inode.truncates + 1);
            }
            Step::EndTruncate => self.inode(id).truncates -= 1,
            Step::WritePage(page) => {
                let Call::WriteWords(offset, count, value) = event.call else { unreachable!() };
                let (inode, end) =
                    (self.inode(id), (offset + 8 * count).min((page + 1) * PAGE_BYTES));
                let places = (offset.max(page * PAGE_BYTES)..end).step_by(8);
                inode.words.extend(places.map(|at| (at, Some(value))));
                inode.size = inode.size.max(end);
            }
            Step::BeginListing | Step::GoOnListing => {
                let Ok(Answer::Names(listed)) = &event.answer else { return false };
                let entries = &self.inodes[id].entries;
                if let Step::BeginListing = step {
                    progress.unexplained = listed.iter().chain(entries.keys()).cloned().collect();
                }
                progress
                    .unexplained
                    .retain(|name| listed.contains(name) != entries.contains_key(name));
            }
            Step::Act => return self.act(event, progress.at, names),
        }
        true
    }

    fn act(&mut self, event: &Event, at: [usize; 2], names: [&str; 2]) -> bool {
        let (id, answer) = (at[0], event.answer.as_ref().unwrap_or(&Answer::Done));
        let (size, program) = (self.inodes[id].size, &mut self.programs[event.program]);
        match event.call {
            Call::ChangeDirectory(_) => program.working_directory = id,
            Call::Open(_, flags, _) => {
                (program.file, program.appends) = (id, flags & libc::O_APPEND != 0);
            }
            Call::Stat(_) | Call::StatFile => return self.shows(id, answer),
            Call::SeekEnd => return *answer == Answer::Number(size),
            Call::Read(offset) | Call::Send(offset) if offset >= size => {
                return *answer == Answer::End;
            }
            Call::Load(offset) if offset >= size => {}
            Call::Read(offset) | Call::Send(offset) | Call::Load(offset) => {
                return self.inodes[id].may_hold(offset, answer);
            }
            Call::Store(offset, value) => {
                _ = self.inode(id).words.insert(offset, (offset < size).then_some(value))
            }
            Call::Write(offset, value) => {
                let offset = if program.appends { size } else { offset };
                self.inode(id).words.insert(offset, Some(value));
                self.inode(id).size = size.max(offset + 8);
            }
            Call::Allocate(mode, offset, length) => {
                let (inode, bytes) = (self.inode(id), offset..offset + length);
                if mode & (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE) != 0 {
                    inode.words.retain(|at, word| !bytes.contains(at) || word.is_none());
                }
                if mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
                    inode.size = size.max(bytes.end);
                }
            }
            Call::SetMode(_, mode) => {
                self.inode(id).mode = self.inodes[id].mode & libc::S_IFMT | mode
            }
            Call::SetList(_, mode, user, rights) => {
                let inode = self.inode(id);
                (inode.mode, inode.listed) =
                    (inode.mode & !0o777 | mode, Some((user, rights.into())));
            }
            Call::RemoveList(_) => self.inode(id).listed = None,
            Call::SetOwner(_, user) => self.inode(id).user = user,
            Call::MakeDirectory(_, mode) => {
                _ = self.create(id, names[0], S_IFDIR | mode, event.user)
            }
            Call::Link(..) => self.point(at[1], names[1], Some(id)),
            Call::Unlink(_) | Call::RemoveDirectory(_) => self.point(id, names[0], None),
            Call::Rename(.., flags) => {
                let (moved, replaced) = (self.child(at[0], names[0]), self.child(at[1], names[1]));
                if moved != replaced {
                    let exchanged = replaced.filter(|_| flags == libc::RENAME_EXCHANGE);
                    for id in moved.into_iter().chain(exchanged) {
                        self.inode(id).has_moved |=
                            at[0] != at[1] && self.inodes[id].is_directory();
                    }
                    self.point(at[0], names[0], exchanged);
                    self.point(at[1], names[1], moved);
                }
            }
            _ => {}
        }
        true
    }

    fn shows(&mut self, id: usize, answer: &Answer) -> bool {
        let Answer::Status(shown) = *answer else { return false };
        if self.inodes.iter().all(|inode| inode.number != Some(shown.inode)) {
            self.inode(id).number.get_or_insert(shown.inode);
        }
        let Inode { number, mode, user, names, size, ref entries, .. } = *self.inodes[id];
        let below = entries.values().filter(|&&child| self.inodes[child].is_directory()).count();
        let (links, size) = match self.inodes[id].is_directory() {
            true => (names * (2 + below as u32), shown.size),
            false => (names, size),
        };
        number.is_some_and(|inode| shown == Status { inode, mode, links, user, size })
    }

    fn inode(&mut self, id: usize) -> &mut Inode {
        Rc::make_mut(&mut self.inodes[id])
    }

    fn child(&self, directory: usize, name: &str) -> Option<usize> {
        match name {
            "." => Some(directory),
            ".." => Some(self.inodes[directory].parent),
            _ => self.inodes[directory].entries.get(name).copied(),
        }
    }

    fn encloses(&self, outer: usize, inner: usize) -> bool {
        outer == inner || inner != ROOT && self.encloses(outer, self.inodes[inner].parent)
    }

    fn create(&mut self, directory: usize, name: &str, mode: u32, user: u32) -> usize {
        self.inodes.push(Rc::new(Inode { mode, user, ..Inode::default() }));
        self.point(directory, name, Some(self.inodes.len() - 1));
        self.inodes.len() - 1
    }

    fn point(&mut self, directory: usize, name: &str, target: Option<usize>) {
        if let Some(old) = self.inode(directory).entries.remove(name) {
            self.inode(old).names -= 1;
        }
        if let Some(new) = target {
            self.inode(directory).entries.insert(name.into(), new);
            let inode = self.inode(new);
            inode.names += 1;
            inode.parent = if inode.is_directory() { directory } else { ROOT };
        }
    }
}
