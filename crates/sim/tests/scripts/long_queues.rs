//! Calls that queue in the kernel for longer than a call may last, though no request waits long.
//! The stage fails a script if any call outlasts 30 s.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::kernel::{Call, Temper};

use crate::late_replies::{must, play};

/// With the shorter lag, no request is slow enough to be noticed by itself.
#[test]
fn a_queue_of_removals_ends_in_time_on_a_slow_disk() {
    for (lag, programs) in [(150, 250), (10, 2000)] {
        play(async move |simulation, stage, _| {
            let farm = &simulation.farm;
            let actors = Vec::from_iter((0..programs).map(|_| stage.cast(0, 0, Temper::PROMPT)));
            let names = || (0..programs).map(|number| format!("/d/{number}"));
            must(stage, &actors[0], names().map(|it| Call::MakeDirectory(it, 0o755))).await;
            let removals = actors.iter().zip(names().map(Call::RemoveDirectory));
            let calls = join_all(removals.map(|(actor, call)| stage.call(actor, call)));
            let trouble = Fault::Lag(Host::Disk, lag).inflict(farm, Duration::from_secs(40));
            let (_, answers) = join!(farm.episode(farm.nodes().collect(), true, trouble), calls);
            assert!(answers.iter().filter(|it| it.is_ok()).count() >= 20, "{answers:?}");
        });
    }
}
