//! `upgrade`: makes what an earlier release has left fit for this one, the volume and then etcd's view.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use glockworks_cluster::{inspect, read_view, replace_earlier_view};
use glockworks_disk::Disk;
use glockworks_format::{
    FORMAT_VERSION, Features, SuperblockError, Upgrade, check_cluster, read_cluster_area,
    read_superblock,
};
use glockworks_net::{Build, NetError};
use glockworks_runtime::{block_on, timeout};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};

use crate::config::{Config, ConfigArgument};
use crate::progress::Stages;
use crate::volume::{open_offline, users};
use crate::wiring::Wiring;
use crate::{claim, repair};

const MASTER_PATIENCE: Duration = Duration::from_secs(2);

pub const HELP: &str = "\
First unmount the volume everywhere, and stop the masters and the block store. Leave etcd running. \
For a folder that `up` made, `glockworks down` does all that is needed.

A volume of format 1 or 3 is copied to a second disk, and is itself only read. So the upgrade can be \
interrupted at any time, and then starts again. With the block store, run it on the store's machine: \
the copy takes the place of the store's folder, and the earlier one is kept beside it. With a device, \
name a blank one with --to. A volume of format 4 needs no copy. It is only given this release's \
features, after which earlier releases refuse it.

Then the list of members that the earlier release kept in etcd is replaced.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Copy the volume to this blank device, or for the block store to this new folder. Afterwards,
    /// name that in cluster.toml [default: beside the store's folder]
    #[arg(long, value_name = "PATH")]
    to: Option<PathBuf>,
    // This lets an upgrade go ahead although nodes have not unmounted. No gain was measured. It is off
    // because such a node may only be paused, or waiting for the store, and would lose what it had not
    // synced. Turn it on when the nodes are known to be dead. See journal/upgrading-volumes.md.
    /// Fence the nodes that crashed with the volume mounted, instead of refusing; all that they synced
    /// is kept. If the disk cannot fence, power them off first, and end any earlier upgrade
    #[arg(long)]
    fence_crashed: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    block_on(async {
        let has_masters = refuse_other_masters(&config).await?;
        let still_mounted = upgrade_volume(arguments, &config).await?;
        // `up` does this by itself, once it has started etcd.
        if config.local.is_none() {
            let upgraded = upgrade_view(arguments, &config, still_mounted, has_masters).await;
            upgraded.context("the volume is ready, but not the view in etcd, so run this again")?;
        }
        Ok(())
    })
}

async fn upgrade_view(
    arguments: &Arguments,
    config: &Config,
    still_mounted: usize,
    has_masters: bool,
) -> Result<()> {
    let store = Wiring::new(config, None)?.view_store()?;
    match read_view(&*store).await {
        Ok(Some(view)) if view.level < Build::this().levels.newest => println!(
            "The cluster still speaks protocol {}. Once it runs again, end the upgrade with \
             `glockworks raise-level`.",
            view.level
        ),
        Ok(_) => println!("The view in etcd needs no change."),
        Err(error) if error.is_of_an_earlier_release() => {
            // A master can share a level with this release, and yet be running a cluster at an older one.
            ensure!(!has_masters, "a master is running; first {}", how_to_stop(config));
            refuse_mounted(arguments, still_mounted)?;
            replace_earlier_view(&*store).await?;
            println!("The view in etcd is replaced.");
        }
        Err(error) => bail!(error),
    }
    Ok(())
}

/// Returns whether any master answers.
async fn refuse_other_masters(config: &Config) -> Result<bool> {
    let (network, masters) = (Wiring::new(config, None)?.network(), &config.masters.addresses);
    let ask = |&address| timeout(MASTER_PATIENCE, inspect(&*network, address, 0));
    let answers = join_all(masters.iter().map(ask)).await;
    for (address, answer) in masters.iter().zip(&answers) {
        if let Ok(Err(NetError::WrongVersion { ours, theirs })) = answer {
            bail!(
                "the master at {address} is of another release, with protocol {theirs} and not \
                 {ours}; first {}",
                how_to_stop(config)
            );
        }
    }
    Ok(answers.iter().any(|it| matches!(it, Ok(Ok(_)))))
}

fn how_to_stop(config: &Config) -> String {
    match config.local {
        Some(_) => format!("run `glockworks down {}`", config.folder.display()),
        None => "unmount the volume everywhere, and stop the masters and any block store".into(),
    }
}

fn refuse_mounted(arguments: &Arguments, users: usize) -> Result<()> {
    ensure!(
        users == 0 || arguments.fence_crashed,
        "the volume is mounted on {users} nodes; unmount it everywhere, or if they have crashed, \
         add --fence-crashed"
    );
    Ok(())
}

