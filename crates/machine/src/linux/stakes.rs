//! What programs stand to lose with their node, and the rule that says which of them have lost it.
//!
//! A record lock names its process. A `flock` or a description's lock belongs to whoever has that
//! description, which its [tag](super::tags) shows. See journal/a-lost-lock-ends-its-holder.md.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::time::Duration;

use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::tags;

/// Release 0.5.0 had a handle's number in that word, and a thread's in the tag's.
const OF_THIS_RELEASE: u64 = 1 << 63;

/// The lists of release 0.5.0 also have the kinds 1 and 6, which are no losses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, TryFromBytes, IntoBytes, Immutable)]
#[repr(u16)]
pub enum Kind {
    RecordLock = 2,
    DescriptionLock = 3,
    Stores = 4,
    Program = 5,
    /// The directory is open, and the kernel knows who has its `flock`.
    DirectoryLock = 7,
}

impl Kind {
    pub fn reason(self) -> &'static str {
        match self {
            Self::RecordLock => "it has lost an fcntl lock",
            Self::DescriptionLock => "it has lost a flock or an open file description lock",
            Self::DirectoryLock => "it has lost a flock on a directory, or was waiting for one",
            Self::Stores => "stores to a file that it has mapped may have been lost",
            Self::Program => "another node has changed or removed its program, or is writing to it",
        }
    }
}

/// Other processes, which may be of another release, read these as they lie in memory. All zeros is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stake {
    pub device: u64,
    pub inode: u64,
    /// [`OF_THIS_RELEASE`], and below that bit what [`Self::taker_let_go_at`] gives.
    pub until: u64,
    /// When the lock was taken, in [`ticks`]. What its holders have started since then ends with them.
    pub since: u64,
    /// That of the locked description, or zero if it has none.
    pub tag: u32,
    /// The process that took the lock.
    pub taker: u32,
    /// That of the user who took the lock, or else of one who opened the file.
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
#[derive(Clone, Copy)]
pub enum Use<'a> {
    Descriptor {
        access: u16,
        may_have_tag: &'a dyn Fn(u32) -> bool,
    },
    Mapping {
        stores: bool,
        runs: bool,
    },
    /// It has a `flock` that the kernel has granted by itself, or waits for one.
    LocalLock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Clear,
    Lost,
    /// Nothing shows a mapping's description. But if that is closed when others die, it was not this one.
    LostUnlessClosed,
}

#[derive(Clone)]
pub struct Suspect {
    pub process: u32,
    pub accounts: Vec<u32>,
}

impl Stake {
    /// It names no process, and ends no descendants.
    pub fn new(kind: Kind, inode: u64, account: u32) -> Self {
        let ((device, tag, taker, access), since, until) = (Default::default(), u64::MAX, u64::MAX);
        Self { device, inode, until, since, tag, taker, account, access, kind }
    }

    /// For a process that does not have the set of tags of the node that listed it.
    pub fn inherited(self) -> Self {
        match self.until & OF_THIS_RELEASE {
            0 => Self { until: u64::MAX, tag: 0, ..self },
            _ => Self { tag: if self.tag == 0 { 0 } else { tags::ANY }, ..self },
        }
    }

    /// When its taker handed the description on, in [`ticks`]. Its later children are spared.
    pub fn taker_let_go_at(&self) -> Option<u64> {
        (self.until != u64::MAX).then_some(self.until & !OF_THIS_RELEASE)
    }

    pub fn let_go_at(self, time: u64) -> Self {
        Self { until: OF_THIS_RELEASE | time, ..self }
    }

    pub fn listed_in(mut list: &File) -> io::Result<Vec<Self>> {
        let mut bytes = Vec::new();
        list.rewind()?;
        list.read_to_end(&mut bytes)?;
        Ok(bytes.chunks_exact(size_of::<Self>()).flat_map(Self::try_read_from_bytes).collect())
    }

    /// Anybody can lock a descriptor that they were handed, such as their launcher's log. So only
    /// root's lock ends other users' programs, as only root could.
    pub fn concerns(&self, suspect: &Suspect) -> bool {
        match self.kind {
            Kind::RecordLock => self.taker == suspect.process,
            Kind::DescriptionLock => self.account == 0 || self.points_to(suspect),
            Kind::DirectoryLock => self.account == 0 || suspect.accounts.contains(&self.account),
            Kind::Stores | Kind::Program => true,
        }
    }

