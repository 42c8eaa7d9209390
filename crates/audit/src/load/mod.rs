//! The load: client processes that use the mounts through POSIX calls alone.
//!
//! Each runs one probe, because a process that waits for one lock can observe nothing else, and
//! because a mapping that fails ends its whole process.

mod board;
pub mod client;
mod contend;
mod crew;
mod errands;
mod hot;
mod idle;
pub mod layout;
mod mapping;
mod pressure;
mod read;
mod render;
pub mod stamp;
mod write;

pub use board::Board;
use client::{Client, Step};
pub use crew::Crew;
use layout::QUIET;
use serde::{Deserialize, Serialize};

use crate::record::{Chore, Node, Object, Via};

/// The objects that each node owns.
const OWNED: [fn(Node) -> Object; 7] = [
    Object::Pages,
    Object::Word,
    Object::Size,
    Object::ModifiedTime,
    Object::ExtendedAttribute,
    Object::Flag,
    Object::Replaced,
];

/// The file in the run's folder that tells [`Probe::Verify`] what to read.
pub const CHANGED_OBJECTS: &str = "changed.json";

/// How a reader opens and maps its file. A node may cache a file that nobody can write there in
/// quite another way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    Render,
    Own,
    Revise,
    Save,
    RunErrands,
    Roam,
    Stare(Object, Via, Access),
    CountInMapping,
    CountUnderLocks,
    ClaimNames,
    Relabel,
    Paint,
    Crop,
    Retouch,
    Review(Node),
    Install,
    Search,
    CreateEntries,
    Sweep,
    Scribble,
    Prepare,
    Fill,
    Occupy,
    Free,
    Verify,
}

impl Probe {
    fn runs_once(self) -> bool {
        matches!(self, Self::Prepare | Self::Fill | Self::Occupy | Self::Free | Self::Verify)
    }

    fn name(self) -> String {
        match self {
            Self::Stare(..) => "Stare".into(),
            Self::Review(_) => "Review".into(),
            other => format!("{other:?}"),
        }
    }

    fn run(self, client: &Client) -> Step<()> {
        match self {
            Self::Render => render::render(client),
            Self::Own => write::own(client),
            Self::Revise => write::revise(client),
            Self::Save => write::save(client),
            Self::RunErrands => errands::run(client),
            Self::Roam => read::roam(client),
            Self::Stare(object, via, access) => read::stare(client, object, via, access),
            Self::CountInMapping => contend::count_in_a_mapping(client),
            Self::CountUnderLocks => contend::count_under_locks(client),
            Self::ClaimNames => contend::claim_names(client),
            Self::Relabel => hot::relabel(client),
            Self::Paint => hot::paint(client),
            Self::Crop => hot::crop(client),
            Self::Retouch => idle::retouch(client),
            Self::Review(owner) => idle::review(client, owner),
            Self::Install => idle::install(client),
            Self::Search => idle::search(client),
            Self::CreateEntries => contend::create_entries(client),
            Self::Sweep => pressure::sweep(client),
            Self::Scribble => pressure::scribble(client),
            Self::Prepare => layout::prepare(client),
            Self::Fill => pressure::fill(client),
            Self::Occupy => pressure::occupy(client),
            Self::Free => pressure::free(client),
            Self::Verify => {
                let objects: Vec<Object> = client.chore(Chore::Open, || {
                    let list = std::fs::read(client.orders.run.join(CHANGED_OBJECTS))?;
                    Ok(serde_json::from_slice(&list)?)
                })?;
                read::verify(client, &objects)
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// The main job, and a probe for each promise.
    Farm,
    /// The same, while inodes are evicted and mappings are dirtied.
    FarmUnderPressure,
    HotDirectory,
}

impl Workload {
    pub fn probes(self, node: Node, nodes: Node) -> Vec<Probe> {
        use Access::{ReadOnly, ReadWrite};
        let (next, further) = ((node + 1) % nodes, (node + 2) % nodes);
        let cached_pages = [Via::Mapping, Via::Sendfile][usize::from(node % 2)];
        let mut farm = vec![
            Probe::Render,
            Probe::Render,
            Probe::Own,
            Probe::Roam,
            Probe::Stare(Object::Pages(next), Via::Handle, ReadWrite),
            Probe::Stare(Object::Pages(next), Via::Mapping, ReadWrite),
            Probe::Stare(Object::Pages(next), Via::Sendfile, ReadWrite),
            Probe::Stare(
                Object::Size(next),
                [Via::Name, Via::Handle][usize::from(node % 2)],
                ReadWrite,
            ),
            Probe::Stare(Object::Flag(next), Via::Name, ReadOnly),
            Probe::CountInMapping,
            Probe::CountUnderLocks,
            Probe::ClaimNames,
            Probe::Stare(Object::Pages(further), cached_pages, ReadOnly),
            Probe::Revise,
            Probe::Save,
            Probe::Stare(Object::Pages(QUIET + next), cached_pages, ReadOnly),
            Probe::Stare(Object::Pages(QUIET + further), Via::Handle, ReadOnly),
            Probe::Stare(Object::Size(QUIET + next), Via::Name, ReadOnly),
            Probe::Stare(Object::Replaced(QUIET + next), Via::Name, ReadOnly),
            Probe::Relabel,
            Probe::Paint,
            Probe::Retouch,
            Probe::Review(next),
            Probe::Install,
            Probe::Search,
            Probe::RunErrands,
        ];
        farm.extend((next == 0).then_some(Probe::Crop));
        match self {
            Self::Farm => farm,
            Self::FarmUnderPressure => [&farm[..], &[Probe::Sweep, Probe::Scribble]].concat(),
            Self::HotDirectory => vec![Probe::CreateEntries; 4],
        }
    }
}
