//! One of Ceph's daemons returns with an old, an empty or a rotten disk. No node may notice.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};

use super::disks::copy;
use super::inject::Injection;
use crate::cluster::Process;
use crate::load::stamp;
use crate::record::Object;
use crate::time::{Nanos, SECOND, now, pause, wait_until};

/// Ceph copies a whole OSD in this time, beside the load.
const HEALING: Nanos = 300 * SECOND;
const ABORTED_WRITE: &str = "In function 'void BlueStore::_do_write";
const BLOCK_BYTES: usize = 4096;
/// Enough objects for each OSD to be the one that serves some.
const BAIT_BYTES: usize = 96 << 20;

impl Injection<'_> {
    /// Ends when Ceph has all its copies again, so that the next fault is a single one too.
    pub fn on_ceph(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        ensure!(self.stage.cluster.is_on_ceph, "{} needs a scenario on Ceph", self.fault.kind);
        self.keeping_caches(|it| fault(it).and_then(|()| it.wait_until_ceph_is_whole()))
    }

    fn wait_until_ceph_is_whole(&self) -> Result<()> {
        let is_whole = || pause(SECOND).is_ok() && self.stage.cluster.is_ceph_whole();
        ensure!(wait_until(HEALING, is_whole)?, "Ceph did not get all its copies back");
        self.note("Ceph is whole");
        Ok(())
    }

    pub fn return_with_an_old_copy(&mut self, daemon: Process) -> Result<()> {
        let disk = self.stage.cluster.disk(daemon);
        let old = disk.with_extension("earlier");
        self.kill(&[daemon])?;
        copy(&disk, &old)?;
        self.start(&[daemon])?;
        self.wait_until_ceph_is_whole()?;
        pause(3 * SECOND)?;
        self.kill(&[daemon])?;
        self.note("swap in the old disk");
        fs::remove_dir_all(&disk)?;
        fs::rename(old, disk)?;
        self.start(&[daemon])
    }

    pub fn return_with_nothing(&mut self, daemon: Process) -> Result<()> {
        self.kill(&[daemon])?;
        self.note("erase its disk");
        fs::remove_dir_all(self.stage.cluster.disk(daemon))?;
        self.start(&[daemon])
    }

    /// A bit flips in every block of the clients' data. They may read none of that from the disk
    /// before they replace it, so a file is added that is sure to be read.
    ///
    /// Ceph's OSD aborts if a write covers part of a rotten block. It is then started again. What is left of
    /// the rot is undone in the end, or the OSD could die in the middle of a later fault.
    pub fn return_rotten(&mut self, osd: Process) -> Result<()> {
        let cluster = self.stage.cluster;
        let bait = |node| cluster.mounts().join(format!("{node}/bait"));
        let (contents, file) =
            (stamp::encode(Object::Log(0), 1, BAIT_BYTES), File::create(bait(0))?);
        // One block of each megabyte, with the rest reserved, spreads it over many objects cheaply.
        fallocate(&file, FallocateFlags::empty(), 0, BAIT_BYTES as u64)?;
        let places = || (0..BAIT_BYTES).step_by(1 << 20);
        places().try_for_each(|at| file.write_all_at(&contents[at..][..BLOCK_BYTES], at as u64))?;
        file.sync_all()?;
        drop(file);
        // Another node's look has it written in place, and Ceph then empties its own journal.
        fs::metadata(bait(1))?;
        pause(4 * SECOND)?;

        self.kill(&[osd])?;
        let disk = cluster.disk(osd).join("block");
        let spoilt = flip_a_bit_in_each_stamped_block(&disk, 0)?;
        self.note(format!("flip a bit in {spoilt} blocks"));
        let complaints =
            || anyhow::Ok(fs::read_to_string(cluster.log_path(osd))?.matches("bad crc32c").count());
        let before = complaints()?;
        self.start(&[osd])?;
        let (mut aborts, end) = (0, now() + HEALING);
        let mut has_aborted = || {
            let is_dead = cluster.pid(osd).is_none();
            let logged = fs::read_to_string(cluster.log_path(osd))?.matches(ABORTED_WRITE).count();
            ensure!(!is_dead || logged > std::mem::replace(&mut aborts, logged), "{osd} has died");
            Ok(is_dead)
        };
        while !pause(SECOND).map(|()| cluster.is_ceph_whole())? || cluster.pid(osd).is_none() {
            ensure!(now() < end, "Ceph did not get all its copies back");
            if has_aborted()? {
                self.start(&[osd])?;
            }
        }

        let found = fs::read(bait(1))?;
        if places().any(|at| found[at..][..BLOCK_BYTES] != contents[at..][..BLOCK_BYTES]) {
            self.stage.events.trouble("a node read rotten bytes");
        }
        match complaints()? - before {
            0 => self.report_no_effect("no read met the rot"),
            count => self.note(format!("{osd} met a bad checksum {count} times")),
        }
        fs::remove_file(bait(0))?;
        has_aborted()?;
        self.kill(&[osd])?;
        self.note(format!("mend {} blocks", flip_a_bit_in_each_stamped_block(&disk, 1)?));
        self.start(&[osd])
    }
}

/// With `flipped` at 1 it takes the blocks whose bit has been flipped before, and so mends them.
fn flip_a_bit_in_each_stamped_block(path: &Path, flipped: u8) -> Result<usize> {
    let file = File::options().read(true).write(true).open(path)?;
    let (mut end, mut block, mut spoilt) = (0, [0; BLOCK_BYTES], 0);
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start))?;
        for at in (start..end).step_by(BLOCK_BYTES) {
            file.read_exact_at(&mut block, at)?;
            block[103] ^= flipped;
            if stamp::is_all_of_one_value(&block) {
                file.write_all_at(&[block[103] ^ flipped ^ 1], at + 103)?;
                spoilt += 1;
            }
        }
    }
    file.sync_all()?;
    Ok(spoilt)
}
