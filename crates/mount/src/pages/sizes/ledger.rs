//! What is known of the size that the kernel has for each file, and of every size on its way there.
//!
//! This is bookkeeping only. It keeps one promise: from now until it is told otherwise, the kernel's
//! size stays within a file's [`Bounds`], and no byte below their floor is cut from any page.

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub floor: u64,
    pub ceiling: u64,
}

impl Bounds {
    const UNKNOWN: Self = Self { floor: 0, ceiling: u64::MAX };

    pub fn exactly(size: u64) -> Self {
        Self { floor: size, ceiling: size }
    }
}

/// What the kernel will do with a size, at a moment that we do not choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// A write that has not been answered yet will become an `Extend`.
    Announced,
    /// A write raises the kernel's size to it, if that is less.
    Extend,
    /// As `Extend`, but the size may have been lowered again since.
    MayHaveExtended,
    /// A change of attributes, a link or an allocation sets the size that the kernel has already.
    Keep,
    /// A change of attributes or a link sets a smaller size, and cuts the pages down to it.
    Cut,
    /// A punch clears a range of the pages. It has no size.
    Wipe,
    /// As `Keep`, for a file that the kernel takes to be new. So the caller has no lock on it.
    Create,
    /// Our own notification raises the kernel's size to it.
    OwnRaise,
    /// Our own `stat` cuts as `Cut` does, unless its reply is dropped.
    OwnCut,
    /// We are reading the kernel's size. This stands for the sizes that land meanwhile.
    OwnLook,
    /// A `SEEK_END` returns whatever size the kernel has then, which must be no greater than this.
    Seek,
}

impl Effect {
    /// Whether the kernel would go back to the size, had it a greater one by then.
    pub fn sets_size(self) -> bool {
        matches!(self, Self::Keep | Self::Cut | Self::Create | Self::OwnCut)
    }

    pub fn holds_back_raises(self) -> bool {
        self.sets_size() || self == Self::Seek
    }

    pub fn cuts(self) -> bool {
        matches!(self, Self::Cut | Self::OwnCut)
    }

    pub fn raises(self) -> bool {
        self.extends() || matches!(self, Self::Announced | Self::OwnRaise)
    }

    pub fn extends(self) -> bool {
        matches!(self, Self::Extend | Self::MayHaveExtended)
    }

    /// Whether the caller holds the kernel's lock on the file until it is done.
    pub fn holds_lock(self) -> bool {
        self.extends() || matches!(self, Self::Keep | Self::Cut | Self::Wipe)
    }
}

/// A size that may not have landed yet.
#[derive(Clone, Copy, Debug)]
pub struct Pending {
    pub number: u64,
    /// Zero for our own work.
    pub thread: u32,
    pub size: u64,
    pub effect: Effect,
    /// It is less than `size` if a short page may have lowered the kernel's size after this landed.
    least_left: u64,
    /// Somebody is already finding out when it lands.
    pub is_chased: bool,
    /// The kernel has been given a greater size, before or after it took this one.
    pub may_be_undone: bool,
}

impl Pending {
    /// Whether it lands when a program's thread runs.
    pub fn is_a_callers(&self) -> bool {
        self.effect.holds_lock()
            || self.effect == Effect::Create
            || self.effect == Effect::Seek && self.thread != 0
    }
}

#[derive(Default)]
pub struct Ledger {
    /// For each regular file that the kernel has. The ceiling leaves out what is pending.
    landed: FxHashMap<InodeId, Bounds>,
    pending: FxHashMap<InodeId, Vec<Pending>>,
    /// A thread is in one call at a time, so it has one pending size at most.
    threads: FxHashMap<u32, InodeId>,
    last_number: u64,
}

impl Ledger {
    pub fn knows(&self, inode: InodeId) -> bool {
        self.landed.contains_key(&inode)
    }

    /// For a file that the kernel does not have, and so will give the size that it is first shown.
    pub fn introduce(&mut self, inode: InodeId, size: u64) {
        self.landed.insert(inode, Bounds::exactly(size));
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.land_all(inode, |it| it.is_a_callers());
        self.landed.remove(&inode);
        if self.landed.capacity() > 8 * self.landed.len().max(1024) {
            self.landed.shrink_to_fit();
        }
    }

    pub fn bounds(&self, inode: InodeId) -> Bounds {
        let landed = *self.landed.get(&inode).unwrap_or(&Bounds::UNKNOWN);
        match self.pending(inode) {
            [] => landed,
            _ => Bounds { ceiling: self.ceiling_without(inode, &[]), ..landed },
        }
    }

