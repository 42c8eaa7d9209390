//! What calls through a real mount are told during and after a long outage.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::farm::Fault;
use glockworks_sim::kernel::{Call, Temper};
use glockworks_sim::world::world;
use libc::{O_CREAT, O_RDWR};

use crate::late_replies::{must, play};
use crate::stage::seconds;

#[test]
fn a_sync_may_wait_for_the_disk_when_the_masters_have_been_given_up() {
    play(async |simulation, stage, _| {
        let (farm, writer) = (&simulation.farm, stage.cast(0, 0, Temper::PROMPT));
        let open = Call::Open("/d/frame".into(), O_CREAT | O_RDWR, 0o644);
        must(stage, &writer, [open, Call::Write(0, 1), Call::Sync]).await;
        let kills = farm.masters().map(|it| Fault::Kill(it).inflict(farm, Duration::from_secs(40)));
        let work = async {
            seconds(32).await;
            let stall = farm.disk.stall_flushes(0, world().sleep(Duration::from_millis(1200)));
            join!(stall, must(stage, &writer, [Call::Write(0, 2), Call::Sync]));
        };
        let outage = async { drop(join_all(kills).await) };
        join!(farm.episode(Vec::new(), true, outage), work);
        must(stage, &writer, [Call::Close]).await;
    });
}
