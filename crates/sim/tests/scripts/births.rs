//! New directories whose makers take in their replies late, through real mounts on the kernel's model.

use std::cell::Cell;
use std::time::Duration;

use futures::join;
use glockworks_sim::kernel::{Call, Temper};
use nix::errno::Errno;

use crate::followers::{pause, play};

/// If the kernel has the new directory elsewhere by the time that its maker runs, it tries to move
/// it back. That fails while the other parent is locked, and the `mkdir` then starts over.
#[test]
fn a_directory_that_is_moved_before_its_maker_has_run_is_made_only_once() {
    play(4, async |stage, _| {
        let starved = Temper { starved: Some((2, Duration::from_millis(40))), computes: false };
        let [maker, neighbour] = [0, 0].map(|node| stage.cast(node, 0, starved));
        let [watcher, mover] = [0, 1].map(|node| stage.cast(node, 0, Temper::PROMPT));
        let make = |path: &str| Call::MakeDirectory(path.into(), 0o777);
        for parent in ["/old", "/new"] {
            stage.call(&watcher, make(parent)).await.unwrap();
        }
        for round in 0..30 {
            let [old, new] = ["old", "new"].map(|parent| format!("/{parent}/{round}"));
            let is_made = Cell::new(false);
            let making = async {
                stage.call(&maker, make(&old)).await.unwrap();
                is_made.set(true);
            };
            let moving = async {
                while stage.call(&mover, Call::Rename(old.clone(), new.clone(), 0)).await.is_err() {
                    pause(2).await;
                }
                stage.call(&watcher, Call::Stat(new.clone())).await.unwrap();
                while !is_made.get() {
                    _ = stage.call(&neighbour, make("/new/other")).await;
                }
            };
            join!(making, moving);
            assert_eq!(stage.call(&mover, Call::Stat(old)).await, Err(Errno::ENOENT));
        }
    });
}
