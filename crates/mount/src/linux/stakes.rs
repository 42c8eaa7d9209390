//! What programs stand to lose with their node, and the rule that says which of them have lost it.
//!
//! A record lock names its process. A `flock` or a description's lock belongs to a handle, and `/proc`
//! shows only a descriptor's file and access mode. That is exact unless another handle of that file
//! has the same mode. Then the rule goes by who opened each, and by descent: see
//! journal/a-lost-lock-ends-its-holder.md for where that errs.

use std::time::Duration;

use rustc_hash::FxHashSet;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, TryFromBytes, IntoBytes, Immutable)]
#[repr(u16)]
pub enum Kind {
    /// A handle of a file that has been locked. It condemns nobody, but can explain a descriptor.
    #[default]
    Open = 1,
    RecordLock,
    DescriptionLock,
    Stores,
    Program,
    /// As `Open`, for a handle through which a lock is being waited for.
    Waiting,
}

impl Kind {
    pub fn is_loss(self) -> bool {
        !matches!(self, Self::Open | Self::Waiting)
    }

    pub fn reason(self) -> &'static str {
        match self {
            Self::Open | Self::Waiting => "it had a file open",
            Self::RecordLock => "it has lost an fcntl lock",
            Self::DescriptionLock => "it has lost a flock or an open file description lock",
            Self::Stores => "stores to a file that it has mapped may have been lost",
            Self::Program => "another node has changed or removed its program, or is writing to it",
        }
    }
}

/// The next daemon reads these as they lie in memory. All zeros is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stake {
    pub device: u64,
    pub inode: u64,
    pub handle: u64,
    /// When the handle was opened, in [`ticks`].
    pub opened: u64,
    /// The thread that opened it.
    pub opener: u32,
    /// The process that took the lock, and its user's account.
    pub taker: u32,
    pub account: u32,
    /// As `O_ACCMODE` gives it.
    pub access: u16,
    pub kind: Kind,
}

/// The time since boot, in the unit in which `/proc` gives a process's birth.
pub fn ticks(uptime: Duration) -> u64 {
    uptime.as_millis() as u64 / 10
}

/// One way in which a process has a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    Descriptor { access: u16 },
    Mapping { stores: bool, runs: bool },
}

impl Use {
    fn may_be_through(self, stake: &Stake) -> bool {
        match self {
            Self::Descriptor { access } => access == stake.access,
            Self::Mapping { stores: true, .. } => stake.access == libc::O_RDWR as u16,
            Self::Mapping { .. } => stake.access != libc::O_WRONLY as u16,
        }
    }
}

pub struct Suspect {
    pub process: u32,
    pub accounts: Vec<u32>,
}

/// A suspect, or one of its ancestors.
pub struct Generation {
    pub process: u32,
    pub threads: Vec<u32>,
    pub born: u64,
}

impl Stake {
    /// Anybody can lock a descriptor that they were handed, such as their launcher's log. So only
    /// root's lock ends other users' programs, as only root could.
    pub fn concerns(&self, suspect: &Suspect) -> bool {
        match self.kind {
            Kind::Open | Kind::Waiting => false,
            Kind::RecordLock => self.taker == suspect.process,
            Kind::DescriptionLock => {
                self.taker == suspect.process
                    || self.account == 0
                    || suspect.accounts.contains(&self.account)
            }
            Kind::Stores | Kind::Program => true,
        }
    }

    fn began_with(&self, generation: &Generation) -> bool {
        self.taker == generation.process || generation.threads.contains(&self.opener)
    }
}

/// What the suspect has lost, if anything. `stakes` and `uses` are those of one file. `line` is the
/// suspect and then its ancestors, and `lives` tells whether a thread was alive as the search began.
pub fn loss_of(
    suspect: &Suspect,
    stakes: &[Stake],
    uses: &[Use],
    line: impl Fn() -> Vec<Generation>,
    lives: impl Fn(u32) -> bool,
) -> Option<Kind> {
    let lost = Vec::from_iter(stakes.iter().filter(|it| it.concerns(suspect)));
    let has = |kind| lost.iter().any(|it| it.kind == kind);
    let mut distinct = Vec::new();
    for &how in uses {
        if !distinct.contains(&how) {
            distinct.push(how);
        }
    }
    distinct.into_iter().find_map(|how| match how {
        _ if has(Kind::RecordLock) => Some(Kind::RecordLock),
        Use::Mapping { stores: true, .. } if has(Kind::Stores) => Some(Kind::Stores),
        Use::Mapping { runs: true, .. } if has(Kind::Program) => Some(Kind::Program),
        _ => {
            let is_locked =
                |it: &&Stake| it.kind == Kind::DescriptionLock && how.may_be_through(it);
            let locked = Vec::from_iter(lost.iter().copied().filter(is_locked));
            let handles = FxHashSet::from_iter(locked.iter().map(|it| it.handle));
            let others = stakes.iter().filter(|it| !it.kind.is_loss() && how.may_be_through(it));
            let others = Vec::from_iter(others.filter(|it| !handles.contains(&it.handle)));
            let count = match how {
                Use::Descriptor { .. } => uses.iter().filter(|&&it| it == how).count(),
                Use::Mapping { .. } => 1,
            };
            let holds = !locked.is_empty()
                && (others.is_empty() || descends_from(&locked, &others, count, &line(), &lives));
            holds.then_some(Kind::DescriptionLock)
        }
    })
}

