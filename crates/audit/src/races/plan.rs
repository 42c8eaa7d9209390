//! What a seed stands for: a pair of moves, who makes them and where, and who stands by.

use std::collections::BTreeSet;
use std::fmt;

use libc::{O_APPEND, O_CREAT, O_DIRECT, O_DIRECTORY, O_PATH, O_RDONLY, O_RDWR, O_WRONLY};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::call::Call::{self, *};
use super::call::{At, On, Path, ROOT, Setting, Slot, Start, User, Via};
use super::moves::{self, Draw, FAVOURITES, MOVES, Move, Play, USERS};
use super::racer::Script;
use crate::record::Node;
use crate::time::{MILLISECOND, Nanos};

pub const NODES: Node = 3;
/// Past the kernel's timeouts for names and attributes.
const REST: Nanos = 2200 * MILLISECOND;
const MICROSECOND: Nanos = 1000;
/// Each racer has only so many bytes of its own to write.
const MOST_ROUNDS: usize = 28;
const MOST_CALLS: usize = 90;
/// A prime, so that consecutive seeds go through every pair, in an order that mixes them well.
const STRIDE: u64 = 1_000_003;
const NAMES: [&str; 9] =
    ["/a/f", "/a/g", "/a/n", "/a/d/f", "/a/e", "/a/e/n", "/b/g", "/b/n", "/b/e"];

/// Which races a run draws from.
#[derive(Clone, Default)]
pub struct Menu {
    /// One or both of the pair, if they are not to be drawn.
    pub pair: Vec<&'static Move>,
    pub without: Vec<&'static Move>,
}

impl Menu {
    fn allows(&self, name: &str) -> bool {
        self.without.iter().all(|it| it.name != name)
    }

    pub fn moves(&self) -> Vec<&'static Move> {
        MOVES.iter().filter(|it| self.allows(it.name)).collect()
    }

    fn pair(&self, seed: u64) -> [&'static Move; 2] {
        let moves = self.moves();
        let count = moves.len() as u64;
        let pairs = count * (count + 1) / 2;
        let mut all = (0..moves.len()).flat_map(|one| (0..=one).map(move |other| [one, other]));
        match self.pair[..] {
            [] => all
                .nth((seed % pairs * STRIDE % pairs) as usize)
                .unwrap_or_default()
                .map(|it| moves[it]),
            [one] => [one, moves[(seed % count) as usize]],
            [one, other, ..] => [one, other],
        }
    }
}

/// One of the processes that take part.
pub struct Part {
    pub role: &'static str,
    pub name: &'static str,
    pub node: Node,
    pub user: User,
    pub in_namespace: bool,
    /// Its nice value, if it shares its processor with a thread that never sleeps.
    pub starved_at: Option<i32>,
    pub preparation: Vec<Call>,
    /// Its start counts from the start of the race.
    pub script: Script,
    /// What it looks at afterwards, through the descriptors and mappings that it has.
    pub inspection: Vec<Call>,
}

pub struct Plan {
    pub seed: u64,
    pub maker: Node,
    pub making: Vec<Call>,
    /// The calls with which each node in turn makes the file and the directories hot.
    pub heating: Vec<(Node, Vec<Call>)>,
    pub parts: Vec<Part>,
    pub rest_before: Nanos,
    pub rest_after: Nanos,
    /// Whether the mapped page is synced before the other nodes look at the result.
    pub syncs_first: bool,
    pub first_surveyor: Node,
    /// The names that every node looks up at the end, whether or not they are listed.
    pub lookups: Vec<Call>,
    size: u64,
}

impl Plan {
    pub fn new(seed: u64, menu: &Menu) -> Self {
        let mut draw = Draw { random: StdRng::seed_from_u64(seed), size: 0, focus: 0 };
        draw.size = draw.one_of(&[100, 100, 4090, 4096, 4196]);
        draw.focus = draw.any_offset();
        let mut planner = Planner { has_users: draw.one_in(2), draw, menu };
        let is_hot = planner.draw.one_in(2);
        let parts = planner.parts(menu.pair(seed));
        // A cold file has been changed only by the node that maps it.
        let maker = if is_hot { planner.node() } else { parts[0].node };
        Self {
            seed,
            maker,
            making: planner.making(parts[2].user),
            heating: if is_hot { heating() } else { Vec::new() },
            parts,
            rest_before: if planner.draw.one_in(30) { REST } else { 0 },
            rest_after: if planner.draw.one_in(30) { REST } else { 0 },
            syncs_first: planner.draw.one_in(2),
            first_surveyor: planner.node(),
            lookups: NAMES.map(|name| Lstat(Path::new(name))).into(),
            size: planner.draw.size,
        }
    }

