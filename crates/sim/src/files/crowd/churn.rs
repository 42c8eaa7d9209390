//! A few names are made, linked, renamed and removed at once, by callers who go straight on after
//! an interrupted call. Every name must lead to a live inode that counts it.

use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_fs::interface::{Error, RenameMode};
use libc::{S_IFDIR, S_IFREG};

use super::Stage;
use crate::files::call::{Answer, Call, Name};
use crate::files::mount::{Failure, Mount, Outcome};
use crate::world::world;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];

pub async fn play(stage: &Stage<'_>) {
    let act = async |mount: &Rc<Mount>| {
        for _ in stage.lines() {
            stage.simulation.rest().await;
            stage.note(change_a_name(stage, mount).await.or_else(excuse));
        }
        Ok(())
    };
    stage.cast(act).await;
    stage.persist(async |mount| check(stage, mount).await).await;
}

async fn change_a_name(stage: &Stage<'_>, mount: &Rc<Mount>) -> Outcome {
    let world = world();
    let [one, other] = [0; 2].map(|_| Name::new(stage.directory, world.dice.pick(&NAMES)));
    let call = match world.dice.below(12) {
        0..3 => Call::create(one, S_IFREG),
        3 => Call::create(one, S_IFDIR),
        4..6 => Call::Unlink(one),
        6 => Call::RemoveDirectory(one),
        7 => match mount.call(Call::Lookup(one)).await? {
            Answer::Status(status) => Call::Link(status.inode, other),
            missing => return Ok(missing),
        },
        _ => {
            Call::Rename(one, other, world.dice.pick(&[RenameMode::Replace, RenameMode::NoReplace]))
        }
    };
    let outcome = mount.call(call.clone()).await;
    if outcome == Err(Failure::Interrupted) {
        // It cleans up, as programs do, while the call may still be on its way.
        stage.was_interrupted.set(true);
        return mount.call(Call::Unlink(world.dice.pick(&call.names()).clone())).await;
    }
    outcome
}

fn excuse(failure: Failure) -> Outcome {
    use Error::{Exists, IsDirectory, NotDirectory, NotFound, NotPermitted, Stale};
    match failure {
        Failure::Refused(Exists | IsDirectory | NotDirectory | NotFound | NotPermitted | Stale) => {
            Ok(Answer::Done)
        }
        _ => Err(failure),
    }
}

async fn check(stage: &Stage<'_>, mount: &Rc<Mount>) -> Outcome<()> {
    let listing = mount.must(Call::List(stage.directory)).await?.listing();
    let mut links = BTreeMap::new();
    for name in NAMES {
        let found = mount.must(Call::Lookup(Name::new(stage.directory, name))).await?;
        let found = (found != Answer::Missing).then(|| found.status());
        let listed = listing.entries.get(name.as_bytes()).copied();
        assert_eq!(found.map(|found| (found.inode, found.file_type)), listed, "the name {name}");
        if let Some(found) = found {
            let own = u32::from(found.file_type == S_IFDIR);
            links.entry(found.inode).or_insert((own, found.links)).0 += 1;
        }
    }
    assert!(links.values().all(|(due, counted)| due == counted), "links are wrong: {links:x?}");
    Ok(())
}
