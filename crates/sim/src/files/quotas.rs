//! Setting and reading quotas as `glockworks quota` does, and counting a tree as `du` does.

use std::collections::BTreeMap;
use std::time::Duration;

use glockworks_disk::Disk;
use glockworks_format::counts::read_in_place;
use glockworks_format::{BLOCK_BYTES, Inode, read_geometry};
use glockworks_fs::Filesystem;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Error, ExtendedAttributeMode, InodeId, Operations, Result, Usage};
use glockworks_fs::quotas::{Amount, Change, Standing, Subject};

use super::call::{Call, FIRST_OWNERSHIP};
use super::mount::Mount;
use super::volume::LONGEST_RETURN_OF_SPACE;
use super::{Shape, Simulation, Upper, work_under_faults};
use crate::world::world;

/// Fewer move back into a sector of 512 bytes.
const FEWEST_COUNTS_IN_A_BLOCK: usize = 10;

impl Mount {
    /// Fails with [`Error::Counting`] until the change is complete.
    pub async fn begin_quota(&self, at: InodeId, subject: Subject, change: Change) -> Result<()> {
        let (name, value, mode) =
            (subject.to_string(), change.encode(), ExtendedAttributeMode::Set);
        self.beneath_kernel(async move |files: &Filesystem| {
            files.set_extended_attribute(Credentials::ROOT, at, name.as_bytes(), &value, mode).await
        })
        .await
    }

    pub async fn change_quota(&self, at: InodeId, subject: Subject, change: Change) {
        let deadline = world().now() + Duration::from_secs(120);
        while let Err(error) = self.begin_quota(at, subject, change).await {
            assert!(error == Error::Counting && world().now() < deadline, "{error}");
            world().sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn quotas(&self, at: InodeId, subject: Subject) -> Vec<Standing> {
        let value = self.beneath_kernel(async move |files: &Filesystem| {
            files.extended_attribute(Credentials::ROOT, at, subject.to_string().as_bytes()).await
        });
        Standing::decode_all(&value.await.expect("nothing is wrong with the farm"))
            .expect("a report")
    }

    pub async fn measure_tree(&self, top: InodeId) -> Amount {
        let measure = async move |files: &Filesystem| {
            let (mut blocks, mut left) = (BTreeMap::new(), vec![top]);
            while let Some(inode) = left.pop() {
                let mut next = files.attributes(inode).await?.value.parent.map(|_| 0);
                while let Some(position) = next {
                    let listed = files.list(inode, position, 1000).await?;
                    next = listed.last().map(|last| last.next_position);
                    let below = listed.iter().filter(|it| !matches!(&it.name[..], b"." | b".."));
                    left.extend(below.map(|it| it.inode));
                }
                let bytes = files.attributes(inode).await?.value.allocated_bytes;
                blocks.insert(inode, (bytes / BLOCK_BYTES) as i64);
            }
            Result::Ok(Amount { blocks: blocks.values().sum(), files: blocks.len() as i64 })
        };
        self.beneath_kernel(measure).await.expect("nothing is wrong with the farm")
    }

    /// Once what was deleted has been freed, a tree's count must be just what is in it.
    pub async fn check_count(&self, top: InodeId) -> Amount {
        let deadline = world().now() + Duration::from_secs(60);
        loop {
            let found = self.measure_tree(top).await;
            let counted = self.quotas(top, Subject::Tree).await[0].used;
            if counted == found {
                return found;
            }
            assert!(world().now() < deadline, "counted {counted:?}, but found {found:?}");
            world().sleep(Duration::from_secs(2)).await;
        }
    }
}

/// The usual tenants, crowds and faults, with every inode counted, and limits that are never reached.
pub async fn simulate() {
    let simulation = Simulation::start_under(Upper::StandIn, Shape::draw()).await;
    let (empty, root) = (simulation.usage().await, simulation.root());
    let blocks = Some((2 * simulation.shape.volume.size_bytes / BLOCK_BYTES) as i64);
    for subject in [Subject::Tree, Subject::User(FIRST_OWNERSHIP.user)] {
        let change = Change::Set { blocks, files: blocks };
        simulation.any_mount().await.change_quota(root, subject, change).await;
    }
    let mut tenants = work_under_faults(&simulation).await;
    simulation.restart_and_take_stock(&mut tenants).await;
    simulation.any_mount().await.check_count(root).await;
    check_only_counts_stay(&simulation, empty).await;
}

/// As [`Simulation::check_space_comes_back`]. But what one slot has charged and another refunded stays
/// in both, so a slot keeps its tree if it has more counts than fit in its sector.
async fn check_only_counts_stay(simulation: &Simulation, empty: Usage) {
    let (mount, root) = (simulation.any_mount().await, simulation.root());
    mount.remove_contents(root).await.expect("nothing is wrong with the farm");
    world().sleep(LONGEST_RETURN_OF_SPACE).await;
    assert_eq!(mount.check_count(root).await, Amount { blocks: 0, files: 1 });
    let mut missing_bytes = 0;
    for host in simulation.farm.nodes() {
        let mount = simulation.mount_where(|mount| mount.life.host == host).await;
        let usage = mount.must(Call::Usage).await.expect("nothing is wrong with the farm").usage();
        assert_eq!(Usage { free_bytes: empty.free_bytes, ..usage }, empty);
        missing_bytes = missing_bytes.max(empty.free_bytes - usage.free_bytes);
    }
    let (report, disk) = (simulation.stop().await, simulation.farm.plan.medium.open());
    let (geometry, mut kept) = (read_geometry(&*disk).await.expect("fsck has read it"), 0);
    for (slot, address) in (0..).zip(geometry.slot_table().step_by(geometry.sector_bytes())) {
        let sector = disk.read(address, geometry.sector_bytes()).await.expect("fsck has read it");
        let counts = read_in_place(&*disk, &geometry, slot, sector.clone()).await;
        if counts.expect("fsck has read them").len() >= FEWEST_COUNTS_IN_A_BLOCK {
            kept += Inode::view(&sector).blocks.get();
        }
    }
    assert!(missing_bytes <= kept * BLOCK_BYTES, "{missing_bytes} bytes did not come back");
    assert_eq!((report.used_inodes, report.used_blocks, report.pending_blocks), (1, kept, 0));
    assert_eq!((report.directories, report.files, report.orphans), (1, 0, 0), "{report}");
}
