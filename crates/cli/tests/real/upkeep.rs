//! Repairing a volume, and growing one that is in use.

use std::fs;
use std::os::unix::fs::MetadataExt;

use glockworks_cli::Wiring;
use glockworks_format::{Geometry, read_geometry};
use glockworks_runtime::block_on;

use crate::farm::{Farm, eventually, seconds};

/// Overwrites a sector at each address. The store must be running, and no node.
fn wipe(farm: &Farm, addresses: impl Fn(&Geometry) -> Vec<u64>) {
    block_on(async {
        let disk = Wiring::new(&farm.config(), None).unwrap().reach_disk().await.unwrap();
        for address in addresses(&read_geometry(&*disk).await.unwrap()) {
            disk.write_forced(address, vec![0x5a; 512].into()).await.unwrap();
        }
    });
}

#[test]
fn a_damaged_volume_is_repaired_only_unmounted_and_when_told_and_then_works() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let frame = vec![7; 3 << 20];
    fs::create_dir_all(farm.on(0, "show/shot")).unwrap();
    fs::write(farm.on(1, "show/shot/frame"), &frame).unwrap();
    let inode = |path| fs::metadata(farm.on(0, path)).unwrap().ino();
    let (show, shot) = (inode("show"), inode("show/shot"));
    assert!(farm.run("fsck --repair --yes").fails().contains("mounted on 2 nodes"));

    farm.down();
    farm.start_store();
    wipe(&farm, |geometry| {
        let groups = (0..geometry.groups()).map(|group| geometry.group_place(group).address);
        groups.chain([geometry.inode_address(show), geometry.journal_place(0).address]).collect()
    });
    let plan = farm.run("fsck --repair").fails();
    assert!(plan.contains(&format!("/lost+found/{shot}")) && plan.contains("--yes"), "{plan}");
    assert_eq!(farm.run("fsck --json").json()["clean"], false);
    assert_eq!(farm.run("fsck --repair --yes --json").json()["repaired"], true);

    farm.up("").succeeds();
    fs::rename(farm.on(0, &format!("lost+found/{shot}")), farm.on(0, "shot")).unwrap();
    fs::write(farm.on(0, "shot/next"), vec![8; 3 << 20]).unwrap();
    assert!(fs::read(farm.on(1, "shot/frame")).unwrap() == frame);
    assert_eq!(farm.stop_and_check()["files"], 2);
}

#[test]
fn a_journal_that_no_node_can_replay_is_repaired_once_its_node_is_fenced() {
    let farm = Farm::start("--nodes 1 --size 4G");
    fs::write(farm.on(0, "old"), "kept").unwrap();
    farm.down();
    farm.up("").succeeds();
    // Only a node has the right to write now, so the damage is done in the name of one.
    let key = glockworks_disk::Key(1);
    farm.kill("node-0");
    block_on(async {
        let disk = Wiring::new(&farm.config(), None).unwrap().reach_disk().await.unwrap();
        let geometry = read_geometry(&*disk).await.unwrap();
        let header = geometry.journal_place(0).address;
        disk.register(key).await.unwrap();
        for address in [header, header + geometry.journal_half_bytes()] {
            disk.write_forced(address, vec![0x5a; 512].into()).await.unwrap();
        }
        disk.preempt(key).await.unwrap();
    });

    assert!(farm.run("fsck --repair --yes").fails().contains("--fence-crashed"));
    let output = farm.run("fsck --repair --yes --fence-crashed").succeeds();
    assert!(output.contains("loss: discard the damaged journal of slot 0"), "{output}");
    farm.up("").succeeds();
    assert_eq!(fs::read_to_string(farm.on(0, "old")).unwrap(), "kept");
    farm.stop_and_check();
}

#[test]
fn a_full_volume_grows_while_mounted_and_takes_more_nodes() {
    let farm = Farm::start("--nodes 2 --size 1G");
    let total_bytes = |node| {
        let usage = nix::sys::statvfs::statvfs(&farm.on(node, "")).unwrap();
        usage.blocks() * usage.fragment_size()
    };
    let filler = fs::File::create(farm.on(0, "filler")).unwrap();
    let filled = nix::fcntl::posix_fallocate(&filler, 0, 1 << 30);
    assert_eq!(filled, Err(nix::errno::Errno::ENOSPC));
    drop(filler);
    assert!(farm.run("grow --size 512M").fails().contains("cannot shrink"));
    assert!(farm.run("grow --size 1P").fails().contains("at most"));

    farm.run("grow --size 40G").succeeds();
    let frame: Vec<u8> = (0..5_000_000_u32).flat_map(u32::to_le_bytes).collect();
    fs::write(farm.on(0, "frame"), &frame).unwrap();
    assert!(fs::read(farm.on(1, "frame")).unwrap() == frame);
    let have_room = || total_bytes(0).min(total_bytes(1)) > 36 << 30;
    eventually("both nodes see the room", seconds(5), have_room);

    farm.kill("store");
    farm.up("--nodes 3 --size 40G").succeeds();
    fs::copy(farm.on(2, "frame"), farm.on(2, "copy")).unwrap();
    assert!(fs::read(farm.on(1, "copy")).unwrap() == frame);
    assert!(farm.run("grow").succeeds().contains("stays"));
    farm.stop_and_check();
}