/// Whether one of a process's `count` descriptors is taken to be of a `locked` handle, where each
/// could as well be of the `others`. A process has what it opened, and what its ancestors had opened
/// when they forked.
fn descends_from(
    locked: &[&Stake],
    others: &[&Stake],
    count: usize,
    line: &[Generation],
    lives: impl Fn(u32) -> bool,
) -> bool {
    let Some(own) = line.first() else { return true };
    if locked.iter().any(|it| it.taker == own.process) {
        return true;
    }
    let (mut explained, mut forked) = (0, u64::MAX);
    for generation in line {
        let had = |it: &&&Stake| it.began_with(generation) && it.opened <= forked;
        explained += others.iter().filter(had).count();
        let is_explained = explained >= count;
        // What a process has opened for itself counts before what it may only have passed on.
        if locked.iter().any(|it| had(&it)) && !(is_explained && generation.process == own.process)
        {
            return true;
        } else if is_explained {
            return false;
        }
        forked = generation.born;
    }
    // It is an orphan, was sent the descriptor, or has copied one.
    let is_untraceable = |it: &&Stake| !lives(it.opener) && !lives(it.taker);
    // Waiters end when their node fails, and whoever shares their handle was to be a holder too.
    let may_be_its_own = |it: &&Stake| it.kind != Kind::Waiting && is_untraceable(it);
    locked.iter().any(|it| is_untraceable(it) && it.opened <= own.born)
        || explained == 0 && !others.iter().any(may_be_its_own)
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: Use = Use::Descriptor { access: 0 };
    const ENDED: u32 = 99;

    fn handle(handle: u64, opener: u32, opened: u64) -> Stake {
        Stake { handle, opener, opened, ..Stake::default() }
    }

    /// Handle 1, which was opened at 10 and locked by user 5.
    fn locked(opener: u32, taker: u32) -> [Stake; 2] {
        let open = handle(1, opener, 10);
        [open, Stake { kind: Kind::DescriptionLock, taker, account: 5, ..open }]
    }

    /// `line` has each process with its birth.
    fn dies(stakes: &[&[Stake]], uses: &[Use], line: &[(u32, u64)]) -> bool {
        let suspect = Suspect { process: line[0].0, accounts: vec![5] };
        let generation = |&(process, born)| Generation { process, threads: vec![process], born };
        let line = || line.iter().map(generation).collect();
        loss_of(&suspect, &stakes.concat(), uses, line, |it| it != ENDED && it != 0).is_some()
    }

    #[test]
    fn a_record_lock_ends_its_process_and_not_the_children() {
        let lock = [Stake { kind: Kind::RecordLock, taker: 2, ..handle(1, 2, 10) }];
        assert!(dies(&[&lock], &[READER], &[(2, 0)]));
        assert!(!dies(&[&lock], &[], &[(2, 0)]));
        assert!(!dies(&[&lock], &[READER], &[(3, 20), (2, 0)]));
    }

    #[test]
    fn the_only_handle_of_its_mode_ends_whoever_has_it_if_its_user_could() {
        assert!(dies(&[&locked(ENDED, ENDED)], &[READER], &[(7, 0)]));
        assert!(!dies(&[&locked(2, 2)], &[Use::Descriptor { access: 2 }], &[(3, 20), (2, 0)]));
        let of = |account| locked(2, ENDED).map(|it| Stake { account, ..it });
        assert!(dies(&[&of(0)], &[READER], &[(2, 0)]) && !dies(&[&of(6)], &[READER], &[(2, 0)]));
    }

    #[test]
    fn a_reader_and_its_children_live_beside_a_holder_and_its_children() {
        for lock in [locked(2, 2), locked(2, ENDED), locked(ENDED, ENDED)] {
            let stakes: [&[Stake]; 2] = [&lock, &[handle(2, 4, 30)]];
            assert!(dies(&stakes, &[READER], &[(3, 20), (2, 0)]));
            assert!(!dies(&stakes, &[READER], &[(4, 20), (2, 0)]));
            assert!(dies(&stakes, &[READER, READER], &[(4, 20), (2, 0)]));
            assert!(!dies(&stakes, &[READER], &[(5, 40), (4, 20)]));
            assert!(dies(&stakes, &[READER], &[(5, 25), (4, 20)]));
        }
    }

    #[test]
    fn a_reader_whose_opener_has_ended_lives_unless_it_could_be_the_holders_orphan() {
        let reader = [handle(2, ENDED, 5)];
        assert!(!dies(&[&locked(2, 2), &reader], &[READER], &[(4, 20)]));
        assert!(!dies(&[&locked(ENDED, ENDED), &reader], &[READER], &[(4, 7)]));
        assert!(dies(&[&locked(ENDED, ENDED), &reader], &[READER], &[(4, 20)]));
    }

    #[test]
    fn a_waiter_lives_but_its_end_spares_no_orphan() {
        let waiting = |opener| [Stake { kind: Kind::Waiting, ..handle(2, opener, 15) }];
        assert!(!dies(&[&locked(2, 2), &waiting(4)], &[READER], &[(4, 12)]));
        assert!(dies(&[&locked(2, 2), &waiting(ENDED)], &[READER], &[(4, 20)]));
    }

    #[test]
    fn lost_stores_and_a_changed_program_spare_those_who_only_read() {
        let mapping = |stores, runs| [READER, Use::Mapping { stores, runs }];
        for (kind, stores, runs) in [(Kind::Stores, true, false), (Kind::Program, false, true)] {
            let stake = [Stake { kind, ..Stake::default() }];
            assert!(dies(&[&stake], &mapping(stores, runs), &[(2, 0)]));
            assert!(!dies(&[&stake], &mapping(!stores, !runs), &[(2, 0)]));
        }
    }
}
