//! `format` and `fsck`.

use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use glockworks_cluster::slots_recorded;
use glockworks_disk::salvage::SalvagingDisk;
use glockworks_disk::{Disk, DiskError, StoreClient};
use glockworks_format::{
    Geometry, Layout, MkfsError, MkfsOptions, RepairError, Report, SuperblockError, ToolKey,
    VolumeError, check_blank, check_cluster, is_tool_key, mkfs, read_cluster_area, read_geometry,
    read_superblock, read_tool_claim,
};
use glockworks_runtime::{block_on, random, timeout};
use glockworks_store::{Store, StoreSettings};
use serde::Serialize;

use crate::config::{Config, ConfigArgument};
use crate::progress::Stages;
use crate::roles::{self, store};
use crate::wiring::Wiring;
use crate::{claim, repair, snapshot};

/// A new pool of Ceph takes no write until all its placement groups are made.
const CREATION_TIME: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct FormatArguments {
    #[command(flatten)]
    config: ConfigArgument,
    // This lets a disk that holds something be used again. No gain was measured. It is off because
    // what the disk held is lost for good. Turn it on only when none of that is wanted. No journal
    // entry covers the switch itself; P141 in tests/promise-check/promises.md does. Even with it, another
    // cluster's volume is refused (journal/bugs/mount-of-other-farms-disk.md).
    /// Destroy what the disk holds
    #[arg(long)]
    force: bool,
    /// How many nodes can have the volume mounted at once [default: 128 to 4,096, by its size]
    #[arg(long)]
    slots: Option<u32>,
    // This lets a format follow one that was killed, on a device that only an agent fences. No gain
    // was measured. It is off because the earlier one may only be paused, and would destroy the new
    // volume when it woke. Turn it on when that is known to be dead. See
    // journal/bugs/stalled-tool-cannot-be-fenced.md.
    /// Go ahead though an earlier format or repair has not finished with a disk that cannot fence
    /// it. End that first, or power its machine off
    #[arg(long)]
    fence_crashed: bool,
}

#[derive(clap::Args)]
pub struct FsckArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Check this snapshot instead
    #[arg(long, value_name = "NAME", value_parser = snapshot::name, conflicts_with = "repair")]
    snapshot: Option<String>,
    #[command(flatten)]
    repair: repair::Arguments,
}

pub fn format(arguments: &FormatArguments) -> Result<()> {
    let config = arguments.config.load()?;
    let layout = Layout { slots: arguments.slots, ..Layout::default() };
    let geometry = block_on(async {
        let create_bytes = config.disk_size().map(|size| size.0);
        let (disk, _own_store) = open_offline(&config, create_bytes).await?;
        check_cluster(&*disk, config.cluster_id).await?;
        let ledger = if arguments.force { read_own_ledger(&*disk).await? } else { None };
        let users = users(&config, &*disk).await?;
        ensure!(
            users == 0,
            "{users} nodes are using the disk; unmount it everywhere first. If they crashed, \
             fence them: mount and unmount it once, or run `glockworks fsck --repair --fence-crashed`"
        );
        let keeps_ledger = ledger.is_some();
        check_layout(&*disk, layout, keeps_ledger).await?;
        if config.device.is_some() {
            // A preempt is already a change to a device that may be somebody else's.
            if !arguments.force {
                check_blank(&*disk).await?;
            }
            // Registering waits for a device that something on this machine has open. This fails.
            match disk.preempt(ToolKey::new(random()).0).await {
                Err(DiskError::Reserved) => bail!(
                    "the device is in use, by something on this machine or by a cluster; check \
                     that it is the right one, and see `lsblk` and `fuser -v` for what has it"
                ),
                outcome => outcome?,
            }
        }
        let (force, cluster_id) = (arguments.force, config.cluster_id);
        let options = MkfsOptions { force, keeps_ledger, layout, cluster_id };
        let work = format_under_key(&*disk, options, ledger);
        claim::alone(&config, &*disk, "format", arguments.fence_crashed, work).await
    })?;
    let size = indicatif::HumanBytes(geometry.volume_bytes());
    println!("Formatted {size}, for up to {} nodes.", geometry.slots());
    Ok(())
}