    /// Whether a suspect whom it concerns is killed if it cannot be examined. To be root's is not
    /// enough, since the machine's own services are. Nor is it that its user has a directory open.
    pub fn points_to(&self, suspect: &Suspect) -> bool {
        self.taker == suspect.process
            || self.account != 0
                && self.kind != Kind::DirectoryLock
                && suspect.accounts.contains(&self.account)
    }

    /// For one use of its file.
    pub fn judge(&self, suspect: &Suspect, how: Use) -> Verdict {
        let lost_if = |is_lost| if is_lost { Verdict::Lost } else { Verdict::Clear };
        match (self.kind, how) {
            _ if !self.concerns(suspect) => Verdict::Clear,
            (Kind::RecordLock, _) => Verdict::Lost,
            (Kind::DirectoryLock, _) => lost_if(matches!(how, Use::LocalLock)),
            (_, Use::LocalLock) => Verdict::Clear,
            (Kind::Stores, _) => lost_if(matches!(how, Use::Mapping { stores: true, .. })),
            (Kind::Program, _) => lost_if(matches!(how, Use::Mapping { runs: true, .. })),
            (Kind::DescriptionLock, Use::Descriptor { access, may_have_tag }) => {
                lost_if(access == self.access && may_have_tag(self.tag))
            }
            (Kind::DescriptionLock, Use::Mapping { stores, .. }) => match i32::from(self.access) {
                libc::O_WRONLY => Verdict::Clear,
                libc::O_RDONLY if stores => Verdict::Clear,
                _ if self.taker == suspect.process => Verdict::Lost,
                _ => Verdict::LostUnlessClosed,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::Verdict::{Clear, Lost, LostUnlessClosed};
    use super::*;

    const HOLDER: Use = Use::Descriptor { access: 0, may_have_tag: &|_| true };
    const TWIN: Use = Use::Descriptor { access: 0, may_have_tag: &|_| false };

    fn mapping(stores: bool, runs: bool) -> Use<'static> {
        Use::Mapping { stores, runs }
    }

    /// Process 2 has taken it, and the suspect is user 5's.
    fn verdict(kind: Kind, account: u32, process: u32, how: Use) -> Verdict {
        Stake { taker: 2, ..Stake::new(kind, 1, account) }
            .judge(&Suspect { process, accounts: vec![5] }, how)
    }

    #[test]
    fn only_its_taker_holds_a_record_lock() {
        assert_eq!(
            [2, 3].map(|process| verdict(Kind::RecordLock, 5, process, TWIN)),
            [Lost, Clear]
        );
    }

    #[test]
    fn whoever_has_a_description_holds_its_lock_if_the_lock_is_its_users_or_roots() {
        let of = |account, how| verdict(Kind::DescriptionLock, account, 3, how);
        assert_eq!([0, 5, 6].map(|account| of(account, HOLDER)), [Lost, Lost, Clear]);
        let uses = [TWIN, mapping(true, false), mapping(false, false)];
        assert_eq!(uses.map(|how| of(5, how)), [Clear, Clear, LostUnlessClosed]);
    }

    #[test]
    fn lost_stores_and_a_changed_program_spare_those_who_only_read() {
        for (kind, stores, runs) in [(Kind::Stores, true, false), (Kind::Program, false, true)] {
            let uses = [mapping(stores, runs), mapping(!stores, !runs), HOLDER];
            assert_eq!(uses.map(|how| verdict(kind, 6, 3, how)), [Lost, Clear, Clear]);
        }
    }

    #[test]
    fn an_older_releases_handle_and_opener_spare_nobody() {
        let lock = Stake::new(Kind::DescriptionLock, 7, 5);
        assert_eq!(Stake { until: 3, tag: 4, ..lock }.inherited(), lock);
        let own = Stake { tag: 4, ..lock }.let_go_at(3).inherited();
        assert_eq!((own.taker_let_go_at(), own.tag), (Some(3), tags::ANY));
    }

    #[test]
    fn an_older_releases_list_gives_its_locks_and_not_its_open_files() {
        let (lock, mut list) =
            (Stake::new(Kind::DescriptionLock, 7, 5), tempfile::tempfile().unwrap());
        for kind in [1_u16, 0, 3, 6] {
            list.write_all(&[&lock.as_bytes()[..46], kind.as_bytes()].concat()).unwrap();
        }
        assert_eq!(Stake::listed_in(&list).unwrap(), [lock]);
    }
}
