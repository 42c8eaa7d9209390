//! The probes that change a node's own objects: data, size, attributes and names.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use xattr::FileExt as _;

use super::client::{Client, Step};
use super::{OWNED, layout, read, stamp};
use crate::record::{Chore, Object, Request};
use crate::time::now;

/// Each quiet object is left alone for three of these. One changed within 2 s counts as hot.
const REST_MILLISECONDS: u64 = 1000;

/// Writes and syncs a new file in the shared directory, then renames it to the object's name.
pub fn publish(client: &Client, object: Object, value: u64) -> io::Result<()> {
    let draft =
        format!("{}/draft-{}-{}", layout::SHARED, client.orders.place, client.fresh_value());
    let mut file = File::create_new(&draft)?;
    client.lap();
    file.write_all(&stamp::encode(object, value, layout::length(object)))?;
    client.lap();
    file.sync_all()?;
    client.lap();
    drop(file);
    client.lap();
    fs::rename(draft, layout::path(object))
}

/// The name may be gone already, if a crash undid its making.
pub fn remove(object: Object) -> io::Result<()> {
    match fs::remove_file(layout::path(object)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub fn open_directory(client: &Client, path: &str) -> Step<File> {
    client.chore(Chore::Open, || File::open(path))
}

/// A writer that starts again after a crash would otherwise overwrite the evidence of a loss.
pub fn take_stock(client: &Client, objects: &[Object]) -> Step<()> {
    objects.iter().try_for_each(|&object| read::read(client, object).map(drop))
}

pub fn own(client: &Client) -> Step<()> {
    let node = client.node;
    take_stock(client, &OWNED.map(|kind| kind(node)))?;
    let pages = client.open(Object::Pages(node))?;
    let size = client.open(Object::Size(node))?;
    let time = client.open(Object::ModifiedTime(node))?;
    let attribute = client.open(Object::ExtendedAttribute(node))?;
    let word = read::map(client, Object::Word(node))?;
    let shared = open_directory(client, layout::SHARED)?;
    let probes = open_directory(client, "probes")?;

    // Half the changes are left unsynced: they too must be seen at once.
    let change = |object, value, write: &dyn Fn() -> _, sync: &dyn Fn() -> io::Result<()>| {
        let began = now();
        client.act::<()>(Request::Write(object, value), write)?;
        if client.one_in(2) {
            client.act(Request::Sync(object), sync)?;
            client.board.beat(node, began);
        }
        client.think(12)
    };
    loop {
        let value = client.fresh_value();
        let contents = |object| stamp::encode(object, value, layout::length(object));

        let object = Object::Pages(node);
        change(object, value, &|| pages.write_all_at(&contents(object), 0), &|| pages.sync_data())?;

        let object = Object::Word(node);
        let store = || {
            word.store(&contents(object), || ());
            Ok(())
        };
        change(object, value, &store, &|| word.sync())?;

        change(Object::Size(node), value, &|| size.set_len(value), &|| size.sync_all())?;

        let set_time = || time.set_modified(UNIX_EPOCH + Duration::from_secs(value));
        change(Object::ModifiedTime(node), value, &set_time, &|| time.sync_all())?;

        let object = Object::ExtendedAttribute(node);
        let set = || attribute.set_xattr(read::ATTRIBUTE, &stamp::encode(object, value, 64));
        change(object, value, &set, &|| attribute.sync_all())?;

        let object = Object::Replaced(node);
        change(object, value, &|| publish(client, object, value), &|| probes.sync_all())?;

        let object = Object::Flag(node);
        if client.one_in(2) {
            change(object, 0, &|| remove(object), &|| shared.sync_all())?;
        } else {
            // Syncing only the new file must make its name last.
            let file =
                client.act(Request::Write(object, 1), || File::create(layout::path(object)))?;
            client.act(Request::Sync(object), move || file.sync_all())?;
        }
    }
}

/// Changes the node's quiet objects, so seldom that other nodes have them cached each time.
pub fn revise(client: &Client) -> Step<()> {
    let number = layout::QUIET + client.node;
    take_stock(client, &[Object::Pages(number), Object::Size(number), Object::Replaced(number)])?;
    let pages = client.open(Object::Pages(number))?;
    let size = client.open(Object::Size(number))?;
    let folder = open_directory(client, &layout::quiet_folder(number))?;

    let change = |object, write: &dyn Fn(u64) -> _, synced: &File| {
        // Many short rests, because one long one of random length is sometimes none.
        (0..10).try_for_each(|_| client.think(REST_MILLISECONDS / 10))?;
        let value = client.fresh_value();
        client.act::<()>(Request::Write(object, value), || write(value))?;
        if client.one_in(2) {
            client.act(Request::Sync(object), || synced.sync_all())?;
        }
        Ok(())
    };
    loop {
        let object = Object::Pages(number);
        let contents = |value| stamp::encode(object, value, layout::length(object));
        change(object, &|value| pages.write_all_at(&contents(value), 0), &pages)?;

        change(Object::Size(number), &|value| size.set_len(value), &size)?;

        let object = Object::Replaced(number);
        change(object, &|value| publish(client, object, value), &folder)?;
    }
}

/// Syncs the node's private objects with hardly a pause, so that every crash comes just after a sync.
pub fn save(client: &Client) -> Step<()> {
    let number = layout::PRIVATE + client.node;
    let (pages, size) = (Object::Pages(number), Object::Size(number));
    take_stock(client, &[pages, size])?;
    let (pages_file, size_file) = (client.open(pages)?, client.open(size)?);
    loop {
        let value = client.fresh_value();
        let contents = stamp::encode(pages, value, layout::length(pages));
        client.act(Request::Write(pages, value), || pages_file.write_all_at(&contents, 0))?;
        client.act(Request::Sync(pages), || pages_file.sync_data())?;
        client.think(2)?;

        client.act(Request::Write(size, value), || size_file.set_len(value))?;
        client.act(Request::Sync(size), || size_file.sync_all())?;
        client.think(2)?;
    }
}
