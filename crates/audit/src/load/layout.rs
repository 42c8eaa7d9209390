//! Where each object lives, relative to the clients' working directory, and how it is first made.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;

use super::client::{Client, Step};
use super::errands::{self, ERRANDS};
use super::idle::PLUGIN_MICROSECONDS;
use super::{OWNED, stamp};
use crate::record::{Chore, Guard, Label, Margin, Node, Object, SHADER_HOME};

/// The one directory in which every node creates, renames and deletes.
pub const SHARED: &str = "out";
/// Names in the shared directory that never change, so every listing must show each once.
pub const ANCHORS: u32 = 200;
/// Added to a node's number, this names its second set of objects, which seldom change. Busy objects
/// may never be cached, and then show nothing of how caches are invalidated.
pub const QUIET: Node = 10_000;
/// Likewise for objects that no other node reads until the end. Another node's read makes a change
/// durable, and so would hide a sync that does nothing.
pub const PRIVATE: Node = 20_000;
/// Likewise for its word in the file that keeps being made shorter.
pub const CANVAS: Node = 30_000;
pub const SWATCHES: u8 = 64;
pub const PLUGIN_FOLDERS: u32 = 8;
/// The log whose owner, group and permissions keep changing.
pub const LABELLED_LOG: Object = Object::Log(LOGS);
pub const TEXTURES: u16 = 64;
pub const SHADERS: u8 = 16;
pub const LOGS: u8 = 3;
pub const GUARDS: [Guard; 4] = [Guard::Atomic, Guard::Flock, Guard::Fcntl, Guard::OpenFile];

/// On separate machines, each node may start one task in each turn. No name is claimed oftener.
pub const TURN_MICROSECONDS: u64 = 100_000;

const TILES_PER_FRAME: u32 = 64;
pub const FRAME_LENGTH: u64 = TILES_PER_FRAME as u64 * (112 << 10);

pub fn path(object: Object) -> String {
    match object {
        Object::Pages(node @ PRIVATE..) => format!("probes/private-pages-{}", node - PRIVATE),
        Object::Size(node @ PRIVATE..) => format!("probes/private-size-{}", node - PRIVATE),
        Object::Pages(node @ QUIET..) => format!("{}/pages", quiet_folder(node)),
        Object::Size(node @ QUIET..) => format!("{}/size", quiet_folder(node)),
        Object::Replaced(node @ QUIET..) => format!("{}/replaced", quiet_folder(node)),
        Object::Pages(node) => format!("probes/pages-{node}"),
        Object::Word(CANVAS..) | Object::Margin(_) => "probes/canvas".into(),
        Object::Word(_) => "probes/words".into(),
        Object::Swatch(node, number) => format!("swatches/{node}-{number}"),
        Object::Errand(node, errand) => format!("errands/{node}-{errand:?}"),
        Object::Label(_) => path(LABELLED_LOG),
        Object::Plugin(number) => format!("{}/{number}", plugin_folder(number)),
        Object::Size(node) => format!("probes/size-{node}"),
        Object::ModifiedTime(node) => format!("probes/time-{node}"),
        Object::ExtendedAttribute(node) => format!("probes/attribute-{node}"),
        Object::Flag(node) => format!("{SHARED}/flag-{node}"),
        Object::Replaced(node) => format!("probes/replaced-{node}"),
        Object::Tile(task) => format!("frames/{}", task / TILES_PER_FRAME),
        Object::Output(task) => format!("{SHARED}/output-{task}"),
        Object::Entry(task) => format!("{SHARED}/entry-{task}"),
        Object::Texture(number) => format!("textures/{number}"),
        Object::Shader { folder, name } => format!("shaders-{folder}/{name}"),
        Object::Log(number) => format!("probes/log-{number}"),
        Object::Counter(guard) => format!("probes/counter-{guard:?}"),
        Object::Claim(number) => format!("claims/{number}"),
    }
}

pub fn quiet_folder(number: Node) -> String {
    format!("quiet-{}", number - QUIET)
}

pub fn plugin_folder(number: u32) -> String {
    format!("plugins-{}", number % PLUGIN_FOLDERS)
}

/// The length of an object's contents, for those that have any.
pub fn length(object: Object) -> usize {
    match object {
        Object::Pages(_) => 8 << 10,
        Object::Replaced(_) => 6000,
        Object::Swatch(..) | Object::Margin(Margin::Outer) => 4096,
        Object::Margin(Margin::Inner) => 2048,
        // Seldom a whole number of pages, so neighbouring tiles share one.
        Object::Tile(task) => (16 << 10) + (stamp::hash(task) % (12 << 10)) as usize * 8,
        Object::Output(task) if task % 100 == 0 => 2 << 20,
        Object::Output(_) => 16 << 10,
        Object::Texture(_) => 64 << 10,
        Object::Word(_) | Object::Counter(_) => 8,
        _ => 0,
    }
}

