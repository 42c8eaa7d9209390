//! Missing names in a directory on a search path, which the kernel keeps past the lease.

use std::fs::{self, File};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use nix::sys::statvfs::statvfs;

use crate::farm::Farm;
use crate::tools::together;

const NAMES: usize = 40;

fn count_found(farm: &Farm) -> usize {
    (0..NAMES).filter(|name| farm.path(1, &format!("library/{name}")).try_exists().unwrap()).count()
}

/// Node 1 has searched its library often enough.
fn searched_farm() -> Farm {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "library")).unwrap();
    for _ in 0..3 {
        assert_eq!(count_found(&farm), 0);
        sleep(Duration::from_millis(400));
    }
    farm
}

pub fn a_search_path_is_remembered_until_another_node_adds_to_it() {
    let farm = searched_farm();
    let misses = || statvfs(&farm.root(1)).unwrap().files();
    let before = misses();
    assert_eq!(count_found(&farm), 0);
    assert_eq!(misses(), before);
    for name in 0..NAMES {
        File::create(farm.path(0, &format!("library/{name}"))).unwrap();
        assert_eq!(count_found(&farm), name + 1);
    }
}

pub fn a_search_path_is_forgotten_by_a_node_that_was_fenced() {
    let farm = searched_farm();
    farm.set_frozen(1, true);
    File::create(farm.path(0, "library/7")).unwrap();
    scope(|scope| {
        let search = scope.spawn(|| count_found(&farm));
        sleep(Duration::from_millis(200));
        farm.set_frozen(1, false);
        assert_eq!(search.join().unwrap(), 1);
    });
}

/// The expiry of the names queues for the directory's kernel lock, behind a slow call.
pub fn a_name_that_cannot_be_expired_yet_is_not_missed() {
    let farm = searched_farm();
    scope(|scope| {
        scope.spawn(|| fs::remove_dir(farm.path(1, "library/slower")).unwrap_err());
        sleep(Duration::from_millis(100));
        File::create(farm.path(0, "library/39")).unwrap();
        assert!(farm.path(1, "library/39").exists());
    });
}

/// Each of them asks for the directory's attributes while it keeps the expiry from the kernel lock.
pub fn calls_that_queue_in_a_searched_directory_do_not_wait_for_its_names_to_run_out() {
    let farm = searched_farm();
    let start = Instant::now();
    together(16, |worker| {
        fs::create_dir(farm.path(worker % 2, &format!("library/slow-{worker}"))).unwrap();
    });
    assert!(start.elapsed() < Duration::from_secs(10));
}
