//! Damages a volume that real nodes have written, repairs it, and has them use it again.
//!
//! First the damage is only to what can be derived, so every tenant must find its tree exactly as
//! it was. Then it is to anything, so all that can be asked is that what is left works; and that
//! nodes which meet it before the repair give errors, and neither crash nor hang.

use std::rc::Rc;

use glockworks_disk::{Disk, MemoryDisk};
use glockworks_format::{
    BLOCK_BYTES, BlockKind, Geometry, GroupMap, Header, Inode, Place, Repair, fsck, read_geometry,
    seal,
};
use glockworks_fs::Filesystem;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Error, InodeId, Operations, WriteAt};
use libc::{S_IFDIR, S_IFLNK, S_IFREG};

use super::call::{Answer, Call, Data, Name};
use super::mount::{Failure, Mount, Outcome};
use super::{Shape, Simulation, work_under_faults};
use crate::world::{note, world};

/// Groups fill from their start, so that is where most tree nodes are.
const BLOCKS_SEARCHED_PER_GROUP: u64 = 1024;

/// Damage can put a directory inside itself.
const DEPTH_MAX: u32 = 6;

pub async fn simulate() {
    let (simulation, world) = (Simulation::start(Shape::draw()).await, world());
    let dice = &world.dice;
    let empty = simulation.usage().await;
    let mut tenants = work_under_faults(&simulation).await;

    simulation.stop().await;
    let vandal = Vandal::new(&simulation).await;
    for place in vandal.metadata().await {
        if vandal.is_derived(place) && dice.one_in(2) {
            vandal.change(place, rot).await;
        } else if place.kind == BlockKind::Inode && dice.one_in(8) {
            vandal.change(place, miscount).await;
        }
    }
    assert!(!repair(&vandal.disk).await, "the repair gave something up");
    simulation.boot().await;
    for tenant in &mut tenants {
        tenant.take_stock(None).await;
    }

    simulation.stop().await;
    let vandal = Vandal::new(&simulation).await;
    let metadata = vandal.metadata().await;
    // A simulated node does not ask for another slot if its own is damaged.
    let mountable: Vec<_> = metadata.iter().copied().filter(|&it| !vandal.is_of_slot(it)).collect();
    let is_used_damaged = dice.one_in(2);
    for _ in 0..dice.magnitude(1..64) {
        let place = dice.pick(if is_used_damaged { &mountable } else { &metadata });
        vandal.change(place, dice.pick(&[rot, scribble, scribble])).await;
    }
    if is_used_damaged {
        let inodes: Vec<_> =
            mountable.into_iter().filter(|it| it.kind == BlockKind::Inode).collect();
        vandal.change(dice.pick(&inodes), doubt).await;
        simulation.is_damaged.set(true);
        simulation.boot().await;
        try_everything(&simulation, simulation.root(), DEPTH_MAX).await;
        simulation.farm.shut_down().await;
        simulation.is_damaged.set(false);
    }
    repair(&Vandal::new(&simulation).await.disk).await;
    simulation.has_damaged_data.set(true);
    simulation.boot().await;
    let used = use_everything(&simulation.any_mount().await, simulation.root()).await;
    used.expect("a repaired volume must work");
    simulation.check_space_comes_back(empty).await;
}

/// Returns whether it admitted to a loss.
pub(super) async fn repair(disk: &MemoryDisk) -> bool {
    let repair = Repair::plan(disk, |_| {}).await.expect("cannot plan the repair");
    repair.actions.iter().for_each(|action| note(format_args!("{action}")));
    let loses = repair.actions.iter().any(|action| action.loses);
    world().count("repairs", u64::from(!repair.actions.is_empty()));
    world().count("repairs with losses", loses.into());
    repair.apply(&*disk.medium().open()).await.expect("cannot repair");
    let report = fsck(disk, |_| {}).await.expect("cannot run fsck");
    assert!(report.is_clean(), "{report}");
    loses
}

