//! Whether this daemon's death would lose a change, kept where the next daemon can read it.
//!
//! A node is started again by itself, so a job can outlive a crash without making any call that
//! fails. Its `syncfs` or `umount` must then not confirm what the dead node took with it.
//!
//! The mark is the length of a file, which needs no space to change. The file is named after the
//! mount point, so it lasts through any number of restarts. Only a length of [`SAFE`] clears the dead node,
//! so a mark that could not be made counts against it. Its second name is after the connection, by
//! which an unmount finds it from any bind of the mount.
//!
//! Beside it lies the list of the inodes that are [`AtRisk`], for `fsync`. No change is accepted
//! while either cannot be written, and no daemon mounts that cannot read or replace them.
//!
//! A daemon that has only been detached goes on working. Its *voucher* names its incarnation until it
//! first knows of a loss, so that the next can find out whether all that it lists has been saved.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use glockworks_cluster::Incarnation;
use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::procfs::{self, Unseen};
pub use glockworks_machine::linux::run_folder::{FOLDER, path_of};

use super::at_risk::{AtRisk, AuthorSlots, InodeSlots, PUBLISHER};

const EXPOSED: u64 = 0;
const SAFE: u64 = 1;
/// A mount point's files, in the order in which they are replaced.
const KINDS: [&str; 4] = ["voucher", "authors", "inodes", "mark"];

#[derive(Default)]
pub struct Exposure {
    mark: Option<File>,
    voucher: Option<File>,
    pub(super) is_safe: bool,
    is_refusing: bool,
    /// While every loss that is known here has been inherited from it.
    predecessor: Option<Predecessor>,

    at_risk: Rc<AtRisk>,
}

/// What a dead daemon has left for the next to report.
#[derive(Default)]
pub struct Legacy {
    pub may_have_lost_changes: bool,
    pub inodes: Vec<InodeId>,
    /// The threads that are still running, and whose changes to an inode may have been lost.
    pub authors: BTreeSet<(InodeId, u32)>,
    predecessor: Option<Predecessor>,
}

/// The files of a daemon that may only have been detached, and may yet save all that they list.
struct Predecessor {
    lists: [File; 2],
    mark: File,
    /// It is missing if there was no room to make it.
    voucher: Option<File>,
    inodes: Vec<InodeId>,
    is_acquitted: bool,
}

impl Predecessor {
    fn at(mount_point: &Path, inodes: &[InodeId]) -> Option<Self> {
        let open = |kind| File::open(path_of(mount_point, kind)).ok();
        let [voucher, authors, listed, mark] = KINDS.map(open);
        let (lists, inodes) = ([authors?, listed?], inodes.to_vec());
        Some(Self { lists, mark: mark?, voucher, inodes, is_acquitted: false })
    }

    fn vouches_for(&self) -> Option<Incarnation> {
        let mut number = [0; 8];
        self.voucher.as_ref()?.read_exact_at(&mut number, 0).ok()?;
        Some(Incarnation(u64::from_le_bytes(number)))
    }

    fn has_lost_nothing(&self) -> bool {
        let is_empty = |mut list: &File| {
            let mut bytes = Vec::new();
            list.rewind().and_then(|()| list.read_to_end(&mut bytes)).is_ok()
                && bytes.iter().all(|&it| it == 0)
        };
        self.mark.metadata().is_ok_and(|it| it.len() == SAFE) && self.lists.iter().all(is_empty)
    }
}

pub fn make_anew(path: &Path, otherwise: &str) -> Option<File> {
    let complain = |error: &_| tracing::info!(%error, ?path, "cannot make this, so {otherwise}");
    create_afresh(path).inspect_err(complain).ok()
}

pub fn create_afresh(path: &Path) -> io::Result<File> {
    let _is_there = DirBuilder::new().mode(0o700).create(FOLDER);
    // Its last owner may still be running, and have it open.
    let _is_absent = fs::remove_file(path);
    File::create_new(path)
}

/// For an error that keeps a daemon from mounting.
pub fn explain(error: io::Error) -> io::Error {
    let text = format!(
        "cannot use the records in {FOLDER} ({error}), so `fsync` could hide what a crash has \
         lost; make that folder readable and writable, with some room"
    );
    io::Error::new(error.kind(), text)
}

