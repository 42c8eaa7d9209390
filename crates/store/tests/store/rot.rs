//! What clients get for sectors that have rotted.

use std::fs::File;
use std::os::unix::fs::FileExt;

use glockworks_disk::bad_sectors::DAMAGE;
use glockworks_disk::salvage::{SalvagingDisk, renew};
use glockworks_disk::{Disk, DiskError};

use crate::rig::{MIB, Rig, filled, run};

#[test]
fn a_read_fails_unless_it_asks_for_the_sector_marked_or_salvaged() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        rig.open().await.write_forced(0, filled(1, 1536)).await.unwrap();
        rig.restart();
        let stripes = File::options().write(true).open(rig.path("store/stripes-000")).unwrap();
        stripes.write_all_at(&[2; 512], 512).unwrap();

        let disk = rig.open().await;
        assert!(matches!(disk.read(0, 1536).await, Err(DiskError::Failed(_))));
        assert_eq!(rig.store().rotten_sectors(), 1);
        assert_eq!(disk.read(1024, 512).await, Ok(filled(1, 512)));
        let around = |byte| [[1; 512], [byte; 512], [1; 512]].concat();
        assert_eq!(disk.read_sealed(0, 1536).await.unwrap(), around(DAMAGE));

        let salvaging = SalvagingDisk::new(rig.open().await);
        assert_eq!(salvaging.read(0, 1536).await.unwrap(), around(2));
        assert_eq!(salvaging.salvaged(), [512]);
        renew(&*disk, &salvaging.salvaged()).await.unwrap();
        assert_eq!(disk.read(0, 1536).await.unwrap(), around(2));
    });
}
