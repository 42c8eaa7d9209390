//! Reading objects in every way that the kernel offers, and the probes that do nothing else.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::sendfile::sendfile;

use super::client::{Client, Step};
use super::mapping::Mapping;
use super::stamp::{self, LINE_LENGTH};
use super::{Access, OWNED, errands, layout};
use crate::record::{Chore, Label, Object, Reply, Request, Via};

pub const ATTRIBUTE: &str = "user.audit";

/// Reads until `length` bytes or the end of the file.
pub fn read_range(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    let mut filled = 0;
    while filled < length {
        match file.read_at(&mut bytes[filled..], offset + filled as u64)? {
            0 => break,
            count => filled += count,
        }
    }
    bytes.truncate(filled);
    Ok(bytes)
}

pub fn decode(object: Object, mut bytes: Vec<u8>) -> Reply {
    let length = layout::length(object);
    match (object, bytes.first_chunk()) {
        (Object::Counter(_), Some(word)) => return Reply::value(u64::from_le_bytes(*word)),
        // A crash may lose the growing of a frame in which nothing was synced yet.
        (Object::Tile(_), _) => bytes.resize(length, 0),
        // What has been cut off counts as zeros.
        (Object::Margin(_), _) => bytes.resize(length, 0),
        _ => {}
    }
    match (object, stamp::decode(object, &bytes, length)) {
        // These were synced before they got their names, so they can only be whole.
        (Object::Output(_), Reply::Values(0, _)) => Reply::Garbled("zeros".into()),
        (Object::Replaced(_), Reply::Values(least, greatest)) if least != greatest => {
            Reply::Garbled(format!("a mix of {least} and {greatest}"))
        }
        (_, reply) => reply,
    }
}

fn label_of(label: Label, attributes: &fs::Metadata) -> Reply {
    Reply::value(u64::from(match label {
        Label::Owner => attributes.uid(),
        Label::Group => attributes.gid(),
        Label::Permissions => attributes.mode() & 0o7777,
    }))
}

pub fn by_handle(object: Object, file: &File) -> io::Result<Reply> {
    Ok(match object {
        Object::Size(_) => Reply::value(file.metadata()?.len()),
        Object::Label(label) => label_of(label, &file.metadata()?),
        _ => decode(object, read_range(file, layout::offset(object), layout::length(object))?),
    })
}

pub fn attribute(object: Object, path: &Path) -> io::Result<Reply> {
    Ok(match xattr::get(path, ATTRIBUTE)? {
        Some(bytes) => stamp::decode(object, &bytes, 64),
        None => Reply::value(0),
    })
}

fn by_name(client: &Client, object: Object) -> io::Result<Reply> {
    let path = layout::path(object);
    match object {
        Object::Size(_) => Ok(Reply::value(fs::metadata(path)?.len())),
        Object::Label(label) => Ok(label_of(label, &fs::metadata(path)?)),
        Object::ModifiedTime(_) => Ok(Reply::value(fs::metadata(path)?.mtime() as u64)),
        Object::ExtendedAttribute(_) => attribute(object, path.as_ref()),
        Object::Errand(_, errand) => errands::value(object, errand),
        Object::Flag(_)
        | Object::Entry(_)
        | Object::Claim(_)
        | Object::Shader { .. }
        | Object::Plugin(_) => Ok(Reply::value(fs::exists(path)?.into())),
        _ => match (File::open(path), object) {
            (Err(error), Object::Tile(_) | Object::Output(_))
                if error.kind() == ErrorKind::NotFound =>
            {
                Ok(Reply::value(0))
            }
            (file, _) => {
                let file = file?;
                client.lap();
                by_handle(object, &file).inspect(|_| client.lap())
            }
        },
    }
}

pub fn read(client: &Client, object: Object) -> Step<Reply> {
    client.call(Request::Read(object, Via::Name), || by_name(client, object))
}

fn read_direct(client: &Client, object: Object) -> io::Result<Reply> {
    #[repr(align(4096))]
    struct Aligned([u8; 8 << 10]);

    let mut buffer = Aligned([0; _]);
    let file =
        File::options().read(true).custom_flags(libc::O_DIRECT).open(layout::path(object))?;
    client.lap();
    let count = file.read_at(&mut buffer.0, 0)?;
    client.lap();
    Ok(decode(object, buffer.0[..count].to_vec()))
}

fn read_by_sendfile(object: Object, file: &File) -> io::Result<Reply> {
    let copy = File::from(memfd_create("copy", MFdFlags::empty())?);
    let length = layout::length(object);
    let mut offset = 0;
    // A short count is how sendfile reports an error after some progress; the next call names it.
    while let left @ 1.. = length - offset as usize
        && sendfile(&copy, file, Some(&mut offset), left)? > 0
    {}
    Ok(decode(object, read_range(&copy, 0, length)?))
}

