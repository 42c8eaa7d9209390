//! Keys and fencing. One object lists each key with its client's address, as live or condemned.
//! Every call blocks. See journal/a-disk-on-ceph.md for what goes wrong without each step.

use std::sync::{Arc, OnceLock};

use glockworks_disk::{DiskError, Key};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::barrier::Barrier;
use crate::failure;
use crate::pool::Pool;

/// When an entry of the blocklist expires, by default in an hour, its client can write again.
const TEN_YEARS_IN_SECONDS: f64 = 315e6;

pub struct Keys {
    pool: Arc<Pool>,
    object: String,
    barrier: Barrier,
    /// This handle's entry, once it has one.
    own: OnceLock<(String, String)>,
    /// Whether it has left. Held while it registers or leaves, so that neither overtakes the other.
    has_left: Mutex<bool>,
}

fn name_of(key: Key) -> String {
    format!("{:016x}", key.0)
}

impl Keys {
    pub fn new(pool: &Arc<Pool>, image_id: &str) -> Self {
        let (barrier, own, has_left) = Default::default();
        let object = format!("glockworks.keys.{image_id}");
        Self { pool: Arc::clone(pool), object, barrier, own, has_left }
    }

    pub fn is_registered(&self) -> bool {
        self.own.get().is_some()
    }

    /// With the condemned, whose fencing somebody has yet to finish.
    pub fn list(&self) -> Result<Vec<Key>, DiskError> {
        let entries = self.pool.entries(&self.object, "").map_err(failure)?;
        let parse = |name: &String| u64::from_str_radix(name, 16).map(Key);
        entries.keys().map(|name| parse(name).map_err(|_| self.damaged(name))).collect()
    }

    pub fn register(&self, key: Key) -> Result<(), DiskError> {
        let has_left = self.has_left.lock();
        if *has_left {
            return Err(DiskError::Fenced);
        }
        let entry = format!("live {}", self.pool.own_address().map_err(failure)?);
        self.change(key, Some(&entry))?;
        self.own.get_or_init(|| (name_of(key), entry));
        Ok(())
    }

    /// For a handle that has seen all its requests out, so that only crashes lengthen the blocklist.
    pub fn leave(&self, key: Key) -> Result<(), DiskError> {
        let mut has_left = self.has_left.lock();
        *has_left = true;
        self.change(key, None)
    }

    /// Anybody can repeat each step, so a fencer may die after any.
    pub fn preempt(&self, victim: Key) -> Result<(), DiskError> {
        let Some(address) = self.address_of(victim)? else { return self.require_life() };
        // Monitors obey even a blocklisted client, so only this keeps it from fencing its fencer.
        self.change(victim, Some(&format!("condemned {address}")))?;
        self.blocklist(&address)?;
        self.barrier.pass(&self.pool).map_err(failure)?;
        self.change(victim, None)
    }

    fn blocklist(&self, address: &str) -> Result<(), DiskError> {
        let command = json!({
            "prefix": "osd blocklist",
            "blocklistop": "add",
            "addr": address,
            "expire": TEN_YEARS_IN_SECONDS,
        });
        self.pool.ask_monitors(command).map(|IgnoredAny| ()).map_err(failure)
    }

    fn entry(&self, name: &str) -> Result<Option<String>, DiskError> {
        Ok(self.pool.entries(&self.object, name).map_err(failure)?.remove(name))
    }

    fn address_of(&self, key: Key) -> Result<Option<String>, DiskError> {
        let Some(entry) = self.entry(&name_of(key))? else { return Ok(None) };
        let (_standing, address) = entry.split_once(' ').ok_or_else(|| self.damaged(&entry))?;
        Ok(Some(address.into()))
    }

    fn require_life(&self) -> Result<(), DiskError> {
        match self.own.get() {
            Some((name, live)) if self.entry(name)?.as_ref() != Some(live) => {
                Err(DiskError::Fenced)
            }
            _ => Ok(()),
        }
    }

    /// Only for a handle whose own key is live at that very moment, or that has none.
    fn change(&self, key: Key, entry: Option<&str>) -> Result<(), DiskError> {
        let own = self.own.get().map(|(name, live)| (&**name, &**live));
        let changed = self.pool.change_entry(&self.object, (&name_of(key), entry), own);
        if changed.map_err(failure)? { Ok(()) } else { Err(DiskError::Fenced) }
    }

    fn damaged(&self, text: &str) -> DiskError {
        DiskError::Failed(format!("another program has put {text:?} in the object {}", self.object))
    }
}
