//! Probes of what a node has had cached for a long time: many read-only pages, and missing names.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::time::Duration;

use super::client::{Client, Step};
use super::layout::{self, SWATCHES};
use super::{Access, read, stamp, write};
use crate::record::{Chore, Node, Object, Request, Via};

/// A plugin is due this often, so each of their folders is left alone for 16 s.
pub const PLUGIN_MICROSECONDS: u64 = 2_000_000;
/// Each is looked for from this many turns before it is due until as many after.
const PLUGINS_AROUND: u32 = 10;

/// Rewrites the node's swatches in turn. Each rests too long to be hot, and yet together they cause
/// twenty recalls a second, every one of a page that [`review`] looks at again.
pub fn retouch(client: &Client) -> Step<()> {
    loop {
        for number in 0..SWATCHES {
            let (swatch, value) = (Object::Swatch(client.node, number), client.fresh_value());
            let contents = stamp::encode(swatch, value, layout::length(swatch));
            let file = client.open(swatch)?;
            client.act(Request::Write(swatch, value), move || {
                file.write_all_at(&contents, 0).inspect(|()| client.lap())
            })?;
            client.think(50)?;
        }
    }
}

pub fn review(client: &Client, owner: Node) -> Step<()> {
    let mut swatches = Vec::new();
    for number in 0..SWATCHES {
        let swatch = Object::Swatch(owner, number);
        let file = client.chore(Chore::Open, || File::open(layout::path(swatch)))?;
        swatches.push((swatch, read::map_file(client, swatch, &file, Access::ReadOnly)?));
    }
    loop {
        for &(swatch, ref mapping) in &swatches {
            let request = Request::Read(swatch, Via::Mapping);
            client.call(request, || Ok(read::decode(swatch, mapping.load())))?;
        }
        client.think(500)?;
    }
}

fn plugin_due(client: &Client) -> u32 {
    (client.fresh_value() / PLUGIN_MICROSECONDS) as u32
}

/// The nodes take turns to add a plugin, in each way that makes a name.
pub fn install(client: &Client) -> Step<()> {
    let mut last = plugin_due(client);
    loop {
        std::thread::sleep(Duration::from_millis(100));
        client.think(0)?;
        let number = plugin_due(client);
        if std::mem::replace(&mut last, number) == number
            || number % u32::from(client.nodes) != u32::from(client.node)
        {
            continue;
        }
        let plugin = Object::Plugin(number);
        let path = layout::path(plugin);
        let folder = write::open_directory(client, &layout::plugin_folder(number))?;
        client.act(Request::Write(plugin, 1), || match client.below(5) {
            0 => File::create_new(path).map(drop),
            1 => fs::create_dir(path),
            2 => symlink(".", path),
            3 => fs::hard_link(format!("{}/anchor-0", layout::SHARED), path),
            _ => write::publish(client, plugin, 1),
        })?;
        if client.one_in(2) {
            client.act(Request::Sync(plugin), move || folder.sync_all())?;
        }
    }
}

/// Touches nothing but the plugins, so it keeps going while its node's kernel can answer.
pub fn search(client: &Client) -> Step<()> {
    loop {
        let due = plugin_due(client);
        // Oldest first: after a freeze, those are the ones that came meanwhile.
        for number in due.saturating_sub(PLUGINS_AROUND)..due + PLUGINS_AROUND {
            read::read(client, Object::Plugin(number))?;
        }
        client.think(80)?;
    }
}
