//! Snapshots are taken all through the faults. Each one that its hold vouches for must be of one instant.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Hold;
use glockworks_disk::Scratch;
use glockworks_format::{CLUSTER_AREA, adopt, fsck};

use super::{Shape, Simulation, work_under_faults};
use crate::devices::Host;
use crate::world::{note, world};

const HOLD: Duration = Duration::from_millis(500);
const OPERATOR: Host = Host::Node(1000);

pub async fn simulate() {
    let (world, simulation) = (world(), Simulation::start(Shape::draw()).await);
    let operator =
        world.run_in(world.start_process("operator"), take_snapshots(simulation.clone()));
    futures::join!(operator, work_under_faults(&simulation));
    simulation.stop().await;
}

async fn take_snapshots(simulation: Rc<Simulation>) {
    let (world, farm) = (world(), &simulation.farm);
    let (process, medium) = (world.current_process(), &farm.plan.medium);
    let (network, store) =
        (farm.switch.plug_in(OPERATOR, process), farm.view_store.connect(OPERATOR, process));
    let disk = farm.disk.open(OPERATOR, process);
    while !simulation.is_over.get() {
        world.sleep(HOLD + world.dice.delay(8 * HOLD)).await;
        let Ok(hold) = Hold::begin(&*network, &*store, Rc::clone(&disk), HOLD).await else {
            world.count("holds that were refused", 1);
            continue;
        };
        // An array may leave out what has not been flushed.
        let first = medium.fork();
        first.power_cut(world.dice.below(u64::MAX));
        world.sleep(world.dice.pick(&[HOLD / 100, HOLD / 2, HOLD, 20 * HOLD])).await;
        let last = medium.fork();
        if let Err(error) = hold.end(&*store).await {
            note(format_args!("a snapshot is spoiled: {error}"));
            world.count("spoiled snapshots", 1);
            continue;
        }
        let changed = first.differences(&last).into_iter().find(|it| !CLUSTER_AREA.contains(it));
        assert_eq!(changed, None, "a sector changed during a hold");
        let copy = Scratch::over(first.open()).open();
        let adopted = adopt(&*copy, 7, None).await;
        assert!(
            matches!(adopted, Ok(glockworks_format::Adopted::Usable)),
            "cannot adopt the snapshot: {adopted:?}"
        );
        let report = fsck(&*copy, |_| {}).await.expect("cannot run fsck");
        assert!(report.is_clean() && report.unreplayed_slots.is_empty(), "{report}");
        world.count("sound snapshots", 1);
    }
}