    /// The two moves that this race is for.
    pub fn pair(&self) -> [&'static str; 2] {
        let mut pair = [self.parts[1].name, self.parts[2].name];
        pair.sort_unstable();
        pair
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let heat = if self.heating.is_empty() { "cold" } else { "hot" };
        write!(
            out,
            "  /a/f is {heat}, has {} bytes and was made on node {}",
            self.size, self.maker
        )?;
        for (rest, when) in [(self.rest_before, "before"), (self.rest_after, "after")] {
            if rest > 0 {
                write!(out, "; everyone rests {when} the race")?;
            }
        }
        for Part { role, name, node, user, in_namespace, starved_at, .. } in &self.parts {
            write!(out, "\n  {role}: {name} on node {node} as user {user}")?;
            if *in_namespace {
                write!(out, " in a user namespace")?;
            }
            if let Some(nice) = starved_at {
                write!(out, ", starved at nice {nice}")?;
            }
        }
        Ok(())
    }
}

struct Planner<'a> {
    draw: Draw,
    menu: &'a Menu,
    has_users: bool,
}

impl Planner<'_> {
    fn node(&mut self) -> Node {
        self.draw.random.random_range(0..NODES)
    }

    fn user(&mut self) -> User {
        if self.has_users { self.draw.one_of(&USERS) } else { ROOT }
    }

    /// Spread evenly over the orders of magnitude between a system call and a change of lock.
    fn delay(&mut self) -> Nanos {
        (20.0 * 2f64.powf(self.draw.random.random_range(0.0..7.5))) as Nanos * MICROSECOND
    }

    /// `favourite` owns more than its share, so that it has rights to lose.
    fn making(&mut self, favourite: User) -> Vec<Call> {
        let (path, size) = (Path::new, self.draw.size);
        let mut calls = Vec::from(["/a", "/b", "/a/d", "/a/e", "/b/e"].map(|it| Mkdir(path(it))));
        calls.extend(["/a/g", "/b/g", "/a/d/f"].map(|it| Mknod(path(it))));
        calls.extend([Symlink(path("/a/s")), Open(path("/a/f"), O_RDWR | O_CREAT, Slot::Fresh)]);
        let offsets = BTreeSet::from([0, self.draw.focus.min(size - 1), size - 1]);
        calls.extend(offsets.into_iter().map(|at| Write(Slot::Fresh, At::Byte(at), Via::Plain, 0)));
        if self.draw.one_in(2) {
            calls.push(SetXattr(On::Descriptor(Slot::Fresh), Setting::Either, 0));
        }
        calls.push(Close(Slot::Fresh));
        if self.has_users {
            for name in ["/a", "/a/f", "/a/g", "/a/d", "/a/e"] {
                let owner = if self.draw.one_in(3) { favourite } else { self.user() };
                calls.push(Chown(On::Path(path(name)), owner));
            }
            calls.push(Chmod(On::Path(path("/a")), self.draw.one_of(&[0o777, 0o1777])));
            calls.push(Chmod(On::Path(path("/a/f")), self.draw.one_of(&[0o666, 0o666, 0o644])));
        }
        calls
    }

    /// The mapper comes first, then the pair, and then any bystanders.
    fn parts(&mut self, mut pair: [&'static Move; 2]) -> Vec<Part> {
        if self.draw.one_in(2) {
            pair.reverse();
        }
        let first = self.node();
        let second = if self.draw.one_in(4) { first } else { (first + 1) % NODES };
        let rounds = self.draw.one_of(&[1, 4, 12]);
        let mut parts = vec![self.mapper([first, first, second, second, (first + 2) % NODES])];
        for (role, chosen, node) in [("first", pair[0], first), ("second", pair[1], second)] {
            parts.push(self.part(role, chosen, node, rounds));
        }
        let (late, pause) = (self.draw.one_of(&[1, 2]), self.draw.one_of(&[0, 0, 500]));
        parts[late].script.start = self.delay();
        parts[1..].iter_mut().for_each(|part| part.script.pause = pause * MICROSECOND);

        for role in ["third", "fourth"].into_iter().take(self.draw.one_of(&[0, 1, 1, 2, 2])) {
            let favourite = moves::called(self.draw.one_of(&FAVOURITES)).expect("it is a move");
            let any = self.draw.one_of(&self.menu.moves());
            // A move that races with itself has the most to quarrel over.
            let chosen = self.draw.one_of(&[favourite, favourite, any, pair[0]]);
            let chosen = if self.menu.allows(chosen.name) { chosen } else { any };
            let node = self.draw.one_of(&[first, second, parts[0].node, (first + 2) % NODES]);
            let mut part = self.part(role, chosen, node, MOST_ROUNDS);
            self.follow(&mut part.script);
            parts.push(part);
        }
        if self.draw.one_in(4) {
            self.starve_one(&mut parts);
        }
        parts
    }

    fn follow(&mut self, script: &mut Script) {
        (script.follows, script.pause) = (true, self.draw.one_of(&[50, 400, 2000]) * MICROSECOND);
    }

    /// The others keep going for as long as the starved one takes.
    fn starve_one(&mut self, parts: &mut [Part]) {
        let starved = self.draw.random.random_range(1..parts.len());
        for (place, part) in parts.iter_mut().enumerate().skip(1) {
            let round = part.script.calls.clone();
            if place == starved {
                part.starved_at = Some(self.draw.one_of(&[10, 19]));
                part.script =
                    Script { calls: round.into_iter().take(8).collect(), ..<_>::default() };
            } else if !part.script.follows {
                part.script.calls = round.into_iter().cycle().take(2 * MOST_ROUNDS).collect();
                self.follow(&mut part.script);
            }
        }
    }

    /// Keeps a directory open, and the file's last page mapped and dirty. In a few races it leaves
    /// the file alone, since a file that nobody has open may be cached in quite another way.
    fn mapper(&mut self, nodes: [Node; 5]) -> Part {
        let store = Write(Slot::ReadWrite, At::Byte(self.draw.size - 2), Via::Mapping, 0);
        let mut held = vec![store.clone(), List(Slot::Directory), Getcwd];
        let maps = !self.draw.one_in(6);
        let mut preparation = prepare(&held[usize::from(!maps)..], "mapper");
        // Times that are set show whether a later change moves them.
        for (name, by) in [("/a/f", "utimes"), ("/a", "utimes-directory")] {
            if self.draw.one_in(2) && self.menu.allows(by) {
                held.insert(1, Utimes(On::Path(Path::new(name)), Some(0)));
            }
        }
        preparation.extend(held);
        let mut script = Script::default();
        let keeps_storing = maps && self.draw.one_in(3);
        if keeps_storing {
            script.calls = vec![store; MOST_ROUNDS];
            self.follow(&mut script);
        }
        Part {
            role: "mapper",
            name: ["nothing", "one store", "store"][usize::from(maps) + usize::from(keeps_storing)],
            node: self.draw.one_of(&nodes),
            user: ROOT,
            in_namespace: false,
            starved_at: None,
            inspection: self.inspection(&preparation),
            preparation,
            script,
        }
    }

    fn part(&mut self, role: &'static str, chosen: &Move, node: Node, rounds: usize) -> Part {
        let Play { calls, undo } = (chosen.draw)(&mut self.draw);
        let round = [&calls[..], &undo].concat();
        let mut preparation = prepare(&round, role);
        if self.draw.one_in(2) {
            // So that this node's kernel has the names cached, the missing ones too.
            preparation.extend(NAMES.map(|name| Lstat(Path::new(name))));
        }
        // Most often root changes who may do what, and an ordinary user tries to get past that.
        let user = match role {
            "first" if self.draw.one_in(2) => ROOT,
            "second" if self.has_users => self.draw.one_of(&USERS[1..]),
            _ => self.user(),
        };
        let in_namespace = user != ROOT && self.draw.one_in(3);
        preparation.push(Become { user, in_namespace });
        let repeats = round
            .iter()
            .cycle()
            .take((rounds - 1).min(MOST_CALLS / round.len()) * round.len())
            .cloned();
        let script = Script { calls: repeats.chain(calls).collect(), ..Script::default() };
        let inspection = self.inspection(&preparation);
        let name = chosen.name;
        Part {
            role,
            name,
            node,
            user,
            in_namespace,
            starved_at: None,
            preparation,
            script,
            inspection,
        }
    }

    fn inspection(&mut self, preparation: &[Call]) -> Vec<Call> {
        use Slot::*;
        let mut calls = Vec::new();
        for offset in [self.draw.focus, self.draw.size - 2] {
            calls.extend([ReadWrite, ReadOnly].map(|it| Read(it, At::Byte(offset), Via::Mapping)));
        }
        let slots = [ReadWrite, ReadOnly, PathOnly, Parent, Directory, Fresh];
        calls.extend(slots.map(|slot| Stat(On::Descriptor(slot))));
        calls.extend([ReadAll(ReadWrite), ReadAll(ReadOnly), List(Directory)]);
        if preparation.iter().any(|call| matches!(call, Chdir(_))) {
            let looks = [("getcwd", Getcwd), ("dot-dot", Stat(On::Path(Path::new(".."))))];
            calls.extend(looks.into_iter().filter(|it| self.menu.allows(it.0)).map(|it| it.1));
        }
        // Some must go unused, since a look can mend what would have misled the next call.
        calls.retain(|_| !self.draw.one_in(3));
        calls
    }
}

