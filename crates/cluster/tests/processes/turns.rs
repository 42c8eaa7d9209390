//! A duty that one member cannot do goes to another, but never while the first may still write.

use std::cell::Cell;
use std::error::Error;
use std::fs;
use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, join};
use glockworks_cluster::timing::FIRST_TURN;
use glockworks_cluster::*;
use glockworks_disk::{Disk, DiskFuture, Key};
use glockworks_runtime::sleep;

use crate::rig::*;

/// Its replays fail. Each first submits a write to [`STRAY`], and does not wait for that.
#[derive(Default)]
struct Unable {
    attempts: Cell<u32>,
}

const STRAY: u64 = 31 << 20;

impl Recovery for Unable {
    fn replay(
        &self,
        disk: Rc<dyn Disk>,
        _: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>> {
        self.attempts.update(|count| count + 1);
        drop(disk.write(STRAY, vec![1; 512].into()));
        Box::pin(ready(Err("this node's device is too small".into())))
    }
}

/// A write to [`STRAY`] is on its way for as long as the flag is set.
struct Tardy(Rc<dyn Disk>, Rc<Cell<bool>>);

impl Disk for Tardy {
    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        let (write, is_held) = (self.0.write(offset, data), Rc::clone(&self.1));
        Box::pin(async move {
            until(|| offset != STRAY || !is_held.get()).await;
            write.await
        })
    }

    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.0.sector_bytes()
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.0.read(offset, length)
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.0.write_forced(offset, data)
    }

    fn flush(&self) -> DiskFuture<()> {
        self.0.flush()
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.0.discard(offset, length)
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.0.register(key)
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.0.preempt(key)
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.0.keys()
    }

    fn silent_for(&self) -> Duration {
        self.0.silent_for()
    }
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(20)).await;
    }
}

fn unable(rig: &Rig) -> (Rc<Unable>, Environment) {
    let recovery = Rc::new(Unable::default());
    (Rc::clone(&recovery), Environment { recovery, ..rig.environment() })
}

#[test]
fn a_replay_that_fails_goes_to_another_member_once_its_writes_have_landed() {
    run(async |rig| {
        let ((recovery, mut environment), is_held) = (unable(&rig), Rc::new(Cell::new(true)));
        let (medium, flag) = (rig.medium.clone(), Rc::clone(&is_held));
        environment.open_disk = Rc::new(move || {
            Box::pin(ready(Ok(Rc::new(Tardy(medium.open(), Rc::clone(&flag))) as Rc<dyn Disk>)))
        });
        let (first, victim) = (rig.join_with(environment).await.unwrap(), rig.join().await);
        let slot = victim.slot();
        drop(take(&victim, 1).await);
        drop(victim);
        until(|| recovery.attempts.get() > 0).await;

        let _second = rig.join().await;
        sleep(2 * FIRST_TURN + 2 * timing::LEASE).await;
        assert!(rig.replayed().is_empty());
        is_held.set(false);
        drop(take(&first, 1).await);
        assert_eq!(rig.replayed(), [slot]);
    });
}

#[test]
fn the_next_turn_does_not_cut_the_power_again() {
    run(async |rig| {
        let folder = tempfile::tempdir().unwrap();
        write_agent(folder.path(), "echo >>calls");
        let fence_agent = Some(Rc::new(CommandAgent::new(agent_in(folder.path()))) as _);
        let join = async |environment| {
            let environment = Environment { fence_agent: fence_agent.clone(), ..environment };
            rig.join_with(environment).await.unwrap()
        };
        let (recovery, environment) = unable(&rig);
        let (first, victim) = (join(environment).await, join(rig.environment()).await);
        drop(take(&victim, 1).await);
        drop(victim);
        until(|| recovery.attempts.get() > 0).await;

        let _second = join(rig.environment()).await;
        drop(take(&first, 1).await);
        assert_eq!(fs::read(folder.path().join("calls")).unwrap(), b"\n");
    });
}

#[test]
fn a_sweep_that_the_elder_cannot_do_goes_to_another_member() {
    run(async |mut rig| {
        let stranger = rig.join().await;
        rig.masters.clear();
        drop(stranger);
        rig.store = MemoryStore::default();
        rig.start_masters(3).await;

        let (recovery, environment) = unable(&rig);
        let second = async {
            until(|| recovery.attempts.get() > 0).await;
            rig.join().await
        };
        let (elder, _second) = join(rig.join_with(environment), second).await;
        drop(take(&elder.unwrap(), 1).await);
        assert_eq!(rig.replayed(), [0]);
    });
}