/// Returns how many nodes may still have it mounted.
async fn upgrade_volume(arguments: &Arguments, config: &Config) -> Result<usize> {
    let advice = || {
        let place = if config.store.is_some() { "the store's machine" } else { "a node" };
        format!("{}, and then run this on {place}", how_to_stop(config))
    };
    let opened = open_offline(config, None).await;
    let (disk, own_store) = opened.map_err(|error| anyhow!("{error:#}; {}", advice()))?;
    check_cluster(&*disk, config.cluster_id).await?;
    let format = match read_superblock(&*disk).await? {
        Err(SuperblockError::Older(format)) => format,
        Err(error) => bail!(error),
        Ok(geometry) => {
            let users = users(config, &*disk).await?;
            if arguments.fence_crashed {
                if users > 0 && own_store.is_some() {
                    repair::refuse_nodes_that_masters_hear(config).await?;
                }
                refuse_live_nodes(config, &*disk, users).await?;
            }
            renew_features(arguments, config, &*disk, geometry.features(), users).await?;
            return Ok(users);
        }
    };
    ensure!(
        config.ceph.is_none(),
        "format {format} has to be copied, which cannot be done on Ceph; upgrade the volume where it \
         came from, and import it again"
    );
    ensure!(
        config.store.is_none() || own_store.is_some(),
        "the block store is running; {}",
        advice()
    );
    let place = match &arguments.to {
        Some(place) => std::path::absolute(place)?,
        None => beside_the_store(config)?,
    };
    fence_crashed_nodes(arguments, config, &*disk).await?;
    copy(arguments, config, &*disk, &place).await?;
    drop((disk, own_store));

    let name = place.display();
    if config.device.is_some() {
        println!("Now set path = \"{name}\" under [device] in cluster.toml, on every machine.");
    } else if arguments.to.is_some() {
        println!("Now set folder = \"{name}\" under [store] in {}.", config.path().display());
    } else {
        let kept = exchange(&config.store_folder()?.canonicalize()?, &place, format)?;
        println!("The earlier volume is kept in {}; delete it when you like.", kept.display());
    }
    Ok(0)
}

async fn renew_features(
    arguments: &Arguments,
    config: &Config,
    disk: &dyn Disk,
    features: Features,
    users: usize,
) -> Result<()> {
    if features == features.renewed() {
        println!("The volume has format {FORMAT_VERSION}, and needs no change.");
        return Ok(());
    }
    if users > 0 && features.has_access_lists() {
        println!(
            "The volume works as it is, and gets this release's features at `glockworks raise-level`."
        );
        return Ok(());
    }
    // No node of this release may mount a volume without lists, not even to recover it.
    refuse_mounted(arguments, users)?;
    if users > 0 {
        preempt_all(disk).await?;
    }
    let work = async { Ok(Features::renew_offline(disk).await?) };
    claim::alone(config, disk, "upgrade", arguments.fence_crashed, work).await?;
    println!("The volume now has this release's features. Earlier releases refuse it.");
    Ok(())
}

async fn preempt_all(disk: &dyn Disk) -> Result<()> {
    for key in disk.keys().await? {
        disk.preempt(key).await?;
    }
    Ok(())
}

fn beside_the_store(config: &Config) -> Result<PathBuf> {
    ensure!(
        config.device.is_none(),
        "the volume has to be copied; name a blank device with --to, a tenth larger if the \
         volume is nearly full"
    );
    let folder = config.store_folder()?.canonicalize()?;
    ensure!(
        folder.metadata()?.dev() == folder.join("..").metadata()?.dev(),
        "the store's folder is a file system of its own, so the copy cannot lie beside it; name a \
         new folder for it with --to"
    );
    Ok(folder.with_added_extension("upgrading"))
}

async fn fence_crashed_nodes(
    arguments: &Arguments,
    config: &Config,
    disk: &dyn Disk,
) -> Result<()> {
    let users = users(config, disk).await?;
    refuse_mounted(arguments, users)?;
    refuse_live_nodes(config, disk, users).await?;
    if users > 0 && config.device.is_some() {
        preempt_all(disk).await?;
    }
    Ok(())
}

async fn refuse_live_nodes(config: &Config, disk: &dyn Disk, users: usize) -> Result<()> {
    // No earlier release's node can reach this release's store.
    if users > 0 && config.store.is_none() {
        repair::refuse_live_nodes(disk, &read_cluster_area(disk).await?).await?;
    }
    Ok(())
}

async fn copy(arguments: &Arguments, config: &Config, disk: &dyn Disk, place: &Path) -> Result<()> {
    let stages = Stages::new();
    let upgrade = Upgrade::plan(disk, |progress| stages.show(progress)).await?;

    let mut new = config.clone();
    new.store.iter_mut().for_each(|store| store.folder = place.into());
    new.device.iter_mut().for_each(|device| device.path = place.into());
    let size = disk.size_bytes().max(upgrade.disk_bytes_needed().next_multiple_of(1 << 20));
    let copied = async {
        let (target, _own_store) = open_offline(&new, Some(size)).await?;
        upgrade.check_target(&*target, config.cluster_id).await?;
        let work =
            async { Ok(upgrade.copy_to(&*target, config.cluster_id, |it| stages.show(it)).await?) };
        claim::alone(&new, &*target, "upgrade", arguments.fence_crashed, work).await
    };
    let report = copied.await.with_context(|| format!("cannot copy to {}", place.display()))?;
    drop(stages);
    if upgrade.journals_replayed > 0 {
        println!("Replayed the journals of {} nodes that crashed.", upgrade.journals_replayed);
    }
    println!("The copy has format {FORMAT_VERSION}, and {report}");
    Ok(())
}

/// In one step, so that the store's folder always holds one volume or the other. Returns where the
/// earlier one then is.
fn exchange(folder: &Path, copy: &Path, format: u32) -> Result<PathBuf> {
    renameat2(AT_FDCWD, copy, AT_FDCWD, folder, RenameFlags::RENAME_EXCHANGE).with_context(
        || format!("the copy is whole; move {} to {} yourself", copy.display(), folder.display()),
    )?;
    File::open(folder.join(".."))?.sync_all()?;
    let kept = folder.with_added_extension(format!("format-{format}"));
    Ok(if fs::rename(copy, &kept).is_ok() { kept } else { copy.into() })
}

/// For the store's log. It serves any disk, so that each node can say the same.
pub async fn complain_of_earlier_volume(config: Config) -> Result<()> {
    let disk = Wiring::new(&config, None)?.reach_disk().await?;
    if let Err(error @ SuperblockError::Older(_)) = read_superblock(&*disk).await? {
        tracing::error!(%error, "no node can mount");
    }
    Ok(())
}
