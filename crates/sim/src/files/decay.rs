//! Damages a volume under running nodes: blocks rot, or go back to copies that were once valid.
//!
//! No node may abort, hang or be fenced. While only the records of free space decay, every file
//! must also stay exactly as it was written. Then data rots, which may give errors but no wrong bytes.
//! After that anything may decay, and all that can be
//! asked is that a repair leaves a volume that works.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_format::{BlockKind, Inode, Place};
use glockworks_fs::interface::{
    Error, ExtendedAttributeMode, InodeId, RenameMode, SpaceChange, WriteAt,
};
use libc::{S_IFDIR, S_IFREG};

use super::call::{Answer, Call, Data, Name};
use super::mount::Failure;
use super::repair::{Vandal, repair, rot, scribble, use_everything};
use super::{Shape, Simulation, Upper, Volume};
use crate::world::{note, world};

const WORKERS: usize = 3;
const ROUNDS: usize = 6;
const NAMES: u64 = 40;

pub async fn simulate() {
    let simulation =
        Simulation::prepare(Upper::StandIn, Shape { volume: Volume::ROOMY, ..Shape::draw() }).await;
    simulation.is_damaged.set(true);
    simulation.boot().await;
    let empty = simulation.usage().await;
    let vandal = Vandal::beside_the_nodes(&simulation).await;
    let (_, busy) = simulation.make_safely(simulation.root(), S_IFDIR).await;
    let (_, archive) = simulation.make_safely(simulation.root(), S_IFDIR).await;
    let scene = Scene { simulation: &simulation, vandal, busy, old_copies: RefCell::default() };

    let mut kept = Vec::new();
    for _ in 0..ROUNDS {
        for _ in 0..10 {
            kept.extend(scene.make_keepsake(archive).await);
        }
        scene
            .round(|place| matches!(place.kind, BlockKind::GroupHeader | BlockKind::GroupMap))
            .await;
    }
    for (inode, contents) in kept.iter().cloned() {
        let read = Call::Read { inode, bytes: 0..u64::MAX, cached: false };
        let read = simulation.any_mount().await.must(read).await;
        assert!(read.map(Answer::data) == Ok(contents), "{inode:x?} has been written over");
        world().count("files that outlived damage", 1);
    }
    scene.vandal.rot_data().await;
    for (inode, contents) in kept {
        let read = Call::Read { inode, bytes: 0..u64::MAX, cached: world().dice.one_in(2) };
        match simulation.any_mount().await.call(read).await {
            Err(Failure::Refused(Error::DamagedData { .. })) => {}
            read => {
                assert!(read.map(Answer::data) == Ok(contents), "rot of {inode:x?} is believed")
            }
        }
    }
    // A simulated node does not ask for another slot if its own is damaged.
    for _ in 0..ROUNDS {
        scene.round(|place| !scene.vandal.is_of_slot(place)).await;
    }

    simulation.farm.shut_down().await;
    simulation.is_damaged.set(false);
    simulation.has_damaged_data.set(true);
    repair(&Vandal::new(&simulation).await.disk).await;
    simulation.boot().await;
    let used = use_everything(&simulation.any_mount().await, simulation.root()).await;
    used.expect("a repaired volume must work");
    simulation.check_space_comes_back(empty).await;
}

struct Scene<'a> {
    simulation: &'a Simulation,
    vandal: Vandal,
    busy: InodeId,
    old_copies: RefCell<BTreeMap<Place, Vec<Vec<u8>>>>,
}

