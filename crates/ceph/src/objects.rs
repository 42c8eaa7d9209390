//! Reads and writes that go straight to an image's objects. librbd can neither send several writes
//! as one operation, nor say whether an object has been rolled back. Only [`Objects::review`] blocks.
//!
//! An object's [`Stamp`] is its time of modification, if we drew that at random. Ceph sets the time at a
//! rollback, as at any write by librbd, but keeps it through a write that is dated zero. Ours are dated
//! zero or at random, so they cannot cover a rollback up.
//! See journal/ceph-by-the-object.md.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CString, c_int, c_void};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::Arc;

use bytes::Bytes;
use glockworks_disk::{Stamp, Stamped};
use libc::time_t;
use parking_lot::Mutex;

use crate::image::{Image, OBJECT_BITS};
use crate::library::{Functions, Handle};
use crate::pool::checked;

/// A new object gets a random time before 2004, since a rollback may have deleted an earlier one.
/// A later time is from some machine's clock, and is no stamp: a rollback could set it again.
const BIRTHS: Range<time_t> = 1..1 << 30;
const MOST_UNSTAMPED: usize = 1 << 12;

pub struct Objects {
    image_id: String,
    /// Also held while a write takes the list of snapshots from its context.
    known: Mutex<Known>,
    /// Objects that were read and had no stamp. The next write gives each a new time of birth.
    unstamped: Mutex<BTreeSet<u64>>,
}

#[derive(Default)]
struct Known {
    /// What [`Image::changes`] was before the last review.
    changes: Option<u64>,
    /// Zero if only librbd can find the image's bytes.
    plain_bytes: u64,
    is_under_review: bool,
}

/// Writes to one object, which take effect together or not at all.
pub struct Batch {
    pub writes: Vec<(u64, Bytes)>,
    pub is_guarded: bool,
}

pub fn object_at(address: u64) -> u64 {
    address >> OBJECT_BITS
}

fn within_object(address: u64) -> u64 {
    address % (1 << OBJECT_BITS)
}

impl Objects {
    pub fn new(image_id: String) -> Arc<Self> {
        Arc::new(Self { image_id, known: Mutex::default(), unstamped: Mutex::default() })
    }

    pub fn name(&self, address: u64) -> String {
        format!("rbd_data.{}.{:016x}", self.image_id, object_at(address))
    }

    /// If not, the request is for librbd. So are all from a change of the image until its review.
    pub fn can_take(&self, image: &Image, range: &Range<u64>) -> bool {
        let known = self.known.lock();
        known.changes == Some(image.changes())
            && range.end <= known.plain_bytes
            && !range.is_empty()
            && object_at(range.start) == object_at(range.end - 1)
    }

    /// If so, the caller sees to [`Self::review`].
    pub fn wants_review(&self, image: &Image) -> bool {
        let mut known = self.known.lock();
        known.changes != Some(image.changes())
            && !std::mem::replace(&mut known.is_under_review, true)
    }

    /// Learns the image's layout, and the snapshots that writes must leave alone.
    pub fn review(&self, image: &Image) {
        let (changes, pool) = (image.changes(), &image.pool);
        let found = image.plain_bytes().and_then(|bytes| Ok((bytes, image.undated_snapshots()?)));
        let mut known = self.known.lock();
        let taken = found.and_then(|(bytes, snapshots)| {
            let mut ids = Vec::from_iter(snapshots.iter().map(|it| it.id));
            ids.sort_unstable_by(|one, other| other.cmp(one));
            let (newest, count) = (ids.first().copied().unwrap_or(0), ids.len() as c_int);
            let set = pool.library.rados_ioctx_selfmanaged_snap_set_write_ctx;
            for context in [false, true].map(|is_guarded| pool.data_context(is_guarded)) {
                // SAFETY: the list is copied, and no write is reading the last one.
                checked(unsafe { set(context, newest, ids.as_mut_ptr(), count) })?;
            }
            Ok(bytes)
        });
        // librbd's own requests will report what is wrong.
        let plain_bytes = taken.unwrap_or(0);
        *known = Known { changes: Some(changes), plain_bytes, is_under_review: false };
    }

