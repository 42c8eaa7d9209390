//! A file is replaced by rename again and again. Its name is never missing or stale, and whoever
//! has an old version open can go on reading it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId, RenameMode, WriteAt};
use libc::S_IFREG;

use super::Stage;
use crate::files::call::{Answer, Call, Data, Name};
use crate::files::mount::{Failure, Mount, Outcome};
use crate::world::world;

const LONGEST_VERSION: u64 = 30_000;

struct Version {
    text: Bytes,
    author: Option<Incarnation>,
    is_synced: bool,
    /// When its rename began and ended. Until that has returned, the end is infinitely far off.
    renamed: Range<Duration>,
}

struct Document<'a> {
    stage: &'a Stage<'a>,
    name: Name,
    versions: RefCell<BTreeMap<InodeId, Version>>,
}

pub async fn play(stage: &Stage<'_>) {
    let (name, first) = stage.simulation.make_safely(stage.directory, S_IFREG).await;
    let renamed = Duration::ZERO..Duration::ZERO;
    let empty = Version { text: Bytes::new(), author: None, is_synced: true, renamed };
    let document = Document { stage, name, versions: RefCell::new([(first, empty)].into()) };
    let act = async |mount: &Rc<Mount>| {
        for _ in stage.lines() {
            stage.simulation.rest().await;
            match world().dice.one_in(2) {
                true => document.replace(mount).await?,
                false => document.read(mount).await?,
            }
        }
        Ok(())
    };
    stage.cast(act).await;
    stage.persist(async |mount| document.read(mount).await).await;
}

impl Document<'_> {
    async fn replace(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let world = world();
        let label = format!("{:016x}", world.dice.roll());
        let text =
            Bytes::from(label.repeat(world.dice.magnitude(1..LONGEST_VERSION / 16) as usize));
        let draft = Name::new(self.stage.directory, label);
        let inode = mount.must(Call::create(draft.clone(), S_IFREG)).await?.status().inode;
        mount.must(Call::Write(inode, WriteAt::Offset(0), Data(text.clone()))).await?;
        let is_synced = world.dice.one_in(2);
        if is_synced {
            mount.must(Call::Sync(inode)).await?;
        }
        let (author, renamed) = (Some(mount.who()), world.now()..Duration::MAX);
        self.versions.borrow_mut().insert(inode, Version { text, author, is_synced, renamed });
        mount.must(Call::Rename(draft, self.name.clone(), RenameMode::Replace)).await?;
        self.versions.borrow_mut().entry(inode).and_modify(|new| new.renamed.end = world.now());
        Ok(())
    }

    fn is_intact(&self, version: &Version) -> bool {
        !version.author.is_some_and(|author| self.stage.simulation.is_lost(author))
    }

    async fn read(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let start = world().now();
        let inode = match mount.call(Call::Lookup(self.name.clone())).await {
            Ok(Answer::Missing) => panic!("{:?} was missing for a moment", self.name),
            // Linux looks the name up again when a cached one leads to a deleted inode.
            Err(Failure::Refused(Error::Stale)) => return Ok(()),
            found => found?.status().inode,
        };
        let renamed = self.versions.borrow()[&inode].renamed.end;
        let is_stale = self.versions.borrow().values().any(|newer| {
            newer.renamed.start > renamed && newer.renamed.end < start && self.is_intact(newer)
        });
        assert!(!is_stale, "{:?} still leads to {inode:x?}, long after it was replaced", self.name);
        let read_twice = async {
            self.check_text(mount, inode).await?;
            self.stage.simulation.rest().await;
            self.check_text(mount, inode).await
        };
        mount.with_open(inode, read_twice).await.map(drop)
    }

    async fn check_text(&self, mount: &Rc<Mount>, inode: InodeId) -> Outcome<()> {
        let (bytes, cached) = (0..LONGEST_VERSION, world().dice.one_in(2));
        let text = mount.must(Call::Read { inode, bytes, cached }).await?.data();
        let version = &self.versions.borrow()[&inode];
        let is_whole = version.is_synced || self.is_intact(version);
        let is_part = text.iter().zip(&version.text).all(|(&got, &put)| got == put || got == 0);
        assert!(if is_whole { text == version.text } else { is_part }, "{inode:x?} is garbled");
        Ok(())
    }
}
