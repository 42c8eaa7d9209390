//! A scene about access lists.
//!
//! Their owner changes the lists of a directory and of a file in it, from any node. Meanwhile a guest
//! whom they name, on several nodes and often starved, enters the directory, opens the file, and changes
//! names beside the owner, which can make the directory hot.

use std::time::Duration;

use futures::future::{join, join_all};
use libc::{O_CREAT, O_EXCL, O_RDONLY, O_RDWR};

use super::{Actor, Stage};
use crate::kernel::{Call, Temper};
use crate::world::world;

const OWNER: u32 = 1;
const GUEST: u32 = 2;

pub async fn play(stage: &Stage) {
    let world = world();
    let (dice, nodes) = (&world.dice, usize::from(stage.simulation.shape.nodes));
    let longest = Duration::from_millis(dice.pick(&[2, 20, 300, 2000]));
    let keeper = stage.cast(dice.index(nodes), OWNER, Temper::PROMPT);
    let users = [GUEST, GUEST, GUEST, OWNER].map(|user| {
        let starved = dice.one_in(2).then(|| (dice.pick(&[2, 4]), longest));
        stage.cast(dice.index(nodes), user, Temper { starved, computes: dice.one_in(3) })
    });
    for round in 0..dice.within(2..5) {
        let directory = format!("{}/d{round}", stage.top);
        let file = format!("{directory}/f");
        // Linux reads a mode and then a list, and can pair an old mode with the lack of a list. That
        // cannot show while the rights of the others stay the same.
        let others = dice.pick(&[0, 0o7]);
        _ = stage.call(&keeper, Call::MakeDirectory(directory.clone(), 0o770 | others)).await;
        _ = stage.call(&keeper, Call::OpenAndClose(file.clone(), O_CREAT, 0o770 | others)).await;

        let change = async {
            for _ in 0..dice.within(2..9) {
                let path = dice.pick(&[&directory, &directory, &file]).clone();
                let mode = dice.pick(&[0o770, 0o770, 0o750, 0o740]) | others;
                let call = match dice.below(6) {
                    0 => Call::RemoveList(path),
                    1 => Call::SetMode(path, mode),
                    _ => Call::SetList(path, mode, GUEST, dice.pick(&[0, 5, 7, 7])),
                };
                _ = stage.call(&keeper, call).await;
                world.sleep(dice.duration(Duration::ZERO..2 * longest)).await;
            }
        };
        let make_calls = async |user: &Actor| {
            let own = format!("{directory}/n{}", user.number);
            for _ in 0..dice.within(2..12) {
                world.sleep(dice.delay(longest)).await;
                let call = match dice.below(7) {
                    0 => Call::ChangeDirectory(directory.clone()),
                    1 => Call::Stat(file.clone()),
                    2 => Call::OpenAndClose(file.clone(), dice.pick(&[O_RDONLY, O_RDWR]), 0),
                    3 => Call::List(directory.clone()),
                    4 => Call::Unlink(own.clone()),
                    _ => Call::OpenAndClose(own.clone(), O_CREAT | O_EXCL, 0o666),
                };
                if stage.call(user, call).await.is_ok() && user.user == GUEST && others == 0 {
                    world.count("calls that only a list allowed", 1);
                }
            }
        };
        join(change, join_all(users.iter().map(make_calls))).await;
    }
}
