//! Makes the keys of a [`Disk`](crate::Disk), which belong to incarnations, out of a device's
//! registrations, which belong to machines.
//!
//! - **One writer on a machine.** A new registration would let an old incarnation's writes through
//!   again. So whoever registers holds the machine's claim, until the last of its I/O has ended.
//! - **A key registers once.** The device would take a preempted key back, so it is never asked to.
//! - **The reservation must not end.** Without it a fenced machine could write again. So all paths
//!   hold it, and a node that leaves does not unregister, but swaps its key for [`PARKED`].
//! - **The key and the reservation are looked for every second.** The device does not stop a
//!   preempted key's reads, nor any write once it has forgotten its reservation.
//!
//! Every method blocks, and may be repeated after [`Fault::Away`].

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use super::Fencing;
use super::attachment::{Attachment, Claim, Fault, Holders, Reservation, Reservations};
use crate::Key;

/// Keeps the reservation standing for a machine that has no member.
const PARKED: Key = Key(u64::from_be_bytes(*b"\xffGLKPARK"));
const NEVER_REGISTERED: Key = Key(u64::from_be_bytes(*b"\xffGLKNONE"));

/// How long a key counts as registered after it was seen.
const SIGHTING: Duration = Duration::from_secs(1);
/// A preempt outwaits the victim's last sighting, with a margin for clocks that differ in rate.
const SETTLE: Duration = Duration::from_millis(1_030);
/// Or longer, for a device that cannot abort the victim's commands to finish them.
const DRAIN: Duration = Duration::from_secs(2);
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);

pub struct Guard {
    attachment: Box<dyn Attachment>,
    fencing: Fencing,
    key: OnceLock<Key>,
    /// Locked while this machine's registration changes.
    claim: Mutex<Option<Claim>>,
    /// When the last search that found the key began.
    sighted: Mutex<Option<Instant>>,
}

impl Guard {
    pub fn new(attachment: Box<dyn Attachment>, fencing: Fencing) -> Self {
        let (key, claim, sighted) = Default::default();
        Self { attachment, fencing, key, claim, sighted }
    }

    pub fn size_bytes(&self) -> u64 {
        self.attachment.size_bytes()
    }

    pub fn key(&self) -> Option<Key> {
        self.key.get().copied()
    }

    fn reservations(&self) -> Result<Option<&dyn Reservations>, Fault> {
        (self.fencing != Fencing::Agent).then(|| self.attachment.reservations()).transpose()
    }

    /// A weak device has a fence agent to fall back on. And tgt, the commonest, appears to go on
    /// using the freed record of whoever made a shared reservation, once that is preempted.
    fn holders(&self) -> Holders {
        if self.fencing == Fencing::Reservations { Holders::All } else { Holders::One }
    }

