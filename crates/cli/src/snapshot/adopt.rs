//! `snapshot adopt`: the step that turns a restored copy of a disk into a new cluster's volume.

use anyhow::{Result, bail, ensure};
use glockworks_cluster::date_of_ledger;
use glockworks_disk::Disk;
use glockworks_format::{Adopted, ToolKey, adopt, read_cluster_area, read_cluster_id};
use glockworks_runtime::{random, sleep};

use crate::config::Config;
use crate::volume::{open_offline, users};

pub async fn run(config: &Config) -> Result<()> {
    let original = config.store_folder().ok().filter(|it| glockworks_store::is_original(it));
    let (disk, _own_store) = open_offline(config, None).await?;
    let theirs = read_cluster_id(&*disk).await?;
    ensure!(
        theirs != config.cluster_id,
        "the volume is this cluster's already; to restore a copy, make a new cluster for it"
    );
    // Its store may only be down, while the nodes wait for it.
    if let Some(folder) = original {
        ensure!(
            users(config, &*disk).await? == 0,
            "nodes of the cluster {theirs:032x} are using this disk or have crashed, and its folder \
             looks like that cluster's own; if it is a copy, or they are gone for good, remove {}",
            folder.join("provenance").display()
        );
    }
    if config.store.is_some() {
        // The keys came with the folder. Their owners cannot reach a store of this cluster.
        for key in disk.keys().await? {
            disk.preempt(key).await?;
        }
    }
    ensure!(
        !is_in_use(config, &*disk).await?,
        "nodes of the cluster {theirs:032x} are using this disk, so it is no copy; check that it \
         is the right one"
    );
    // The old cluster remembers how far the ledger had come, and may adopt the disk back.
    let work = adopt(&*disk, config.cluster_id, date_of_ledger(&*disk).await?);
    let adopted = ToolKey::new(random()).hold(&*disk, work).await?;
    if let Adopted::ForRepair(why) = adopted {
        bail!(
            "the volume now belongs to this cluster, but cannot be mounted before `glockworks fsck \
             --repair` has mended it ({why})"
        );
    }
    println!("The volume now belongs to this cluster, and can be mounted.");
    Ok(())
}

async fn is_in_use(config: &Config, disk: &dyn Disk) -> Result<bool> {
    if config.disk_has_keys() {
        return Ok(users(config, disk).await? > 0);
    }
    // A copy's ledger lists members too, but nobody renews their leases there.
    let before = read_cluster_area(disk).await?;
    sleep(config.timing()?.node_silence).await;
    Ok(read_cluster_area(disk).await? != before)
}
