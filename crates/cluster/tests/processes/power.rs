//! The fence agent, with a disk that cannot fence and with one that can.

use std::fs;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::*;
use glockworks_runtime::{sleep, timeout};
use tempfile::TempDir;

use crate::damage::{WIPED, spoil_record};
use crate::rig::*;

const FIRST: Origin = Origin { boot: 1, lineage: 1, has_leftovers: false };
const REBOOTED: Origin = Origin { boot: 2, lineage: 2, ..FIRST };
const SIBLING: Origin = Origin { lineage: 2, ..FIRST };
const RESTARTED_WITHOUT_PROOF: Origin = Origin { has_leftovers: true, ..SIBLING };

/// Notes what it is told. It fails while the file `broken` exists, and a child of it hangs while `slow` does.
struct Switch {
    folder: TempDir,
    is_alone: bool,
}

impl Switch {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let script = "(echo $(cat) >>calls; while test -e slow; do sleep 0.05; done; echo >>ends)\n\
                      test ! -e broken";
        write_agent(folder.path(), script);
        Self { folder, is_alone: true }
    }

    fn beside_reservations() -> Self {
        Self { is_alone: false, ..Self::new() }
    }

    async fn join(&self, rig: &Rig, name: &str) -> Rc<Member> {
        self.join_as(rig, name, FIRST).await
    }

    async fn join_as(&self, rig: &Rig, name: &str, origin: Origin) -> Rc<Member> {
        let option = |name: &str, value: &str| AgentOptions::from([(name.into(), value.into())]);
        let agent = CommandAgent::new(AgentSettings {
            options: option("plug", "none"),
            machines: [("a".into(), option("plug", "1")), ("b".into(), option("plug", "2"))].into(),
            is_alone: self.is_alone,
            ..agent_in(self.folder.path())
        });
        let environment = Environment { fence_agent: Some(Rc::new(agent)), ..rig.environment() };
        let settings = MemberSettings::new(name, LOOPBACK, rig.slots);
        let settings = MemberSettings { origin: Some(origin), ..settings };
        Member::join(&environment, settings).await.unwrap()
    }

    fn break_down(&self) {
        fs::write(self.folder.path().join("broken"), "").unwrap();
    }

    fn slow_down(&self) {
        fs::write(self.folder.path().join("slow"), "").unwrap();
    }

    /// Lets any run that is still there go on, and says whether one did.
    async fn fires_late(&self) -> bool {
        fs::remove_file(self.folder.path().join("slow")).unwrap();
        sleep(Duration::from_secs(1)).await;
        self.folder.path().join("ends").exists()
    }

    fn calls(&self) -> Vec<String> {
        let calls = fs::read_to_string(self.folder.path().join("calls")).unwrap_or_default();
        calls.lines().map(str::to_owned).collect()
    }

    async fn until_calls(&self, count: usize) {
        while self.calls().len() < count {
            sleep(Duration::from_millis(50)).await;
        }
    }
}

#[test]
fn no_lock_moves_until_the_agent_has_succeeded() {
    locks_wait_for(Switch::new());
}

#[test]
fn nor_does_one_if_the_disk_has_fenced() {
    locks_wait_for(Switch::beside_reservations());
}

fn locks_wait_for(switch: Switch) {
    run(async |rig| {
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        let incarnation = victim.incarnation();
        drop(take(&victim, 1).await);
        drop(victim);

        // Longer than a lease.
        switch.until_calls(4).await;
        assert_eq!(obstacle(&survivor, 1).await, Some(incarnation));
        assert!(rig.replayed().is_empty());
        fs::remove_file(switch.folder.path().join("broken")).unwrap();
        drop(take(&survivor, 1).await);
        assert!(switch.calls().iter().all(|call| call == "action=off nodename=b plug=2"));
    });
}

#[test]
fn an_agent_that_cuts_no_power_leaves_the_locks_until_there_is_proof() {
    run(async |rig| {
        let switch = Switch::new();
        let agent = AgentSettings {
            is_alone: true,
            cuts_power: false,
            machines: [("b".into(), AgentOptions::new())].into(),
            ..agent_in(switch.folder.path())
        };
        let fence_agent = Some(Rc::new(CommandAgent::new(agent)) as _);
        let environment = Environment { fence_agent, ..rig.environment() };
        let (sentry, _silent) = Sentry::bind(LOOPBACK).unwrap();
        let join = async |name| {
            let settings = MemberSettings::new(name, LOOPBACK, rig.slots);
            let settings = MemberSettings { origin: Some(FIRST), sentry: Some(sentry), ..settings };
            Member::join(&environment, settings).await.unwrap()
        };
        let (survivor, victim) = (join("a").await, join("b").await);
        let incarnation = victim.incarnation();
        drop(take(&victim, 1).await);
        drop(victim);
        switch.until_calls(1).await;
        sleep(3 * timing::LEASE).await;
        assert_eq!(obstacle(&survivor, 1).await, Some(incarnation));
        let _successor = join("b").await;
        drop(take(&survivor, 1).await);
    });
}

#[test]
fn a_command_that_the_disk_has_fenced_needs_no_agent() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.break_down();
        let survivor = switch.join(&rig, "a").await;
        let settings = MemberSettings::new("grow", LOOPBACK, rig.slots);
        let settings = MemberSettings { has_mount: false, ..settings };
        let command = Member::join(&rig.environment(), settings).await.unwrap();
        drop(take(&command, 1).await);
        drop(command);
        drop(take(&survivor, 1).await);
        assert!(switch.calls().is_empty());
    });
}

#[test]
fn a_machine_that_joins_again_with_proof_needs_no_agent() {
    a_return_replaces(Switch::new(), FIRST);
}

