//! The disk grows under its clients.

use glockworks_disk::DiskError;

use crate::rig::{MIB, Rig, filled, run};

#[test]
fn an_old_handle_reaches_the_new_sectors_and_they_survive_a_crash() {
    run(async {
        let mut rig = Rig::new(200 * MIB);
        let (disk, far) = (rig.join(1).await, 999 * MIB);
        disk.write_forced(199 * MIB, filled(1, MIB)).await.unwrap();
        let outside = DiskError::OutOfRange { offset: far, length: MIB };
        assert_eq!(disk.write(far, filled(2, MIB)).await, Err(outside));

        rig.client().grow(1000 * MIB).await.unwrap();
        rig.client().grow(300 * MIB).await.unwrap();
        assert!(rig.client().grow(1 << 60).await.is_err());
        assert_eq!(disk.read(far, MIB as usize).await.unwrap(), filled(0, MIB));
        disk.write_forced(far, filled(2, MIB)).await.unwrap();

        rig.restart();
        let disk = rig.open().await;
        assert_eq!(disk.size_bytes(), 1000 * MIB);
        assert_eq!(disk.read(199 * MIB, MIB as usize).await.unwrap(), filled(1, MIB));
        assert_eq!(disk.read(far, MIB as usize).await.unwrap(), filled(2, MIB));
    });
}

#[test]
fn a_crash_after_only_some_files_have_grown_leaves_the_old_size() {
    run(async {
        let mut rig = Rig::new(200 * MIB);
        rig.crash();
        let file = std::fs::File::options().write(true).open(rig.path("store/stripes-001"));
        file.unwrap().set_len(2000 * MIB).unwrap();
        rig.start().unwrap();
        assert_eq!(rig.open().await.size_bytes(), 200 * MIB);
        rig.client().grow(400 * MIB).await.unwrap();
        rig.restart();
        assert_eq!(rig.open().await.read(399 * MIB, 512).await.unwrap(), filled(0, 512));
    });
}

/// Its 64 files are then as long as ext4 allows.
#[test]
fn a_disk_grows_to_nearly_a_pebibyte_and_a_refusal_says_why() {
    run(async {
        let (mut rig, size) = (Rig::new(4096 * MIB), (1 << 50) - 64 * MIB);
        rig.client().grow(size).await.unwrap();
        rig.join(1).await.write_forced(size - MIB, filled(1, 512)).await.unwrap();
        let refusal = rig.client().grow(2 << 50).await.unwrap_err().to_string();
        assert!(refusal.contains("give a smaller size"), "{refusal}");
        rig.restart();
        assert_eq!(rig.open().await.read(size - MIB, 512).await.unwrap(), filled(1, 512));
    });
}
