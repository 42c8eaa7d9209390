//! What the programs do. Each scene draws a few of its theme's kinds of call and uses only those,
//! so that every pair of kinds often meets with little else in the way.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::PAGE_BYTES;
use libc::{O_APPEND, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

use super::{Actor, Stage};
use crate::kernel::{Answer, Call, Temper};
use crate::world::world;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Theme {
    /// One file grows and shrinks, while it is mapped, read, written and looked at.
    Sizes,
    /// As `Sizes`, but it is read by `sendfile`, and more often near its end. No `stat` follows a fault.
    Growth,
    /// As `Sizes`, but the mappers often write, and some writes cross or fill pages.
    Writes,
    /// A few names of files are made, linked, renamed and removed.
    Names,
    /// Directories are moved and removed, with programs inside them.
    Moves,
    /// Users do all that to each other's files, while modes and owners change.
    Permissions,
    /// Starved users meet the checks that the kernel makes alone, while modes and owners change.
    Verdicts,
    /// A user is let in and shut out by access lists.
    Lists,
}

impl Theme {
    pub async fn play(self, stage: &Stage) {
        let host = stage.cast(any_node(stage), 0, Temper::PROMPT);
        _ = stage.call(&host, Call::MakeDirectory(stage.top.clone(), 0o777)).await;
        match self {
            Self::Lists => super::lists::play(stage).await,
            Self::Sizes | Self::Growth | Self::Writes => Sizes::play(self, stage, &host).await,
            Self::Verdicts => super::verdicts::play(stage).await,
            _ => play_with_names(self, stage, &host).await,
        }
    }
}

fn any_node(stage: &Stage) -> usize {
    world().dice.index(stage.simulation.shape.nodes.into())
}

fn cast(stage: &Stage, users: &[u32]) -> Vec<Actor> {
    let world = world();
    let (dice, nodes) = (&world.dice, usize::from(stage.simulation.shape.nodes));
    let actor = |number: u64| {
        let starved =
            [(4, 2), (10, 30), (60, 1500)].map(|(odds, most)| (odds, Duration::from_millis(most)));
        let starved = dice.one_in(2).then(|| dice.pick(&starved));
        let temper = Temper { starved, computes: dice.one_in(3) };
        stage.cast(number as usize % nodes, dice.pick(users), temper)
    };
    (0..dice.within(2..6)).map(actor).collect()
}

/// Some of the numbers below `kinds`.
fn draw_menu(kinds: u64) -> Vec<u64> {
    let world = world();
    (0..world.dice.within(2..8)).map(|_| world.dice.below(kinds)).collect()
}

/// In each round, every actor acts a few times. Now and then one of them looks at the outcome.
async fn play_rounds(
    stage: &Stage,
    actors: &[Actor],
    act: impl AsyncFn(&Actor),
    look: impl AsyncFn(&Actor),
) {
    let world = world();
    let (dice, spread) = (&world.dice, Duration::from_millis(world.dice.pick(&[1, 10, 50])));
    for _ in 0..dice.within(4..30) {
        let round = async |actor| {
            for _ in 0..dice.below(4) {
                world.sleep(dice.delay(spread)).await;
                act(actor).await;
            }
        };
        join_all(actors.iter().map(round)).await;
        world.sleep(dice.delay(stage.simulation.shape.longest_rest)).await;
        if dice.one_in(4) {
            look(&dice.pick(actors)).await;
        }
    }
    for actor in actors {
        look(actor).await;
    }
}

struct Sizes<'a> {
    theme: Theme,
    stage: &'a Stage,
    path: String,
    menu: Vec<u64>,
    /// Near the file's end. It only steers the choice of offsets.
    end: Cell<u64>,
    /// Every word that is written has a value of its own.
    last_value: Cell<u64>,
    recent_offsets: Cell<[u64; 6]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Mapper,
    Appender,
    Reader,
}

