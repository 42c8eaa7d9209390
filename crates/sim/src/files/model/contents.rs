//! A regular file's bytes in the reference model.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};

use super::fact::{Author, Fact};

/// The low half of every byte ever written to a file, so that another file's bytes stand out.
pub fn signature(inode: InodeId) -> u8 {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u8 % 15 + 1
}

/// Without its trailing zeros, so that a hole and a page of zeros compare equal.
pub fn trimmed(mut page: Vec<u8>) -> Bytes {
    page.truncate(page.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    page.into()
}

#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub size: Fact<u64>,
    /// By index, each [`trimmed`]. An absent page is zeros.
    pub pages: BTreeMap<u64, Fact<Bytes>>,
}

fn pages_under(bytes: &Range<u64>) -> Range<u64> {
    match bytes.is_empty() {
        true => 0..0,
        false => bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES),
    }
}

/// The part of `bytes` that lies in page `index`, counted from the start of that page.
fn within_page(bytes: &Range<u64>, index: u64) -> Range<usize> {
    let base = index * PAGE_BYTES;
    bytes.start.saturating_sub(base) as usize..(bytes.end - base).min(PAGE_BYTES) as usize
}

fn whole(page: &Bytes) -> Vec<u8> {
    let mut whole = page.to_vec();
    whole.resize(PAGE_BYTES as usize, 0);
    whole
}

impl Contents {
    pub fn read(&mut self, reader: Incarnation, bytes: Range<u64>) -> Bytes {
        let bytes = bytes.start..bytes.end.min(*self.size.get());
        let mut read = Vec::new();
        for index in pages_under(&bytes) {
            let page = self.pages.get_mut(&index).map(|page| page.seen_by(reader).clone());
            read.extend(&whole(&page.unwrap_or_default())[within_page(&bytes, index)]);
        }
        read.into()
    }

    pub fn write(&mut self, author: Author, offset: u64, mut data: &[u8]) {
        let bytes = offset..offset + data.len() as u64;
        for index in pages_under(&bytes) {
            let (page, part) = (self.pages.entry(index).or_default(), within_page(&bytes, index));
            let (mut changed, (head, rest)) = (whole(page.get()), data.split_at(part.len()));
            changed[part].copy_from_slice(head);
            page.set(author, trimmed(changed));
            data = rest;
        }
        self.grow(author, bytes.end);
    }

    pub fn zero(&mut self, author: Author, bytes: Range<u64>) {
        for (&index, page) in self.pages.range_mut(pages_under(&bytes)) {
            let mut changed = whole(page.get());
            changed[within_page(&bytes, index)].fill(0);
            page.set(author, trimmed(changed));
        }
    }

    pub fn grow(&mut self, author: Author, size: u64) {
        self.size.set(author, size.max(*self.size.get()));
    }

    pub fn truncate(&mut self, author: Author, size: u64) {
        self.zero(author, size..*self.size.get());
        self.size.set(author, size);
    }

    pub fn is_zero(&self, bytes: Range<u64>) -> bool {
        let mut pages = self.pages.range(pages_under(&bytes));
        pages.all(|(&index, page)| {
            whole(page.get())[within_page(&bytes, index)].iter().all(|&byte| byte == 0)
        })
    }
}