    pub fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault> {
        let data = self.attachment.read(offset, length)?;
        // Afterwards, since the read may have been held up for any time.
        self.check_key()?;
        Ok(data)
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> Result<(), Fault> {
        match self.key() {
            Some(_) => self.check_key()?,
            // A tool such as mkfs may write while no member is registered.
            None if self.keys()?.is_empty() => self.admit_without_key()?,
            None => return Err(Fault::Conflict),
        }
        self.attachment.write(offset, data)
    }

    fn check_key(&self) -> Result<(), Fault> {
        let Some(key) = self.key() else { return Ok(()) };
        let Some(reservations) = self.reservations()? else { return Ok(()) };
        let mut sighted = self.sighted.lock();
        let began = Instant::now();
        if sighted.is_none_or(|sighted| began - sighted >= SIGHTING) {
            if !reservations.keys()?.contains(&key) {
                return Err(Fault::Conflict);
            }
            self.keep_reserved(reservations, key)?;
            *sighted = Some(began);
        }
        Ok(())
    }

    /// Only a registered machine can do anything but read.
    fn admit_without_key(&self) -> Result<(), Fault> {
        let mut claim = self.claim.lock();
        if self.key().is_some() {
            // It has registered meanwhile.
            return Ok(());
        }
        if claim.is_none() {
            *claim = Some(self.claim_soon()?);
        }
        match self.reservations()? {
            Some(reservations) => self.enrol(reservations, PARKED),
            None => Ok(()),
        }
    }

    /// A claim outlives its handle for as long as a child that was just forked has not yet started
    /// its program.
    fn claim_soon(&self) -> Result<Claim, Fault> {
        let began = Instant::now();
        loop {
            match self.attachment.claim()? {
                Some(claim) => return Ok(claim),
                None if began.elapsed() > CLAIM_PATIENCE => return Err(Fault::Conflict),
                None => sleep(CLAIM_PATIENCE / 100),
            }
        }
    }

    pub fn register(&self, key: Key) -> Result<(), Fault> {
        let mut claim = self.claim.lock();
        if let Some(registered) = self.key() {
            assert_eq!(registered, key, "a handle has one key");
            return self.check_key();
        }
        if claim.is_none() {
            let busy = "something else on this machine has it open for itself; a machine can mount \
                        a device only once";
            *claim = Some(self.attachment.claim()?.ok_or_else(|| Fault::Away(busy.to_owned()))?);
        }
        if let Some(reservations) = self.reservations()? {
            // It can lose its parked key, and with it a command, to a node that joins beside it.
            self.join(reservations, key).map_err(|fault| match fault {
                Fault::Conflict => Fault::Away("its registrations were changing".to_owned()),
                other => other,
            })?;
        }
        self.key.get_or_init(|| key);
        Ok(())
    }

    fn join(&self, reservations: &dyn Reservations, key: Key) -> Result<(), Fault> {
        let before = reservations.keys()?;
        self.enrol(reservations, key)?;
        self.share_reservation(reservations, key)?;
        let after = reservations.keys()?;
        // A path that is down keeps this machine's last key, and would be a way round the fence
        // when it came back. Any key that has lost some of its paths is one that has been given up.
        let paths = |keys: &[Key], key| keys.iter().filter(|&&other| other == key).count();
        let is_stale = |&other: &Key| {
            other != key && (other == PARKED || paths(&after, other) < paths(&before, other))
        };
        let stale: BTreeSet<Key> = after.iter().copied().filter(is_stale).collect();
        stale.into_iter().try_for_each(|other| self.remove(reservations, key, other, false))
    }

    /// A reservation with one holder is shared when that holder's key is preempted. If the holder is
    /// this machine, nobody else will do that.
    fn share_reservation(&self, reservations: &dyn Reservations, own: Key) -> Result<(), Fault> {
        if self.holders() == Holders::All && reservations.reservation()? == Reservation::HeldBy(own)
        {
            reservations.preempt(own, own, false, Holders::All)?;
            reservations.register(own, reservations.can_persist()?)?;
        }
        Ok(())
    }

    fn keep_reserved(&self, reservations: &dyn Reservations, own: Key) -> Result<(), Fault> {
        let mut found = reservations.reservation()?;
        if found == Reservation::None {
            if self.key().is_some() {
                tracing::warn!("the device's reservation has gone; taking it again");
            }
            match reservations.reserve(own, self.holders()) {
                // Another machine may have been quicker.
                Ok(()) | Err(Fault::Conflict) => found = reservations.reservation()?,
                Err(fault) => return Err(fault),
            }
        }
        match found {
            Reservation::HeldBy(_) | Reservation::HeldByAll => Ok(()),
            Reservation::None => Err(Fault::Conflict),
            Reservation::Foreign => Err(foreign_reservation()),
        }
    }

    fn enrol(&self, reservations: &dyn Reservations, key: Key) -> Result<(), Fault> {
        let persist = reservations.can_persist()?;
        if self.fencing == Fencing::Reservations {
            check_strength(reservations, persist)?;
        }
        if reservations.reservation()? == Reservation::Foreign {
            return Err(foreign_reservation());
        }
        reservations.register(key, persist)?;
        self.keep_reserved(reservations, key)
    }

    /// With an agent, the victim's machine is off already.
    pub fn preempt(&self, victim: Key) -> Result<(), Fault> {
        if self.key().is_none() {
            self.admit_without_key()?;
        }
        let own = self.key().unwrap_or(PARKED);
        if let Some(reservations) = self.reservations()? {
            self.keep_reserved(reservations, own)?;
            let keys = reservations.keys()?;
            if keys.contains(&victim) || !keys.contains(&own) {
                self.remove(reservations, own, victim, true)?;
            }
            // A preempt that conflicts is tried on every path, and one of those may be silent.
            if own != PARKED && reservations.keys()?.contains(&PARKED) {
                self.remove(reservations, own, PARKED, false)?;
            }
        }
        // Even if the key had gone already, since that may have been only just now.
        sleep(if self.fencing == Fencing::Reservations { SETTLE } else { DRAIN });
        // A write that was cut short may be in the device's cache and nowhere else.
        self.attachment.flush()
    }

    /// A key that has been given up needs no abort, which could only hit its machine's next join.
    fn remove(
        &self,
        reservations: &dyn Reservations,
        own: Key,
        victim: Key,
        abort: bool,
    ) -> Result<(), Fault> {
        let answer = match reservations.preempt(own, victim, abort, self.holders()) {
            Err(Fault::Unsupported(_)) if self.fencing == Fencing::WeakReservations => {
                reservations.preempt(own, victim, false, self.holders())
            }
            answer => answer,
        };
        if !matches!(answer, Ok(()) | Err(Fault::Conflict)) {
            return answer;
        }
        // A conflict does not say which of the two keys is missing.
        let keys = reservations.keys()?;
        if !keys.contains(&own) {
            Err(Fault::Conflict)
        } else if victim != PARKED && keys.contains(&victim) {
            // Either no path that works has our key, or the device does not do as it says.
            answer.and(Err(Fault::Failed(format!("it kept the key {victim} after a preempt"))))
        } else {
            Ok(())
        }
    }

    /// Call it only when no other request is running or will start.
    pub fn leave(&self) -> Result<(), Fault> {
        match (self.key(), self.reservations()?) {
            (Some(key), Some(reservations)) => {
                reservations.replace(key, PARKED, reservations.can_persist()?)
            }
            _ => Ok(()),
        }
    }

    /// Call it only when no request is running or will start.
    pub fn release_claim(&self) {
        self.claim.lock().take();
    }

    pub fn keys(&self) -> Result<Vec<Key>, Fault> {
        let Some(reservations) = self.reservations()? else { return Ok(Vec::new()) };
        let mut keys = reservations.keys()?;
        if self.key().is_some_and(|own| !keys.contains(&own)) {
            return Err(Fault::Conflict);
        }
        keys.retain(|&key| key != PARKED);
        keys.sort();
        keys.dedup();
        Ok(keys)
    }
}

fn check_strength(reservations: &dyn Reservations, can_persist: bool) -> Result<(), Fault> {
    // A device that knows the command answers this one with a conflict, and changes nothing.
    let can_abort =
        match reservations.preempt(NEVER_REGISTERED, NEVER_REGISTERED, true, Holders::One) {
            Ok(()) | Err(Fault::Conflict) => true,
            Err(Fault::Unsupported(_)) => false,
            Err(fault) => return Err(fault),
        };
    let lacks = match (can_abort, can_persist) {
        (true, true) if reservations.can_share()? => return Ok(()),
        (true, true) => "cannot be held by all nodes together",
        (true, false) => "are forgotten when it loses power",
        (false, true) => "cannot abort a fenced node's commands",
        (false, false) => "cannot abort a fenced node's commands, nor outlast a power cut",
    };
    Err(Fault::Unsupported(format!(
        "its reservations {lacks} (fencing = \"weak-reservations\" accepts that)"
    )))
}

fn foreign_reservation() -> Fault {
    Fault::Failed("something other than Glockworks has reserved it".to_owned())
}
