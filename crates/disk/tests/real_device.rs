//! The conformance tests, against a device that has reservations. They destroy what it holds.
//!
//! `GLOCKWORKS_TEST_DEVICES` names three block devices that lead to it as three different machines
//! would. `scripts/scsi-loopback` makes such a set. Run with `--test-threads 1`.

#[path = "conformance/promises.rs"]
mod promises;

use std::env;
use std::rc::Rc;

use glockworks_disk::{DeviceClient, Disk, Fencing, Key};

use crate::promises::Site;

conformance!(real_device, Shared::cleared().await, transfers, fencing);

struct Shared(Vec<DeviceClient>);

impl Shared {
    async fn cleared() -> Self {
        // `GLOCKWORKS_TEST_WEAK` lets these tests run on a device that cannot abort commands or
        // keep its reservations. No gain was measured. It is off so that such a device fails them.
        // Set it for one that is to be used with "weak-reservations". journal/fencing-on-a-san.md
        // covers that mode, and docs/san.md lists what was tried.
        let is_weak = env::var_os("GLOCKWORKS_TEST_WEAK").is_some();
        let fencing = if is_weak { Fencing::WeakReservations } else { Fencing::Reservations };
        let paths = env::var("GLOCKWORKS_TEST_DEVICES").expect("set GLOCKWORKS_TEST_DEVICES");
        let clients =
            paths.split_whitespace().map(|path| DeviceClient::new(path.into(), fencing, 0..8));
        let site = Self(clients.collect());

        let own = Key(u64::MAX);
        let sweeper = site.join(0, own.0).await;
        // They are in order, so its own comes last.
        for key in sweeper.keys().await.unwrap() {
            sweeper.preempt(key).await.unwrap();
        }
        site
    }
}

impl Site for Shared {
    async fn open(&self, machine: usize) -> Rc<dyn Disk> {
        self.0[machine].open().await.unwrap()
    }
}
