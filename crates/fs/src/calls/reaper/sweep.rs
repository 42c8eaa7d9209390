//! Discarding all free space, when the storage behind the disk runs low.
//!
//! While there is plenty, small pieces are freed without a discard, and they add up. So the
//! caretaker then visits every group that has been used. Nothing is allocated from a group, here or
//! elsewhere, from when its bitmap is read until its discards are durable.

use std::cmp::Reverse;
use std::rc::Rc;

use glockworks_cluster::{Holder, Mode};
use glockworks_format::GroupMap;
use glockworks_runtime::beat;

use super::Reaper;
use super::caretaker::{CARETAKER, CARETAKER_PAUSE};
use crate::interface::Error;
use crate::node::groups::group_lock;
use crate::node::patient;
use crate::setback::{Attempt, Setback};
use crate::volume::reaping::Reaping;
use crate::volume::space::header;
use crate::volume::{Transaction, View};

/// Bounds how long a group's lock is kept. The longest go first.
const RUNS_PER_GROUP: usize = 256;

/// Keeps a group out of use for as long as it lives.
struct Sweeping {
    reaper: Rc<Reaper>,
    group: u32,
    was_in_use: bool,
    _holder: Holder,
}

impl Drop for Sweeping {
    fn drop(&mut self) {
        let space = &self.reaper.node.space;
        space.reaper.sweeping.set(None);
        space.reaper.changed.raise();
        if self.was_in_use {
            space.groups.borrow_mut().push(self.group);
        }
    }
}

impl Reaper {
    /// Once for each shortage is enough, since all that is freed during one is discarded anyway.
    pub(crate) async fn sweep_when_room_is_low(self: Rc<Self>) {
        let (mut has_swept, mut next) = (false, 0);
        loop {
            beat(CARETAKER_PAUSE).await;
            for group in self.node.space.reaper.to_sweep.take() {
                if self.sweep_and_release(group).await.is_err() {
                    self.note_freed_in(group);
                }
            }
            if self.node.member.cached_mode(CARETAKER) != Mode::Exclusive {
                continue;
            }
            let Ok(Some(headroom)) = self.node.headroom().await else { continue };
            let is_low = headroom.is_low_for(self.node.storage.latest_geometry().volume_bytes());
            next = if is_low { next } else { 0 };
            has_swept = is_low && (has_swept || self.sweep(&mut next).await.is_ok());
            if is_low && !has_swept {
                self.step_down().await;
            }
        }
    }

    /// Goes on from the group `next`, where an earlier try may have failed.
    async fn sweep(self: &Rc<Self>, next: &mut u32) -> Attempt<()> {
        let (groups, per_sector) = (
            self.node.storage.latest_geometry().groups(),
            self.node.geometry.groups_per_map_sector(),
        );
        for first in (*next - *next % per_sector..groups).step_by(per_sector as usize) {
            let map = match self.node.read_verified(self.node.geometry.map_place(first)).await {
                Err(Error::Damaged(_)) => continue,
                map => map?,
            };
            let covered = first.max(*next)..groups.min(first.saturating_add(per_sector));
            for group in covered.filter(|&group| GroupMap::contains(&map, group)) {
                *next = group;
                self.sweep_and_release(group).await?;
            }
        }
        Ok(())
    }

    /// A disk with grains gains nothing from a discard until it is joined to the free space beside it.
    pub(super) fn note_freed_in(&self, group: u32) {
        let volume_bytes = self.node.storage.latest_geometry().volume_bytes();
        let headroom = self.node.space.backing.headroom.get();
        if headroom.is_some_and(|it| it.grain_bytes.is_some() && it.is_low_for(volume_bytes)) {
            self.node.space.reaper.to_sweep.borrow_mut().insert(group);
        }
    }

    async fn sweep_and_release(self: &Rc<Self>, group: u32) -> Attempt<()> {
        match self.sweep_group(group).await {
            Ok(()) | Err(Setback::Failed(Error::Damaged(_))) => {}
            Err(setback) => return Err(setback),
        }
        if !self.node.space.groups.borrow().contains(&group) {
            drop(self.node.member.release(group_lock(group)));
        }
        Ok(())
    }

    async fn sweep_group(self: &Rc<Self>, group: u32) -> Attempt<()> {
        if self.node.space.is_damaged(group) {
            return Ok(());
        }
        let _holder = self.node.member.acquire(group_lock(group), patient(Mode::Exclusive)).await?;
        let _working = self.node.member.begin_long_job();
        let was_in_use = self.node.space.groups.borrow().contains(&group);
        self.node.space.lose_group(group);
        self.node.space.reaper.sweeping.set(Some(group));
        let sweeping = Sweeping { reaper: Rc::clone(self), group, was_in_use, _holder };

        let free =
            |at: &mut Transaction| Ok(Vec::from_iter(header(at, group)?.free_runs(0, u32::MAX)));
        let mut runs = self.node.inspect(View::Current, free).await?;
        runs.sort_by_key(|run| Reverse(run.length));
        let stretches = runs.iter().take(RUNS_PER_GROUP).map(|run| run.start..run.end());
        Ok(self.send_discards(stretches.collect(), sweeping).await?)
    }
}

impl Reaping {}