/// Damage under a good checksum can set the immutable flag, as it can any mode, and no repair can tell.
async fn thaw(mount: &Mount, inode: InodeId) -> Outcome<()> {
    let thaw =
        async move |files: &Filesystem| files.set_immutable(Credentials::ROOT, inode, false).await;
    mount.beneath_kernel(thaw).await.map_err(Failure::Refused)
}

pub(super) async fn use_everything(mount: &Rc<Mount>, directory: InodeId) -> Outcome<()> {
    thaw(mount, directory).await?;
    for (name, (inode, file_type)) in mount.must(Call::List(directory)).await?.listing().entries {
        mount.call(Call::Lookup(Name::new(directory, name))).await?;
        mount.call(Call::ListExtended(inode)).await?;
        if file_type == S_IFDIR {
            Box::pin(use_everything(mount, inode)).await?;
        } else if file_type == S_IFREG {
            match mount.call(Call::Read { inode, bytes: 0..1 << 20, cached: false }).await {
                // A repair reads no data, and never makes what fails its sums believed.
                Err(Failure::Refused(Error::DamagedData { .. })) => {}
                read => drop(read?),
            }
            thaw(mount, inode).await?;
            mount.call(Call::Truncate(inode, 0)).await?;
            // The volume may be full.
            _ = mount.call(Call::Write(inode, WriteAt::End, Data(vec![1; 5000].into()))).await;
        }
    }
    Ok(())
}

async fn try_everything(simulation: &Simulation, directory: InodeId, depth: u32) {
    let attempt = async |call| simulation.any_mount().await.call(call).await;
    let Ok(listed) = attempt(Call::List(directory)).await else { return };
    _ = attempt(Call::create(Name::new(directory, "new"), S_IFDIR)).await;
    for (name, (inode, file_type)) in listed.listing().entries {
        let at = Name::new(directory, name);
        // The kernel goes no further with an inode that is not what its name said.
        let found = attempt(Call::Lookup(at.clone())).await;
        if !found
            .is_ok_and(|found| found != Answer::Missing && found.status().file_type == file_type)
        {
            continue;
        }
        let calls = match file_type {
            S_IFDIR if depth > 0 => {
                Box::pin(try_everything(simulation, inode, depth - 1)).await;
                vec![Call::RemoveDirectory(at)]
            }
            S_IFREG => vec![
                Call::Read { inode, bytes: 0..1 << 20, cached: false },
                Call::Write(inode, WriteAt::Offset(100), Data(vec![1; 9000].into())),
                Call::Write(inode, WriteAt::End, Data(vec![1; 100].into())),
                Call::ListExtended(inode),
                Call::Truncate(inode, 5000),
                Call::Unlink(at),
            ],
            S_IFLNK => vec![Call::ReadLink(inode), Call::Unlink(at)],
            _ => continue,
        };
        for call in calls {
            if !world().dice.one_in(3) {
                _ = attempt(call).await;
            }
        }
    }
}

pub(super) fn rot(block: &mut [u8]) {
    block[world().dice.index(block.len())] ^= 1 << world().dice.below(8);
}

fn miscount(sector: &mut [u8]) {
    let inode = Inode::view_mut(sector);
    // Without links, an inode that also has no name would be rightly freed; with them, rightly kept.
    if inode.links > 0 {
        inode.links += world().dice.within(1..4) as u32;
    }
    inode.blocks += world().dice.below(2);
    seal(sector);
}

/// A doubt that nothing can settle, which once kept a lookup trying for ever.
fn doubt(sector: &mut [u8]) {
    Inode::view_mut(sector).set_flag(Inode::UNSURE, true);
    seal(sector);
}

