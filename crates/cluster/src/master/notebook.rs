//! Where a master keeps its [`Notes`] between its lives.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tokio::sync::oneshot;

use super::Notes;
use crate::ledger::{seal, unseal};

/// The file has two pages, which are written in turn, so a torn one leaves the other.
const PAGE_BYTES: usize = 4096;

pub trait Notebook {
    /// What the last life wrote. Notes that are missing or damaged are blank.
    fn found(&self) -> Notes;

    /// Durably. The caller has one write under way at a time.
    fn write(&self, notes: Notes) -> LocalBoxFuture<'_, io::Result<()>>;
}

/// It lasts as long as its owner keeps it.
#[derive(Default)]
pub struct MemoryNotebook(RefCell<Notes>);

impl Notebook for MemoryNotebook {
    fn found(&self) -> Notes {
        self.0.borrow().clone()
    }

    fn write(&self, notes: Notes) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.0.replace(notes);
            Ok(())
        })
    }
}

/// The cluster's identity, a count of the writes, and the notes.
type Page = (u128, u64, Notes);

/// A page's place and bytes, and who waits for them to be durable.
type Errand = (u64, Bytes, oneshot::Sender<io::Result<()>>);

pub struct FileNotebook {
    /// To a thread, since no grant may wait for the master's own disk.
    errands: mpsc::Sender<Errand>,
    cluster: u128,
    found: Notes,
    /// Counts only those that succeeded, so that a failing disk is kept off the last good page.
    writes: Cell<u64>,
}

impl FileNotebook {
    /// Creates the file if it is missing. Another cluster's notes are written over.
    pub fn open(path: &Path, cluster: u128) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
        file.set_len(2 * PAGE_BYTES as u64)?;
        File::open(path.parent().ok_or(io::ErrorKind::InvalidInput)?)?.sync_all()?;
        let read = |place| {
            let mut page = [0; PAGE_BYTES];
            file.read_exact_at(&mut page, place_of(place)).ok()?;
            unseal::<Page>(&page).filter(|page| page.0 == cluster)
        };
        let latest = (0..2).filter_map(read).max_by_key(|page| page.1);
        let (_, writes, found) = latest.unwrap_or_default();
        let (errands, queue) = mpsc::channel::<Errand>();
        std::thread::Builder::new().name("notebook".into()).spawn(move || {
            for (place, page, done) in queue {
                glockworks_disk::trial::set_real_time(glockworks_disk::trial::is("rRK"));
                if glockworks_disk::trial::is("m") {
                    _ = done.send(Ok(()));
                    continue;
                }
                _ = done.send(file.write_all_at(&page, place).and_then(|()| file.sync_data()));
            }
        })?;
        Ok(Self { errands, cluster, found, writes: writes.into() })
    }
}

fn place_of(write: u64) -> u64 {
    write % 2 * PAGE_BYTES as u64
}

impl Notebook for FileNotebook {
    fn found(&self) -> Notes {
        self.found.clone()
    }

    fn write(&self, notes: Notes) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let number = self.writes.get() + 1;
            let page = seal(&(self.cluster, number, notes), PAGE_BYTES);
            let (done, outcome) = oneshot::channel();
            self.errands.send((place_of(number), page, done)).map_err(io::Error::other)?;
            outcome.await.map_err(io::Error::other)??;
            self.writes.set(number);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_page_leaves_the_one_before_and_strange_notes_are_blank() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let found = |cluster| FileNotebook::open(&path, cluster).unwrap().found().level;
        let notebook = FileNotebook::open(&path, 7).unwrap();
        glockworks_runtime::block_on(async {
            for level in 1..=3 {
                notebook.write(Notes { level, ..Notes::default() }).await.unwrap();
            }
        });
        assert_eq!((found(7), found(8)), (3, 0));
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(b"torn", place_of(3) + 100).unwrap();
        assert_eq!(found(7), 2);
        std::fs::write(&path, "anything").unwrap();
        assert_eq!(found(7), 0);
    }
}