    /// The size that the kernel is left with, if all that is on its way lands in order.
    pub fn latest(&self, inode: InodeId) -> u64 {
        let floor = self.landed.get(&inode).unwrap_or(&Bounds::UNKNOWN).floor;
        self.pending(inode).iter().fold(floor, |size, next| match next.effect {
            Effect::Announced | Effect::Wipe | Effect::OwnLook | Effect::Seek => size,
            Effect::Extend | Effect::MayHaveExtended | Effect::OwnRaise => size.max(next.size),
            Effect::Keep | Effect::Cut | Effect::Create | Effect::OwnCut => next.size,
        })
    }

    /// What the ceiling would be without the pending entries that have these numbers.
    pub fn ceiling_without(&self, inode: InodeId, numbers: &[u64]) -> u64 {
        let landed = self.landed.get(&inode).unwrap_or(&Bounds::UNKNOWN).ceiling;
        let counts = |it: &&Pending| {
            !matches!(it.effect, Effect::OwnLook | Effect::Seek) && !numbers.contains(&it.number)
        };
        self.pending(inode).iter().filter(counts).map(|it| it.size).fold(landed, u64::max)
    }

    pub fn pending(&self, inode: InodeId) -> &[Pending] {
        self.pending.get(&inode).map_or(&[], Vec::as_slice)
    }

    pub fn file_awaited_by(&self, thread: u32) -> Option<InodeId> {
        self.threads.get(&thread).copied()
    }

    /// Returns the number of the new entry.
    pub fn send(&mut self, inode: InodeId, thread: u32, size: u64, effect: Effect) -> u64 {
        self.last_number += 1;
        let number = self.last_number;
        tracing::trace!(inode = inode.0, number, thread, size, ?effect, "a size is on its way");
        if thread != 0 {
            self.threads.insert(thread, inode);
        }
        let landed = self.landed.entry(inode).or_insert(Bounds::UNKNOWN);
        if effect.sets_size() {
            landed.floor = landed.floor.min(size);
        }
        let pending = self.pending.entry(inode).or_default();
        if effect.cuts() {
            let extending = pending.iter_mut().filter(|it| it.effect == Effect::Extend);
            extending.for_each(|it| it.effect = Effect::MayHaveExtended);
        }
        let may_be_cut = effect == Effect::Extend && pending.iter().any(|it| it.effect.cuts());
        let effect = if may_be_cut { Effect::MayHaveExtended } else { effect };
        let (least_left, is_chased, may_be_undone) = (size, false, false);
        pending.push(Pending {
            number,
            thread,
            size,
            effect,
            least_left,
            is_chased,
            may_be_undone,
        });
        number
    }

    /// For entries whose callers may be in the middle of a write that takes several requests.
    pub fn doubt_extension(&mut self, inode: InodeId, which: impl Fn(&Pending) -> bool) {
        let pending = self.pending.get_mut(&inode).into_iter().flatten();
        let doubted = pending.filter(|it| it.effect == Effect::Extend && which(it));
        doubted.for_each(|it| it.effect = Effect::MayHaveExtended);
    }

    /// The kernel is given a page that ends at `end`. It may take that for its size, and cuts nothing.
    pub fn note_short_page(&mut self, inode: InodeId, end: u64) {
        self.landed.entry(inode).and_modify(|landed| landed.floor = landed.floor.min(end));
        for entry in self.pending.get_mut(&inode).into_iter().flatten() {
            entry.least_left = entry.least_left.min(end);
        }
    }

    /// The kernel is given `size` ahead of the replies on their way, so those that would have kept a
    /// smaller one will cut to it. That takes other proof, so they get new numbers.
    pub fn overtake(&mut self, inode: InodeId, size: u64) {
        let pending = self.pending.get_mut(&inode).into_iter().flatten();
        for kept in pending.filter(|it| matches!(it.effect, Effect::Keep | Effect::Create)) {
            if kept.size < size {
                self.last_number += 1;
                let effect = if kept.effect == Effect::Keep { Effect::Cut } else { Effect::Create };
                *kept = Pending { number: self.last_number, effect, is_chased: false, ..*kept };
            }
        }
    }

    /// The kernel has been given `size`, and nothing tells whether the pending cuts came first.
    pub fn note_raise_beside_cuts(&mut self, inode: InodeId, size: u64) {
        self.pending.get_mut(&inode).into_iter().flatten().for_each(|it| it.may_be_undone = true);
        let number = self.send(inode, 0, size, Effect::MayHaveExtended);
        self.land_all(inode, |it| it.number == number);
    }

    /// Returns the chosen entries that nobody was chasing yet.
    pub fn chase(&mut self, inode: InodeId, which: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let pending = self.pending.get_mut(&inode).into_iter().flatten();
        let mut new = Vec::new();
        for chosen in pending.filter(|it| !it.is_chased && which(it)) {
            chosen.is_chased = true;
            new.push(*chosen);
        }
        new
    }

    /// The kernel is done with the chosen entries. Returns whether there were any.
    pub fn land_all(&mut self, inode: InodeId, which: impl Fn(&Pending) -> bool) -> bool {
        let mut any = false;
        while let Some(entry) = self.take(inode, &which) {
            self.land(inode, entry);
            any = true;
        }
        any
    }

