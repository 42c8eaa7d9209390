//! Being found, for as long as a process lives, by whoever calls at an object. Every call blocks.
#![allow(unsafe_code)]

use std::ffi::{CString, c_void};
use std::io;
use std::ptr::null;
use std::sync::Arc;

use crate::closing::close_aside;
use crate::pool::{Pool, checked};

/// Ceph lists a dead watcher for 30 s, and a call waits this long for it.
const ANSWER_MILLISECONDS: u64 = 2_000;

pub struct Watch {
    place: Arc<Place>,
    cookie: u64,
}

struct Place {
    pool: Arc<Pool>,
    object: CString,
}

impl Watch {
    pub fn begin(pool: &Arc<Pool>, object: &str) -> io::Result<Self> {
        let place = Arc::new(Place { pool: Arc::clone(pool), object: CString::new(object)? });
        let (watch, object, mut cookie) = (pool.library.rados_watch2, place.object.as_ptr(), 0);
        let argument = Arc::as_ptr(&place).cast();
        // SAFETY: the place is kept until no callback can run.
        checked(unsafe { watch(pool.context(), object, &mut cookie, answer, None, argument) })?;
        Ok(Self { place, cookie })
    }

    pub fn does_anybody_answer(pool: &Pool, object: &str) -> io::Result<bool> {
        let (library, object) = (pool.library, CString::new(object)?);
        let (mut reply, mut length) = (null(), 0);
        // SAFETY: the reply has that length, and is ours to free. It begins with a count of answers.
        let (code, has_answers) = unsafe {
            let code = (library.rados_notify2)(
                pool.context(),
                object.as_ptr(),
                null(),
                0,
                ANSWER_MILLISECONDS,
                &mut reply,
                &mut length,
            );
            let has_answers = length >= 4 && reply.cast::<u32>().read_unaligned() != 0;
            (library.rados_buffer_free)(reply);
            (code, has_answers)
        };
        match -code {
            libc::ENOENT | libc::ETIMEDOUT => Ok(has_answers),
            _ => checked(code).map(|_| has_answers),
        }
    }
}

unsafe extern "C" fn answer(
    place: *const c_void,
    call: u64,
    cookie: u64,
    _: u64,
    _: *const u8,
    _: usize,
) {
    // SAFETY: it is the place that `begin` gave.
    unsafe {
        let Place { pool, object } = &*place.cast();
        (pool.library.rados_notify_ack)(pool.context(), object.as_ptr(), call, cookie, null(), 0);
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let (place, cookie) = (Arc::clone(&self.place), self.cookie);
        // SAFETY: the watch ends once, and its last callback has returned before the place goes.
        close_aside(move || unsafe {
            (place.pool.library.rados_unwatch2)(place.pool.context(), cookie);
            (place.pool.library.rados_watch_flush)(place.pool.client);
        });
    }
}
