//! Probes that change the attributes and the length of files while every node writes to them.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, fchown};

use super::client::{Client, Step};
use super::layout::{self, CANVAS, LABELLED_LOG};
use super::{read, render, stamp, write};
use crate::record::{Chore, Label, Margin, Object, Request, Via};

const LABELS: [Label; 3] = [Label::Owner, Label::Group, Label::Permissions];
const INNER: Object = Object::Margin(Margin::Inner);
const OUTER: Object = Object::Margin(Margin::Outer);

/// Appends to a log and reads its labels. The first three nodes also change one label each, so a
/// node that writes back old attributes undoes another's change.
pub fn relabel(client: &Client) -> Step<()> {
    let path = layout::path(LABELLED_LOG);
    let log = client.chore(Chore::Open, || File::options().append(true).open(&path))?;
    let watched = client.chore(Chore::Open, || File::open(&path))?;
    loop {
        for object in LABELS.map(Object::Label) {
            if client.one_in(2) {
                read::read(client, object)?;
            } else {
                let request = Request::Read(object, Via::Handle);
                client.call(request, || read::by_handle(object, &watched))?;
            }
            client.think(15)?;
        }
        render::append(client, LABELLED_LOG, &log)?;

        // Seldom enough that the log stays hot in between.
        if let Some(&label) = LABELS.get(usize::from(client.node))
            && client.one_in(12)
        {
            let id = (client.fresh_value() / 1000) as u32;
            let value = if label == Label::Permissions { id % 0o1000 } else { id };
            client.act(Request::Write(Object::Label(label), value.into()), || match label {
                Label::Owner => fchown(&log, Some(value), None),
                Label::Group => fchown(&log, None, Some(value)),
                Label::Permissions => log.set_permissions(Permissions::from_mode(value)),
            })?;
            if client.one_in(2) {
                client.act(Request::Sync(Object::Label(label)), || log.sync_all())?;
            }
        }
    }
}

/// Keeps the canvas's first page dirty, and reads the other nodes' words and both margins.
pub fn paint(client: &Client) -> Step<()> {
    let word = Object::Word(CANVAS + client.node);
    write::take_stock(client, &[word])?;
    let (mapping, inner) = (read::map(client, word)?, read::map(client, INNER)?);
    let canvas = client.open(word)?;
    loop {
        let value = client.fresh_value();
        client.act(Request::Write(word, value), || {
            mapping.store(&stamp::encode(word, value, layout::length(word)), || ());
            Ok(())
        })?;
        client.think(30)?;
        if client.one_in(8) {
            client.act(Request::Sync(word), || mapping.sync())?;
        }
        match client.below(3) {
            0 => read::read(client, Object::Word(CANVAS + client.any_node()))?,
            1 => read::read(client, [INNER, OUTER][client.below(2) as usize])?,
            // A mapping is promised another node's growth only after a `stat`.
            _ => client.call(Request::Read(INNER, Via::Mapping), || {
                canvas.metadata()?;
                client.lap();
                Ok(read::decode(INNER, inner.load()))
            })?,
        };
        client.think(30)?;
    }
}

/// Cuts the margins off, usually with stores that are not yet written back, and fills them again.
pub fn crop(client: &Client) -> Step<()> {
    write::take_stock(client, &[INNER, OUTER])?;
    let canvas = client.open(INNER)?;
    let margins = [(INNER, read::map(client, INNER)?), (OUTER, read::map(client, OUTER)?)];
    let change = |margin, value, write: &dyn Fn() -> io::Result<()>| {
        client.act(Request::Write(margin, value), write)?;
        if client.one_in(4) {
            client.act(Request::Sync(margin), || canvas.sync_all())?;
        }
        let rest = if client.one_in(2) { 0 } else { 200 };
        client.think(rest)
    };
    loop {
        for margin in [OUTER, INNER] {
            change(margin, 0, &|| canvas.set_len(layout::offset(margin)))?;
        }
        for &(margin, ref mapping) in &margins {
            let (value, length) = (client.fresh_value(), layout::length(margin));
            change(margin, value, &|| {
                canvas.set_len(layout::offset(margin) + length as u64)?;
                client.lap();
                mapping.store(&stamp::encode(margin, value, length), || client.lap());
                Ok(())
            })?;
        }
    }
}