impl Sizes<'_> {
    async fn play(theme: Theme, stage: &Stage, host: &Actor) {
        let world = world();
        let (path, size) = (format!("{}/f", stage.top), world.dice.pick(&[64, 4064, 4096, 12_400]));
        _ = stage.call(host, Call::OpenAndClose(path.clone(), O_CREAT | O_WRONLY, 0o666)).await;
        _ = stage.call(host, Call::TruncatePath(path.clone(), size)).await;
        let (actors, mut roles) = (cast(stage, &[0]), vec![Role::Reader]);
        for actor in &actors {
            let role = world.dice.pick(&[Role::Mapper, Role::Mapper, Role::Appender, Role::Reader]);
            let flags = [O_RDWR, O_WRONLY | O_APPEND, O_RDONLY][role as usize];
            _ = stage.call(actor, Call::Open(path.clone(), flags, 0)).await;
            if role != Role::Appender {
                _ = stage.call(actor, Call::Map).await;
            }
            roles.push(role);
        }
        let (last_value, recent_offsets) = Default::default();
        let scene = Sizes {
            theme,
            stage,
            path,
            menu: draw_menu(16),
            end: Cell::new(size),
            last_value,
            recent_offsets,
        };
        let act = async |actor: &Actor| scene.act(actor, roles[actor.number]).await;
        let look = async |actor: &Actor| {
            for offset in scene
                .recent_offsets
                .get()
                .into_iter()
                .filter(|_| roles[actor.number] != Role::Appender)
            {
                _ = stage.call(actor, Call::Read(offset)).await;
            }
        };
        play_rounds(stage, &actors, act, look).await;
    }

    async fn act(&self, actor: &Actor, role: Role) {
        let world = world();
        let (dice, end, path) = (&world.dice, self.end.get(), self.path.clone());
        let near = end.saturating_sub(8 * dice.within(1..5));
        let offset = dice.pick(&[0, end.saturating_sub(8) / PAGE_BYTES * PAGE_BYTES, near, near]);
        let further = end + dice.pick(&[8, 8, 32, PAGE_BYTES]);
        self.last_value.update(|value| value + 1);
        let (value, spare) = (self.last_value.get(), format!("{}/g", self.stage.top));
        let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let call = match (dice.one_in(2).then(|| dice.pick(&self.menu)), role) {
            (Some(0), _) => Call::Stat(path),
            (Some(1), _) => Call::StatFile,
            (Some(2), _) => Call::SeekEnd,
            (Some(3), _) => Call::OpenAndClose(path, dice.pick(&[O_RDONLY, O_RDWR]), 0),
            (Some(4), _) => Call::SetMode(path, dice.pick(&[0o666, 0o644])),
            (Some(5), _) => Call::SetTimes(path, value as i64),
            (Some(6), _) => dice.pick(&[Call::Link(path, spare.clone()), Call::Unlink(spare)]),
            (Some(7), _) => Call::Sync,
            (Some(8), _) => Call::TruncatePath(path, dice.pick(&[offset, further])),
            (Some(9), _) if dice.one_in(3) => Call::OpenAndClose(path, O_WRONLY | O_TRUNC, 0),
            (Some(10), Role::Mapper | Role::Appender) => Call::Truncate(further),
            (Some(11), Role::Mapper | Role::Appender) => Call::Allocate(0, 0, further),
            (Some(12), Role::Mapper | Role::Appender) => Call::Allocate(punch, offset, 8),
            (Some(13), Role::Mapper) => Call::Write(dice.pick(&[offset, further]), value),
            (Some(14), Role::Mapper | Role::Reader) => Call::Read(offset),
            (Some(15), Role::Mapper | Role::Reader) => Call::Load(offset),
            (_, Role::Mapper) => Call::Store(offset, value),
            (_, Role::Appender) => Call::Write(0, value),
            (_, Role::Reader) => dice.pick(&[Call::Read(offset), Call::Load(offset)]),
        };
        let call = match call {
            Call::Read(_) | Call::Store(..) if self.theme == Theme::Growth && dice.one_in(2) => {
                Call::Send(dice.pick(&[offset, end.saturating_sub(8), end, end + 8]))
            }
            Call::Store(..) if self.theme == Theme::Writes && dice.one_in(2) => {
                let start = offset.saturating_sub(dice.pick(&[0, 0, 8, PAGE_BYTES]));
                Call::WriteWords(start, dice.pick(&[1, 1, 2, 512, 513, 1024]), value)
            }
            call => call,
        };
        let answer = self.stage.call(actor, call.clone()).await;
        match (call, answer) {
            (_, Ok(Answer::Status(status))) => self.end.set(status.size),
            (Call::Write(..), _) if role == Role::Appender => {
                self.note_change(self.end.replace(self.end.get() + 8));
            }
            (Call::WriteWords(start, count, _), Ok(_)) => {
                self.end.update(|end| end.max(start + 8 * count));
                self.note_change(dice.pick(&[start, start + 8 * count - 8]));
            }
            (Call::Write(offset, _) | Call::Store(offset, _), Ok(_)) => {
                self.end.update(|end| end.max(offset + 8));
                self.note_change(offset);
            }
            (
                Call::Truncate(size) | Call::TruncatePath(_, size) | Call::Allocate(0, _, size),
                _,
            ) => self.end.set(size),
            (Call::OpenAndClose(_, flags, _), _) if flags & O_TRUNC != 0 => self.end.set(0),
            (Call::Store(..) | Call::Load(_), Err(_)) if self.theme == Theme::Sizes => {
                drop(self.stage.call(actor, Call::StatFile).await)
            }
            _ => {}
        }
    }

    fn note_change(&self, offset: u64) {
        let mut offsets = self.recent_offsets.get();
        if !offsets.contains(&offset) {
            offsets.rotate_right(1);
            offsets[0] = offset;
            self.recent_offsets.set(offsets);
        }
    }
}

