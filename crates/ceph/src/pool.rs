//! One client of Ceph, and the objects of one pool. Every call blocks, for as long as Ceph is away.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_char, c_int};
use std::io;
use std::ptr::{null, null_mut};

use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::CephSettings;
use crate::library::{Functions, Handle, Text};

const IS_EQUAL: u8 = 1;

pub struct Pool {
    pub library: &'static Functions,
    pub name: String,
    pub client: Handle,
    /// Once the pool has been entered: an unguarded and a guarded one, and then two such for data.
    contexts: Vec<Handle>,
}

pub fn checked(code: c_int) -> io::Result<usize> {
    usize::try_from(code).map_err(|_| io::Error::from_raw_os_error(-code))
}

/// What `fill` puts in a buffer of the size that it is given.
pub fn text_from(fill: impl FnOnce(*mut c_char, usize) -> c_int) -> io::Result<String> {
    let mut buffer = [0_u8; 256];
    checked(fill(buffer.as_mut_ptr().cast(), buffer.len()))?;
    Ok(CStr::from_bytes_until_nul(&buffer).map_err(io::Error::other)?.to_string_lossy().into())
}

/// # Safety
/// `text` ends with a zero.
pub unsafe fn copy_text(text: Text) -> String {
    // SAFETY: the caller says so.
    unsafe { CStr::from_ptr(text) }.to_string_lossy().into()
}

/// # Safety
/// `text` has `length` bytes, unless that is zero.
unsafe fn copy_counted(text: Text, length: usize) -> String {
    if length == 0 {
        return String::new();
    }
    // SAFETY: the caller says so.
    String::from_utf8_lossy(unsafe { std::slice::from_raw_parts(text.cast(), length) }).into()
}

impl Pool {
    /// A new client, with an address that no other has had. `options` overrule Ceph's own.
    pub fn connect(
        library: &'static Functions,
        settings: &CephSettings,
        options: &[(&str, &str)],
    ) -> io::Result<Self> {
        let user = CString::new(&*settings.user)?;
        let file = CString::new(settings.configuration.as_os_str().as_encoded_bytes())?;
        let mut client = Handle::default();
        // SAFETY: the strings outlive the calls, and the client lasts until `pool` is dropped.
        unsafe {
            checked((library.rados_create)(&mut client, user.as_ptr()))?;
            let name = settings.pool.clone();
            let pool = Self { library, name, client, contexts: Vec::new() };
            checked((library.rados_conf_read_file)(client, file.as_ptr()))?;
            for &(name, value) in options {
                let (name, value) = (CString::new(name)?, CString::new(value)?);
                checked((library.rados_conf_set)(client, name.as_ptr(), value.as_ptr()))?;
            }
            checked((library.rados_connect)(client))?;
            Ok(pool)
        }
    }

    /// Apart from connecting, since the same codes mean other things here.
    pub fn enter(mut self) -> io::Result<Self> {
        for is_guarded in [false, true, false, true] {
            let context = self.new_context()?;
            self.contexts.push(context);
            if !is_guarded {
                // SAFETY: the context has just been made.
                unsafe { (self.library.rados_set_pool_full_try)(context) };
            }
        }
        Ok(self)
    }

    fn new_context(&self) -> io::Result<Handle> {
        let (name, mut context) = (CString::new(&*self.name)?, Handle::default());
        let create = self.library.rados_ioctx_create;
        // SAFETY: the client is connected, and the name outlives the call.
        checked(unsafe { create(self.client, name.as_ptr(), &mut context) }).map(|_| context)
    }

    /// Its requests are tried on a full pool, or no lease could be renewed there. They pass even an
    /// OSD's last guard, so they must take only a bounded amount of room.
    pub fn context(&self) -> Handle {
        self.contexts[0]
    }

    /// Its writes wait while the pool is full.
    pub fn guarded_context(&self) -> Handle {
        self.contexts[1]
    }

    /// Like one of those two, but only for an image's objects, since it is told of the image's snapshots.
    pub fn data_context(&self, is_guarded: bool) -> Handle {
        self.contexts[2 + usize::from(is_guarded)]
    }

    /// As the blocklist names it.
    pub fn own_address(&self) -> io::Result<String> {
        let mut text = null();
        // SAFETY: on success the text is ours, from `malloc`.
        unsafe {
            checked((self.library.rados_getaddrs)(self.client, &mut text))?;
            let address = copy_text(text);
            (self.library.rados_buffer_free)(text);
            Ok(address)
        }
    }

    /// As this client has it, from its file and from the monitors.
    pub fn setting(&self, name: &str) -> io::Result<String> {
        let (name, get) = (CString::new(name)?, self.library.rados_conf_get);
        // SAFETY: the buffer has that size.
        text_from(|buffer, size| unsafe { get(self.client, name.as_ptr(), buffer, size) })
    }

    pub fn ask_monitors<T: DeserializeOwned>(&self, mut command: Value) -> io::Result<T> {
        command["format"] = "json".into();
        let command = CString::new(command.to_string())?;
        let (mut text, mut length) = (null(), 0);
        // SAFETY: there is one command and no input. The answer is ours to free.
        let (code, answer) = unsafe {
            let code = (self.library.rados_mon_command)(
                self.client,
                &command.as_ptr(),
                1,
                c"".as_ptr(),
                0,
                &mut text,
                &mut length,
                null_mut(),
                null_mut(),
            );
            let answer = copy_counted(text, length);
            (self.library.rados_buffer_free)(text);
            (code, answer)
        };
        checked(code)?;
        // Ceph 18.2.0 to 18.2.4 can give a pool's score for reads as such a word, which is no JSON.
        let answer = ["inf", "-inf", "nan", "-nan"]
            .iter()
            .fold(answer, |text, word| text.replace(&format!("\":{word}"), "\":null"));
        Ok(serde_json::from_str(if answer.trim().is_empty() { "null" } else { &answer })?)
    }

