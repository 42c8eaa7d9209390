//! Bugs that random seeds found, retold so that they stay found when the timing of things changes.

use std::time::Duration;

use futures::join;
use glockworks_fs::interface::ExtendedAttributeMode::Set;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Call, Data, FIRST_OWNERSHIP};
use glockworks_sim::files::{Shape, Volume};

use crate::stage::{ROOMY, TINY, bytes, heat, seconds, tell, tell_once};

#[test]
fn a_host_keeps_its_lock_while_page_locks_fill_the_cache() {
    tell(Shape { cached_locks: 64, ..ROOMY }, async |_, [a, b, _]| {
        let log = a.make_file("log", bytes(0, 1)).await;
        heat(log, [&b, &a]).await;
        a.append(log, bytes(1, 1 << 20)).await.unwrap();
    });
}

#[test]
fn a_write_that_needs_several_groups_keeps_them_in_a_full_cache() {
    tell(Shape { cached_locks: 1, ..TINY }, async |_, [a, _, _]| {
        for number in 0..3 {
            a.make_file(number, bytes(1, 1 << 20)).await;
        }
    });
}

#[test]
fn a_truncate_that_only_waits_for_a_fencing_is_not_busy() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("frame", bytes(0, 20_000)).await;
        heat(file, [&b, &a]).await;
        a.does(Call::Open(file)).await;
        a.word(file, 8192).await;
        let truncate = async {
            seconds(1).await;
            // The first waits for the dead host, and so holds up the demote that the second needs.
            join!(a.word(file, 0), a.does(Call::Truncate(file, 100)));
        };
        join!(simulation.farm.suffer(Fault::PowerOff(b.host), Duration::from_secs(12)), truncate);
        a.does(Call::Close(file)).await;
    });
}

#[test]
fn the_owner_of_a_hot_file_can_be_changed_on_a_full_volume() {
    tell(TINY, async |_, nodes| {
        // Its bytes are inline, and leave its inode no room for three receipts.
        let file = nodes[0].make_file("small", bytes(1, 256)).await;
        nodes[0].fill_volume(nodes[0].make_file("filler", bytes(1, 4096)).await).await;
        for node in nodes.iter().cycle().take(12) {
            node.does(Call::SetOwnership(file, FIRST_OWNERSHIP)).await;
        }
    });
}

/// Its predecessor still has a slot, which only the masters can free.
#[test]
fn a_node_that_restarts_in_a_full_farm_waits_for_the_masters() {
    tell(Shape { nodes: Volume::SLOTS as u16, ..ROOMY }, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        farm.masters().chain([a.host]).for_each(|host| farm.kill(host));
        farm.start(a.host);
        seconds(30).await;
        farm.masters().for_each(|master| farm.start(master));
        farm.until_whole().await;
    });
}

#[test]
fn the_largest_extended_attributes_fit_the_smallest_journals_wherever_their_heads_are() {
    tell_once(ROOMY, async |simulation, [a, b, _]| {
        let file = a.create(a.root, "file").await;
        let name = |round| format!("user.{}", round % 20).into();
        let value = |round: u8| bytes(round, (64 << 10) - usize::from(round % 7) * 1000);
        for round in 0..100 {
            a.does(Call::SetExtended(file, name(round), Data(value(round)), Set)).await;
        }
        a.does(Call::Sync(file)).await;
        simulation.farm.suffer(Fault::Kill(a.host), Duration::from_secs(1)).await;
        for round in 80..100 {
            assert!(b.does(Call::GetExtended(file, name(round))).await.data() == value(round));
        }
    });
}
