//! A crash at one exact write, where random seeds seldom put it.

use std::rc::Rc;

use glockworks_fs::interface::{RenameMode, WriteAt};
use glockworks_sim::files::call::{Call, Data, Name};

use crate::stage::{Node, ROOMY, bytes, tell};

#[test]
fn a_shrink_that_a_crash_undoes_gives_the_synced_bytes_back() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let write = |file, offset| Call::Write(file, WriteAt::Offset(offset), Data(bytes(1, 100)));
        for round in 0..12 {
            let a = Node::on(simulation, a.host).await;
            let file = a.make_file(round, bytes(1, 3000)).await;
            a.does(Call::Sync(file)).await;
            // Until the next commit, the journal has a copy of the block, which a replay puts back.
            a.does(Call::Sync(a.make_directory(format!("after-{round}")).await)).await;
            a.does(Call::Truncate(file, 50)).await;

            let (farm, host) = (Rc::clone(&simulation.farm), a.host);
            simulation.farm.alibis.suspect(host);
            simulation.farm.disk.after_writes(round / 4, move |_| farm.kill(host));
            let change = match round % 4 {
                0 => Call::Truncate(file, 2000),
                1 => write(file, 0),
                2 => write(file, 1000),
                _ => write(file, 8192),
            };
            _ = a.mount.call(change).await;
            _ = a.mount.call(Call::Sync(file)).await;
            simulation.farm.disk.disarm();
            simulation.farm.kill(host);
            simulation.farm.start(host);

            let found = b.read(file).await;
            assert!(found.len() != 3000 || found == bytes(1, 3000), "round {round} left zeros");
        }
    });
}

/// The kernel takes such a directory for dead, and nothing would revive it.
#[test]
fn a_directory_that_was_removed_or_replaced_never_comes_back() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        for (name, is_replaced) in [("removed", false), ("replaced", true)] {
            let a = Node::on(simulation, a.host).await;
            let (gone, spare) = (a.make_directory(name).await, format!("{name}-spare"));
            a.make_directory(&spare).await;
            a.does(Call::Sync(a.root)).await;
            if is_replaced {
                a.does(Call::Rename(a.name(&spare), a.name(name), RenameMode::Replace)).await;
            } else {
                a.does(Call::RemoveDirectory(a.name(name))).await;
            }
            simulation.farm.alibis.suspect(a.host);
            simulation.farm.kill(a.host);
            simulation.farm.start(a.host);
            let made = b.mount.call(Call::create(Name::new(gone, "frame"), libc::S_IFIFO)).await;
            assert!(made.is_err(), "the {name} directory is back");
        }
    });
}
