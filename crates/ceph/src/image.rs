//! An RBD image. Only [`Image::start`] does not block.
#![allow(unsafe_code)]

use std::ffi::{CString, c_int, c_void};
use std::io;
use std::ptr::{null, null_mut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;

use crate::closing::close_aside;
use crate::library::{Functions, Handle, Text};
use crate::pool::{Pool, checked, copy_text, text_from};
use crate::watch::Watch;

const LAYERING: u64 = 1;
/// Layering, deep flattening and the record of clones leave each byte where it would be without them.
const PLAIN_FEATURES: u64 = LAYERING | 1 << 5 | 1 << 8;
/// 4 MiB.
pub const OBJECT_BITS: c_int = 22;
/// Ceph would first ask every client to pause, and wait 20 s for one that is frozen.
const WITHOUT_PAUSING: u32 = 1;
const FROM_THE_POOL: c_int = 1;

pub struct Image {
    pub pool: Arc<Pool>,
    handle: Handle,
    changes: Arc<AtomicU64>,
}

#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// Ceph tells such a handle of every snapshot and growth, and waits up to 5 s for its answer.
    Write,
    /// The same, through [`Pool::guarded_context`].
    GuardedWrite,
    /// The image's size and snapshots stay as they were at the opening.
    Read,
    Snapshot(&'a str),
}

pub enum Transfer {
    Read,
    Write(Bytes),
    Zero,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// Unlike a name, it is never used again.
    pub id: u64,
    pub name: String,
    pub size_bytes: u64,
    pub taken: SystemTime,
}

/// One of librbd's settings, as it holds for this image.
pub struct Setting {
    pub name: String,
    pub value: String,
    pub is_the_pools: bool,
}

struct InFlight<F> {
    library: &'static Functions,
    buffer: Vec<u8>,
    then: F,
}

extern "C" fn ignore_progress(_: u64, _: u64, _: *mut c_void) -> c_int {
    0
}

/// What `list` gives, once it has been given as much room as it asks for.
fn listed<T: Clone + Default>(list: impl Fn(*mut T, *mut c_int) -> c_int) -> io::Result<Vec<T>> {
    let mut room = 1;
    loop {
        let mut entries = vec![T::default(); room as usize];
        let code = list(entries.as_mut_ptr(), &mut room);
        if code != -libc::ERANGE {
            return checked(code).map(|_| entries);
        }
    }
}

impl Image {
    pub fn create(pool: &Pool, name: &str, size_bytes: u64) -> io::Result<()> {
        let (name, create, mut bits) = (CString::new(name)?, pool.library.rbd_create2, OBJECT_BITS);
        // SAFETY: the pool is open, and the rest outlives the call.
        let code =
            unsafe { create(pool.context(), name.as_ptr(), size_bytes, LAYERING, &mut bits) };
        checked(code).map(drop)
    }

    /// librbd reads an image's size and snapshots before it begins to watch for changes, and would never
    /// hear of one in between. So a handle that writes is not used until a later reading agrees with it.
    pub fn open(pool: &Arc<Pool>, name: &str, access: Access) -> io::Result<Self> {
        let image = Self::open_once(pool, name, access)?;
        while matches!(access, Access::Write | Access::GuardedWrite)
            && Self::open_once(pool, name, Access::Read)?.header()? != image.header()?
        {
            // librbd takes a call with no contents to mean that it should read the header again.
            Watch::does_anybody_answer(pool, &format!("rbd_header.{}", image.id()?))?;
        }
        Ok(image)
    }

    fn header(&self) -> io::Result<(u64, Vec<Snapshot>)> {
        Ok((self.size_bytes()?, self.undated_snapshots()?))
    }

    fn open_once(pool: &Arc<Pool>, name: &str, access: Access) -> io::Result<Self> {
        let (library, name, mut handle) = (pool.library, CString::new(name)?, Handle::default());
        let (open, snapshot) = match access {
            Access::Write | Access::GuardedWrite => (library.rbd_open, None),
            Access::Read => (library.rbd_open_read_only, None),
            Access::Snapshot(name) => (library.rbd_open_read_only, Some(CString::new(name)?)),
        };
        let snapshot = snapshot.as_ref().map_or(null(), |name| name.as_ptr());
        let context = match access {
            Access::GuardedWrite => pool.guarded_context(),
            _ => pool.context(),
        };
        // SAFETY: the pool is open, and the names outlive the call.
        checked(unsafe { open(context, name.as_ptr(), &mut handle, snapshot) })?;
        Ok(Self { pool: Arc::clone(pool), handle, changes: Arc::default() })
    }

    /// From now on, each snapshot, growth or other change raises [`Self::changes`] before this handle
    /// answers Ceph's word of it.
    pub fn count_changes(&self) -> io::Result<()> {
        unsafe extern "C" fn count(changes: *const c_void) {
            // SAFETY: the counter is kept until the image is closed.
            unsafe { &*changes.cast::<AtomicU64>() }.fetch_add(1, Ordering::SeqCst);
        }
        let (watch, changes) = (self.pool.library.rbd_update_watch, Arc::as_ptr(&self.changes));
        // SAFETY: closing the image ends the calls.
        checked(unsafe { watch(self.handle, &mut 0, count, changes.cast()) }).map(drop)
    }

    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::SeqCst)
    }

    /// For a change that librbd may know of, and have yet to count.
    pub fn note_change(&self) {
        self.changes.fetch_add(1, Ordering::SeqCst);
    }

    /// The size, if the image is just a row of objects of the usual length. Zero for a clone, say.
    pub fn plain_bytes(&self) -> io::Result<u64> {
        let is_plain = self.features()? & !PLAIN_FEATURES == 0
            && self.number(self.pool.library.rbd_get_overlap)? == 0
            && self.number(self.pool.library.rbd_get_stripe_unit)? == 1 << OBJECT_BITS;
        if is_plain { self.size_bytes() } else { Ok(0) }
    }

    /// Unlike its name, this is never given to another image.
    pub fn id(&self) -> io::Result<String> {
        let get = self.pool.library.rbd_get_id;
        // SAFETY: the buffer has that size.
        text_from(|buffer, size| unsafe { get(self.handle, buffer, size) })
    }

    pub fn size_bytes(&self) -> io::Result<u64> {
        self.number(self.pool.library.rbd_get_size)
    }

    pub fn features(&self) -> io::Result<u64> {
        self.number(self.pool.library.rbd_get_features)
    }

    fn number(&self, get: unsafe extern "C" fn(Handle, *mut u64) -> c_int) -> io::Result<u64> {
        let mut number = 0;
        // SAFETY: the image is open.
        checked(unsafe { get(self.handle, &mut number) }).map(|_| number)
    }

    /// Ceph refuses a size that is less than the present one.
    pub fn grow(&self, size_bytes: u64) -> io::Result<()> {
        let resize = self.pool.library.rbd_resize2;
        // SAFETY: the image is open, and the callback ignores its argument.
        let code = unsafe { resize(self.handle, size_bytes, false, ignore_progress, null_mut()) };
        checked(code).map(drop)
    }

    pub fn settings(&self) -> io::Result<Vec<Setting>> {
        let library = self.pool.library;
        // SAFETY: the list has the room that is stated. Its texts are copied before they are freed.
        unsafe {
            let mut all =
                listed(|all, room| (library.rbd_config_image_list)(self.handle, all, room))?;
            all.retain(|entry| !entry.name.is_null());
            let settings = Vec::from_iter(all.iter().map(|entry| Setting {
                name: copy_text(entry.name),
                value: copy_text(entry.value),
                is_the_pools: entry.source == FROM_THE_POOL,
            }));
            (library.rbd_config_image_list_cleanup)(all.as_mut_ptr(), all.len() as c_int);
            Ok(settings)
        }
    }

    pub fn create_snapshot(&self, name: &str) -> io::Result<()> {
        let (name, create) = (CString::new(name)?, self.pool.library.rbd_snap_create2);
        // SAFETY: the name outlives the call, and the callback ignores its argument.
        let code = unsafe {
            create(self.handle, name.as_ptr(), WITHOUT_PAUSING, ignore_progress, null_mut())
        };
        checked(code).map(drop)
    }

    pub fn rename_snapshot(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (CString::new(from)?, CString::new(to)?);
        let rename = self.pool.library.rbd_snap_rename;
        // SAFETY: the names outlive the call.
        checked(unsafe { rename(self.handle, from.as_ptr(), to.as_ptr()) }).map(drop)
    }

    pub fn protect_snapshot(&self, name: &str) -> io::Result<()> {
        self.act_on(name, self.pool.library.rbd_snap_protect)
    }

    pub fn unprotect_snapshot(&self, name: &str) -> io::Result<()> {
        self.act_on(name, self.pool.library.rbd_snap_unprotect)
    }

    pub fn delete_snapshot(&self, name: &str) -> io::Result<()> {
        self.act_on(name, self.pool.library.rbd_snap_remove)
    }

    fn act_on(
        &self,
        name: &str,
        act: unsafe extern "C" fn(Handle, Text) -> c_int,
    ) -> io::Result<()> {
        let name = CString::new(name)?;
        // SAFETY: the name outlives the call.
        checked(unsafe { act(self.handle, name.as_ptr()) }).map(drop)
    }

    /// Those that this handle knows of, and that its writes therefore leave alone. Their times are unset.
    pub fn undated_snapshots(&self) -> io::Result<Vec<Snapshot>> {
        let library = self.pool.library;
        // SAFETY: the list has the room that is stated. Its names are copied before they are freed.
        unsafe {
            let mut all = listed(|all, room| (library.rbd_snap_list)(self.handle, all, room))?;
            let named = all.iter().take_while(|entry| !entry.name.is_null());
            let snapshots = Vec::from_iter(named.map(|entry| Snapshot {
                id: entry.id,
                name: copy_text(entry.name),
                size_bytes: entry.size_bytes,
                taken: SystemTime::UNIX_EPOCH,
            }));
            (library.rbd_snap_list_end)(all.as_mut_ptr());
            Ok(snapshots)
        }
    }

    /// Only with [`Access::Read`]: librbd aborts if it is asked the time of one that has just gone.
    pub fn snapshots(&self) -> io::Result<Vec<Snapshot>> {
        let get = self.pool.library.rbd_snap_get_timestamp;
        let dated = |snapshot: Snapshot| {
            let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: the image is open.
            checked(unsafe { get(self.handle, snapshot.id, &mut time) })?;
            let age = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
            Ok(Snapshot { taken: SystemTime::UNIX_EPOCH + age, ..snapshot })
        };
        self.undated_snapshots()?.into_iter().map(dated).collect()
    }

    /// `then` runs on one of Ceph's threads, with what was read, and must not wait for Ceph.
    pub fn start<F>(&self, offset: u64, length: usize, transfer: &Transfer, then: F)
    where
        F: FnOnce(io::Result<Bytes>) + Send + 'static,
    {
        let (library, image, mut done) = (self.pool.library, self.handle, Handle::default());
        let mut buffer = vec![0; if let Transfer::Read = transfer { length } else { 0 }];
        let target = buffer.as_mut_ptr();
        let in_flight = Box::into_raw(Box::new(InFlight { library, buffer, then }));
        // SAFETY: the buffer lives in `in_flight`, which only `finish` frees. What is written is
        // copied at once, since every client has `rbd_disable_zero_copy_writes`.
        let code = unsafe {
            (library.rbd_aio_create_completion)(in_flight.cast(), finish::<F>, &mut done);
            match transfer {
                Transfer::Read => (library.rbd_aio_read)(image, offset, length, target, done),
                Transfer::Write(data) => {
                    (library.rbd_aio_write)(image, offset, data.len(), data.as_ptr(), done)
                }
                Transfer::Zero => (library.rbd_aio_write_zeroes)(image, offset, length, done, 0, 0),
            }
        };
        assert_eq!(code, 0, "librbd reports every failure to the callback");
    }
}

unsafe extern "C" fn finish<F: FnOnce(io::Result<Bytes>)>(done: Handle, in_flight: *mut c_void) {
    // SAFETY: Ceph calls this once, with the box and the completion that `start` made.
    let (buffer, then, code) = unsafe {
        let InFlight { library, buffer, then } = *Box::from_raw(in_flight.cast::<InFlight<F>>());
        let code = (library.rbd_aio_get_return_value)(done);
        (library.rbd_aio_release)(done);
        (buffer, then, code)
    };
    then(match usize::try_from(code) {
        Ok(length) if length < buffer.len() => Err(io::Error::other("the image has shrunk")),
        Ok(_) => Ok(buffer.into()),
        Err(_) => Err(io::Error::from_raw_os_error(-code as c_int)),
    });
}

impl Drop for Image {
    fn drop(&mut self) {
        let (pool, handle) = (Arc::clone(&self.pool), self.handle);
        let changes = Arc::clone(&self.changes);
        close_aside(move || {
            // SAFETY: nothing else has the handle any more.
            unsafe { (pool.library.rbd_close)(handle) };
            drop(changes);
        });
    }
}