pub fn offset(object: Object) -> u64 {
    match object {
        Object::Word(node) => 8 * u64::from(node % CANVAS),
        Object::Margin(Margin::Inner) => 2048,
        Object::Margin(Margin::Outer) => 4096,
        Object::Tile(task) => {
            let earlier = task - task % TILES_PER_FRAME..task;
            earlier.map(|task| length(Object::Tile(task)) as u64).sum()
        }
        _ => 0,
    }
}

pub fn task(turn: u32, node: Node, nodes: Node) -> u32 {
    turn * u32::from(nodes) + u32::from(node)
}

/// All that separate machines can have changed by then. A later list only adds to its end, so nodes
/// can share it out without agreeing on the time.
pub fn changeable(nodes: Node, microseconds: u64) -> Vec<Object> {
    let mut objects: Vec<_> = GUARDS.map(Object::Counter).into();
    objects.extend((0..=LOGS).map(Object::Log));
    objects.extend([Label::Owner, Label::Group, Label::Permissions].map(Object::Label));
    objects.extend([Margin::Inner, Margin::Outer].map(Object::Margin));
    for node in 0..nodes {
        objects.extend(OWNED.map(|kind| kind(node)));
        objects.extend([Object::Pages, Object::Size, Object::Replaced].map(|it| it(QUIET + node)));
        objects.extend([Object::Pages, Object::Size].map(|kind| kind(PRIVATE + node)));
        objects.push(Object::Word(CANVAS + node));
        objects.extend(ERRANDS.map(|errand| Object::Errand(node, errand)));
        objects.extend((0..SWATCHES).map(|number| Object::Swatch(node, number)));
    }
    let turns_per_plugin = (PLUGIN_MICROSECONDS / TURN_MICROSECONDS) as u32;
    for turn in 0..=(microseconds / TURN_MICROSECONDS) as u32 {
        objects.push(Object::Claim(turn));
        let plugin = Object::Plugin(turn / turns_per_plugin);
        objects.extend((turn % turns_per_plugin == 0).then_some(plugin));
        let tasks = (0..nodes).map(|node| task(turn, node, nodes));
        objects.extend(tasks.clone().map(Object::Tile).chain(tasks.map(Object::Output)));
    }
    objects
}

/// Gives every object its initial value, durably.
pub fn prepare(client: &Client) -> Step<()> {
    let mut folders = ["probes", "frames", "textures", "claims", "swatches", "errands", SHARED]
        .map(String::from)
        .to_vec();
    folders.extend((0..=SHADER_HOME).map(|folder| format!("shaders-{folder}")));
    folders.extend((0..PLUGIN_FOLDERS).map(plugin_folder));

    let mut objects: Vec<_> = GUARDS.map(Object::Counter).into();
    objects.extend((0..LOGS).map(Object::Log));
    objects.push(LABELLED_LOG);
    for node in 0..client.nodes {
        objects.extend((0..SWATCHES).map(|number| Object::Swatch(node, number)));
    }
    objects.extend((0..TEXTURES).map(Object::Texture));
    objects.extend((0..SHADERS).map(|name| Object::Shader { folder: SHADER_HOME, name }));
    for kind in [
        Object::Pages,
        Object::Size,
        Object::ModifiedTime,
        Object::ExtendedAttribute,
        Object::Replaced,
    ] {
        objects.extend((0..client.nodes).map(kind));
    }
    for number in QUIET..QUIET + client.nodes {
        folders.push(quiet_folder(number));
        objects.extend([Object::Pages, Object::Size, Object::Replaced].map(|kind| kind(number)));
    }
    for number in PRIVATE..PRIVATE + client.nodes {
        objects.extend([Object::Pages(number), Object::Size(number)]);
    }

    let create = |path: &str, contents: &[u8]| -> io::Result<()> {
        client.lap();
        fs::write(path, contents)?;
        let file = File::open(path)?;
        file.set_permissions(fs::Permissions::from_mode(0o644))?;
        file.set_modified(std::time::UNIX_EPOCH)?;
        file.sync_all()
    };
    client.chore(Chore::Prepare, || {
        folders.iter().try_for_each(|folder| fs::create_dir(folder).inspect(|()| client.lap()))?;
        for object in objects {
            create(&path(object), &stamp::encode(object, object.initial_value(), length(object)))?;
        }
        for (node, errand) in (0..client.nodes).flat_map(|node| ERRANDS.map(|it| (node, it))) {
            client.lap();
            errands::prepare(node, errand)?;
        }
        create(&path(Object::Word(0)), &[0; 4096])?;
        create(&path(Object::Word(CANVAS)), &[0; 2048])?;
        (0..ANCHORS).try_for_each(|number| create(&format!("{SHARED}/anchor-{number}"), &[]))?;
        folders.iter().try_for_each(|folder| File::open(folder)?.sync_all())
    })
}