/// Opens and maps what these calls need, and nothing else, so that a cold inode stays cold.
fn prepare(calls: &[Call], role: &str) -> Vec<Call> {
    let (mut slots, mut mapped, mut enters) = (BTreeSet::new(), BTreeSet::new(), false);
    for call in calls {
        slots.extend(call.slot());
        match call {
            Read(slot, _, Via::Mapping) | Write(slot, _, Via::Mapping, _) | Msync(slot) => {
                mapped.insert(*slot);
            }
            Read(.., Via::CopyFileRange) | Write(_, _, Via::CopyFileRange, _) => {
                slots.insert(Slot::Private);
            }
            Stat(On::Path(path)) | Open(path, ..) => {
                enters |= path.start == Start::WorkingDirectory
            }
            Getcwd => enters = true,
            _ => {}
        }
    }
    let private = format!("/.{role}");
    let opens = slots.into_iter().filter_map(|slot| {
        let (name, flags) = match slot {
            Slot::ReadWrite => ("/a/f", O_RDWR),
            Slot::ReadOnly => ("/a/f", O_RDONLY),
            Slot::Appending => ("/a/f", O_WRONLY | O_APPEND),
            Slot::Direct => ("/a/f", O_RDONLY | O_DIRECT),
            Slot::PathOnly => ("/a/f", O_PATH),
            Slot::Parent => ("/a", O_RDONLY | O_DIRECTORY),
            Slot::Directory => ("/a/d", O_RDONLY | O_DIRECTORY),
            Slot::Private => (&*private, O_RDWR | O_CREAT),
            Slot::Fresh => return None,
        };
        Some(Open(Path::new(name), flags, slot))
    });
    let enter = enters.then(|| Chdir(Path::new("/a/d")));
    opens.chain(mapped.into_iter().map(Map)).chain(enter).collect()
}

fn heating() -> Vec<(Node, Vec<Call>)> {
    let turns = (0..2 * NODES).map(|turn| {
        let mut calls = vec![Write(Slot::ReadWrite, At::Byte(0), Via::Plain, 0)];
        if turn < NODES {
            calls.insert(0, Open(Path::new("/a/f"), O_RDWR, Slot::ReadWrite));
        }
        let change = if turn % 2 == 0 { Mknod } else { Unlink };
        calls.extend(["/a/w", "/b/w"].map(|name| change(Path::new(name))));
        (turn % NODES, calls)
    });
    turns.collect()
}
