//! Hard mounts, whose disk is away for up to ten minutes. No call may fail for it, and all end soon after.

use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::Timing;
use glockworks_cluster::timing::LONGEST_DISK_OUTAGE;
use nix::errno::Errno;

use super::waits::{any_call, clear_the_stage, set_the_stage_with};
use super::{Actor, Stage};
use crate::devices::Host;
use crate::farm::Fault;
use crate::kernel::Call;
use crate::world::world;

/// What a call may take once the disk is back.
const PROMISED: Duration = Duration::from_secs(30);

pub async fn simulate() {
    let world = world();
    // Without the bridge, the leases lapse, and the supervisors hold the calls.
    let usual = Timing::default();
    let disk_outage = world.dice.pick(&[Duration::ZERO, usual.disk_outage, LONGEST_DISK_OUTAGE]);
    let timing = Timing { is_hard: true, disk_outage, ..usual };
    let (stage, actors) = set_the_stage_with(timing, 2..20).await;
    let farm = &stage.simulation.farm;
    let longest = Duration::from_secs(world.dice.pick(&[60, 60, 60, 600]));
    let length = world.dice.duration(Duration::from_secs(20)..longest);
    let fault = world.dice.pick(&[Fault::StallDisk, Fault::StallDisk, Fault::StallFlushes]);
    let lead = world.dice.duration(Duration::ZERO..Duration::from_secs(10));
    let end = world.now() + lead + length;
    // That ends the bridge.
    let loses_a_master = world.dice.one_in(4);
    let may_lapse = disk_outage < LONGEST_DISK_OUTAGE || loses_a_master;
    let lose_a_master = async {
        if loses_a_master {
            world.sleep(world.dice.duration(Duration::ZERO..length)).await;
            Fault::Kill(Host::Master(0)).inflict(farm, Duration::from_secs(10)).await;
        }
    };
    let trouble = async {
        world.sleep(lead).await;
        join(fault.inflict(farm, length), lose_a_master).await;
    };
    let work = join_all(actors.iter().map(|actor| work_past(&stage, actor, end, may_lapse)));
    join(farm.episode(Vec::new(), true, trouble), work).await;
    clear_the_stage(stage).await;
}

async fn work_past(stage: &Stage, actor: &Actor, outage_ends: Duration, may_lapse: bool) {
    let world = world();
    while world.now() < outage_ends {
        world.sleep(world.dice.duration(Duration::ZERO..stage.simulation.shape.longest_rest)).await;
        let (began, wanted) = (world.now(), any_call());
        // Here even a lapse hides the ends. See journal/bugs/fenced-node-fails-appends.md.
        if may_lapse && matches!(wanted, Call::Truncate(_)) {
            continue;
        }
        let answer = actor.program.call(wanted.clone()).await;
        let waited = world.now() - began;
        assert_ne!(answer, Err(Errno::EIO), "{wanted:?} failed after {waited:?}");
        assert!(world.now() < began.max(outage_ends) + PROMISED, "{wanted:?} took {waited:?}");
        world.count("calls that outwaited the disk", u64::from(waited > PROMISED));
    }
}
