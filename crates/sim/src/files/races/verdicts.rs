//! A scene about the verdicts that the kernel reaches by itself, and that we cannot check again.
//!
//! Root changes modes and owners on one node. On another, users whose threads are often starved enter
//! the directory, walk through it and set its times. Its inodes are often new to their kernel.

use std::time::Duration;

use futures::future::{join, join_all};
use libc::{O_CREAT, O_RDWR};

use super::{Actor, Stage};
use crate::kernel::{Call, Temper};
use crate::world::world;

const OWNER: u32 = 1;
const STRANGER: u32 = 2;

pub async fn play(stage: &Stage) {
    let world = world();
    let dice = &world.dice;
    // Recalls treat a thread differently once it has been late for a second.
    let longest = Duration::from_millis(dice.pick(&[20, 300, 2000]));
    let keeper = stage.cast(1, 0, Temper::PROMPT);
    let users = [OWNER, STRANGER, STRANGER, 0].map(|user| {
        let starved = (!dice.one_in(4)).then(|| (dice.pick(&[2, 4]), longest));
        let temper = Temper { starved, computes: dice.one_in(3) };
        stage.cast(0, user, temper)
    });
    for round in 0..dice.within(4..12) {
        let directory = format!("{}/d{round}", stage.top);
        let (inside, beside) = (format!("{directory}/f"), format!("{}/g{round}", stage.top));
        _ = stage.call(&keeper, Call::MakeDirectory(directory.clone(), 0o755)).await;
        _ = stage.call(&keeper, Call::OpenAndClose(inside.clone(), O_CREAT | O_RDWR, 0o644)).await;
        _ = stage.call(&keeper, Call::SetOwner(directory.clone(), OWNER)).await;

        let change = async {
            for _ in 0..dice.within(1..4) {
                world.sleep(dice.duration(Duration::ZERO..2 * longest)).await;
                let call = match dice.below(5) {
                    0 => Call::SetOwner(directory.clone(), dice.pick(&[OWNER, STRANGER])),
                    1 => Call::SetMode(beside.clone(), dice.pick(&[0o600, 0o666])),
                    _ => Call::SetMode(directory.clone(), dice.pick(&[0o700, 0o700, 0o755])),
                };
                _ = stage.call(&keeper, call).await;
            }
        };
        let make_calls = async |user: &Actor| {
            for _ in 0..dice.within(1..6) {
                world.sleep(dice.delay(longest)).await;
                let calls = match dice.below(7) {
                    0 => vec![Call::ChangeDirectory(directory.clone()), Call::Stat(".".into())],
                    1 => vec![Call::Stat(inside.clone())],
                    2 => vec![Call::Open(beside.clone(), O_CREAT | O_RDWR, 0o666), Call::StatFile],
                    3 if user.user == OWNER => vec![Call::SetMode(directory.clone(), 0o700)],
                    3 | 4 => vec![Call::SetTimes(directory.clone(), 1)],
                    _ => vec![Call::ChangeDirectory(directory.clone())],
                };
                for call in calls {
                    if stage.call(user, call).await.is_err() {
                        break;
                    }
                }
            }
        };
        join(change, join_all(users.iter().map(make_calls))).await;
    }
}
