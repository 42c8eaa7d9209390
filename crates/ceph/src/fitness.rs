//! What a client, an image and a pool must be like, and the command that mends each fault.

use std::io::{self, ErrorKind};

use serde::Deserialize;
use serde_json::{Value, json};

use crate::CephSettings;
use crate::image::{Image, Setting};
use crate::pool::Pool;

/// Every client sets these. An image or a pool can overrule it, and is then refused.
pub const NEEDED_OPTIONS: [(&str, &str); 8] = [
    // A cache would hide writes from the other nodes, and a replica may lag.
    ("rbd_cache", "false"),
    ("rbd_plugins", ""),
    ("rbd_read_from_replica_policy", "default"),
    // These would hold a write back, block the event loop, and keep our buffers.
    ("rbd_io_scheduler", "none"),
    ("rbd_non_blocking_aio", "true"),
    ("rbd_disable_zero_copy_writes", "true"),
    // A write that has timed out can still land.
    ("rados_osd_op_timeout", "0"),
    ("rados_mon_op_timeout", "0"),
];

/// All allow one writer at a time, or need that. Ceph turns them off only in this order.
const SINGLE_WRITER_FEATURES: [(u64, &str); 4] = [
    (1 << 6, "journaling"),
    (1 << 4, "fast-diff"),
    (1 << 3, "object-map"),
    (1 << 2, "exclusive-lock"),
];
const DATA_POOL: u64 = 1 << 7;

/// With Ceph's own values, a frozen OSD stops writes for 27 s, and calls fail after 25.
pub const PROMPT_SETTINGS: [(&str, &str); 6] = [
    ("osd_heartbeat_interval", "1"),
    ("osd_heartbeat_grace", "3"),
    ("mon_osd_adjust_heartbeat_grace", "false"),
    ("osd_mon_report_interval", "1"),
    ("mon_tick_interval", "1"),
    ("paxos_propose_interval", "0.1"),
];

#[derive(Deserialize)]
struct Layout {
    pool_name: String,
    size: u32,
    min_size: u32,
    tiers: Vec<u64>,
    pg_autoscale_mode: String,
    options: Value,
}

fn layout(pool: &Pool) -> io::Result<Layout> {
    let all: Vec<Layout> =
        pool.ask_monitors(json!({ "prefix": "osd pool ls", "detail": "detail" }))?;
    all.into_iter().find(|it| it.pool_name == pool.name).ok_or(ErrorKind::NotFound.into())
}

/// What could lose data or give a wrong answer.
pub fn dangers_of_pool(pool: &Pool, settings: &CephSettings) -> io::Result<Vec<String>> {
    const NO_CHECKSUMS: u64 = 1;
    let Layout { pool_name: name, size, min_size, tiers, options, .. } = layout(pool)?;
    let mut dangers = Vec::new();
    if min_size < 2 {
        let more =
            if size < 2 { format!("`ceph osd pool set {name} size 3` and ") } else { "".into() };
        dangers.push(format!(
            "the pool confirms a write that only one OSD has; run {more}`ceph osd pool set {name} \
             min_size 2`"
        ));
    }
    // Monitors look at a user's rights before they find that this is no address.
    let trial = json!({ "prefix": "osd blocklist", "blocklistop": "add", "addr": "nobody/0" });
    if pool.ask_monitors::<Value>(trial).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied) {
        dangers.push(format!("this user cannot fence; run `ceph auth caps {}`", settings.rights()));
    }
    if !tiers.is_empty() {
        dangers.push(format!(
            "the pool has a cache tier, which no fence reaches; empty it, and run `ceph osd tier \
             remove-overlay {name}` and `ceph osd tier remove {name} TIER`"
        ));
    }
    if options["csum_type"] == NO_CHECKSUMS {
        dangers.push(format!(
            "the pool keeps no checksums; run `ceph osd pool set {name} csum_type crc32c`"
        ));
    }
    Ok(dangers)
}

/// With those of its pool.
pub fn dangers(image: &Image, settings: &CephSettings) -> io::Result<Vec<String>> {
    let (mut dangers, features, path) =
        (dangers_of_pool(&image.pool, settings)?, image.features()?, settings.path());
    let present = SINGLE_WRITER_FEATURES.iter().filter(|(bit, _)| features & bit != 0);
    let present = Vec::from_iter(present.map(|(_, name)| *name)).join(" ");
    if !present.is_empty() {
        dangers.push(format!(
            "the image is for one writer at a time; run `rbd feature disable {path} {present}`"
        ));
    }
    if features & DATA_POOL != 0 {
        dangers.push(format!(
            "the image's data is in another pool, which no fence reaches; run `rbd export {path} - \
             | rbd import --image-feature layering --rbd-default-data-pool= - {path}-new`, and use \
             that image"
        ));
    }
    for Setting { name, value, is_the_pools } in image.settings()? {
        if NEEDED_OPTIONS.iter().any(|&(option, needed)| option == name && needed != value) {
            let (level, owner) =
                if is_the_pools { ("pool", &settings.pool) } else { ("image", &path) };
            dangers.push(format!(
                "the {level} sets {name} to {value}; run `rbd config {level} remove {owner} {name}`"
            ));
        }
    }
    Ok(dangers)
}

/// What could stop the farm for longer than need be.
pub fn advice(pool: &Pool) -> io::Result<Vec<String>> {
    let mut commands = Vec::new();
    for (name, wanted) in PROMPT_SETTINGS {
        let found = pool.setting(name)?;
        let numbers = found.parse::<f64>().ok().zip(wanted.parse::<f64>().ok());
        if !numbers.map_or(found == wanted, |(found, wanted)| found <= wanted) {
            commands.push(format!("ceph config set global {name} {wanted}"));
        }
    }
    let mut advice = Vec::new();
    if !commands.is_empty() {
        advice.push(format!(
            "calls may fail before Ceph gives up on a frozen OSD; run `{}`",
            commands.join("; ")
        ));
    }
    if layout(pool)?.pg_autoscale_mode == "on" {
        advice.push(format!(
            "the first fencing after each change in the number of placement groups is slow; run \
             `ceph osd pool set {} pg_autoscale_mode off`",
            pool.name
        ));
    }
    Ok(advice)
}

/// The OSDs and monitors that should be at work, and are not.
pub fn absentees(pool: &Pool) -> io::Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Osds {
        osds: Vec<Osd>,
    }
    #[derive(Deserialize)]
    struct Osd {
        osd: u32,
        up: u8,
        r#in: u8,
    }
    #[derive(Deserialize)]
    struct Monitors {
        mons: Vec<Monitor>,
        quorum: Vec<u32>,
    }
    #[derive(Deserialize)]
    struct Monitor {
        rank: u32,
        name: String,
    }
    let Osds { osds } = pool.ask_monitors(json!({ "prefix": "osd dump" }))?;
    let Monitors { mons, quorum } = pool.ask_monitors(json!({ "prefix": "mon dump" }))?;
    let osds = osds.iter().filter(|it| it.up < it.r#in).map(|it| format!("osd.{}", it.osd));
    let monitors = mons.iter().filter(|it| !quorum.contains(&it.rank));
    Ok(osds.chain(monitors.map(|it| format!("mon.{}", it.name))).collect())
}