/// Nodes read the ledger only as far as their volume's slots. With fewer than it has used, they would
/// miss its newest record, and could never replay a dead member whose slot is gone.
async fn check_layout(disk: &dyn Disk, layout: Layout, keeps_ledger: bool) -> Result<()> {
    let slots = Geometry::plan(0, disk.size_bytes(), disk.sector_bytes() as u32, layout)?.slots();
    let used = if keeps_ledger { slots_recorded(disk).await? } else { 0 };
    ensure!(
        slots >= used,
        "this cluster has used {used} slots, so it cannot take a volume of {slots}, and nothing was \
         changed; give --slots {used} or more. To have fewer, stop the masters, empty etcd, and \
         format a blank disk"
    );
    Ok(())
}

/// Uses the handle up, unless the disk is refused. `ledger` is as a forced format first found it.
async fn format_under_key(
    disk: &dyn Disk,
    options: MkfsOptions,
    ledger: Option<Vec<u8>>,
) -> Result<Geometry> {
    // A key is already a change to a device that may be somebody else's.
    if !options.force {
        check_blank(disk).await?;
    }
    let key = ToolKey::new(random());
    let work = async {
        for rival in key.rivals(disk).await? {
            disk.preempt(rival).await?;
        }
        if options.force && read_own_ledger(disk).await? != ledger {
            return Err(MkfsError::Disk(DiskError::Fenced));
        }
        mkfs(disk, options).await
    };
    match key.hold(disk, work).await {
        Err(MkfsError::Disk(DiskError::Fenced)) => bail!(
            "another format, a repair or a node has taken the disk over, so this format has \
             stopped; run `glockworks fsck` to see how the volume is now"
        ),
        outcome => Ok(outcome?),
    }
}

/// The cluster's ledger outlives the volume. etcd and the masters remember how far it had come, and
/// would take a blank one for a disk that has gone back in time.
async fn read_own_ledger(disk: &dyn Disk) -> Result<Option<Vec<u8>>, DiskError> {
    match read_superblock(disk).await? {
        Err(SuperblockError::Foreign) => Ok(None),
        Err(SuperblockError::Blank) if slots_recorded(disk).await? == 0 => Ok(None),
        Ok(_) | Err(_) => Ok(Some(read_cluster_area(disk).await?.into())),
    }
}

/// Opens the disk for a command that needs no other process. If the block store is not running,
/// this starts one of its own, on a port that no node knows, so that nothing else can write meanwhile.
pub async fn open_offline(
    config: &Config,
    create_bytes: Option<u64>,
) -> Result<(Rc<dyn Disk>, Option<Store>)> {
    if let Some(client) = config.ceph_client() {
        crate::local::ceph::start_if_stopped(config).await?;
        if let Some(size_bytes) = create_bytes {
            let created = timeout(CREATION_TIME, client.create(size_bytes)).await;
            created.ok().context("Ceph does not answer; see `ceph status`")??;
        }
    }
    let unreached = match Wiring::new(config, None)?.reach_disk().await {
        Ok(disk) => return Ok((disk, None)),
        Err(error) => error,
    };
    // Unless the store could start here and now, the folder here is a leftover that nobody uses.
    let could_start = config.store().is_ok_and(|store| roles::check_free(store.address).is_ok());
    if !could_start || create_bytes.is_none() && !config.store_folder()?.exists() {
        return Err(unreached);
    }
    let address = (Ipv4Addr::LOCALHOST, 0).into();
    let settings = StoreSettings { address, create_bytes, ..store::settings(config)? };
    let transport = settings.transport.clone();
    let store = store::start(settings)?;
    Ok((StoreClient::new(transport, store.address()).open().await?, Some(store)))
}

