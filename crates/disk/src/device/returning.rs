//! A device that the kernel may remove in an outage, and that comes back as a new one.
//!
//! The machine's registration outlasts that if the array knows the new path for the old one. If not,
//! the first write is refused, and the handle counts as fenced.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use super::Attach;
use super::attachment::{Attachment, Claim, Fault, Reservations};

pub struct Returning {
    attach: Arc<Attach>,
    first: Life,
    identity: Option<String>,
    /// A device with no identity is known by the id that it holds at these bytes of its first sector.
    place_of_id: Range<usize>,
    last_id: Mutex<Option<Bytes>>,
    greatest_bytes: AtomicU64,
    /// One for each life, while the handle has its claim. Locked while a life begins.
    claims: Mutex<Weak<Mutex<Vec<Claim>>>>,
}

struct Life {
    device: Box<dyn Attachment>,
    next: OnceLock<Box<Life>>,
}

impl Life {
    /// Linux gives a disk that it has removed no size.
    fn has_ended(&self) -> bool {
        self.device.size_bytes() == 0
    }
}

impl Returning {
    pub fn new(
        device: Box<dyn Attachment>,
        attach: Arc<Attach>,
        place_of_id: Range<usize>,
    ) -> Self {
        let (identity, greatest_bytes) = (device.identity(), device.size_bytes().into());
        let (next, last_id, claims) = Default::default();
        Self {
            attach,
            first: Life { device, next },
            identity,
            place_of_id,
            last_id,
            greatest_bytes,
            claims,
        }
    }

    fn latest(&self) -> &Life {
        let lives = std::iter::successors(Some(&self.first), |life| Some(life.next.get()?));
        lives.last().expect("there is a first")
    }

    fn present(&self) -> Result<&Life, Fault> {
        if !self.latest().has_ended() {
            return Ok(self.latest());
        }
        let claims = self.claims.lock();
        let latest = self.latest();
        if !latest.has_ended() {
            return Ok(latest);
        }
        let device = (self.attach)().map_err(|error| Fault::Away(error.to_string()))?;
        if !self.is_the_same(&*device) {
            return Err(Fault::Away("it has gone, and its path leads to another".to_owned()));
        }
        if let Some(claims) = claims.upgrade() {
            let busy = || Fault::Away("something else on this machine has taken it".to_owned());
            claims.lock().push(device.claim()?.ok_or_else(busy)?);
        }
        tracing::info!("the device has come back");
        Ok(latest.next.get_or_init(|| Box::new(Life { device, next: OnceLock::new() })))
    }

    fn is_the_same(&self, device: &dyn Attachment) -> bool {
        let begins_alike = || {
            let found = device.read(0, device.sector_bytes());
            found.is_ok_and(|it| {
                self.last_id.lock().as_deref() == Some(&it[self.place_of_id.clone()])
            })
        };
        device.size_bytes() >= self.greatest_bytes.load(SeqCst).max(1)
            && device.identity() == self.identity
            && (self.identity.is_some() || begins_alike())
    }

    fn ask<T>(&self, ask: impl FnOnce(&dyn Attachment) -> Result<T, Fault>) -> Result<T, Fault> {
        let life = self.present()?;
        let answer = ask(&*life.device);
        if life.has_ended() { Err(Fault::Away("it has been removed".to_owned())) } else { answer }
    }
}

impl Attachment for Returning {
    fn size_bytes(&self) -> u64 {
        let size_bytes = self.latest().device.size_bytes();
        self.greatest_bytes.fetch_max(size_bytes, SeqCst).max(size_bytes)
    }

    fn sector_bytes(&self) -> usize {
        self.first.device.sector_bytes()
    }

    fn identity(&self) -> Option<String> {
        self.identity.clone()
    }

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault> {
        let data = self.ask(|device| device.read(offset, length))?;
        if let Some(id) = data.get(self.place_of_id.clone()).filter(|_| offset == 0) {
            *self.last_id.lock() = Some(Bytes::copy_from_slice(id));
        }
        Ok(data)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), Fault> {
        self.ask(|device| device.write(offset, data))
    }

    fn flush(&self) -> Result<(), Fault> {
        self.ask(|device| device.flush())
    }

    fn claim(&self) -> Result<Option<Claim>, Fault> {
        self.present()?;
        let mut known = self.claims.lock();
        Ok(self.latest().device.claim()?.map(|claim| {
            let claims = Arc::new(Mutex::new(vec![claim]));
            *known = Arc::downgrade(&claims);
            Box::new(claims) as Claim
        }))
    }

    fn reservations(&self) -> Result<&dyn Reservations, Fault> {
        self.present()?.device.reservations()
    }
}
