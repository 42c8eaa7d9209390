//! A file's time of access, which is that of its first open in each day.
//!
//! A node that has the file to itself changes the inode. One that shares it writes the time to the
//! inode's witness, which no lock makes the other nodes read again. So a time that is a day old is
//! doubted, and the next change to the inode takes in the witness's, since it will replace that.

use std::time::Duration;

use glockworks_format::{FileType, Inode, Place, Time};
use glockworks_runtime::{Instant, now};

use super::{Result, Storage, View, attributes};
use crate::interface::{Attributes, InodeId};

const DAY_SECONDS: i64 = 24 * 60 * 60;
/// For so long, a node may miss an open that another has recorded. To read the witness for every
/// `stat` would make each listing of old files as slow as the first.
const TRUST: Duration = Duration::from_secs(60);

/// What this node knows of the time in a cached inode's witness.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LastOpen {
    pub(super) time: Option<Time>,
    pub(super) read: Read,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Read {
    #[default]
    Never,
    At(Instant),
    /// While no other node could record an open, and none has been able to since.
    Alone,
}

impl LastOpen {
    /// For an inode that this node has just changed.
    pub(super) const IN_THE_INODE: Self = Self { time: None, read: Read::Alone };

    pub(super) fn apply_to(self, inode: &mut Inode) {
        inode.accessed = self.time.unwrap_or(inode.accessed);
    }

    /// Whether the witness must be read before `inode` is shown, or changed.
    pub(super) fn is_in_doubt(self, mut inode: Inode, is_to_change: bool) -> bool {
        self.apply_to(&mut inode);
        let may_be_old = match self.read {
            Read::Never => true,
            Read::At(then) => is_to_change || then.elapsed() >= TRUST,
            Read::Alone => false,
        };
        may_be_old && is_open_due(&inode)
    }
}

/// Whether an open now would be recorded.
pub(crate) fn is_open_due(inode: &Inode) -> bool {
    inode.file_type() == Some(FileType::Regular)
        && !inode.has_flag(Inode::DYING)
        && is_a_day_old(inode.accessed.seconds.get())
}

/// Whether none of a hot file's times shows that it is in use, so that an open must be recorded.
pub(crate) fn looks_unused(file: &Attributes) -> bool {
    file.mode & libc::S_IFMT == libc::S_IFREG
        && is_a_day_old(file.accessed.seconds.max(file.changed.seconds))
}

fn is_a_day_old(seconds: i64) -> bool {
    seconds <= attributes::now().seconds.get() - DAY_SECONDS
}

impl Storage {
    /// Takes the witness that was read for the inode at `place`, if that is still cached.
    pub(super) fn note_last_open(&self, place: Place, testimony: Option<&[u8]>, is_alone: bool) {
        let cache = self.cache.borrow();
        let (Ok(Some(sector)), Some(known)) =
            (cache.get(place, View::Current), cache.last_open(place.address))
        else {
            return;
        };
        if known.get().read != Read::Alone {
            let witness = self.inode_witness(place, testimony);
            let time = witness.and_then(|it| it.opened(Inode::view(sector)));
            let read = if is_alone { Read::Alone } else { Read::At(now()) };
            known.set(LastOpen { time: time.or(known.get().time), read });
        }
    }

    /// No call fails for a time of access, so a witness that cannot be read says nothing.
    pub(crate) async fn read_last_open(&self, inode: InodeId, is_alone: bool) {
        let place = self.geometry.inode_place(inode.0);
        let testimony = self.read_witness(place).await.ok().flatten();
        self.note_last_open(place, testimony.as_deref(), is_alone);
    }

    /// Call when other nodes may begin to share the inode.
    pub(crate) fn share_opens(&self, inode: InodeId) {
        if let Some(known) = self.cache.borrow().last_open(self.geometry.inode_address(inode.0)) {
            known.update(|it| LastOpen { read: Read::At(now()), ..it });
        }
    }

    /// The inode's lock must be shared, and stay so until this returns.
    pub(crate) async fn write_last_open(&self, inode: &Inode) -> Result<()> {
        let place = self.geometry.inode_place(inode.id());
        assert!(!self.is_dirty(place.address), "a shared inode is in place");
        let write = self.geometry_to_write().witness_of_open(inode, attributes::now());
        let Some((address, sector)) = write else { return Ok(()) };
        self.disk.write_forced(address, sector.clone()).await?;
        self.note_last_open(place, Some(&sector), false);
        Ok(())
    }
}
