//! A view store for tests that run in one process.

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;

use bytes::Bytes;

use super::{StoreFuture, ViewStore};

/// Clones share the value.
#[derive(Clone, Default)]
pub struct MemoryStore {
    value: Rc<RefCell<Option<Bytes>>>,
}

impl MemoryStore {
    pub fn backup(&self) -> Option<Bytes> {
        self.value.borrow().clone()
    }

    pub fn restore(&self, backup: Option<Bytes>) {
        self.value.replace(backup);
    }
}

impl ViewStore for MemoryStore {
    fn read(&self) -> StoreFuture<Option<Bytes>> {
        Box::pin(ready(Ok(self.backup())))
    }

    fn swap(&self, expected: Option<Bytes>, value: Bytes) -> StoreFuture<bool> {
        let matches = *self.value.borrow() == expected;
        if matches {
            self.restore(Some(value));
        }
        Box::pin(ready(Ok(matches)))
    }
}
