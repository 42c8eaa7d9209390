//! A probe that changes a name or an attribute, and syncs it a moment later in one of several ways.
//!
//! A fence that comes between the two undoes the change, and the sync must then fail. No other node
//! looks at these objects before the end, since that would make them durable by itself.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use super::client::{Client, Step};
use super::{layout, read, stamp};
use crate::record::{Chore, Errand, Node, Object, Reply, Request};
use crate::time::{SECOND, now};

pub const ERRANDS: [Errand; 5] =
    [Errand::Rename, Errand::Unlink, Errand::Mkdir, Errand::Chmod, Errand::SetAttribute];

/// The entry that comes and goes in an errand's directory.
const VISITOR: &str = "visitor";

/// Each errand has a directory or a file to itself, and that is what is synced.
pub fn prepare(node: Node, errand: Errand) -> io::Result<()> {
    let path = layout::path(Object::Errand(node, errand));
    match errand {
        Errand::Chmod | Errand::SetAttribute => {
            File::create(&path)?.set_permissions(Permissions::from_mode(0o0))?;
        }
        Errand::Rename | Errand::Unlink | Errand::Mkdir => fs::create_dir(&path)?,
    }
    if errand == Errand::Rename {
        File::create(format!("{path}/0"))?;
    }
    File::open(path)?.sync_all()
}

/// The renamed file is alone in its directory, and its name is its value.
fn only_name(directory: &Path) -> io::Result<u64> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    match &names.collect::<io::Result<Vec<_>>>()?[..] {
        [name] => name.to_string_lossy().parse().map_err(io::Error::other),
        names => Err(io::Error::other(format!("one name should be there, not {names:?}"))),
    }
}

pub fn value(object: Object, errand: Errand) -> io::Result<Reply> {
    let path = layout::path(object);
    let path = Path::new(&path);
    Ok(match errand {
        Errand::Rename => Reply::value(only_name(path)?),
        Errand::Unlink | Errand::Mkdir => Reply::value(fs::exists(path.join(VISITOR))?.into()),
        Errand::Chmod => Reply::value((fs::metadata(path)?.mode() & 0o777).into()),
        Errand::SetAttribute => read::attribute(object, path)?,
    })
}

/// A fence may have undone an earlier change since `old` was read, which is no error here.
fn change(object: Object, errand: Errand, old: u64, new: u64) -> io::Result<()> {
    let path = layout::path(object);
    let (path, visitor) = (Path::new(&path), format!("{path}/{VISITOR}"));
    let rename = |old: u64| fs::rename(path.join(old.to_string()), path.join(new.to_string()));
    let toggled = match (errand, new) {
        (Errand::Rename, _) => {
            return match rename(old) {
                Err(error) if error.kind() == ErrorKind::NotFound => rename(only_name(path)?),
                renamed => renamed,
            };
        }
        (Errand::Chmod, _) => return fs::set_permissions(path, Permissions::from_mode(new as u32)),
        (Errand::SetAttribute, _) => {
            return xattr::set(path, read::ATTRIBUTE, &stamp::encode(object, new, 64));
        }
        (Errand::Unlink, 0) => fs::remove_file(visitor),
        (Errand::Unlink, _) => File::create(visitor).map(drop),
        (Errand::Mkdir, 0) => fs::remove_dir(visitor),
        (Errand::Mkdir, _) => fs::create_dir(visitor),
    };
    toggled.or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::AlreadyExists => Ok(()),
        _ => Err(error),
    })
}

pub fn run(client: &Client) -> Step<()> {
    let objects = ERRANDS.map(|errand| Object::Errand(client.node, errand));
    let mut values = [0; ERRANDS.len()];
    let mut handles = Vec::new();
    let look = |object| match read::read(client, object)? {
        Reply::Values(value, _) => Ok(value),
        _ => Ok(0),
    };
    for (value, object) in values.iter_mut().zip(objects) {
        *value = look(object)?;
        handles.push(client.chore(Chore::Open, || File::open(layout::path(object)))?);
    }
    let open_afterwards = |path: &str| File::open(path).inspect(|_| client.lap());
    let mut places = (0..ERRANDS.len()).cycle();
    loop {
        // A fence seldom loses more than the last few changes, since another probe keeps syncing.
        // So the changes follow each other closely, and stop as soon as one fails or is held up.
        let count = if client.one_in(2) { 1 } else { 100 };
        let mut changed = Vec::new();
        for place in places.by_ref().take(count) {
            let (errand, object, old) = (ERRANDS[place], objects[place], values[place]);
            let new = match errand {
                Errand::Rename | Errand::SetAttribute => client.fresh_value(),
                Errand::Unlink | Errand::Mkdir => 1 - old,
                Errand::Chmod => (old + 1) % 0o1000,
            };
            let began = now();
            let work = || change(object, errand, old, new).map(|()| Reply::Done);
            let reply = client.attempt(Request::Write(object, new), work);
            values[place] = new;
            changed.push(place);
            client.think(1)?;
            if reply != Reply::Done || now() - began > SECOND {
                break;
            }
        }
        for &place in changed.iter().rev().take(ERRANDS.len()) {
            client.act(Request::Sync(objects[place]), || match client.below(4) {
                0 => handles[place].sync_all(),
                1 => open_afterwards(&layout::path(objects[place]))?.sync_all(),
                2 => client.sync_whole_mount(&handles[place]),
                _ => client.sync_whole_mount(&open_afterwards(".")?),
            })?;
            // Now, because the next change would hide the loss of this one.
            values[place] = look(objects[place])?;
        }
    }
}
