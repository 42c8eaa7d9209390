//! The stripes on a host file system of their own, which can be inspected and made to fail. Needs root.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Barrier;
use std::thread;

use rustix::fs::{FallocateFlags, fallocate};
use tempfile::TempDir;

use super::manifest::Manifest;
use super::stripes::{Route, STRIPE_BYTES, Stripes};
use super::tests::{with_volume, write_long};
use super::{STREAMING_BYTES, Volume};

const MIB: u64 = 1 << 20;
const BLOCK: usize = 4096;

fn run(words: &str, paths: &[&Path]) {
    let mut words = words.split(' ');
    let mut command = Command::new(words.next().unwrap());
    assert!(command.args(words).args(paths).status().unwrap().success(), "{command:?}");
}

struct Mounted(PathBuf);

impl Mounted {
    fn new(arguments: &str, source: &Path, place: PathBuf) -> Self {
        fs::create_dir(&place).unwrap();
        run(&format!("mount {arguments}"), &[source, &place]);
        Self(place)
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
    }
}

/// An ext4 file system, whose disk is a sparse file in memory.
struct Host {
    ext4: Mounted,
    memory: Mounted,
    _folder: TempDir,
}

impl Host {
    fn new(bytes: u64) -> Self {
        Self::with_memory(bytes, 128 * MIB)
    }

    fn with_memory(bytes: u64, memory_bytes: u64) -> Self {
        let folder = TempDir::new().unwrap();
        let memory = Mounted::new(
            &format!("-t tmpfs -o size={memory_bytes}"),
            "memory".as_ref(),
            folder.path().join("memory"),
        );
        let image = memory.0.join("image");
        File::create(&image).unwrap().set_len(bytes).unwrap();
        run("mkfs.ext4 -q -b 4096 -N 256 -O ^has_journal", &[&image]);
        let ext4 = Mounted::new("-o loop,errors=continue", &image, folder.path().join("ext4"));
        Self { ext4, memory, _folder: folder }
    }

    fn stripes(&self, bytes: u64) -> Stripes {
        let manifest = Manifest::new(bytes);
        Stripes::create(&self.ext4.0, &manifest).unwrap();
        Stripes::open(&self.ext4.0, &manifest).unwrap()
    }

    /// Makes every write fail to the blocks that are now full of `byte`, and to no others.
    fn spoil_blocks_of(&self, byte: u8) {
        let path = self.memory.0.join("image");
        let image = File::options().read(true).write(true).open(path).unwrap();
        let (length, mut block) = (image.metadata().unwrap().len(), [0; BLOCK]);
        fallocate(&image, FallocateFlags::empty(), 0, length).unwrap();
        for offset in (0..length).step_by(BLOCK) {
            image.read_exact_at(&mut block, offset).unwrap();
            if block == [byte; BLOCK] {
                let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&image, hole, offset, BLOCK as u64).unwrap();
            }
        }
        let mut filler = File::create(self.memory.0.join("filler")).unwrap();
        while filler.write_all(&block).is_ok() {}
    }

    /// What the allocator could hand out. Unlike `df`, this leaves out what it has set aside.
    fn unreserved_bytes(&self) -> u64 {
        let device = rustix::fs::minor(fs::metadata(&self.ext4.0).unwrap().dev());
        let device = fs::read_link(format!("/sys/dev/block/7:{device}")).unwrap();
        let table = Path::new("/proc/fs/ext4").join(device.file_name().unwrap()).join("mb_groups");
        let free_blocks = |row: &str| -> u64 {
            row.split_once(':').unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
        };
        fs::read_to_string(table).unwrap().lines().skip(1).map(free_blocks).sum::<u64>()
            * BLOCK as u64
    }
}

#[test]
fn every_long_write_that_the_hosts_disk_loses_is_told_so() {
    const WRITERS: u64 = 8;
    let host = Host::new(64 * MIB);
    let stripes = host.stripes(WRITERS * STRIPE_BYTES);
    let write = |writer: u64, byte: u8| {
        let place = stripes.place(writer * STRIPE_BYTES);
        stripes.write_unlogged(place, &[byte; 4 * BLOCK], Route::ThroughCache)
    };
    (0..WRITERS).for_each(|writer| write(writer, 0xa5).unwrap());
    host.spoil_blocks_of(0xa5);

    let start = Barrier::new(WRITERS as usize);
    let count_confirmed = |writer| {
        let is_confirmed = |_: &u32| {
            start.wait();
            write(writer, 1).is_ok()
        };
        (0..100).filter(is_confirmed).count()
    };
    let confirmed: usize = thread::scope(|scope| {
        let writers = (0..WRITERS).map(|writer| scope.spawn(move || count_confirmed(writer)));
        Vec::from_iter(writers).into_iter().map(|writer| writer.join().unwrap()).sum()
    });
    assert_eq!(confirmed, 0);
}

#[test]
fn scattered_writes_tie_up_no_more_of_the_host_than_they_use() {
    const WRITES: u64 = 100;
    let host = Host::with_memory(4096 * MIB, 512 * MIB);
    Volume::create(&host.ext4.0, 1 << 40, || Ok(())).unwrap();
    for is_logged in [true, false] {
        let before = with_volume(&host.ext4.0, async |volume| {
            let before = host.unreserved_bytes();
            for number in 0..WRITES as usize {
                let offset = (2 * number + 1 + usize::from(is_logged)) << 32;
                let length = if is_logged { BLOCK } else { STREAMING_BYTES };
                write_long(volume, offset, length, 1, Route::ThroughCache).await;
            }
            volume.checkpoint(false).unwrap();
            before
        });
        let taken = before - host.unreserved_bytes();
        let long_bytes = if is_logged { 0 } else { STREAMING_BYTES as u64 / 2 };
        assert!(
            taken < WRITES * (MIB / 4 + long_bytes),
            "{} MiB, logged: {is_logged}",
            taken / MIB
        );
    }
}