    /// The look with this number has seen the kernel have `size`.
    pub fn saw(&mut self, inode: InodeId, number: u64, size: Option<u64>) {
        let look = self.take(inode, |it| it.number == number);
        if let (Some(look), Some(size), Some(landed)) = (look, size, self.landed.get_mut(&inode)) {
            landed.ceiling = landed.ceiling.min(size.max(look.size));
            // If the kernel drops an inode, a lookup that was answered long ago may bring it back.
            landed.floor = landed.floor.min(landed.ceiling);
        }
    }

    fn take(&mut self, inode: InodeId, which: impl Fn(&Pending) -> bool) -> Option<Pending> {
        let pending = self.pending.get_mut(&inode)?;
        let entry = pending.remove(pending.iter().position(which)?);
        if pending.is_empty() {
            self.pending.remove(&inode);
        }
        self.threads.remove(&entry.thread);
        Some(entry)
    }

    fn land(&mut self, inode: InodeId, entry: Pending) {
        let Pending { number, size, effect, least_left, may_be_undone, .. } = entry;
        tracing::trace!(inode = inode.0, number, size, ?effect, "a size has landed");
        if effect == Effect::Seek {
            return;
        }
        let mut least_to_be_set = u64::MAX;
        for other in self.pending.get_mut(&inode).into_iter().flatten() {
            if other.effect == Effect::OwnLook && effect != Effect::OwnCut {
                other.size = other.size.max(size);
            } else if other.effect.sets_size() {
                least_to_be_set = least_to_be_set.min(other.size);
            }
        }
        let Some(landed) = self.landed.get_mut(&inode) else { return };
        let is_last_word = effect == Effect::Cut && !may_be_undone;
        landed.ceiling = if is_last_word { size } else { landed.ceiling.max(size) };
        if matches!(effect, Effect::Extend | Effect::OwnRaise | Effect::Cut) {
            landed.floor = landed.floor.max(least_left.min(least_to_be_set));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    fn ledger_of(size: u64) -> Ledger {
        let mut ledger = Ledger::default();
        ledger.introduce(FILE, size);
        ledger
    }

    #[test]
    fn a_write_counts_towards_the_ceiling_at_once_and_towards_the_floor_when_it_lands() {
        let mut ledger = ledger_of(10);
        ledger.send(FILE, 1, 30, Effect::Extend);
        assert_eq!(ledger.bounds(FILE), Bounds { floor: 10, ceiling: 30 });
        ledger.land_all(FILE, |_| true);
        assert_eq!(ledger.bounds(FILE), Bounds::exactly(30));
    }

    #[test]
    fn a_write_that_may_land_on_either_side_of_a_cut_leaves_both_sizes_possible() {
        let mut ledger = ledger_of(10);
        ledger.send(FILE, 1, 30, Effect::Extend);
        let look = ledger.send(FILE, 0, 0, Effect::OwnLook);
        let cut = ledger.send(FILE, 0, 5, Effect::OwnCut);
        ledger.land_all(FILE, |it| it.thread == 1);
        ledger.land_all(FILE, |it| it.number == cut);
        ledger.saw(FILE, look, Some(5));
        assert_eq!(ledger.bounds(FILE), Bounds { floor: 5, ceiling: 30 });
    }

    #[test]
    fn a_write_that_is_answered_during_a_cut_may_be_cut_too() {
        let mut ledger = ledger_of(10);
        let cut = ledger.send(FILE, 0, 5, Effect::OwnCut);
        ledger.send(FILE, 1, 30, Effect::Extend);
        ledger.land_all(FILE, |it| it.number == cut);
        ledger.land_all(FILE, |it| it.thread == 1);
        assert_eq!(ledger.bounds(FILE), Bounds { floor: 5, ceiling: 30 });
    }

    #[test]
    fn a_short_page_lowers_the_floor_for_good_even_if_an_earlier_raise_is_seen_to_land_later() {
        let mut ledger = ledger_of(10);
        ledger.send(FILE, 0, 30, Effect::OwnRaise);
        ledger.note_short_page(FILE, 4);
        ledger.land_all(FILE, |_| true);
        assert_eq!(ledger.bounds(FILE), Bounds { floor: 4, ceiling: 30 });
    }

    #[test]
    fn a_cut_counts_towards_the_floor_at_once_and_towards_the_ceiling_when_it_lands() {
        let mut ledger = ledger_of(10);
        ledger.send(FILE, 1, 4, Effect::Cut);
        assert_eq!(ledger.bounds(FILE), Bounds { floor: 4, ceiling: 10 });
        ledger.land_all(FILE, |_| true);
        assert_eq!(ledger.bounds(FILE), Bounds::exactly(4));
    }
}