fn mark_of(connection: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("connection-{connection}"))
}

fn is_exposed(mark: &Path) -> bool {
    !fs::metadata(mark).is_ok_and(|mark| mark.len() == SAFE)
}

fn has_had_a_node(mount_point: &Path) -> bool {
    path_of(mount_point, "mark").exists()
}

/// Whether the connection's node is known to have been mounted on another folder.
pub fn is_a_bind(mount_point: &Path, connection: u64) -> bool {
    mark_of(connection).exists() && !has_had_a_node(mount_point)
}

/// For a connection that is still mounted.
pub fn may_have_lost_changes(connection: u64) -> bool {
    is_exposed(&mark_of(connection))
}

/// Call once an unmount has reported them, and only if that has ended the node.
pub fn forget_losses(mount_point: &Path) {
    for kind in KINDS {
        let _is_absent = fs::remove_file(path_of(mount_point, kind));
    }
}

/// For a folder where only a snapshot was mounted, and nothing will be again.
pub fn forget_mount_point(mount_point: &Path) {
    let stem = path_of(mount_point, "");
    for entry in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
        if entry.path().as_os_str().as_bytes().starts_with(stem.as_os_str().as_bytes()) {
            let _is_absent = fs::remove_file(entry.path());
        }
    }
}

/// Puts another volume's files aside until that is mounted here again. Returns whether the last
/// mount was of this one, as it is taken to be if it did not say.
fn turn_to_volume(mount_point: &Path, volume: u64) -> io::Result<bool> {
    let path = |kind: &str| path_of(mount_point, kind);
    let rename = |from: &str, to: &str| match fs::rename(path(from), path(to)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        renamed => renamed,
    };
    let this = format!("{volume:x}");
    let other = fs::read_to_string(path("volume")).ok().filter(|last| *last != this);
    if let Some(other) = &other {
        KINDS.iter().try_for_each(|kind| rename(kind, &format!("{kind}.{other}")))?;
    }
    create_afresh(&path("volume.new"))?.write_all(this.as_bytes())?;
    rename("volume.new", "volume")?;
    KINDS.iter().try_for_each(|kind| rename(&format!("{kind}.{this}"), kind))?;
    Ok(other.is_none())
}

impl Legacy {
    pub fn of(mount_point: &Path, volume: u64, has_dead_mount: bool) -> io::Result<Self> {
        let has_dead_mount = turn_to_volume(mount_point, volume)? && has_dead_mount;
        let mark = path_of(mount_point, "mark");
        let may_have_lost_changes = (has_dead_mount || mark.try_exists()?) && is_exposed(&mark);
        let inodes = InodeSlots::read(&path_of(mount_point, "inodes"))?;
        let inodes = Vec::from_iter(inodes.into_iter().map(|[inode]| InodeId(inode)));
        let authors = (AuthorSlots::read(&path_of(mount_point, "authors"))?.into_iter())
            .map(|[inode, thread]| (InodeId(inode), thread as u32))
            .filter(|&(_, thread)| {
                thread == PUBLISHER
                    || procfs::read_about_thread(thread, "comm") != Err(Unseen::Ended)
            });
        let predecessor = Predecessor::at(mount_point, &inodes)
            .filter(|_| may_have_lost_changes && !has_dead_mount);
        Ok(Self { may_have_lost_changes, inodes, authors: authors.collect(), predecessor })
    }
}

impl Exposure {
    /// The last daemon's files stay until [`Self::replace_the_last`].
    pub fn keep_mark(
        &mut self,
        mount_point: &Path,
        connection: u64,
        at_risk: &Rc<AtRisk>,
    ) -> io::Result<()> {
        let make = |kind| create_afresh(&path_of(mount_point, kind));
        let _is_absent = fs::remove_file(mark_of(connection));
        (self.mark, self.voucher) = (Some(make("mark.new")?), Some(make("voucher.new")?));
        fs::hard_link(path_of(mount_point, "mark.new"), mark_of(connection))?;
        (self.is_safe, self.at_risk) = (false, Rc::clone(at_risk));
        at_risk.keep_in(make("inodes.new")?, make("authors.new")?)
    }

