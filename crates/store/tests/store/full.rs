//! The store on a small file system of its own, which something else fills. Needs root.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use glockworks_disk::{DiskError, Key};
use glockworks_runtime::sleep;
use tempfile::TempDir;

use crate::rig::{MIB, Rig, filled, run};

struct Host(TempDir);

impl Host {
    fn new(size: &str) -> Self {
        Self::of_type("tmpfs", size)
    }

    fn of_type(name: &str, size: &str) -> Self {
        let host = Self(TempDir::new().unwrap());
        let mut mount = Command::new("mount");
        mount.args(["-t", name, "-o", &format!("size={size}"), "store"]).arg(host.0.path());
        assert!(mount.status().unwrap().success());
        host
    }

    fn fill(&self) {
        let path = self.0.path().join("other");
        let mut other = File::options().create(true).append(true).open(path).unwrap();
        while other.write_all(&[1; 4096]).is_ok() {}
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(self.0.path()).status().ok();
    }
}

#[test]
fn a_full_host_still_allows_leases_fencing_a_restart_and_discards() {
    for loses_unflushed in [false, true] {
        run(async {
            let host = Host::new("128m");
            let mut rig = Rig::with(1024 * MIB, |settings| {
                settings.directory = host.0.path().join("store");
                settings.lose_unflushed_writes = loses_unflushed;
            });
            let (disk, _victim) = (rig.join(1).await, rig.join(2).await);
            let free_bytes = async || disk.headroom(0).await.unwrap().unwrap().free_bytes;
            assert!(free_bytes().await > 32 * MIB);
            host.fill();
            assert_eq!(free_bytes().await, 0);

            // Writes that were on their way fit, until only the share for short ones is left.
            let mut end = 0;
            while disk.write(end, filled(7, MIB)).await.is_ok() {
                end += MIB;
            }
            assert!(end >= 16 * MIB, "only {end} bytes fitted");
            assert_eq!(disk.write(end, filled(7, MIB)).await, Err(DiskError::NoSpace));
            disk.flush().await.unwrap();
            host.fill();
            disk.write_forced(512 * MIB, filled(1, 512)).await.unwrap();
            host.fill();
            disk.preempt(Key(2)).await.unwrap();
            host.fill();
            rig.restart();
            assert_eq!(disk.read(end - MIB, MIB as usize).await.unwrap(), filled(7, MIB));

            // The reserve is paid back before there is any headroom.
            disk.discard(0, end).await.unwrap();
            disk.flush().await.unwrap();
            assert_eq!(free_bytes().await, 0);
            fs::remove_file(host.0.path().join("other")).unwrap();
            assert!(free_bytes().await > 32 * MIB);
            let reserve = rig.settings.directory.join("reserve");
            while fs::metadata(&reserve).unwrap().len() < 32 * MIB {
                disk.write_forced(512 * MIB, filled(2, 512)).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

#[test]
fn a_host_that_cannot_punch_holes_is_refused_before_it_confirms_a_discard() {
    let (host, mut rig) = (Host::of_type("ramfs", "128m"), Rig::new(8 * MIB));
    rig.crash();
    rig.settings.directory = host.0.path().join("store");
    let refusal = rig.start().expect_err("it started").to_string();
    assert!(refusal.contains("cannot punch holes"), "{refusal}");
}

#[test]
fn short_writes_are_not_rounded_up_into_the_room_that_nodes_leave_for_their_journals() {
    run(async {
        let host = Host::new("512m");
        let mut rig =
            Rig::with(1024 * MIB, |settings| settings.directory = host.0.path().join("store"));
        let disk = rig.join(1).await;
        let free_bytes = async || disk.headroom(0).await.unwrap().unwrap().free_bytes;
        let other = vec![1; (free_bytes().await - 100 * MIB) as usize];
        fs::write(host.0.path().join("other"), other).unwrap();

        for stripe in 0..500 {
            disk.write(stripe * MIB, filled(1, 512)).await.unwrap();
        }
        disk.flush().await.unwrap();
        // A start ends with a checkpoint, which is when writes are rounded up.
        rig.restart();
        assert!(free_bytes().await > 95 * MIB);
    });
}
