//! Files and directories are renamed across each other. None is lost or doubled, no loop forms,
//! and a listing shows each bystander exactly once.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::{Error, InodeId, RenameMode};
use libc::{S_IFDIR, S_IFREG};

use super::Stage;
use crate::files::call::{Call, Name};
use crate::files::mount::{Failure, Mount, Outcome};
use crate::world::world;

pub async fn play(stage: &Stage<'_>) {
    let (world, simulation) = (world(), stage.simulation);
    let dice = &world.dice;
    let (mut directories, mut names) = (vec![stage.directory], Vec::new());
    let mut inodes = BTreeSet::new();
    for file_type in [S_IFDIR, S_IFDIR, S_IFDIR, S_IFREG, S_IFREG] {
        let (at, inode) = simulation.make_safely(stage.directory, file_type).await;
        directories.extend((file_type == S_IFDIR).then_some(inode));
        names.push(at.name);
        inodes.insert(inode);
    }
    let mut bystanders = Vec::new();
    for _ in 0..dice.magnitude(1..20) {
        bystanders.push(simulation.make_safely(stage.directory, S_IFREG).await.0.name);
    }

    let act = async |mount: &Rc<Mount>| {
        for _ in stage.lines() {
            simulation.rest().await;
            let directory = dice.pick(&directories);
            let listing = mount.must(Call::List(directory)).await?.listing();
            for name in bystanders.iter().filter(|_| directory == stage.directory) {
                let is_there_once =
                    listing.entries.contains_key(name) && !listing.repeated.contains(name);
                assert!(is_there_once, "{name:?} is missed or repeated in {directory:x?}");
            }
            let movable: Vec<&Bytes> =
                listing.entries.keys().filter(|name| names.contains(name)).collect();
            let Some(&name) = movable.get(dice.index(movable.len())) else { continue };
            let to = Name::new(dice.pick(&directories), dice.pick(&names));
            let mode = dice.pick(&[RenameMode::NoReplace, RenameMode::Exchange]);
            match mount.call(Call::Rename(Name::new(directory, name.clone()), to, mode)).await {
                Ok(_) => world.count("renames in a crowd", 1),
                Err(Failure::Refused(Error::NotFound | Error::Exists | Error::Invalid)) => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    };
    stage.cast(act).await;

    let mut found = stage.persist(async |mount| walk(mount, stage.directory).await).await;
    found.retain(|inode| inodes.contains(inode));
    found.sort();
    assert_eq!(found, Vec::from_iter(inodes), "inodes under {:x?}", stage.directory);
}

/// Every inode below `directory`, once for each name that it has.
async fn walk(mount: &Rc<Mount>, directory: InodeId) -> Outcome<Vec<InodeId>> {
    let (mut found, mut links) = (Vec::new(), 2);
    let listing = mount.must(Call::List(directory)).await?.listing();
    for (inode, file_type) in listing.entries.into_values() {
        found.push(inode);
        if file_type == S_IFDIR {
            links += 1;
            assert_eq!(mount.must(Call::List(inode)).await?.listing().parent, directory);
            found.extend(Box::pin(walk(mount, inode)).await?);
        }
    }
    let status = mount.must(Call::Stat(directory)).await?.status();
    assert_eq!(status.links, links, "the links of {directory:x?}");
    Ok(found)
}