#[test]
fn nor_does_one_that_the_disk_has_fenced() {
    a_return_replaces(Switch::beside_reservations(), FIRST);
}

#[test]
fn a_new_boot_is_proof() {
    a_return_replaces(Switch::new(), REBOOTED);
}

fn a_return_replaces(switch: Switch, origin: Origin) {
    run(async |rig| {
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(take(&victim, 1).await);
        drop(victim);
        switch.until_calls(1).await;
        let _successor = switch.join_as(&rig, "b", origin).await;
        drop(take(&survivor, 1).await);
    });
}

#[test]
fn a_machine_that_joins_again_at_once_needs_no_agent_either() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(take(&victim, 1).await);
        drop(victim);
        let _successor = switch.join(&rig, "b").await;
        drop(take(&survivor, 1).await);
    });
}

#[test]
fn a_restart_without_proof_spares_nobody_and_may_not_serve() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        let incarnation = victim.incarnation();
        drop(take(&victim, 1).await);
        drop(victim);
        switch.until_calls(1).await;
        let restarted = switch.join_as(&rig, "b", RESTARTED_WITHOUT_PROOF).await;
        let calls = switch.calls().len();
        assert!(timeout(Duration::from_secs(4), restarted.outwait_own_fencing()).await.is_err());
        switch.until_calls(calls + 2).await;
        assert_eq!(obstacle(&survivor, 1).await, Some(incarnation));
    });
}

#[test]
fn a_run_that_is_no_longer_wanted_has_ended_before_its_machine_may_serve() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.slow_down();
        let (_survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(victim);
        switch.until_calls(1).await;
        switch.join(&rig, "b").await.outwait_own_fencing().await;
        assert!(!switch.fires_late().await);
    });
}

#[test]
fn a_member_that_leaves_takes_its_run_with_it() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.slow_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(victim);
        switch.until_calls(1).await;
        survivor.leave().await;
        assert!(!switch.fires_late().await);
    });
}

#[test]
fn a_machine_may_not_serve_until_the_member_that_was_fencing_it_has_been_fenced_too() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        switch.break_down();
        let (first, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(victim);
        switch.until_calls(1).await;
        let displaced = first.incarnation();
        drop(first);
        let successor = switch.join(&rig, "b").await;
        assert!(timeout(Duration::from_secs(8), successor.outwait_own_fencing()).await.is_err());
        fs::remove_file(switch.folder.path().join("broken")).unwrap();
        successor.outwait_own_fencing().await;
        assert!(!successor.view().members.contains_key(&displaced));
    });
}

#[test]
fn a_second_mount_is_not_taken_for_the_first_ones_return() {
    a_sibling_spares_nobody(Switch::new());
}

#[test]
fn nor_is_it_if_the_disk_has_fenced() {
    a_sibling_spares_nobody(Switch::beside_reservations());
}

fn a_sibling_spares_nobody(switch: Switch) {
    run(async |rig| {
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        let _sibling = switch.join_as(&rig, "b", SIBLING).await;
        drop(take(&victim, 1).await);
        drop(victim);
        drop(take(&survivor, 1).await);
        assert_eq!(switch.calls(), ["action=off nodename=b plug=2"]);
    });
}

#[test]
fn a_new_era_powers_off_the_machines_that_do_not_join_it() {
    a_new_era_runs(Switch::new());
}

#[test]
fn it_does_so_even_if_the_disk_can_fence() {
    a_new_era_runs(Switch::beside_reservations());
}

fn a_new_era_runs(switch: Switch) {
    run(async |mut rig| {
        let stranger = switch.join(&rig, "b").await;
        assert!(switch.calls().is_empty(), "a new volume has had no members");
        rig.masters.clear();
        drop(stranger);
        rig.store = MemoryStore::default();
        rig.start_masters(3).await;
        switch.join(&rig, "a").await;
        assert_eq!(switch.calls(), ["action=off nodename=b plug=2"]);
        assert_eq!(rig.replayed(), [0]);
    });
}

#[test]
fn a_machine_that_joins_a_new_era_is_spared_only_if_it_has_no_leftovers() {
    for (origin, calls) in [(REBOOTED, 0), (RESTARTED_WITHOUT_PROOF, 1)] {
        run(async |mut rig| {
            let switch = Switch::beside_reservations();
            let stranger = switch.join(&rig, "b").await;
            rig.masters.clear();
            drop(stranger);
            rig.store = MemoryStore::default();
            rig.start_masters(3).await;
            futures::join!(switch.join(&rig, "a"), switch.join_as(&rig, "b", origin));
            assert_eq!(switch.calls(), vec!["action=off nodename=b plug=2"; calls]);
        });
    }
}

#[test]
fn a_blank_record_does_not_spare_a_machine_whose_journal_is_in_use() {
    run(async |rig| {
        let switch = Switch::beside_reservations();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(take(&victim, 1).await);
        let _newer_record = switch.join(&rig, "c").await;
        spoil_record(&rig, victim.slot(), WIPED);
        rig.replays.journals_in_use.replace(vec![victim.slot()]);
        drop(victim);
        drop(take(&survivor, 1).await);
        assert_eq!(switch.calls(), ["action=off nodename=b plug=2"]);
    });
}

#[test]
fn nor_does_it_in_a_new_era() {
    run(async |mut rig| {
        let switch = Switch::beside_reservations();
        let slot = switch.join(&rig, "b").await.slot();
        rig.masters.clear();
        spoil_record(&rig, slot, WIPED);
        rig.replays.journals_in_use.replace(vec![slot]);
        rig.store = MemoryStore::default();
        rig.start_masters(3).await;
        switch.join(&rig, "a").await;
        assert_eq!(switch.calls(), ["action=off nodename=b plug=2"]);
    });
}
