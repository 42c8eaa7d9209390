//! A disk that cannot fence, so that all rests on the agent.

use std::fs;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::*;
use glockworks_runtime::sleep;
use tempfile::TempDir;

use crate::rig::*;

/// Notes what it is told, and fails for as long as the file `broken` exists.
struct Switch(TempDir);

impl Switch {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    async fn join(&self, rig: &Rig, name: &str) -> Rc<Member> {
        let option = |name: &str, value: &str| AgentOptions::from([(name.into(), value.into())]);
        let agent = CommandAgent {
            command: format!("cd {}; xargs >>calls; test ! -e broken", self.0.path().display()),
            options: option("plug", "none"),
            machines: [("a".into(), option("plug", "1")), ("b".into(), option("plug", "2"))].into(),
            is_alone: true,
        };
        let environment = Environment { fence_agent: Some(Rc::new(agent)), ..rig.environment() };
        Member::join(&environment, MemberSettings::new(name, LOOPBACK, rig.slots)).await.unwrap()
    }

    fn break_down(&self) {
        fs::write(self.0.path().join("broken"), "").unwrap();
    }

    fn calls(&self) -> Vec<String> {
        let calls = fs::read_to_string(self.0.path().join("calls")).unwrap_or_default();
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
    run(async |rig| {
        let switch = Switch::new();
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        let incarnation = victim.incarnation();
        drop(take(&victim, 1).await);
        drop(victim);

        // Longer than a lease.
        switch.until_calls(4).await;
        assert_eq!(obstacle(&survivor, 1).await, Some(incarnation));
        assert!(rig.replayed().is_empty());
        fs::remove_file(switch.0.path().join("broken")).unwrap();
        drop(take(&survivor, 1).await);
        assert!(switch.calls().iter().all(|call| call == "action=off nodename=b plug=2"));
    });
}

#[test]
fn a_machine_that_joins_again_needs_no_agent() {
    run(async |rig| {
        let switch = Switch::new();
        switch.break_down();
        let (survivor, victim) = (switch.join(&rig, "a").await, switch.join(&rig, "b").await);
        drop(take(&victim, 1).await);
        drop(victim);
        switch.until_calls(1).await;
        let _successor = switch.join(&rig, "b").await;
        drop(take(&survivor, 1).await);
    });
}

#[test]
fn a_new_era_powers_off_the_machines_that_do_not_join_it() {
    run(async |mut rig| {
        let switch = Switch::new();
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
