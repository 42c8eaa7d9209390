//! The disk on a real Ceph, which `up` starts. That takes many seconds, so each test checks several things.

mod fence;
mod handles;
#[path = "../../../../disk/tests/conformance/promises.rs"]
mod promises;
mod volume;

use std::rc::Rc;

use glockworks_ceph::CephClient;
use glockworks_disk::Disk;

use self::promises::{MIB, Site};
use crate::farm::{Farm, Job, shell};

fn ceph_alone() -> Farm {
    Farm::start("--disk ceph --size 2G --nodes 0 --masters 1")
}

/// In the farm's folder, and with Ceph's own commands pointed at its Ceph.
fn as_admin(farm: &Farm, script: &str) -> Job {
    let mut command = shell(&format!("set -eo pipefail; {script}"));
    Job::start(command.env("CEPH_CONF", farm.path("ceph.conf")).current_dir(farm.path("")))
}

/// Beside the farm's volume.
async fn new_image(farm: &Farm) -> CephClient {
    let mut config = farm.config();
    config.ceph.as_mut().unwrap().image = format!("test-{}", rand::random::<u64>());
    let client = config.ceph_client().unwrap();
    client.create(64 * MIB).await.unwrap();
    client
}

impl Site for CephClient {
    async fn open(&self, _: usize) -> Rc<dyn Disk> {
        CephClient::open(self).await.unwrap()
    }
}
