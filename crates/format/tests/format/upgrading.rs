//! Upgrades of the volumes in `tests/volumes` that go wrong: power cuts, damage, the wrong disk.
//! That their files arrive whole is tested through mounts, in the `cli` crate.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::process::Command;

use bytes::Bytes;
use futures::executor::block_on;
use glockworks_disk::{Disk, Key, MemoryMedium, StoreClient};
use glockworks_format::*;
use glockworks_net::Transport;
use glockworks_store::{Store, StoreSettings};

use crate::interrupted::{Rationed, at_every_point};

const CLUSTER: u128 = 7;
const MIB: usize = 1 << 20;

/// The disk in one of the archives. It refuses writes, since a key that nobody uses is on it.
fn earlier(name: &str) -> MemoryMedium {
    let folder = tempfile::tempdir().unwrap();
    let archive = format!("{}/../../tests/volumes/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xf", &archive]).current_dir(&folder).status();
    assert!(unpacked.unwrap().success());
    let transport = Transport { cluster_id: CLUSTER, source: None, tls: None };
    let store = Store::start(StoreSettings {
        directory: folder.path().join("store"),
        address: (Ipv4Addr::LOCALHOST, 0).into(),
        transport: transport.clone(),
        create_bytes: None,
        lose_unflushed_writes: false,
        trace: None,
    });
    let store = store.unwrap();
    glockworks_runtime::block_on(async {
        let disk = StoreClient::new(transport, store.address()).open().await.unwrap();
        let medium = MemoryMedium::new(disk.size_bytes(), disk.sector_bytes());
        for start in (0..disk.size_bytes()).step_by(MIB) {
            let piece = disk.read(start, MIB).await.unwrap();
            let sectors = (start..).step_by(512).zip(piece.chunks(512));
            sectors.filter(|(_, it)| **it != [0; 512]).for_each(|(at, it)| medium.decay(at, it));
        }
        medium.open().register(Key(1)).await.unwrap();
        medium
    })
}

fn upgrade(source: &MemoryMedium, target: &MemoryMedium) -> Result<Report, UpgradeError> {
    let disk = source.open();
    let upgrade = block_on(Upgrade::plan(&*disk, |_| {}))?;
    block_on(upgrade.copy_to(&*target.open(), CLUSTER, |_| {}))
}

fn blank() -> MemoryMedium {
    MemoryMedium::new(1 << 30, 512)
}

struct Reading<'a>(&'a dyn Disk, Geometry, Bytes);

impl Blocks for Reading<'_> {
    type Error = Damage;

    fn read(&mut self, place: Place) -> Result<&[u8], Damage> {
        self.2 = block_on(self.0.read(place.address, self.1.length_of(place.kind))).unwrap();
        self.1.verify(&self.2, place).map(|()| &self.2[..])
    }
}

/// Each path of a sound volume, with its inode and a checksum of its data.
fn files(disk: &dyn Disk) -> BTreeMap<Vec<u8>, (u64, u32)> {
    assert!(block_on(fsck(disk, |_| {})).unwrap().is_clean());
    let geometry = block_on(read_geometry(disk)).unwrap();
    let blocks = &mut Reading(disk, geometry, Bytes::new());
    let (mut found, mut unread) = (BTreeMap::new(), vec![(Vec::new(), geometry.root_inode())]);
    while let Some((path, id)) = unread.pop() {
        let tree = geometry.tree(id);
        for entry in directory::list(blocks, tree, 0, usize::MAX).unwrap() {
            unread.push(([&path, &b"/"[..], &entry.name].concat(), entry.target.inode));
        }
        let mut sum = crc32c::crc32c(&inline::read(blocks, tree).unwrap());
        for extent in extents::map(blocks, tree, 0..u64::MAX).unwrap() {
            let length = if extent.unwritten { 0 } else { u64::from(extent.length) * BLOCK_BYTES };
            let data = block_on(disk.read(extent.physical * BLOCK_BYTES, length as usize));
            sum = crc32c::crc32c_append(sum, &data.unwrap());
        }
        found.insert(path, (id, sum));
    }
    found
}

fn cut_the_power_at_every_point(name: &str) {
    let (source, whole) = (earlier(name), blank());
    upgrade(&source, &whole).unwrap();
    let expected = files(&*whole.open());
    let source = source.open();
    let plan = block_on(Upgrade::plan(&*source, |_| {})).unwrap();
    assert!(plan.journals_replayed > 0 && plan.unsure_inodes() > 0, "the crash left no work");

    let job = |disk: &Rationed| block_on(plan.copy_to(disk, CLUSTER, |_| {})).is_ok();
    let (mut cuts, mut last_formats) = (0, None);
    at_every_point(&blank(), job, |disk| {
        match block_on(read_superblock(&*disk)).unwrap() {
            Ok(_) => assert!(files(&*disk) == expected),
            Err(SuperblockError::Blank) => assert_eq!(disk.medium().stored_bytes(), 0),
            Err(refusal) => assert_eq!(refusal, SuperblockError::UnfinishedUpgrade),
        }
        // A second run looks only at the superblocks, so it is tried at each of their states, and
        // at a sample of the rest.
        let formats = Some([0, 60 << 10].map(|at| block_on(disk.read(at, 512)).unwrap()[8]));
        cuts += 1;
        if std::mem::replace(&mut last_formats, formats) != formats || cuts % 40 == 0 {
            block_on(plan.copy_to(&*disk.medium().open(), CLUSTER, |_| {})).unwrap();
            assert!(files(&*disk) == expected);
        }
    });
    assert!(cuts > 1000, "{cuts}");
}