/// As a bug would: under a good checksum.
pub(super) fn scribble(block: &mut [u8]) {
    let world = world();
    let dice = &world.dice;
    let offset = dice.magnitude(size_of::<Header>() as u64..block.len() as u64) as usize;
    let offset =
        if dice.one_in(2) { offset } else { block.len() - 1 - (offset - size_of::<Header>()) };
    block[offset] = dice.magnitude(0..256) as u8;
    seal(block);
}

pub(super) struct Vandal {
    pub(super) disk: Rc<MemoryDisk>,
    geometry: Geometry,
}

impl Vandal {
    pub(super) async fn new(simulation: &Simulation) -> Self {
        let disk = simulation.farm.plan.medium.open();
        // A node that died before any master had admitted it leaves its key behind.
        for key in disk.keys().await.expect("the disk is sound") {
            disk.preempt(key).await.expect("the disk is sound");
        }
        Self::beside_the_nodes(simulation).await
    }

    pub(super) async fn beside_the_nodes(simulation: &Simulation) -> Self {
        let disk = simulation.farm.plan.medium.open();
        Self { geometry: read_geometry(&*disk).await.expect("the volume is sound"), disk }
    }

    pub(super) async fn read(&self, place: Place) -> Vec<u8> {
        let read = self.disk.read(place.address, self.geometry.length_of(place.kind));
        read.await.expect("the disk is sound").into()
    }

    pub(super) async fn change(&self, place: Place, change: fn(&mut [u8])) {
        note(format_args!("damages the {place}"));
        let mut block = self.read(place).await;
        change(&mut block);
        self.disk.medium().decay(place.address, &block);
    }

    /// Changes a bit in some of the blocks that hold no metadata.
    pub(super) async fn rot_data(&self) {
        let metadata = self.metadata().await;
        for header in metadata.iter().filter(|it| it.kind == BlockKind::GroupHeader) {
            let blocks = self.geometry.data_blocks(header.owner as u32);
            for address in
                blocks.take(BLOCKS_SEARCHED_PER_GROUP as usize).map(|it| it * BLOCK_BYTES)
            {
                if world().dice.one_in(8) && metadata.iter().all(|it| it.address != address) {
                    let read = self.disk.read(address, BLOCK_BYTES as usize);
                    let mut block = Vec::from(read.await.expect("the disk is sound"));
                    rot(&mut block);
                    self.disk.medium().decay(address, &block);
                }
            }
        }
    }

    fn is_derived(&self, place: Place) -> bool {
        matches!(place.kind, BlockKind::GroupHeader | BlockKind::GroupMap)
            || self.geometry.slot_table().contains(&place.address)
    }

    pub(super) fn is_of_slot(&self, place: Place) -> bool {
        let owner = self.geometry.inode_address(place.owner);
        place.kind == BlockKind::JournalHeader || self.geometry.slot_table().contains(&owner)
    }

    /// Nearly every metadata block, and some that have been freed.
    pub(super) async fn metadata(&self) -> Vec<Place> {
        let geometry = &self.geometry;
        let slots = 0..geometry.slots();
        let mut places = vec![geometry.map_place(0), geometry.journal_place(0)];
        places.extend(slots.map(|slot| geometry.inode_place(geometry.slot_inode(slot))));
        for group in 0..geometry.groups() {
            if !GroupMap::contains(&self.read(geometry.map_place(group)).await, group) {
                continue;
            }
            places.push(geometry.group_place(group));
            let inodes = geometry.inode_table(group).step_by(geometry.sector_bytes());
            let blocks = geometry.data_blocks(group).take(BLOCKS_SEARCHED_PER_GROUP as usize);
            let inodes = inodes.map(|address| (address, BlockKind::Inode));
            for (address, kind) in
                inodes.chain(blocks.map(|block| (block * BLOCK_BYTES, BlockKind::TreeNode)))
            {
                let block = self.read(Place { address, kind, owner: 0 }).await;
                let place = Place { address, kind, owner: Header::view(&block).owner.get() };
                places.extend(geometry.verify(&block, place).is_ok().then_some(place));
            }
        }
        places
    }
}
