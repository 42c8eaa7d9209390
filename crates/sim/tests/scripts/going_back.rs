//! Every process crashes, and a device comes back as it was before. The view store knows nothing of
//! the difference, so only the masters' notes can tell.

use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::{Disk, MemoryMedium};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::{Farm, eventually};
use glockworks_sim::power::{idle, idle_farm};
use glockworks_sim::world::{self, Detail, world};

use crate::stage::seconds;

/// The manual's bound on how far a disk can go back unseen.
const WINDOW: Duration = Duration::from_millis(1500);
const RENEWALS_OFFSET: u64 = (64 << 10) + (5 << 20);

/// `story` begins after the crash, and has a copy of the device from one window before it.
fn after_a_crash(story: impl AsyncFn(&Rc<Farm>, MemoryMedium) + Copy + 'static) {
    for seed in 0..40 {
        world::run(seed, format!("it failed with seed {seed}"), Detail::OnFailure, async move {
            let (farm, dice) = (idle_farm(), &world().dice);
            farm.disk.is_device.set(true);
            farm.boot(Rc::new(|member, life| Box::pin(idle(member, life)))).await;
            world().sleep(dice.duration(Duration::from_secs(5)..Duration::from_secs(10))).await;
            farm.view_store.lose_quorum();
            seconds(1).await;
            let copy = farm.disk.medium().fork();
            world().sleep(WINDOW).await;
            farm.nodes().chain(farm.masters()).for_each(|host| farm.kill(host));
            seconds(5).await;
            farm.view_store.regain_quorum();
            story(&farm, copy).await;
        });
    }
}

async fn go_back(farm: &Farm, copy: &MemoryMedium) {
    let (medium, old) = (farm.disk.medium(), copy.open());
    for offset in medium.differences(copy) {
        medium.decay(offset, &old.read(offset, old.sector_bytes()).await.unwrap());
    }
}

fn start_all(farm: &Rc<Farm>) {
    farm.masters().chain(farm.nodes()).for_each(|host| farm.start(host));
}

fn empty_a_folder(farm: &Farm) {
    farm.notebooks.borrow_mut().remove(&Host::Master(world().dice.below(3) as u8));
}

async fn must_be_refused(farm: &Rc<Farm>) {
    start_all(farm);
    let all_refuse = || farm.refusals.get() == farm.plan.nodes;
    eventually("every node has refused the device", Duration::from_secs(60), all_refuse).await;
}

#[test]
fn a_device_that_is_a_window_behind_is_refused_and_the_right_one_is_taken_back() {
    after_a_crash(async |farm, copy| {
        let right = farm.disk.medium().fork();
        go_back(farm, &copy).await;
        must_be_refused(farm).await;
        farm.nodes().for_each(|host| farm.kill(host));
        go_back(farm, &right).await;
        start_all(farm);
        farm.until_whole().await;
    });
}

#[test]
fn it_is_refused_though_one_master_has_lost_its_notes() {
    after_a_crash(async |farm, copy| {
        go_back(farm, &copy).await;
        empty_a_folder(farm);
        must_be_refused(farm).await;
    });
}

#[test]
fn nodes_that_have_joined_end_as_soon_as_a_master_with_notes_is_back() {
    after_a_crash(async |farm, copy| {
        go_back(farm, &copy).await;
        farm.notebooks.borrow_mut().remove(&Host::Master(0));
        farm.nodes().chain([Host::Master(0)]).for_each(|host| farm.start(host));
        farm.until_whole().await;
        farm.nodes().for_each(|host| farm.alibis.suspect(host));
        must_be_refused(farm).await;
    });
}

#[test]
fn the_right_device_is_taken_though_notes_are_lost_and_marks_have_rotted() {
    after_a_crash(async |farm, _| {
        empty_a_folder(farm);
        farm.disk.medium().decay(RENEWALS_OFFSET, &[0x5a; 2 * 512]);
        start_all(farm);
        farm.until_whole().await;
    });
}

#[test]
fn emptying_the_view_store_goes_back_on_purpose() {
    after_a_crash(async |farm, copy| {
        go_back(farm, &copy).await;
        farm.view_store.erase();
        start_all(farm);
        farm.until_whole().await;
    });
}
