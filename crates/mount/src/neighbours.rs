//! Asking the other mounts on this machine for proof, through their [`Proof`] files.
//!
//! This is what `glockworks up` has in place of a fence agent. It needs no network, and kills no node.
//! A mount whose processes are all dead, or whose file is in another `/run`, cannot be asked. It is waited
//! for until its [`Badge`] has gone, which is when the kernel has let go of it and all its pages.

use std::ffi::OsStr;
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;
use glockworks_cluster::{Era, Former, Incarnation, Neighbours, Origin};
use glockworks_machine::linux::loop_device::Badge;
use glockworks_machine::linux::{abort_switch, blocking, mount_table};
use glockworks_supervisor::{Proof, Tenancy, Word, wake_keepers};
use rustix::fs::{Dir, Mode, OFlags, openat};
use rustix::io::Errno;

use crate::durability::exposure::path_of;

/// For a supervisor that is running to answer.
const PATIENCE: Duration = Duration::from_millis(250);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// As this process first found it. The proofs stay there if something is later mounted over it.
static FIRST_FOLDER: OnceLock<File> = OnceLock::new();

#[derive(Clone, Copy)]
pub struct LocalMounts {
    cluster_id: u128,
    boot: u64,
}

/// A mount that has served a member of the cluster.
struct Neighbour {
    proof: Proof,
    member: Incarnation,
    tenancy: Tenancy,
}

impl Neighbours for LocalMounts {
    fn are_clean(&self, whom: Former) -> LocalBoxFuture<'static, bool> {
        let mounts = *self;
        Box::pin(blocking::start(move || mounts.ask(&whom).unwrap_or(false)))
    }

    fn has_stranger(&self, name: &str, era: Era) -> LocalBoxFuture<'static, bool> {
        let (mounts, name) = (*self, name.to_owned());
        let is_stranger = move |it: &Neighbour| {
            it.tenancy.node == name
                && !era.includes(it.member)
                && !it.says_clean()
                && !mounts.is_disused(it)
        };
        Box::pin(blocking::start(move || {
            mounts.list().map_or(true, |all| all.iter().any(is_stranger))
        }))
    }
}

impl LocalMounts {
    /// Fails for a user who may not look at them.
    pub fn open(cluster_id: u128, boot: u64) -> io::Result<Self> {
        let _is_open_already = FIRST_FOLDER.set(open_folder()?);
        Ok(Self { cluster_id, boot })
    }

    fn ask(self, whom: &Former) -> io::Result<bool> {
        let mut asked = self.list()?;
        asked.retain(|it| match *whom {
            Former::Member(member, _) => it.member == member,
            Former::AllOutside(era, _) => !era.includes(it.member),
        });
        if let (&Former::Member(member, origin), []) = (whom, &asked[..]) {
            // It has never been served, or a later member has cleaned up after it.
            let answers_for_it = |proof: &Proof| {
                let is_kin = proof.origin().is_some_and(|it| it.lineage == origin.lineage);
                is_kin || proof.get(Word::Clean) == Some(member)
            };
            return Ok(self.has_proof(answers_for_it)? || self.has_gone(origin));
        }
        asked.iter().try_for_each(|it| it.proof.set(Word::Fenced, it.member))?;
        let began = Instant::now();
        while began.elapsed() < PATIENCE
            && !asked.iter().all(|it| it.says_clean() || it.proof.is_given_up())
        {
            std::thread::sleep(LOOK_INTERVAL);
        }
        asked.retain(|it| !it.says_clean() && !self.is_disused(it));
        asked.iter().for_each(|it| wake_keepers(it.tenancy.connection));
        Ok(asked.is_empty()
            && match whom {
                Former::Member(..) => true,
                Former::AllOutside(_, members) => self.are_all_known(members)?,
            })
    }

    /// Whether each of the cluster's mounts has a proof that we can see, or is one of these `members`'.
    fn are_all_known(self, members: &[Origin]) -> io::Result<bool> {
        let mut known = members.to_vec();
        self.visit(|proof| known.extend(proof.origin()))?;
        let is_known = |badge| known.iter().any(|&it| Badge::of(self.cluster_id, it) == badge);
        Ok(Badge::all_of(self.cluster_id)?.into_iter().all(is_known))
    }

    /// Unlike a connection's number, a badge does not come to be another mount's.
    fn has_gone(self, origin: Origin) -> bool {
        let badge = Badge::of(self.cluster_id, origin);
        Badge::all_of(self.cluster_id).is_ok_and(|all| !all.contains(&badge))
    }

    /// Whether the kernel has let go of it. One that has nobody left to answer for it is taken out of
    /// the tree first, so that only its users keep it.
    fn is_disused(self, Neighbour { proof, tenancy, .. }: &Neighbour) -> bool {
        let has_gone = || {
            abort_switch::open(tenancy.connection)
                .is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
                || proof.origin().is_some_and(|it| self.has_gone(it))
        };
        if proof.is_given_up()
            && let Err(error) = mount_table::replace_dead_mount(tenancy.connection, || !has_gone())
        {
            tracing::debug!(%error, node = tenancy.node, "its dead mount stays until it is unmounted");
        }
        has_gone()
    }

    fn list(self) -> io::Result<Vec<Neighbour>> {
        let mut all = Vec::new();
        self.visit(|proof| {
            if let Some(tenancy) = proof.tenancy().filter(|it| it.cluster_id == self.cluster_id)
                && let Some(member) = proof.get(Word::Member)
            {
                all.push(Neighbour { proof, member, tenancy });
            }
        })?;
        Ok(all)
    }

    fn has_proof(self, is_wanted: impl Fn(&Proof) -> bool) -> io::Result<bool> {
        let mut is_found = false;
        self.visit(|proof| is_found |= is_wanted(&proof)).map(|()| is_found)
    }

    /// Shows `visit` the proof of each mount since the boot.
    fn visit(self, mut visit: impl FnMut(Proof)) -> io::Result<()> {
        let example = path_of("/".as_ref(), "proof");
        let (present, first) = (open_folder()?, FIRST_FOLDER.get());
        let identity = |folder: &File| folder.metadata().map(|it| (it.dev(), it.ino())).ok();
        for folder in
            first.filter(|it| identity(it) != identity(&present)).into_iter().chain([&present])
        {
            for entry in Dir::read_from(folder)? {
                let entry = entry?;
                let name = Path::new(OsStr::from_bytes(entry.file_name().to_bytes()));
                if name.extension() != example.extension() {
                    continue;
                }
                let proof =
                    match openat(folder, name, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()) {
                        Err(Errno::NOENT) => continue,
                        file => Proof::from(file?),
                    };
                if proof.origin().is_some_and(|it| it.boot == self.boot) {
                    visit(proof);
                }
            }
        }
        Ok(())
    }
}

impl Neighbour {
    fn says_clean(&self) -> bool {
        // A daemon serves no member before it has cleaned up after the last.
        self.proof.is_empty()
            || self.proof.get(Word::Clean) == Some(self.member)
            || self.proof.get(Word::Member).is_some_and(|it| it != self.member)
    }
}

fn open_folder() -> io::Result<File> {
    let example = path_of("/".as_ref(), "proof");
    let folder = example.parent().expect("it is in a folder");
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    File::open(folder)
}