    /// Call once the mark shows the `legacy`, which must outlast this daemon too.
    pub fn replace_the_last(&mut self, mount_point: &Path, legacy: Legacy) -> io::Result<()> {
        self.predecessor = legacy.predecessor;
        self.voucher.take_if(|_| legacy.may_have_lost_changes);
        legacy.inodes.iter().try_for_each(|&inode| self.at_risk.add(inode).map(drop))?;
        legacy.authors.iter().try_for_each(|&(inode, thread)| self.at_risk.owe(inode, thread))?;
        KINDS.into_iter().try_for_each(|kind| {
            fs::rename(path_of(mount_point, &format!("{kind}.new")), path_of(mount_point, kind))
        })
    }

    /// True once, if all the losses so far were inherited, and have turned out to be none.
    pub fn take_acquittal(&mut self) -> bool {
        self.predecessor.take_if(|it| it.is_acquitted || it.has_lost_nothing()).is_some()
    }

    /// For this daemon's first incarnation.
    pub fn vouch_for(&self, own: Incarnation) {
        let _or_it_stays_empty =
            self.voucher.as_ref().map(|it| it.write_all_at(&own.0.to_le_bytes(), 0));
    }

    /// A predecessor that knows of no loss, with the inodes that it had listed.
    pub fn hopeful_predecessor(&self) -> Option<(Incarnation, Vec<InodeId>)> {
        let predecessor = self.predecessor.as_ref()?;
        Some((predecessor.vouches_for()?, predecessor.inodes.clone()))
    }

    /// Call once those inodes are durable, with whether it was still a member then.
    pub fn judge_predecessor(&mut self, has_lived: bool) {
        if let Some(predecessor) = &mut self.predecessor {
            predecessor.is_acquitted |= has_lived && predecessor.vouches_for().is_some();
            predecessor.voucher = None;
        }
    }

    /// Call just before [`super::Durability::begin_change`]. It fails if a crash could hide the change's loss.
    pub fn admit_change(&mut self) -> io::Result<()> {
        let admitted = self.set_safe(false).and_then(|()| self.at_risk.make_room());
        if !std::mem::replace(&mut self.is_refusing, admitted.is_err())
            && let Err(error) = &admitted
        {
            tracing::error!(%error, "refusing changes, which cannot be listed in {FOLDER}; make room there");
        }
        admitted
    }

    /// No sync will report the loss of the `forgotten` inode any more.
    pub fn note_loss(&mut self, inode: InodeId, forgotten: Option<InodeId>) {
        self.predecessor = None;
        let emptied = self.voucher.take().map_or(Ok(()), |it| it.set_len(0));
        // Both were written when the lost change was admitted, so this seldom writes anything.
        if let Err(error) = self.set_safe(false).and(self.at_risk.note_loss(inode)).and(emptied) {
            tracing::error!(%error, "cannot list a loss in {FOLDER}; make room there");
        }
        forgotten.into_iter().for_each(|inode| self.at_risk.note_told(inode, None));
    }

    pub fn note_told(&self, inode: InodeId, thread: Option<u32>) {
        self.at_risk.note_told(inode, thread);
    }

    pub(super) fn review(&mut self, is_durable: impl Fn(InodeId) -> bool, is_exposed: bool) {
        self.at_risk.review(is_durable);
        let _is_tried_again = self.set_safe(!is_exposed);
    }

    pub(super) fn set_safe(&mut self, is_safe: bool) -> io::Result<()> {
        if let Some(mark) = self.mark.as_ref().filter(|_| self.is_safe != is_safe) {
            mark.set_len(if is_safe { SAFE } else { EXPOSED })?;
        }
        self.is_safe = is_safe;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_is_admitted_while_the_mark_cannot_be_set() {
        let mark = File::open("/dev/null").ok();
        let mut exposure = Exposure { mark, is_safe: true, ..Exposure::default() };
        assert!(exposure.admit_change().is_err() && exposure.admit_change().is_err());
    }
}
