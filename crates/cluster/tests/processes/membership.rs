use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::*;
use glockworks_disk::{Disk, DiskError, Key};
use glockworks_runtime::{now, sleep};

use crate::rig::*;

#[test]
fn ninety_six_join_at_once_and_leave_without_a_trace() {
    run(async |rig| {
        let members = rig.join_all(96).await;
        let slots: BTreeSet<u32> = members.iter().map(|member| member.slot()).collect();
        assert_eq!(slots.len(), 96);
        join_all(members.iter().map(async |member| drop(take(member, 1).await))).await;

        join_all(members.iter().map(|member| member.leave())).await;
        rig.until_view(|view| view.members.is_empty()).await;
        assert_eq!(rig.medium.open().keys().await, Ok(vec![]));
        assert_eq!(obstacle(&*rig.join().await, 1).await, None);
        assert!(rig.replayed().is_empty());
    });
}

#[test]
fn a_dead_members_lock_moves_after_the_preempt_the_agent_the_lease_and_the_replay() {
    run(async |rig| {
        let folder = tempfile::tempdir().unwrap();
        let note = folder.path().join("fenced");
        write_agent(folder.path(), "echo $GLOCKWORKS_INCARNATION >fenced");
        let agent = Some(Rc::new(CommandAgent::new(agent_in(folder.path()))) as _);
        let survivor = rig.join_with(Environment { fence_agent: agent, ..rig.environment() });
        let (survivor, victim) = (survivor.await.unwrap(), rig.join().await);
        let (incarnation, slot, disk) = (victim.incarnation(), victim.slot(), victim.disk());
        drop(take(&victim, 1).await);

        let lease_end = now() + victim.lease_left();
        drop(victim);
        drop(take(&survivor, 2).await);
        assert_eq!(obstacle(&survivor, 1).await, Some(incarnation));
        drop(take(&survivor, 1).await);

        assert!(now() > lease_end);
        assert!(!survivor.is_member(incarnation));
        assert_eq!(survivor.slots_in_use(), [survivor.slot()]);
        assert_eq!(rig.replayed(), [slot]);
        assert_eq!(disk.write(20 << 20, vec![1; 512].into()).await, Err(DiskError::Fenced));
        assert_eq!(std::fs::read_to_string(note).unwrap().trim(), incarnation.to_string());
    });
}

#[test]
fn a_member_that_ignores_a_callback_is_fenced_and_the_one_that_waits_for_it_is_not() {
    run(async |rig| {
        let [stubborn, middle, last] = &rig.join_all(3).await[..] else { unreachable!() };
        let _forever = take(stubborn, 1).await;
        let held = take(middle, 2).await;
        let last_waits = async { drop(take(last, 2).await) };
        let middle_waits = async {
            sleep(Duration::from_millis(500)).await;
            drop((take(middle, 1).await, held));
        };
        futures::join!(last_waits, middle_waits);
        assert!(stubborn.end_reason().unwrap().contains("would not give up Inode/1/0"));
        assert_eq!((middle.end_reason(), last.end_reason()), (None, None));
    });
}

#[test]
fn a_preempted_member_learns_it_from_the_disk() {
    run(async |rig| {
        let member = rig.join().await;
        drop(take(&member, 1).await);
        rig.medium.open().preempt(Key(member.incarnation().0)).await.unwrap();
        member.fenced().await;
        assert_eq!(member.lease_left(), Duration::ZERO);
        let cached = member.acquire(inode(1), Request::new(Mode::Shared, Wait::Try)).await;
        assert_eq!(cached.unwrap_err(), LockError::Fenced);
    });
}

#[test]
fn locks_outlive_their_masters_and_a_new_master_takes_its_share() {
    run(async |mut rig| {
        let [holder, other] = &rig.join_all(2).await[..] else { unreachable!() };
        let all_are_held = async || {
            let obstacles = join_all((0..500).map(|number| obstacle(other, number))).await;
            assert!(obstacles.iter().all(|&who| who == Some(holder.incarnation())));
        };
        join_all((0..500).map(|number| take(holder, number))).await;
        for _ in 0..3 {
            rig.masters.remove(0);
            all_are_held().await;
            rig.start_master();
            rig.until_view(|view| view.serving().count() == 3).await;
            all_are_held().await;
        }
        let status = survey(&*rig.network, &rig.store, &[], 10).await;
        let reports = status.masters.iter().filter_map(|(_, report)| report.as_ref().ok());
        assert_eq!(reports.map(|report| report.counters.locks).sum::<u64>(), 500);
    });
}

#[test]
fn after_everything_crashes_a_newcomer_with_no_slot_replays_them_all() {
    run(async |mut rig| {
        rig.slots = 3;
        let members = rig.join_all(3).await;
        rig.masters.clear();
        drop(members);
        rig.start_masters(3).await;
        drop(take(&*rig.join().await, 1).await);
        assert_eq!(rig.replayed(), [0, 1, 2]);
    });
}

#[test]
fn the_trace_shows_a_demote_before_the_next_grant() {
    run(async |rig| {
        let file = tempfile::NamedTempFile::new().unwrap();
        let trace = Some(Rc::new(TraceFile::open(file.path()).unwrap()) as _);
        let traced = Environment { trace, ..rig.environment() };
        let first = rig.join_with(traced.clone()).await.unwrap();
        let second = rig.join_with(traced).await.unwrap();
        drop(take(&first, 7).await);
        drop(take(&second, 7).await);
        first.leave().await;

        let text = std::fs::read_to_string(file.path()).unwrap();
        let lines =
            text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let story = lines.map(|line| {
            let who = if line["incarnation"] == first.incarnation().0 { 1 } else { 2 };
            format!("{who}:{}", line.get("mode").unwrap_or(&line["event"]).as_str().unwrap())
        });
        assert_eq!(story.collect::<Vec<_>>().join(" "), "1:join 2:join 1:EX 1:UN 2:EX 1:leave");
    });
}
