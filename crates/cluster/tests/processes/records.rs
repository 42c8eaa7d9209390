use std::time::Duration;

use glockworks_cluster::records::{Family, Owner, Range, RecordError, RecordMode, Target, Waiting};
use glockworks_cluster::{Member, RecordCall};
use glockworks_runtime::timeout;

use crate::rig::*;

const OWNER: Owner = Owner { id: 1, pid: 100 };

fn flock(file: u64) -> Target {
    Target { file, family: Family::Flock }
}

fn lock(member: &Member, file: u64, wait: bool) -> RecordCall {
    let wait = if wait { Waiting::AsDescription } else { Waiting::No };
    member.records().set(flock(file), OWNER, RecordMode::Write, Range::WHOLE, wait, 0)
}

#[test]
fn a_waiter_can_be_interrupted_and_is_served_by_an_unlock() {
    run(async |rig| {
        let (holder, other) = (rig.join().await, rig.join().await);
        assert_eq!(lock(&holder, 1, false).await, Ok(None));
        let found = other.records().test(flock(1), OWNER, RecordMode::Read, Range::WHOLE).await;
        assert_eq!(found.unwrap().unwrap().member, holder.incarnation());

        let mut interrupted = lock(&other, 1, true);
        assert!(timeout(Duration::from_millis(50), &mut interrupted).await.is_err());
        drop(interrupted);

        let mut unheard = lock(&other, 99, false);
        assert_eq!((&mut unheard).await, Ok(None));
        unheard.undo();
        assert!(!other.records().holds_any(flock(99), OWNER.id));
        assert_eq!(lock(&holder, 99, true).await, Ok(None));

        let waiting = lock(&other, 1, true);
        assert_eq!(holder.records().unlock(flock(1), OWNER, Range::WHOLE).await, Ok(None));
        assert_eq!(waiting.await, Ok(None));
        assert!(other.records().holds_any(flock(1), OWNER.id));
    });
}

#[test]
fn record_locks_outlive_a_master_but_not_their_member() {
    run(async |mut rig| {
        let (holder, other) = (rig.join().await, rig.join().await);
        for file in 0..30 {
            assert_eq!(lock(&holder, file, false).await, Ok(None));
        }
        rig.masters.pop();
        for file in 0..30 {
            assert_eq!(lock(&other, file, false).await, Err(RecordError::WouldBlock));
        }

        assert_eq!(lock(&other, 99, false).await, Ok(None));
        let doomed = lock(&holder, 99, true);
        holder.give_up("the test says so");
        assert_eq!(doomed.await, Err(RecordError::Fenced));
        assert_eq!(lock(&other, 0, true).await, Ok(None));
        assert_eq!(rig.replayed(), [holder.slot()]);
    });
}

#[test]
fn a_waiter_that_is_queued_already_fails_in_time_when_every_master_has_gone() {
    run(async |mut rig| {
        let (holder, other) = (rig.join().await, rig.join().await);
        assert_eq!(lock(&holder, 1, false).await, Ok(None));
        let waiting = lock(&other, 1, true);
        // The answer to this follows the news that the waiter is queued.
        assert_eq!(lock(&other, 1, false).await, Err(RecordError::WouldBlock));
        rig.masters.clear();
        let outcome = timeout(Duration::from_secs(30), waiting).await;
        assert_eq!(outcome.ok(), Some(Err(RecordError::TimedOut)));
    });
}
