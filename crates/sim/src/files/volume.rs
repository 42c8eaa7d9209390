//! The volume as a whole: formatting it, emptying it, and checking it with fsck.

use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::MemoryMedium;
use glockworks_format::{Layout, MkfsOptions, Report, fsck, mkfs};
use glockworks_fs::interface::{Error, InodeId, Usage};
use libc::S_IFDIR;

use super::Simulation;
use super::call::{Answer, Call, Name};
use super::mount::{Failure, Mount, Outcome};
use crate::world::world;

const TINY_BYTES: u64 = Volume::TINY.size_bytes;

/// How long freed space may take to show in `statfs`, on a farm with nothing else to do.
pub(super) const LONGEST_RETURN_OF_SPACE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
pub struct Volume {
    pub size_bytes: u64,
    pub sector_bytes: usize,
    pub journal_bytes: u64,
    pub slots: u32,
}

impl Volume {
    pub const SLOTS: u32 = 12;
    /// Room for about five megabytes of files.
    pub const TINY: Self = Self {
        size_bytes: 34 << 20,
        sector_bytes: 512,
        journal_bytes: 1 << 20,
        slots: Self::SLOTS,
    };
    pub const ROOMY: Self = Self { size_bytes: 1 << 30, ..Self::TINY };

    pub(super) fn draw() -> Self {
        let world = world();
        let size_bytes = world.dice.pick(&[TINY_BYTES, 1 << 30, 1 << 30, 1 << 30, 1 << 36]);
        let journal_kib =
            if size_bytes == TINY_BYTES { 1024 } else { world.dice.pick(&[1024, 4096]) };
        let sector_bytes = world.dice.pick(&[512, 4096]);
        Self { size_bytes, sector_bytes, journal_bytes: journal_kib << 10, slots: Self::SLOTS }
    }

    /// Whether the workloads are expected to fill it.
    pub fn is_tiny(&self) -> bool {
        self.size_bytes <= TINY_BYTES
    }

    pub(super) async fn format(&self) -> MemoryMedium {
        let medium = MemoryMedium::new(self.size_bytes, self.sector_bytes);
        let layout = Layout { slots: Some(self.slots), journal_bytes: Some(self.journal_bytes) };
        mkfs(&*medium.open(), MkfsOptions { layout, ..MkfsOptions::default() })
            .await
            .expect("cannot format");
        medium
    }
}

impl Simulation {
    /// Unmounts everywhere, and checks that fsck finds nothing wrong.
    pub async fn stop(&self) -> Report {
        self.farm.shut_down().await;
        let report = fsck(&*self.farm.plan.medium.open(), |_| {}).await.expect("cannot run fsck");
        assert!(report.is_clean() && report.unreplayed_slots.is_empty(), "{report}");
        world().count("clean runs of fsck", 1);
        report
    }

    pub async fn usage(&self) -> Usage {
        let usage = self.any_mount().await.must(Call::Usage).await;
        usage.expect("nothing is wrong with the farm").usage()
    }

    /// Deletes everything, after which the volume must be as free as it was when `empty`.
    pub async fn check_space_comes_back(&self, empty: Usage) {
        let world = world();
        let mount = self.any_mount().await;
        mount.remove_contents(self.root()).await.expect("nothing is wrong with the farm");
        let deadline = world.now() + LONGEST_RETURN_OF_SPACE;
        for host in self.farm.nodes() {
            let mount = self.mount_where(|mount| mount.life.host == host).await;
            while let Ok(usage) = mount.must(Call::Usage).await.map(Answer::usage)
                && usage != empty
            {
                assert!(world.now() < deadline, "{host} began with {empty:?}, but has {usage:?}");
                world.sleep(Duration::from_secs(1)).await;
            }
        }
        let report = self.stop().await;
        assert_eq!((report.used_inodes, report.used_blocks), (1, 0), "{report}");
        assert_eq!((report.directories, report.files, report.orphans), (1, 0, 0), "{report}");
    }

    /// Makes an inode with a fresh name, that no crash can undo.
    pub(super) async fn make_safely(&self, directory: InodeId, file_type: u32) -> (Name, InodeId) {
        loop {
            let at = Name::new(directory, format!("{:08x}", world().dice.roll() as u32));
            let maker = self.any_mount().await;
            let attempt = async {
                let made = maker.call(Call::create(at.clone(), file_type)).await?.status().inode;
                maker.call(Call::Sync(made)).await?;
                Outcome::Ok(made)
            };
            match attempt.await {
                Ok(made) => return (at, made),
                Err(Failure::Interrupted) => self.rest().await,
                Err(Failure::Refused(error)) => panic!("cannot make {at:?}: {error}"),
            }
        }
    }
}

impl Mount {
    /// Like `rm -r`. An interrupted call of someone else's may land meanwhile and make it fail.
    pub(super) async fn remove_contents(self: &Rc<Self>, directory: InodeId) -> Outcome<()> {
        for (name, (inode, file_type)) in self.must(Call::List(directory)).await?.listing().entries
        {
            let at = Name::new(directory, name);
            let removed = if file_type == S_IFDIR {
                Box::pin(self.remove_contents(inode)).await?;
                self.call(Call::RemoveDirectory(at.clone())).await
            } else {
                self.call(Call::Unlink(at.clone())).await
            };
            assert_ne!(removed, Err(Failure::Refused(Error::NoSpace)), "{at:?} cannot be deleted");
            removed?;
        }
        Ok(())
    }
}
