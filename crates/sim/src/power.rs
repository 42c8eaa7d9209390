//! Idle members under faults, on a farm with a fence agent. No journal may be replayed while its
//! machine could show old data, and no machine that is back at work may lose its power.

use std::rc::Rc;

use glockworks_cluster::Member;
use glockworks_disk::MemoryMedium;

use crate::farm::{Farm, Life, Plan};
use crate::locks::SlowReplay;
use crate::world::world;

pub async fn idle(member: Rc<Member>, life: Rc<Life>) {
    tokio::select! {
        biased;
        () = member.fenced() => {}
        () = life.until_asked_to_leave() => {
            // A node empties its kernel's cache before it begins to leave, but a paused one has not.
            life.has_wound_down.set(true);
            member.leave().await;
        }
    }
}

pub fn idle_farm() -> Rc<Farm> {
    let plan = Plan {
        nodes: world().dice.pick(&[2, 3, 5]),
        masters: 3,
        slots: 16,
        medium: MemoryMedium::new(32 << 20, 512),
        master_locks: Default::default(),
        client_locks: Default::default(),
        recovery: Rc::new(SlowReplay),
        trace: None,
    };
    Farm::new(plan, Rc::default())
}

pub async fn simulate() {
    let farm = idle_farm();
    farm.install_power_switch();
    farm.boot(Rc::new(|member, life| Box::pin(idle(member, life)))).await;
    farm.torment(4).await;
}
