//! A program that makes requests faster than the daemon can answer them.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::mount::{MsFlags, mount, umount};
use nix::sys::signal::Signal;
use nix::sys::stat::{major, minor};
use tempfile::TempDir;

use crate::farm::{Farm, eventually, seconds};

/// Counts requests and not time, so a busy machine makes it no stricter.
#[test]
fn reads_ahead_cannot_make_the_kernels_queue_long_but_the_supervisor_has_all_its_room() {
    const SHORT: u64 = 2500;
    let (farm, controls) = (Farm::start("--nodes 1"), TempDir::new().unwrap());
    let kind = Some("fusectl");
    mount(kind, controls.path(), kind, MsFlags::empty(), None::<&str>).unwrap();
    File::create_new(farm.on(0, "sparse")).unwrap().set_len(1 << 40).unwrap();
    let file = File::open(farm.on(0, "sparse")).unwrap();
    let device = file.metadata().unwrap().dev();
    let connection = controls.path().join((major(device) << 20 | minor(device)).to_string());
    let number =
        |name| fs::read_to_string(connection.join(name)).unwrap().trim().parse::<u64>().unwrap();

    let mut lengths = Vec::from_iter((0..40).map(|round| {
        for page in round * 2000..(round + 1) * 2000 {
            let advice = PosixFadviseAdvice::POSIX_FADV_WILLNEED;
            posix_fadvise(&file, page * 8192, 4096, advice).unwrap();
        }
        number("waiting")
    }));
    lengths.sort_unstable();
    assert!(lengths[lengths.len() / 2] < SHORT, "requests that waited: {lengths:?}");
    drop(file);

    let limit = || number("max_background");
    farm.signal("node-0", Signal::SIGSTOP);
    eventually("the supervisor widens the limit", seconds(30), || limit() == 65_535);
    farm.signal("node-0", Signal::SIGCONT);
    eventually("the daemon narrows it again", seconds(60), || limit() < SHORT);
    umount(controls.path()).unwrap();
    eventually("the node is back", seconds(30), || farm.is_healthy());
    farm.stop_and_check();
}