    /// `then` runs on one of Ceph's threads, and must not wait for Ceph.
    pub fn read(
        self: &Arc<Self>,
        image: &Image,
        range: Range<u64>,
        then: impl FnOnce(io::Result<Stamped>) + Send + 'static,
    ) {
        let (library, context) = (image.pool.library, image.pool.data_context(false));
        let (name, length) = (self.c_name(range.start), (range.end - range.start) as usize);
        let (mut buffer, mut modified) = (vec![0; length], Vec::<time_t>::from([0]));
        let (target, time) = (buffer.as_mut_ptr(), modified.as_mut_ptr());
        let this = Arc::clone(self);
        let done = completion(library, move |outcome| {
            let stamp = match outcome {
                Ok(()) => this.stamp(object_at(range.start), modified[0]),
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                Err(error) => return then(Err(error)),
            };
            // What lies past the object's end has stayed zero.
            then(Ok(Stamped { bytes: buffer.into(), stamp }));
        });
        // SAFETY: the completion owns both targets, and the library copies the rest.
        let code = unsafe {
            let (operation, offset) =
                ((library.rados_create_read_op)(), within_object(range.start));
            (library.rados_read_op_stat)(operation, null_mut(), time, null_mut());
            (library.rados_read_op_read)(operation, offset, length, target, null_mut(), null_mut());
            let code =
                (library.rados_aio_read_op_operate)(operation, context, done, name.as_ptr(), 0);
            (library.rados_release_read_op)(operation);
            code
        };
        assert_eq!(code, 0, "librados reports every failure to the callback");
    }

    /// `then` is as for a read, and keeps the image open.
    pub fn write(
        self: &Arc<Self>,
        image: &Image,
        batch: Batch,
        then: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let (library, context) = (image.pool.library, image.pool.data_context(batch.is_guarded));
        let lacks_stamp = self.unstamped.lock().remove(&object_at(batch.writes[0].0));
        let (this, writes) = (Arc::clone(self), Arc::new(batch.writes));
        let send = move |birth, done| {
            let fill = |operation| {
                for (address, data) in &*writes {
                    let (write, offset) = (library.rados_write_op_write, within_object(*address));
                    // SAFETY: the operation is open, and copies the data.
                    unsafe { write(operation, data.as_ptr(), data.len(), offset) };
                }
            };
            this.change((library, context), writes[0].0, birth, fill, done);
        };
        let send_again = send.clone();
        let done = completion(library, move |outcome| match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                send_again(Some(rand::random_range(BIRTHS)), completion(library, then));
            }
            outcome => then(outcome),
        });
        send(lacks_stamp.then(|| rand::random_range(BIRTHS)), done);
    }

    /// Ceph shortens an object whose end is zeroed, and never makes or lengthens one for it.
    pub fn zero(
        &self,
        image: &Image,
        range: Range<u64>,
        then: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let (library, context) = (image.pool.library, image.pool.data_context(false));
        let done = completion(library, move |outcome| match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound => then(Ok(())),
            outcome => then(outcome),
        });
        let (offset, length) = (within_object(range.start), range.end - range.start);
        // SAFETY: the operation is open.
        let fill = |operation| unsafe { (library.rados_write_op_zero)(operation, offset, length) };
        self.change((library, context), range.start, None, fill, done);
    }

    /// Sends what `fill` adds to an operation. Without a time of birth, the object must exist.
    fn change(
        &self,
        (library, context): (&Functions, Handle),
        address: u64,
        birth: Option<time_t>,
        fill: impl FnOnce(Handle),
        done: Handle,
    ) {
        let (name, mut time) = (self.c_name(address), birth.unwrap_or(0));
        // SAFETY: the library copies all that it is given.
        let code = unsafe {
            let operation = (library.rados_create_write_op)();
            if birth.is_none() {
                (library.rados_write_op_assert_exists)(operation);
            }
            fill(operation);
            let (operate, known) = (library.rados_aio_write_op_operate, self.known.lock());
            let code = operate(operation, context, done, name.as_ptr(), &mut time, 0);
            drop(known);
            (library.rados_release_write_op)(operation);
            code
        };
        assert_eq!(code, 0, "librados reports every failure to the callback");
    }

    fn stamp(&self, object: u64, modified: time_t) -> Option<Stamp> {
        if BIRTHS.contains(&modified) {
            return Some(Stamp { part: object, value: modified.unsigned_abs() });
        }
        let mut unstamped = self.unstamped.lock();
        if unstamped.len() >= MOST_UNSTAMPED {
            unstamped.clear();
        }
        unstamped.insert(object);
        None
    }

    fn c_name(&self, address: u64) -> CString {
        CString::new(self.name(address)).expect("the id came from C")
    }
}

/// For exactly one operation.
fn completion<F>(library: &'static Functions, then: F) -> Handle
where
    F: FnOnce(io::Result<()>) + Send + 'static,
{
    unsafe extern "C" fn finish<F: FnOnce(io::Result<()>)>(done: Handle, boxed: *mut c_void) {
        // SAFETY: Ceph calls this once, with the box and the completion that were made below.
        let (then, code) = unsafe {
            let (library, then) = *Box::from_raw(boxed.cast::<(&'static Functions, F)>());
            let code = (library.rados_aio_get_return_value)(done);
            (library.rados_aio_release)(done);
            (then, code)
        };
        then(checked(code).map(drop));
    }
    let (boxed, mut done) = (Box::into_raw(Box::new((library, then))), Handle::default());
    // SAFETY: only `finish` frees the box.
    unsafe { (library.rados_aio_create_completion2)(boxed.cast(), Some(finish::<F>), &mut done) };
    done
}
