//! A volume grows all at once or not at all, and no further than its group map reaches.

use futures::executor::block_on;
use glockworks_disk::Disk;
use glockworks_format::extents::Extent;
use glockworks_format::*;

use crate::checking::Sample;
use crate::interrupted::{Rationed, at_every_point};

#[test]
fn a_growth_that_is_cut_short_leaves_a_sound_volume_of_either_size() {
    let mut sample = Sample::new();
    sample.volume.store();
    let (medium, before) = (sample.volume.disk.medium(), sample.volume.geometry);
    medium.grow(1 << 50);
    let after = block_on(grow(&*medium.fork().open())).unwrap().1;
    assert!(after.map_sectors() > before.map_sectors());
    assert_eq!(after.volume_bytes(), before.volume_bytes_max());

    let job = |disk: &Rationed| block_on(grow(disk)).is_ok();
    at_every_point(medium, job, |disk| {
        assert!([before, after].contains(&block_on(read_geometry(&*disk)).unwrap()));
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
        assert_eq!(block_on(grow(&*disk)).unwrap().1, after);
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
    });
}

#[test]
fn a_handle_and_a_geometry_from_before_the_growth_serve_the_new_groups() {
    let mut sample = Sample::new();
    sample.volume.store();
    let (old_disk, before) = (sample.volume.disk.clone(), sample.volume.geometry);
    old_disk.medium().grow(2 * old_disk.size_bytes());
    let after = block_on(grow(&*old_disk.medium().open())).unwrap().1;
    assert_eq!(block_on(read_geometry(&*old_disk)).unwrap(), after);

    let physical = after.data_blocks(after.groups() - 1).start;
    let extent = Extent { logical: 0, physical, length: 1, unwritten: false };
    let file = sample.volume.new_inode(FileType::Regular);
    extents::insert(&mut sample.volume, file, extent).unwrap();
    sample.volume.seal();
    let sector = &sample.volume.cache[&file.root().address];
    assert!(before.verify(sector, file.root()).is_err());
    assert_eq!(before.allowing_growth().verify(sector, file.root()), Ok(()));
}
