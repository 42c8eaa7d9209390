//! Keeping a snapshot from being deleted under its readers, to whom Ceph would then give zeros.
//!
//! A reader protects the snapshot, which stops Ceph's own commands, and watches an object, at which
//! ours calls. One that is frozen or cut off misses the call. So a deletion first leaves a notice in
//! that object, and a reader looks for it after each read. Every call blocks.
//!
//! It also leaves its user and address there, since Ceph forgets whose a silent connection is.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use glockworks_disk::DiskError;

use crate::closing::close_aside;
use crate::image::{Image, Snapshot};
use crate::pool::Pool;
use crate::watch::Watch;
use crate::{failure, is_full};

const NOTICE: &str = "deleted";

pub struct Reader {
    pool: Arc<Pool>,
    object: String,
    entry: String,
    _watch: Watch,
}

/// A snapshot's id is never used again in the whole pool.
fn object_of(snapshot: &Snapshot) -> String {
    format!("glockworks.readers.{}", snapshot.id)
}

/// For a step that may have been taken already, or that is not needed.
fn unless<T>(outcome: io::Result<T>, is_fine: fn(&io::Error) -> bool) -> io::Result<()> {
    outcome.map(drop).or_else(|error| if is_fine(&error) { Ok(()) } else { Err(error) })
}

/// Makes the object that readers watch. A full pool would refuse that, so it is done with the snapshot.
pub fn prepare(pool: &Pool, snapshot: &Snapshot) -> io::Result<()> {
    pool.change_entry(&object_of(snapshot), ("opened", Some("yes")), None).map(drop)
}

impl Reader {
    pub fn enrol(image: &Image, snapshot: &Snapshot, user: &str) -> io::Result<Self> {
        let (pool, object) = (Arc::clone(&image.pool), object_of(snapshot));
        unless(image.protect_snapshot(&snapshot.name), |it| it.kind() == ErrorKind::ResourceBusy)?;
        let address = pool.own_address()?;
        let entry = prefix_of(user) + &address;
        pool.change_entry(&object, (&entry, Some(&address)), None)?;
        Ok(Self { _watch: Watch::begin(&pool, &object)?, pool, object, entry })
    }

    /// Whether what has been read so far was the snapshot's.
    pub fn confirm(&self) -> Result<(), DiskError> {
        match self.pool.entries(&self.object, NOTICE).map_err(failure)?.is_empty() {
            true => Ok(()),
            false => Err(DiskError::WrongVolume("the snapshot has been deleted".into())),
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let (pool, object, entry) =
            (Arc::clone(&self.pool), self.object.clone(), self.entry.clone());
        // One that stays behind only has a dead address blocked, if its machine is ever revoked.
        close_aside(move || _ = pool.change_entry(&object, (&entry, None), None));
    }
}

fn prefix_of(user: &str) -> String {
    format!("reader {user} ")
}

/// Of that user's readers, whether they are at work, asleep or dead.
pub fn addresses_of(pool: &Pool, snapshot: &Snapshot, user: &str) -> io::Result<Vec<String>> {
    Ok(pool.entries(&object_of(snapshot), &prefix_of(user))?.into_values().collect())
}

pub fn snapshot_in_use(name: &str) -> DiskError {
    DiskError::Unfit(format!("{name} is in use; unmount it everywhere first"))
}

pub fn delete_unread(image: &Image, snapshot: &Snapshot) -> Result<(), DiskError> {
    let (pool, object, name) = (&image.pool, object_of(snapshot), &snapshot.name);
    if Watch::does_anybody_answer(pool, &object).map_err(failure)? {
        return Err(snapshot_in_use(name));
    }
    // A full pool refuses only a new object, and then there has been no reader.
    unless(pool.change_entry(&object, (NOTICE, Some("yes")), None), is_full).map_err(failure)?;
    match unless(image.unprotect_snapshot(name), |it| it.kind() == ErrorKind::InvalidInput) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            pool.change_entry(&object, (NOTICE, None), None).map_err(failure)?;
            Err(DiskError::Unfit(format!("{name} has clones; run `rbd flatten` on each first")))
        }
        unprotected => unprotected.and_then(|()| image.delete_snapshot(name)).map_err(failure),
    }
}