fn list(client: &Client) -> io::Result<Reply> {
    let (mut flags, mut anchors, mut distinct) = (Vec::new(), 0, HashSet::new());
    for entry in fs::read_dir(layout::SHARED)? {
        client.lap();
        let name = entry?.file_name().to_string_lossy().into_owned();
        if let Some(node) = name.strip_prefix("flag-") {
            flags.push(node.parse().map_err(io::Error::other)?);
        } else if name.starts_with("anchor-") {
            anchors += 1;
            distinct.insert(name);
        }
    }
    Ok(Reply::Listing { flags, anchors, distinct_anchors: distinct.len() as u32 })
}

pub fn read_last_line(client: &Client, log: Object) -> Step<Reply> {
    client.call(Request::ReadLastLine(log), || {
        let file = File::open(layout::path(log))?;
        client.lap();
        let size = file.metadata()?.len();
        client.lap();
        let bytes = read_range(&file, size.saturating_sub(LINE_LENGTH as u64), LINE_LENGTH)?;
        Ok(Reply::LastLine { size, line: stamp::decode_line(&bytes) })
    })
}

/// Reads one object in one way, over and over. What it reads is nearly always cached, and it
/// touches nothing else, so it keeps going when its node's daemon or network stops.
pub fn stare(client: &Client, object: Object, via: Via, access: Access) -> Step<()> {
    let request = Request::Read(object, via);
    let open = || match access {
        Access::ReadOnly => client.chore(Chore::Open, || File::open(layout::path(object))),
        Access::ReadWrite => client.open(object),
    };
    let repeat = |work: &dyn Fn() -> io::Result<Reply>| loop {
        client.call(request, work)?;
        client.think(10)?;
    };
    match via {
        Via::Name => repeat(&|| by_name(client, object)),
        Via::Direct => repeat(&|| read_direct(client, object)),
        Via::Handle => {
            let file = open()?;
            repeat(&|| by_handle(object, &file))
        }
        Via::Sendfile => {
            let file = open()?;
            repeat(&|| read_by_sendfile(object, &file))
        }
        Via::Mapping => {
            let mapping = map_file(client, object, &open()?, access)?;
            repeat(&|| Ok(decode(object, mapping.load())))
        }
    }
}

pub fn map(client: &Client, object: Object) -> Step<Mapping> {
    map_file(client, object, &client.open(object)?, Access::ReadWrite)
}

pub fn map_file(client: &Client, object: Object, file: &File, access: Access) -> Step<Mapping> {
    let (offset, length) = (layout::offset(object), layout::length(object));
    match access {
        Access::ReadOnly => client.chore(Chore::Open, || Mapping::read_only(file, offset, length)),
        Access::ReadWrite => client.chore(Chore::Map, || Mapping::new(file, offset, length)),
    }
}

/// Reads any node's objects in any way, and keeps a file open while it is being replaced.
pub fn roam(client: &Client) -> Step<()> {
    loop {
        let kept = Object::Replaced(client.any_node());
        let mut file = None;
        let first = client.call(Request::Read(kept, Via::Name), || {
            let file = file.insert(File::open(layout::path(kept))?);
            client.lap();
            by_handle(kept, file)
        })?;
        for _ in 0..30 {
            read_anything(client)?;
            client.think(10)?;
        }
        if let (Reply::Values(value, _), Some(file)) = (first, file) {
            client.call(Request::Reread(kept, value), move || by_handle(kept, &file))?;
        }
    }
}

fn read_anything(client: &Client) -> Step<Reply> {
    let node = client.any_node();
    match client.below(20) {
        0 => client.call(Request::List, || list(client)),
        1 => {
            let object = Object::Pages(node);
            client.call(Request::Read(object, Via::Direct), || read_direct(client, object))
        }
        2 | 3 => {
            let (object, mapping) = (Object::Word(node), map(client, Object::Word(node))?);
            client.call(Request::Read(object, Via::Mapping), move || {
                Ok(decode(object, mapping.load()))
            })
        }
        _ => read(client, OWNED[client.below(OWNED.len() as u64) as usize](node)),
    }
}

/// Reads this node's share of the objects that the run changed, once the load has stopped.
pub fn verify(client: &Client, objects: &[Object]) -> Step<()> {
    client.call(Request::List, || list(client))?;
    for &object in objects.iter().skip(client.node.into()).step_by(client.nodes.into()) {
        let Object::Log(_) = object else {
            read(client, object)?;
            continue;
        };
        client.call(Request::ReadLog(object), || {
            let bytes = fs::read(layout::path(object))?;
            Ok(Reply::Lines(bytes.chunks(LINE_LENGTH).map(stamp::decode_line).collect()))
        })?;
    }
    Ok(())
}