#[test]
fn an_upgrade_of_format_1_that_is_cut_short_leaves_no_volume_or_a_whole_one_and_runs_again() {
    cut_the_power_at_every_point("49bafaa-crashed");
}

#[test]
fn an_upgrade_of_format_3_that_is_cut_short_leaves_no_volume_or_a_whole_one_and_runs_again() {
    cut_the_power_at_every_point("5eb8357-crashed");
}

#[test]
fn a_full_volume_is_refused_a_disk_of_its_own_size_and_fits_the_size_that_it_names() {
    for name in ["49bafaa-full", "5eb8357-full"] {
        let source = earlier(name);
        let same = MemoryMedium::new(source.open().size_bytes(), 512);
        let Err(UpgradeError::TooSmall { needed_mib }) = upgrade(&source, &same) else { panic!() };
        assert_eq!(same.stored_bytes(), 0);
        assert!(needed_mib << 20 < same.open().size_bytes() / 100 * 106);
        upgrade(&source, &MemoryMedium::new(needed_mib << 20, 512)).unwrap();
    }
}

#[test]
fn a_disk_that_holds_anything_of_value_or_cannot_take_the_copy_is_left_alone() {
    let source = earlier("5eb8357-crashed");
    let [foreign, used, others, short] = [(); 4].map(|()| blank());
    foreign.decay(4096, &[7; 512]);
    upgrade(&source, &used).unwrap();
    used.decay(CLUSTER_AREA.start, &[7; 512]);
    block_on(mkfs(&*others.open(), MkfsOptions::default())).unwrap();
    for target in [&foreign, &used, &others, &source] {
        assert!(matches!(upgrade(&source, target), Err(UpgradeError::TargetNotBlank)));
    }
    short.run_short(1 << 20, 0);
    assert!(matches!(upgrade(&source, &short), Err(UpgradeError::NoStorage { .. })));
    let coarse = MemoryMedium::new(1 << 30, 4096);
    assert!(matches!(upgrade(&source, &coarse), Err(UpgradeError::SectorsTooLarge { .. })));
}

#[test]
fn a_copy_of_a_volume_that_a_node_has_used_meanwhile_never_becomes_a_volume() {
    let (source, target) = (earlier("49bafaa-crashed"), blank());
    let disk = source.open();
    let plan = block_on(Upgrade::plan(&*disk, |_| {})).unwrap();
    let renew_a_lease = |_| source.decay(CLUSTER_AREA.start + (5 << 20), &[7; 512]);
    let outcome = block_on(plan.copy_to(&*target.open(), CLUSTER, renew_a_lease));
    assert!(matches!(outcome, Err(UpgradeError::InUse)));
    let found = block_on(read_superblock(&*target.open())).unwrap();
    assert_eq!(found, Err(SuperblockError::UnfinishedUpgrade));
}

/// Under a sound checksum too, as a bug of the earlier release could have left it.
#[test]
fn damage_to_any_metadata_is_refused_or_leaves_a_sound_copy() {
    for name in ["49bafaa-full", "5eb8357-full"] {
        let source = earlier(name);
        let (disk, mut seen) = (source.open(), BTreeMap::<_, u32>::new());
        let roomy = || MemoryMedium::new(2 << 30, 512);
        let whole = roomy();
        upgrade(&source, &whole).unwrap();
        let (expected, mut refused) = (files(&*whole.open()), 0);
        let groups_start = block_on(read_geometry(&*whole.open())).unwrap().group_place(0).address;
        for at in (groups_start..disk.size_bytes()).step_by(512) {
            let magic = block_on(disk.read(at, 512)).unwrap().slice(..4);
            let length = match &magic[..] {
                b"GWin" => 512,
                b"GWtn" | b"GWgh" => 4096,
                _ => continue,
            };
            let count = seen.entry(magic).or_default();
            *count += 1;
            for is_sealed in [false, true].into_iter().filter(|_| *count <= 30) {
                let mut block = block_on(disk.read(at, length)).unwrap().to_vec();
                block[40 + *count as usize * 7] ^= 0x44;
                if is_sealed {
                    seal(&mut block);
                }
                let (damaged, target) = (source.fork(), roomy());
                damaged.decay(at, &block);
                match upgrade(&damaged, &target) {
                    Ok(_) => assert!(files(&*target.open()) == expected || is_sealed),
                    Err(UpgradeError::Damaged(_) | UpgradeError::TooSmall { .. }) => refused += 1,
                    Err(other) => panic!("{other}"),
                }
            }
        }
        assert!(refused > 60, "{refused}");
    }
}