impl Scene<'_> {
    async fn attempt(&self, call: Call) -> Option<Answer> {
        self.simulation.any_mount().await.call(call).await.ok()
    }

    /// A file that nothing touches again.
    async fn make_keepsake(&self, directory: InodeId) -> Option<(InodeId, Bytes)> {
        let dice = &world().dice;
        let at = Name::new(directory, dice.roll().to_string());
        let inode = self.attempt(Call::create(at, S_IFREG)).await?.status().inode;
        let contents = Bytes::from(dice.roll().to_le_bytes().repeat(1 + dice.index(4000)));
        self.attempt(Call::Write(inode, WriteAt::Offset(0), Data(contents.clone()))).await?;
        self.attempt(Call::Sync(inode)).await?;
        Some((inode, contents))
    }

    /// Strikes while the workers are busy. Then a node remounts, so that it forgets its cache.
    async fn round(&self, may_decay: impl Fn(Place) -> bool) {
        let (world, is_over) = (world(), Cell::new(false));
        let work = async |_| {
            while !is_over.get() {
                self.do_something().await;
                world.sleep(world.dice.delay(Duration::from_millis(40))).await;
            }
        };
        let trouble = async {
            for _ in 0..3 {
                world.sleep(Duration::from_millis(500)).await;
                self.strike(&may_decay).await;
            }
            is_over.set(true);
        };
        futures::join!(trouble, join_all((0..WORKERS).map(work)));
        let old = self.simulation.any_mount().await;
        old.life.ask_to_leave();
        self.simulation
            .mount_where(|new| new.life.host == old.life.host && new.who() != old.who())
            .await;
    }

    async fn strike(&self, may_decay: impl Fn(Place) -> bool) {
        let (world, vandal) = (world(), &self.vandal);
        let mut places = vandal.metadata().await;
        places.retain(|&place| may_decay(place));
        let odds = (places.len() as u64 / 2).clamp(1, 50) * 4;
        for place in places {
            let now = vandal.read(place).await;
            let older = {
                let mut all = self.old_copies.borrow_mut();
                let copies = all.entry(place).or_default();
                copies.retain(|copy| *copy != now);
                let older = (!copies.is_empty()).then(|| world.dice.pick(copies));
                copies.push(now.clone());
                older
            };
            match (world.dice.below(odds), older) {
                (0..2, Some(older)) => {
                    note(format_args!("puts back an old copy of the {place}"));
                    world.count("blocks that went back to an old copy", 1);
                    if place.kind == BlockKind::Inode && !Inode::view(&now).is(place.owner) {
                        self.simulation.custody.excuse(place.address);
                    }
                    vandal.disk.medium().decay(place.address, &older);
                }
                // With a bad map no group can be opened, which would leave little to test.
                (2, _) if place.kind == BlockKind::GroupHeader => vandal.change(place, rot).await,
                (2, _) if place.kind != BlockKind::GroupMap => {
                    vandal.change(place, world.dice.pick(&[rot, scribble])).await;
                }
                _ => {}
            }
        }
    }

    async fn do_something(&self) -> Option<Answer> {
        let dice = &world().dice;
        let name = |kind| Name::new(self.busy, format!("{kind}{:060}", dice.below(NAMES)));
        let data = || Data(vec![0xee; dice.magnitude(1..40_000) as usize].into());
        let (at, offset) = (name('f'), dice.below(100) * 8192);
        let file = match self.attempt(Call::Lookup(at.clone())).await? {
            Answer::Missing => return self.attempt(Call::create(at, S_IFREG)).await,
            // The kernel goes no further with an inode that is not what its name said.
            found => Some(found.status()).filter(|it| it.file_type == S_IFREG)?.inode,
        };
        let call = match dice.below(16) {
            0..5 => Call::Write(file, WriteAt::Offset(offset), data()),
            5 => Call::Write(file, WriteAt::End, data()),
            6 => Call::Read { inode: file, bytes: 0..1 << 20, cached: false },
            7 => Call::Truncate(file, offset),
            8 => Call::ChangeSpace(file, offset..offset + 20_000, SpaceChange::PunchHole),
            9 => Call::SetExtended(file, "user.a".into(), data(), ExtendedAttributeMode::Set),
            10 => Call::Rename(at, name('f'), RenameMode::Replace),
            11 => Call::Link(file, name('f')),
            12 => Call::create(name('d'), S_IFDIR),
            13 => Call::RemoveDirectory(name('d')),
            14 => Call::List(self.busy),
            _ => Call::Unlink(at),
        };
        self.attempt(call).await
    }
}