/// How many nodes may be writing, or crashed and are not yet fenced.
pub async fn users(config: &Config, disk: &dyn Disk) -> Result<usize> {
    if config.disk_has_keys() {
        return Ok(disk.keys().await?.into_iter().filter(|&key| !is_tool_key(key)).count());
    }
    match read_geometry(disk).await {
        Ok(geometry) => Ok(glockworks_cluster::slots_taken(disk, geometry.slots()).await?),
        // Earlier formats have the same ledger.
        Err(VolumeError::Superblock(SuperblockError::Older(_))) => {
            Ok(glockworks_cluster::slots_taken(disk, u32::MAX).await?)
        }
        Err(VolumeError::Superblock(_)) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

/// Uses the handle up.
pub async fn format_if_blank(disk: &dyn Disk, cluster_id: u128) -> Result<()> {
    match format_under_key(disk, MkfsOptions { cluster_id, ..MkfsOptions::default() }, None).await {
        Err(error) if matches!(error.downcast_ref(), Some(MkfsError::HoldsVolume)) => Ok(()),
        outcome => outcome.map(drop).context("cannot format the volume"),
    }
}

#[derive(Serialize)]
struct Verdict {
    clean: bool,
    /// Nodes that may be writing, or that crashed and are not yet fenced.
    in_use_by: usize,
    /// The addresses of those that fail the block store's checksums. File data is not read.
    rotten_sectors: Vec<u64>,
    /// Likewise, of those that the disk cannot read.
    unreadable_sectors: Vec<u64>,
    #[serde(flatten)]
    report: Report,
}

/// Adds the way out to a failure of the disk. A tool cannot know that a sector will never be read
/// again, so it does not discard one unasked.
pub fn advise_on_failure(error: anyhow::Error) -> anyhow::Error {
    let cause = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(VolumeError::Disk(cause)), _)
        | (_, Some(RepairError::Volume(VolumeError::Disk(cause)))) => Some(cause),
        _ => error.downcast_ref(),
    };
    match cause {
        Some(DiskError::Failed(_)) => anyhow!(
            "{error:#}; if that lasts, copy the disk with a tool that skips bad sectors, and run \
             `glockworks fsck --repair` on the copy; or to lose what those sectors hold, repair this \
             disk with --give-up-unreadable"
        ),
        _ => error,
    }
}

pub fn fsck(arguments: &FsckArguments) -> Result<()> {
    let config = arguments.config.load()?;
    block_on(async {
        if let Some(name) = &arguments.snapshot {
            let snapshot = snapshot::open(&config, name).await?;
            return check(
                &SalvagingDisk::past_bad_sectors(Rc::clone(&snapshot.disk)),
                0,
                arguments.json,
            )
            .await;
        }
        let (disk, own_store) = open_offline(&config, None).await?;
        let disk = Rc::new(match arguments.repair.repair && !arguments.repair.give_up_unreadable {
            true => SalvagingDisk::new(disk),
            false => SalvagingDisk::past_bad_sectors(disk),
        });
        check_cluster(&*disk, config.cluster_id).await?;
        let users = users(&config, &*disk).await?;
        if arguments.repair.repair {
            if users > 0 && own_store.is_some() {
                repair::refuse_nodes_that_masters_hear(&config).await?;
            }
            repair::run(&arguments.repair, arguments.json, &config, &disk, users).await
        } else {
            if config.disk_has_keys() {
                name_tool_keys(&*disk).await?;
            } else if let Some(holder) = read_tool_claim(&*disk).await? {
                eprintln!("No node can mount: {}.", VolumeError::Claimed { holder });
            }
            check(&disk, if own_store.is_some() { 0 } else { users }, arguments.json).await
        }
    })
    .map_err(advise_on_failure)
}

/// Nothing else shows them, and they keep other programs from writing to the disk.
async fn name_tool_keys(disk: &dyn Disk) -> Result<()> {
    for key in disk.keys().await?.into_iter().filter(|&key| is_tool_key(key)) {
        eprintln!(
            "A repair or a format has not ended, and its key {key} keeps other programs from \
             writing to the disk. If it was killed, run it again, a repair with --fence-crashed. To \
             put a backup in the volume's place, run `glockworks format --force` first."
        );
    }
    Ok(())
}

async fn check(disk: &SalvagingDisk, in_use_by: usize, json: bool) -> Result<()> {
    if in_use_by > 0 {
        eprintln!(
            "The volume is in use by {in_use_by} nodes. The check takes no locks and changes \
             nothing, so it can be trusted only while they write nothing."
        );
    }
    let stages = Stages::new();
    let report = glockworks_format::fsck(disk, |progress| stages.show(progress)).await?;
    drop(stages);
    // No check needs it, but nodes do.
    read_cluster_area(disk).await?;
    let (rotten_sectors, unreadable_sectors) = (disk.rotten(), disk.unreadable());
    let clean = report.is_clean() && disk.salvaged().is_empty();
    if json {
        println!(
            "{}",
            serde_json::to_string(&Verdict {
                clean,
                in_use_by,
                rotten_sectors,
                unreadable_sectors,
                report
            })?
        );
    } else {
        println!("{report}");
        repair::print_bad_sectors(disk);
        match (clean, in_use_by) {
            (true, _) => {}
            (false, 0) => {
                println!("`glockworks fsck --repair` shows what it would take to mend it.")
            }
            (false, _) => {
                println!("These may only be changes in progress. Stop the nodes, and check again.")
            }
        }
    }
    if clean { Ok(()) } else { Err(crate::AlreadyReported.into()) }
}