    /// Later requests carry its epoch, and no OSD serves one before it has that map too.
    pub fn fetch_latest_map(&self) -> io::Result<()> {
        // SAFETY: the client is connected.
        checked(unsafe { (self.library.rados_wait_for_latest_osdmap)(self.client) }).map(drop)
    }

    pub fn read(&self, object: &str, most_bytes: usize) -> io::Result<Vec<u8>> {
        let (object, mut bytes) = (CString::new(object)?, vec![0; most_bytes]);
        let (read, buffer) = (self.library.rados_read, bytes.as_mut_ptr());
        // SAFETY: the buffer has that size.
        let code = unsafe { read(self.context(), object.as_ptr(), buffer, most_bytes, 0) };
        bytes.truncate(checked(code)?);
        Ok(bytes)
    }

    /// Makes `data` the whole of each object, all at once.
    pub fn write_each(&self, objects: &[String], data: &[u8]) -> Vec<io::Result<()>> {
        let (library, write) = (self.library, self.library.rados_aio_write_full);
        let send = |object: &String| {
            let (object, mut done) = (CString::new(&**object)?, Handle::default());
            // SAFETY: the library copies the name and the data.
            unsafe {
                checked((library.rados_aio_create_completion2)(null_mut(), None, &mut done))?;
                checked(write(self.context(), object.as_ptr(), done, data.as_ptr(), data.len()))
                    .inspect_err(|_| (library.rados_aio_release)(done))?;
            }
            Ok(done)
        };
        // SAFETY: each completion was sent, and is released once.
        let wait = |done: Handle| unsafe {
            (library.rados_aio_wait_for_complete)(done);
            let code = (library.rados_aio_get_return_value)(done);
            (library.rados_aio_release)(done);
            checked(code).map(drop)
        };
        let sent: Vec<io::Result<Handle>> = objects.iter().map(send).collect();
        sent.into_iter().map(|done| wait(done?)).collect()
    }

    /// Those entries of an object's map whose names begin with `prefix`.
    pub fn entries(&self, object: &str, prefix: &str) -> io::Result<BTreeMap<String, String>> {
        let (library, object, prefix) =
            (self.library, CString::new(object)?, CString::new(prefix)?);
        let (mut entries, mut has_more) = (BTreeMap::<String, String>::new(), 1);
        while has_more != 0 {
            let after = CString::new(entries.keys().next_back().map_or("", String::as_str))?;
            let (mut cursor, mut own_code) = (Handle::default(), 0);
            let (mut name, mut value, mut length) = (null(), null(), 0);
            // SAFETY: all that the operation points to outlives it. Entries are copied before the
            // cursor ends.
            let code = unsafe {
                let operation = (library.rados_create_read_op)();
                (library.rados_read_op_omap_get_vals2)(
                    operation,
                    after.as_ptr(),
                    prefix.as_ptr(),
                    u64::MAX,
                    &raw mut cursor,
                    &raw mut has_more,
                    &raw mut own_code,
                );
                let code =
                    (library.rados_read_op_operate)(operation, self.context(), object.as_ptr(), 0);
                while code.min(own_code) >= 0
                    && (library.rados_omap_get_next)(cursor, &mut name, &mut value, &mut length)
                        == 0
                    && !name.is_null()
                {
                    entries.insert(copy_text(name), copy_counted(value, length));
                }
                (library.rados_omap_get_end)(cursor);
                (library.rados_release_read_op)(operation);
                if code < 0 { code } else { own_code }
            };
            if code == -libc::ENOENT {
                break;
            }
            checked(code)?;
        }
        Ok(entries)
    }

    /// Sets or removes one entry, in one step with checking that another is as `only_if` says.
    /// An absent entry counts as empty. Returns whether the check passed.
    pub fn change_entry(
        &self,
        object: &str,
        (name, value): (&str, Option<&str>),
        only_if: Option<(&str, &str)>,
    ) -> io::Result<bool> {
        let (library, object, name) = (self.library, CString::new(object)?, CString::new(name)?);
        let other = CString::new(only_if.map_or("", |(other, _)| other))?;
        let (compare, set) = (library.rados_write_op_omap_cmp, library.rados_write_op_omap_set);
        // SAFETY: the operation copies what it is given, and each list has one item.
        let code = unsafe {
            let operation = (library.rados_create_write_op)();
            (library.rados_write_op_create)(operation, 0, null());
            if let Some((_, is)) = only_if {
                compare(operation, other.as_ptr(), IS_EQUAL, is.as_ptr(), is.len(), null_mut());
            }
            match value {
                Some(value) => set(operation, &name.as_ptr(), &value.as_ptr(), &value.len(), 1),
                None => (library.rados_write_op_omap_rm_keys)(operation, &name.as_ptr(), 1),
            }
            let operate = library.rados_write_op_operate;
            let code = operate(operation, self.context(), object.as_ptr(), null_mut(), 0);
            (library.rados_release_write_op)(operation);
            code
        };
        if code == -libc::ECANCELED { Ok(false) } else { checked(code).map(|_| true) }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // SAFETY: every image holds its pool, so none is left.
        unsafe {
            for &context in &self.contexts {
                (self.library.rados_ioctx_destroy)(context);
            }
            (self.library.rados_shutdown)(self.client);
        }
    }
}
