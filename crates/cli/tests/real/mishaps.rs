//! A full volume, a damaged block, deleted files and crashes, on real mounts.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Barrier;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use glockworks_cli::Wiring;
use glockworks_runtime::block_on;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::signal::Signal;
use nix::sys::statvfs::statvfs;
use tempfile::TempDir;

use crate::farm::{Farm, eventually, is_running, seconds};

const MIB: u64 = 1 << 20;

fn pattern(number: u64, bytes: u64) -> Vec<u8> {
    (0..bytes / 8).flat_map(|word| (number << 40 | word).to_le_bytes()).collect()
}

fn write_synced(farm: &Farm, node: usize, name: &str, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = File::create_new(farm.on(node, name))?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn open_frame(farm: &Farm, node: usize) -> File {
    let mut options = File::options();
    options.read(true).write(true).create(true).open(farm.on(node, "frame")).unwrap()
}

fn free_bytes(farm: &Farm, node: usize) -> u64 {
    let volume = statvfs(&farm.on(node, "")).unwrap();
    volume.blocks_free() * volume.fragment_size()
}

/// Two nodes, whose store has a disk of its own. Once that is full, stores to a mapping are refused
/// after their fault, as they never are for a full volume.
struct SmallHost {
    farm: Farm,
    disk: TempDir,
}

impl SmallHost {
    const BYTES: u64 = 1024 * MIB;

    fn start() -> Self {
        let host = Self { farm: Farm::empty(), disk: TempDir::with_prefix("host-").unwrap() };
        std::os::unix::fs::symlink(&host.disk, host.farm.path("store")).unwrap();
        host.mount(MsFlags::empty(), Self::BYTES);
        host.farm.up("--nodes 2 --size 1G").succeeds();
        host
    }

    fn mount(&self, flags: MsFlags, bytes: u64) {
        let (folder, options) = (self.disk.path(), format!("size={bytes},mode=700"));
        mount(Some("tmpfs"), folder, Some("tmpfs"), flags, Some(&*options)).unwrap();
    }

    /// Leaves less than the store's slack, and has each node use up its share.
    fn fill(&self) {
        let fillers =
            [0, 1].map(|node| File::create_new(self.farm.on(node, &format!("filler-{node}"))));
        let disk = statvfs(self.disk.path()).unwrap();
        let used = (disk.blocks() - disk.blocks_free()) * disk.fragment_size();
        self.mount(MsFlags::MS_REMOUNT, used + 4 * MIB);
        for mut filler in fillers.map(Result::unwrap) {
            for block in [MIB, 4096].map(|bytes| pattern(0, bytes)) {
                while filler.write_all(&block).is_ok() {}
            }
        }
    }

    fn make_room(&self) {
        self.mount(MsFlags::MS_REMOUNT, Self::BYTES);
    }
}

impl Drop for SmallHost {
    fn drop(&mut self) {
        umount2(self.disk.path(), MntFlags::MNT_DETACH).ok();
    }
}

#[test]
fn a_full_volume_loses_nothing_and_still_lets_files_be_deleted() {
    let farm = Farm::start("--nodes 2 --size 1G");
    let free = free_bytes(&farm, 0);
    let write = |number: u64| {
        write_synced(&farm, number as usize % 2, &number.to_string(), &pattern(number, 8 * MIB))
    };
    let failure = (0..200).find_map(|number| Some((number, write(number).err()?)));
    let (written, error) = failure.expect("1600M do not fit in 1G");
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(written * 8 * MIB > free / 10 * 9, "only {written} files fitted in {free} bytes");

    for number in 0..written {
        let path = farm.on((number as usize + 1) % 2, &number.to_string());
        assert!(fs::read(&path).unwrap() == pattern(number, 8 * MIB), "file {number} differs");
    }
    for number in 0..written {
        fs::remove_file(farm.on(0, &number.to_string())).unwrap();
    }
    eventually("the space is back", seconds(30), || free_bytes(&farm, 1) > free / 10 * 9);
    write_synced(&farm, 1, "large", &pattern(0, free / 2)).unwrap();
    farm.stop_and_check();
}

#[test]
fn a_store_that_a_hot_file_has_no_room_for_fails_the_sync_of_every_handle() {
    let host = SmallHost::start();
    let farm = &host.farm;
    let [storer, neighbour, other_node] = [0, 0, 1].map(|node| open_frame(farm, node));
    storer.set_len(16 * MIB).unwrap();
    storer.write_all_at(&[1; 4096], 0).unwrap();
    for file in [&other_node, &storer].repeat(10) {
        file.write_all_at(&[2], 0).unwrap();
    }

    let mapping = memmap2::MmapOptions::new().len(MIB as usize).map_raw(&storer).unwrap();
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    mapping.lock().unwrap();
    host.fill();
    memory.write_all_at(&pattern(1, MIB), mapping.as_ptr().addr() as u64).unwrap();
    for file in [&neighbour, &storer] {
        assert_eq!(file.sync_all().unwrap_err().kind(), ErrorKind::StorageFull);
    }
    let [there, here] = [1, 0].map(|node| fs::read(farm.on(node, "frame")).unwrap());
    let mut mapped = vec![0; MIB as usize];
    host.make_room();
    eventually("the holes find room", seconds(10), || {
        memory.read_exact_at(&mut mapped, mapping.as_ptr().addr() as u64).is_ok()
    });
    assert!(here == there && mapped == there[..MIB as usize], "the nodes disagree");
    drop((mapping, storer, neighbour, other_node));
    farm.stop_and_check();
}

#[test]
fn a_store_that_a_full_volume_refused_is_gone_on_its_own_node_too() {
    let host = SmallHost::start();
    let farm = &host.farm;
    let frame = open_frame(farm, 0);
    frame.set_len(8192).unwrap();
    let mapping = memmap2::MmapRaw::map_raw(&frame).unwrap();
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let address = mapping.as_ptr().addr() as u64;
    mapping.lock().unwrap();
    host.fill();

    memory.write_all_at(b"hello", address).unwrap();
    assert_eq!(mapping.flush().unwrap_err().kind(), ErrorKind::StorageFull);
    host.make_room();
    // This node first, since another's read would take the page away in any case.
    eventually("the refused store is gone", seconds(5), || {
        let mut mapped = [1; 5];
        memory.read_exact_at(&mut mapped, address).is_ok() && mapped == [0; 5]
    });
    assert_eq!(fs::read(farm.on(1, "frame")).unwrap()[..5], [0; 5]);
    drop((mapping, frame));
    farm.stop_and_check();
}

/// A lookup is answered from what the node last saw, which the kernel takes for the size and owner.
#[test]
fn looking_up_a_hot_file_loses_no_stores_and_shows_nothing_old() {
    let farm = Farm::start("--nodes 2");
    let files = [0, 1].map(|node| open_frame(&farm, node));
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    for round in 1..=10_u64 {
        for file in files.iter().cycle().take(10) {
            file.write_all_at(&[2], 0).unwrap();
        }
        // Keeps the name out of the kernel's cache, so that each path to it is a lookup.
        for turn in 0..4 {
            File::create(farm.on(turn % 2, &format!("{round}-{turn}"))).unwrap();
        }
        fs::metadata(farm.on(0, "frame")).unwrap();
        let end = round * MIB;
        files[0].write_all_at(&[3], end - 1).unwrap();
        let mapping = memmap2::MmapOptions::new().len(end as usize).map_raw(&files[0]).unwrap();
        let address = mapping.as_ptr().addr() as u64 + end - 8192;
        memory.write_all_at(&pattern(round, 4096), address).unwrap();
        assert_eq!(fs::metadata(farm.on(0, "frame")).unwrap().len(), end);

        let mut stored = vec![0; 4096];
        files[1].read_exact_at(&mut stored, end - 8192).unwrap();
        assert!(stored == pattern(round, 4096), "the stores of round {round} were lost");
        files[1].write_all_at(&[4], end).unwrap();
        assert_eq!(fs::metadata(farm.on(0, "frame")).unwrap().len(), end + 1);
        std::os::unix::fs::fchown(&files[1], Some(round as u32), None).unwrap();
        assert_eq!(fs::metadata(farm.on(0, "frame")).unwrap().uid(), round as u32);
    }
    drop(files);
    farm.stop_and_check();
}

#[test]
fn two_nodes_can_shorten_a_hot_file_while_both_are_storing_to_it() {
    let farm = Farm::start("--nodes 2");
    let files = [0, 1].map(|node| open_frame(&farm, node));
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    for round in 1..=10_u64 {
        files[0].set_len(MIB).unwrap();
        for file in files.iter().cycle().take(20) {
            file.write_all_at(&[2], MIB - 1).unwrap();
        }
        let shortened = AtomicUsize::new(0);
        let (memory, shortened, stored) = (&memory, &shortened, &Barrier::new(4));
        std::thread::scope(|scope| {
            for (file, offset) in files.iter().zip([0, MIB / 4]) {
                scope.spawn(move || {
                    let mapping = memmap2::MmapRaw::map_raw(file).unwrap();
                    let address = mapping.as_ptr().addr() as u64 + offset;
                    let store = || memory.write_all_at(&pattern(round, 8192), address).unwrap();
                    store();
                    stored.wait();
                    while shortened.load(SeqCst) < 2 {
                        store();
                    }
                });
                scope.spawn(move || {
                    stored.wait();
                    let outcome = file.set_len(MIB / 2);
                    shortened.fetch_add(1, SeqCst);
                    outcome.unwrap();
                });
            }
        });
        let contents = fs::read(farm.on(round as usize % 2, "frame")).unwrap();
        assert_eq!(contents.len() as u64, MIB / 2);
        assert!(contents.chunks(MIB as usize / 4).all(|it| it.starts_with(&pattern(round, 8192))));
    }
    drop(files);
    farm.stop_and_check();
}

#[test]
fn a_hot_file_can_be_shortened_while_a_fault_on_it_waits_for_a_frozen_node() {
    let farm = Farm::start("--nodes 3");
    let files = [0, 1, 2].map(|node| open_frame(&farm, node));
    files[0].set_len(MIB).unwrap();
    for file in files[1..].iter().cycle().take(20) {
        file.write_all_at(&[2], MIB - 1).unwrap();
    }
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    let mapping = memmap2::MmapRaw::map_raw(&files[1]).unwrap();
    let start = mapping.as_ptr().addr() as u64;
    memory.write_all_at(&[3], start).unwrap();
    files[0].write_all_at(&[4], MIB / 4).unwrap();
    farm.signal("node-0", Signal::SIGSTOP);
    std::thread::scope(|scope| {
        scope.spawn(|| memory.write_all_at(&[5], start + MIB / 4).unwrap());
        std::thread::sleep(seconds(1) / 4);
        memory.write_all_at(&[6], start).unwrap();
        let outcome = files[1].set_len(MIB / 2);
        farm.signal("node-0", Signal::SIGCONT);
        outcome.unwrap();
    });
    drop((mapping, files));
    let contents = fs::read(farm.on(2, "frame")).unwrap();
    assert_eq!((contents.len() as u64, contents[0], contents[MIB as usize / 4]), (MIB / 2, 6, 5));
    eventually("node 0 is back", seconds(30), || farm.is_healthy());
    farm.stop_and_check();
}

/// The kernel used to give no notice of a truncate that followed an `fallocate`.
#[test]
fn a_hot_file_can_be_shortened_after_an_allocation_and_a_store() {
    let farm = Farm::start("--nodes 2");
    let files = [0, 1].map(|node| open_frame(&farm, node));
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    for round in 1..=3_u64 {
        files[0].set_len(MIB).unwrap();
        let mapping = memmap2::MmapRaw::map_raw(&files[0]).unwrap();
        fallocate(&files[0], FallocateFlags::empty(), 0, MIB as i64).unwrap();
        for file in files.iter().cycle().take(20) {
            file.write_all_at(&[2], MIB - 1).unwrap();
        }
        memory.write_all_at(&pattern(round, 8192), mapping.as_ptr().addr() as u64).unwrap();
        files[0].set_len(MIB / 2).unwrap();
        assert!(fs::read(farm.on(1, "frame")).unwrap().starts_with(&pattern(round, 8192)));
    }
    drop(files);
    farm.stop_and_check();
}

#[test]
// needs: kind=waits seconds=32
fn a_file_that_was_freed_while_its_reader_was_fenced_gives_an_io_error() {
    let farm = Farm::start("--nodes 2");
    write_synced(&farm, 0, "doomed", b"contents").unwrap();
    let file = File::open(farm.on(1, "doomed")).unwrap();
    let cut = farm.cut_off("node-1");
    fs::remove_file(farm.on(0, "doomed")).unwrap();
    std::thread::sleep(seconds(3));
    drop(cut);
    eventually("the node is back", seconds(30), || fs::read_dir(farm.on(1, "")).is_ok());
    assert_eq!(file.read_at(&mut [0], 0).unwrap_err().raw_os_error(), Some(nix::libc::EIO));
    drop(file);
    farm.stop_and_check();
}

#[test]
fn a_bad_checksum_fails_only_its_own_file() {
    let farm = Farm::start("--nodes 1");
    for name in ["damaged", "sound"] {
        write_synced(&farm, 0, name, name.as_bytes()).unwrap();
    }
    let inode = fs::metadata(farm.on(0, "damaged")).unwrap().ino();
    let flip_a_bit = || {
        farm.down();
        farm.up("--nodes 0").succeeds();
        block_on(async {
            let disk = Wiring::new(&farm.config(), None).unwrap().reach_disk().await.unwrap();
            let address =
                glockworks_format::read_geometry(&*disk).await.unwrap().inode_address(inode);
            let mut sector = disk.read(address, disk.sector_bytes()).await.unwrap().to_vec();
            sector[200] ^= 1;
            disk.write_forced(address, sector.into()).await.unwrap();
        });
    };

    flip_a_bit();
    assert!(farm.run("fsck").fails().contains("checksum"));
    farm.up("--nodes 1").succeeds();
    let pid = farm.pid("node-0");
    assert_eq!(fs::read(farm.on(0, "damaged")).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert_eq!(fs::read(farm.on(0, "sound")).unwrap(), b"sound");
    write_synced(&farm, 0, "new", b"new").unwrap();
    let names_it = |line: &str| line.contains("checksum") && line.contains(&inode.to_string());
    eventually("it is logged", seconds(5), || farm.log("node-0").lines().any(names_it));
    assert!(is_running(pid));

    flip_a_bit();
    farm.stop_and_check();
}

#[test]
// needs: kind=waits seconds=13
fn a_deleted_file_lives_until_its_last_user_closes_it_or_crashes() {
    const SIZE: u64 = 64 * MIB;
    let farm = Farm::start("--nodes 3 --size 4G");
    for crash in [false, true] {
        let free = free_bytes(&farm, 0);
        let is_freed = || free_bytes(&farm, 0) > free - SIZE / 2;
        write_synced(&farm, 0, "file", &pattern(1, SIZE)).unwrap();
        let open = |node| File::options().read(true).write(true).open(farm.on(node, "file"));
        let (first, last) = (open(1).unwrap(), open(2).unwrap());
        fs::remove_file(farm.on(0, "file")).unwrap();
        assert_eq!(open(1).unwrap_err().kind(), ErrorKind::NotFound);

        first.write_all_at(b"still here", SIZE).unwrap();
        drop(first);
        std::thread::sleep(seconds(3));
        let mut bytes = vec![0; SIZE as usize + 10];
        last.read_exact_at(&mut bytes, 0).unwrap();
        assert!(bytes == [&pattern(1, SIZE)[..], b"still here"].concat());
        assert_eq!(last.metadata().unwrap().nlink(), 0);
        assert!(!is_freed());

        if crash {
            farm.kill("node-2");
        }
        drop(last);
        eventually("the space is back", seconds(30), is_freed);
    }
    let report = farm.stop_and_check();
    assert_eq!([&report["files"], &report["orphans"]], [0, 0]);
}

#[test]
fn synced_files_survive_a_power_cut_of_everything() {
    let farm = Farm::start("--nodes 2 --lose-unflushed");
    let content = |number: u64| pattern(number, 8 << (number % 18));
    for number in 0..40 {
        write_synced(&farm, number as usize % 2, &number.to_string(), &content(number)).unwrap();
        fs::write(farm.on(0, &format!("unsynced-{number}")), content(number)).unwrap();
    }
    for name in ["store", "node-0", "node-1", "etcd-0", "master-0", "master-1", "master-2"] {
        farm.signal(name, Signal::SIGKILL);
    }
    farm.up("").succeeds();
    for number in 0..40 {
        let found = fs::read(farm.on((number as usize + 1) % 2, &number.to_string())).unwrap();
        assert!(found == content(number), "file {number} differs");
    }
    assert!(farm.run("fsck --json").json()["in_use_by"] == 2);
    farm.stop_and_check();
}

#[test]
fn down_keeps_unsynced_files_even_with_a_paused_node_and_a_busy_mount() {
    let farm = Farm::start("--nodes 2");
    let mut open = File::create(farm.on(0, "open")).unwrap();
    open.write_all(b"never closed").unwrap();
    fs::write(farm.on(1, "closed"), b"never synced").unwrap();
    farm.signal("node-1", Signal::SIGSTOP);
    assert_eq!(farm.stop_and_check()["unreplayed_slots"], serde_json::json!([]));

    farm.up("").succeeds();
    assert_eq!(fs::read(farm.on(1, "open")).unwrap(), b"never closed");
    assert_eq!(fs::read(farm.on(0, "closed")).unwrap(), b"never synced");
}

#[test]
// needs: kind=waits seconds=35
fn down_does_not_hang_on_mounts_that_are_stuck() {
    let farm = Farm::start("--nodes 2");
    let pids = [farm.pid("node-0"), farm.pid("node-1")];
    let _cut = farm.cut_off("store");
    std::thread::scope(|scope| {
        let (path, began) = (farm.on(0, "stuck"), Instant::now());
        let writer = scope.spawn(|| File::create(path)?.sync_all());
        std::thread::sleep(seconds(1));
        farm.down();
        assert!(writer.join().unwrap().is_err());
        assert!(began.elapsed() < seconds(45));
    });
    assert!(!pids.into_iter().any(is_running));
    farm.stop_and_check();
}
