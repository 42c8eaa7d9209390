//! Everyone creates the same names in one directory, and each name has one winner.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId};
use libc::{S_IFDIR, S_IFREG};

use super::Stage;
use crate::files::call::{Answer, Call, Name};
use crate::files::mount::{Failure, Mount};
use crate::world::world;

#[derive(Default)]
struct Race {
    /// Each node that made or found an inode under the name, and whether it synced that.
    sightings: Vec<(Incarnation, InodeId, bool)>,
    winners: Vec<Incarnation>,
    interruptions: usize,
}

pub async fn play(stage: &Stage<'_>) {
    let world = world();
    let races = RefCell::new(BTreeMap::<Bytes, Race>::new());
    let act = async |mount: &Rc<Mount>| {
        for number in stage.lines() {
            stage.simulation.rest().await;
            let at = Name::new(stage.directory, format!("claim-{number}"));
            let record = |change: &dyn Fn(&mut Race)| {
                change(races.borrow_mut().entry(at.name.clone()).or_default());
            };
            let create = Call::create(at.clone(), world.dice.pick(&[S_IFREG, S_IFREG, S_IFDIR]));
            match mount.call(create).await {
                Ok(answer) => {
                    let inode = answer.status().inode;
                    record(&|race| race.winners.push(mount.who()));
                    record(&|race| race.sightings.push((mount.who(), inode, false)));
                    if world.dice.one_in(3) {
                        mount.must(Call::Sync(inode)).await?;
                        record(&|race| race.sightings.push((mount.who(), inode, true)));
                    }
                }
                Err(Failure::Refused(Error::Exists)) => {
                    let found = mount.must(Call::Lookup(at.clone())).await?;
                    let Answer::Status(status) = found else {
                        panic!("{at:?} exists, yet is missing")
                    };
                    record(&|race| race.sightings.push((mount.who(), status.inode, false)));
                }
                Err(failure) => {
                    record(&|race| race.interruptions += 1);
                    return Err(failure);
                }
            }
        }
        Ok(())
    };
    stage.cast(act).await;

    let list = async |mount: &Rc<Mount>| mount.must(Call::List(stage.directory)).await;
    let listing = stage.persist(list).await.listing();
    for (name, race) in races.take() {
        let (at, listed) = (Name::new(stage.directory, name.clone()), listing.entries.get(&name));
        let survivors = race.winners.iter().filter(|&&who| !stage.simulation.is_lost(who)).count();
        assert!(survivors <= 1, "{at:?} was created by all of {:?}", race.winners);
        assert!(race.winners.len() + race.interruptions > 0, "{at:?} exists, but nobody made it");
        for &(who, inode, is_synced) in &race.sightings {
            let is_shared = race.sightings.iter().any(|other| other.1 == inode && other.0 != who);
            if is_synced || is_shared || !stage.simulation.is_lost(who) {
                assert_eq!(listed.map(|(inode, _)| *inode), Some(inode), "{who} saw {at:?}");
            }
        }
    }
}