async fn play_with_names(theme: Theme, stage: &Stage, host: &Actor) {
    let world = world();
    let (dice, top) = (&world.dice, &stage.top);
    let directories = [format!("{top}/a"), format!("{top}/b")];
    for directory in &directories {
        let mode =
            if theme == Theme::Permissions { dice.pick(&[0o777, 0o1777, 0o1777]) } else { 0o777 };
        _ = stage.call(host, Call::MakeDirectory(directory.clone(), mode)).await;
    }
    let directories = &directories[..if theme == Theme::Moves { 2 } else { dice.pick(&[1, 2]) }];
    let names = &["x", "y", "z"][..dice.pick(&[2, 3])];
    let users: &[u32] = if theme == Theme::Permissions { &[0, 1, 1, 2] } else { &[0] };
    let (actors, menu) = (cast(stage, users), draw_menu(10));
    let path = || format!("{}/{}", dice.pick(directories), dice.pick(names));
    let act = async |actor: &Actor| {
        let kind = if dice.one_in(4) { 0 } else { dice.pick(&menu) };
        let call = match theme {
            Theme::Moves => choose_a_move(kind, &path, names),
            Theme::Permissions if dice.one_in(2) => {
                choose_a_change_of_rights(kind, path(), dice.pick(directories))
            }
            _ => choose_a_change_of_names(kind, &path, actor),
        };
        _ = stage.call(actor, call).await;
    };
    let look = async |actor: &Actor| {
        for directory in directories {
            _ = stage.call(actor, Call::List(directory.clone())).await;
            for name in names {
                _ = stage.call(actor, Call::Stat(format!("{directory}/{name}"))).await;
            }
        }
    };
    if theme == Theme::Moves {
        for actor in &actors {
            _ = stage.call(actor, Call::ChangeDirectory(dice.pick(directories))).await;
        }
    }
    play_rounds(stage, &actors, act, look).await;
}

fn rename(from: String, to: String) -> Call {
    Call::Rename(
        from,
        to,
        world().dice.pick(&[0, 0, 0, libc::RENAME_NOREPLACE, libc::RENAME_EXCHANGE]),
    )
}

fn choose_a_change_of_names(kind: u64, path: &impl Fn() -> String, actor: &Actor) -> Call {
    match kind {
        0 => Call::OpenAndClose(path(), O_CREAT | O_EXCL | O_WRONLY, 0o644),
        1 => Call::OpenAndClose(path(), O_CREAT | O_RDWR, 0o644),
        2 => Call::OpenAndClose(path(), O_RDONLY, 0),
        3 => Call::Unlink(path()),
        // Whether others may link depends on how the machine is set up.
        4 if actor.user == 0 => Call::Link(path(), path()),
        4 | 5 => Call::Stat(path()),
        6 => Call::SetMode(path(), world().dice.pick(&[0o644, 0o666])),
        _ => rename(path(), path()),
    }
}

fn choose_a_change_of_rights(kind: u64, path: String, directory: String) -> Call {
    let world = world();
    match kind {
        0 | 1 => Call::OpenAndClose(path, world.dice.pick(&[O_RDONLY, O_WRONLY]), 0),
        2 | 3 => Call::SetMode(path, world.dice.pick(&[0o600, 0o644, 0o666])),
        4 | 5 => Call::SetOwner(path, world.dice.below(3) as u32),
        6 => Call::SetMode(directory, world.dice.pick(&[0o777, 0o1777, 0o1777, 0o755, 0o700])),
        7 => Call::SetTimes(path, 1),
        8 => Call::TruncatePath(path, world.dice.pick(&[0, 8])),
        _ => Call::List(directory),
    }
}

/// Paths go up to two levels below the scene's two directories, or start where the program is.
fn choose_a_move(kind: u64, shallow: &impl Fn() -> String, names: &[&str]) -> Call {
    let world = world();
    let dice = &world.dice;
    let path = || match dice.below(6) {
        0 => dice.pick(names).into(),
        1 | 2 => format!("{}/{}", shallow(), dice.pick(names)),
        _ => shallow(),
    };
    match kind {
        0 => Call::MakeDirectory(path(), 0o777),
        1 => Call::RemoveDirectory(path()),
        2 => Call::ChangeDirectory(shallow()),
        3 => Call::Stat(dice.pick(&[".", ".."]).into()),
        4 => Call::Stat(path()),
        5 => Call::List(path()),
        6 => dice
            .pick(&[Call::OpenAndClose(path(), O_CREAT | O_WRONLY, 0o644), Call::Unlink(path())]),
        _ => rename(path(), path()),
    }
}
