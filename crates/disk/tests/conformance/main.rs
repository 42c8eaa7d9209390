//! One set of promises, against every kind of disk that any machine can have. `real_device.rs`
//! runs the same against a device with reservations.

mod array;
mod hazards;
mod promises;

use std::path::PathBuf;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::{DeviceClient, Disk, DiskError, Fencing, Key, MemoryMedium, StoreClient};
use glockworks_net::Transport;
use glockworks_runtime::{sleep, timeout};
use glockworks_store::{Store, StoreSettings};
use tempfile::{NamedTempFile, TempDir};

use crate::array::Array;
use crate::promises::{MIB, Site, filled, run};

conformance!(memory, MemoryMedium::new(64 * MIB, 512), transfers, fencing);
conformance!(store, OwnStore::new(), transfers, fencing);
conformance!(model_array, Array::new(Fencing::Reservations), transfers, fencing);
conformance!(weak_model_array, Array::new(Fencing::WeakReservations), fencing);
conformance!(loop_device_512, LoopDevice::new(512), transfers);
conformance!(loop_device_4096, LoopDevice::new(4096), transfers);

impl Site for MemoryMedium {
    async fn open(&self, _: usize) -> Rc<dyn Disk> {
        MemoryMedium::open(self)
    }
}

struct OwnStore {
    store: Store,
    _folder: TempDir,
}

const TRANSPORT: Transport = Transport { cluster_id: 1, source: None, tls: None };

impl OwnStore {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let store = Store::start(StoreSettings {
            directory: folder.path().join("store"),
            address: ([127, 0, 0, 1], 0).into(),
            transport: TRANSPORT,
            create_bytes: Some(64 * MIB),
            lose_unflushed_writes: false,
            trace: None,
        });
        Self { store: store.unwrap(), _folder: folder }
    }
}

impl Site for OwnStore {
    async fn open(&self, _: usize) -> Rc<dyn Disk> {
        StoreClient::new(TRANSPORT, self.store.address()).open().await.unwrap()
    }
}

/// A real block device, though one without reservations.
struct LoopDevice(PathBuf);

impl LoopDevice {
    fn new(sector_bytes: usize) -> Self {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(64 * MIB).unwrap();
        let mut command = Command::new("losetup");
        command.args(["--find", "--show", "--sector-size", &sector_bytes.to_string()]);
        let made = command.arg(file.path()).output().unwrap();
        assert!(made.status.success(), "{made:?}");
        Self(String::from_utf8(made.stdout).unwrap().trim().into())
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        Command::new("losetup").arg("--detach").arg(&self.0).status().unwrap();
    }
}

impl Site for LoopDevice {
    async fn open(&self, _: usize) -> Rc<dyn Disk> {
        DeviceClient::new(self.0.clone(), Fencing::Agent, 0..8).open().await.unwrap()
    }
}

#[test]
fn a_device_without_reservations_can_be_read_but_not_used() {
    run(async {
        let device = LoopDevice::new(4096);
        for fencing in [Fencing::Reservations, Fencing::WeakReservations] {
            let disk = DeviceClient::new(device.0.clone(), fencing, 0..8).open().await.unwrap();
            assert_eq!((disk.size_bytes(), disk.sector_bytes()), (64 * MIB, 4096));
            let written = disk.write(0, filled(1, 4096)).await;
            assert!(matches!(written, Err(DiskError::CannotFence(_))));
            assert!(matches!(disk.register(Key(1)).await, Err(DiskError::CannotFence(_))));
            assert_eq!(disk.read(0, 4096).await, Ok(filled(0, 4096)));
        }
    });
}

#[test]
fn the_kernel_lets_one_handle_on_a_machine_write() {
    run(async {
        let device = LoopDevice::new(512);
        let (first, second) = (device.join(0, 1).await, device.open(0).await);
        assert_eq!(second.write(0, filled(1, 512)).await, Err(DiskError::Reserved));
        let mut registered = second.register(Key(2));
        assert!(timeout(Duration::from_millis(400), &mut registered).await.is_err());
        drop(first);
        registered.await.unwrap();
    });
}

/// A child has its parent's descriptors until it starts its program, and so the parent's claim.
#[test]
fn a_claim_that_is_about_to_end_does_not_fail_a_write() {
    run(async {
        let device = LoopDevice::new(512);
        let (first, second) = (device.join(0, 1).await, device.open(0).await);
        let written = second.write(0, filled(1, 512));
        sleep(Duration::from_millis(50)).await;
        drop(first);
        written.await.unwrap();
    });
}
