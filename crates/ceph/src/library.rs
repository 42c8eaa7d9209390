//! Ceph's C functions. They are loaded at first use, so that the program runs where Ceph is absent.
#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};
use std::sync::LazyLock;

use glockworks_disk::DiskError;
use libloading::Library;

/// Something that the library owns, and that only it looks into.
#[derive(Clone, Copy, Default)]
#[repr(transparent)]
pub struct Handle(usize);

pub type Text = *const c_char;
pub type Callback = unsafe extern "C" fn(Handle, *mut c_void);
type Watcher = unsafe extern "C" fn(*const c_void, u64, u64, u64, *const u8, usize);
type Progress = extern "C" fn(u64, u64, *mut c_void) -> c_int;

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct SnapshotEntry {
    pub id: u64,
    pub size_bytes: u64,
    pub name: Text,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct OptionEntry {
    pub name: Text,
    pub value: Text,
    pub source: c_int,
}

macro_rules! functions {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Functions {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        impl Functions {
            fn find(library: &'static Library) -> Result<Self, libloading::Error> {
                // SAFETY: the types are those of Ceph's headers, and the library is never unloaded.
                unsafe { Ok(Self { $($name: *library.get(stringify!($name).as_bytes())?,)* }) }
            }
        }
    };
}

functions! {
    rados_create(*mut Handle, Text) -> c_int;
    rados_conf_read_file(Handle, Text) -> c_int;
    rados_conf_set(Handle, Text, Text) -> c_int;
    rados_conf_get(Handle, Text, *mut c_char, usize) -> c_int;
    rados_connect(Handle) -> c_int;
    rados_shutdown(Handle);
    rados_getaddrs(Handle, *mut Text) -> c_int;
    rados_wait_for_latest_osdmap(Handle) -> c_int;
    rados_mon_command(
        Handle, *const Text, usize, Text, usize, *mut Text, *mut usize, *mut Text, *mut usize
    ) -> c_int;
    rados_buffer_free(Text);

    rados_ioctx_create(Handle, Text, *mut Handle) -> c_int;
    rados_ioctx_destroy(Handle);
    rados_set_pool_full_try(Handle);
    rados_ioctx_selfmanaged_snap_set_write_ctx(Handle, u64, *mut u64, c_int) -> c_int;
    rados_read(Handle, Text, *mut u8, usize, u64) -> c_int;
    rados_aio_create_completion2(*mut c_void, Option<Callback>, *mut Handle) -> c_int;
    rados_aio_write_full(Handle, Text, Handle, *const u8, usize) -> c_int;
    rados_aio_write_op_operate(Handle, Handle, Handle, Text, *mut libc::time_t, c_int) -> c_int;
    rados_aio_read_op_operate(Handle, Handle, Handle, Text, c_int) -> c_int;
    rados_aio_wait_for_complete(Handle) -> c_int;
    rados_aio_get_return_value(Handle) -> c_int;
    rados_aio_release(Handle);

    rados_watch2(Handle, Text, *mut u64, Watcher, Option<extern "C" fn()>, *const c_void) -> c_int;
    rados_unwatch2(Handle, u64) -> c_int;
    rados_watch_flush(Handle) -> c_int;
    rados_notify2(Handle, Text, Text, c_int, u64, *mut Text, *mut usize) -> c_int;
    rados_notify_ack(Handle, Text, u64, u64, Text, c_int) -> c_int;

    rados_create_write_op() -> Handle;
    rados_write_op_create(Handle, c_int, Text);
    rados_write_op_assert_exists(Handle);
    rados_write_op_write(Handle, *const u8, usize, u64);
    rados_write_op_zero(Handle, u64, u64);
    rados_write_op_omap_cmp(Handle, Text, u8, *const u8, usize, *mut c_int);
    rados_write_op_omap_set(Handle, *const Text, *const *const u8, *const usize, usize);
    rados_write_op_omap_rm_keys(Handle, *const Text, usize);
    rados_write_op_operate(Handle, Handle, Text, *mut libc::time_t, c_int) -> c_int;
    rados_release_write_op(Handle);
    rados_create_read_op() -> Handle;
    rados_read_op_stat(Handle, *mut u64, *mut libc::time_t, *mut c_int);
    rados_read_op_read(Handle, u64, usize, *mut u8, *mut usize, *mut c_int);
    rados_read_op_omap_get_vals2(Handle, Text, Text, u64, *mut Handle, *mut u8, *mut c_int);
    rados_read_op_operate(Handle, Handle, Text, c_int) -> c_int;
    rados_release_read_op(Handle);
    rados_omap_get_next(Handle, *mut Text, *mut Text, *mut usize) -> c_int;
    rados_omap_get_end(Handle);

    rbd_create2(Handle, Text, u64, u64, *mut c_int) -> c_int;
    rbd_open(Handle, Text, *mut Handle, Text) -> c_int;
    rbd_open_read_only(Handle, Text, *mut Handle, Text) -> c_int;
    rbd_close(Handle) -> c_int;
    rbd_get_id(Handle, *mut c_char, usize) -> c_int;
    rbd_get_size(Handle, *mut u64) -> c_int;
    rbd_get_features(Handle, *mut u64) -> c_int;
    rbd_get_overlap(Handle, *mut u64) -> c_int;
    rbd_get_stripe_unit(Handle, *mut u64) -> c_int;
    rbd_update_watch(Handle, *mut u64, unsafe extern "C" fn(*const c_void), *const c_void) -> c_int;
    rbd_resize2(Handle, u64, bool, Progress, *mut c_void) -> c_int;
    rbd_config_image_list(Handle, *mut OptionEntry, *mut c_int) -> c_int;
    rbd_config_image_list_cleanup(*mut OptionEntry, c_int);
    rbd_snap_create2(Handle, Text, u32, Progress, *mut c_void) -> c_int;
    rbd_snap_rename(Handle, Text, Text) -> c_int;
    rbd_snap_protect(Handle, Text) -> c_int;
    rbd_snap_unprotect(Handle, Text) -> c_int;
    rbd_snap_remove(Handle, Text) -> c_int;
    rbd_snap_list(Handle, *mut SnapshotEntry, *mut c_int) -> c_int;
    rbd_snap_list_end(*mut SnapshotEntry);
    rbd_snap_get_timestamp(Handle, u64, *mut libc::timespec) -> c_int;

    rbd_aio_create_completion(*mut c_void, Callback, *mut Handle) -> c_int;
    rbd_aio_read(Handle, u64, usize, *mut u8, Handle) -> c_int;
    rbd_aio_write(Handle, u64, usize, *const u8, Handle) -> c_int;
    rbd_aio_write_zeroes(Handle, u64, usize, Handle, c_int, c_int) -> c_int;
    rbd_aio_get_return_value(Handle) -> isize;
    rbd_aio_release(Handle);
}

static LOADED: LazyLock<Result<Functions, libloading::Error>> = LazyLock::new(|| {
    // SAFETY: its initialisers only build the library's own globals. It brings librados with it.
    let library = unsafe { Library::new("librbd.so.1") }?;
    // SAFETY: the handler ignores its argument.
    unsafe { on_exit(end_at_once, std::ptr::null_mut()) };
    Functions::find(Box::leak(Box::new(library)))
});

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// An ordinary exit would destroy Ceph's globals under its running threads. Those cannot be stopped
/// first, since that waits for a Ceph that may be away.
extern "C" fn end_at_once(status: c_int, _: *mut c_void) {
    super::closing::wait_for_all();
    // SAFETY: it takes no pointers.
    unsafe { libc::_exit(status) }
}

pub fn load() -> Result<&'static Functions, DiskError> {
    LOADED.as_ref().map_err(|error| {
        DiskError::Unfit(format!(
            "cannot load Ceph's library ({error}); install librbd1, of Ceph 16 or later"
        ))
    })
}
