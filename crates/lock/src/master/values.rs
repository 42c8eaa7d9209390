//! The values of shared locks: a little of what each covers, which comes with the grant.
//!
//! A value is only a copy. It is dropped whenever the lock might let anyone change the original, and
//! may be dropped at any other time, so it needs no part in a rebuild.

use rustc_hash::FxHashMap;

use crate::LockId;
use crate::message::Value;

/// For each shard. Twice this may be kept.
const GENERATION_BYTES: usize = 512 << 10;
const ENTRY_BYTES: usize = 64;

/// Those that go unused for a whole generation are dropped.
#[derive(Clone, Debug, Default)]
pub(super) struct Values {
    young: FxHashMap<LockId, Value>,
    old: FxHashMap<LockId, Value>,
    young_bytes: usize,
}

impl Values {
    pub fn get(&mut self, lock: LockId) -> Option<Value> {
        if let Some(value) = self.old.remove(&lock) {
            self.keep(lock, value);
        }
        self.young.get(&lock).cloned()
    }

    pub fn keep(&mut self, lock: LockId, value: Value) {
        self.forget(lock);
        if self.young_bytes > GENERATION_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += value.len() + ENTRY_BYTES;
        self.young.insert(lock, value);
    }

    pub fn forget(&mut self, lock: LockId) {
        self.old.remove(&lock);
        self.young_bytes -= self.young.remove(&lock).map_or(0, |value| value.len() + ENTRY_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    #[test]
    fn memory_is_bounded_and_a_value_in_use_stays() {
        let (mut values, lock) = (Values::default(), |object| LockId::new(Kind::Inode, object, 0));
        for object in 0..20_000 {
            values.keep(lock(object), Value::from(vec![1; 512]));
            assert!(values.get(lock(0)).is_some());
        }
        assert!(values.get(lock(1)).is_none());
        assert!((values.young.len() + values.old.len()) * 512 < 2 * GENERATION_BYTES);
    }
}
