//! Farms so large that the elder checks the ledger for everyone.

use std::time::Duration;

use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::Call;
use glockworks_sim::files::{Shape, Volume};

use crate::stage::{Node, ROOMY, bytes, tell_once};

const CROWD: Shape = Shape { nodes: 40, volume: Volume { slots: 64, ..Volume::ROOMY }, ..ROOMY };

#[test]
fn a_crowd_keeps_its_files_when_the_view_store_goes_back_or_the_power_fails() {
    tell_once(CROWD, async |simulation, _| {
        let faults = [Fault::ForkView, Fault::RestoreOldView, Fault::PowerCut, Fault::ForkView];
        for (round, fault) in (0..).zip(faults) {
            let writer = Node::on(simulation, Host::Node(round.into())).await;
            let file = writer.make_file(round, bytes(round, 100)).await;
            writer.does(Call::Sync(file)).await;
            simulation.farm.suffer(Fault::Remount(Host::Node(39)), Duration::ZERO).await;
            simulation.farm.suffer(fault, Duration::from_secs(1)).await;
            let reader = Node::on(simulation, Host::Node(20)).await;
            assert_eq!(reader.read(file).await, bytes(round, 100));
        }
    });
}
