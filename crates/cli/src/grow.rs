//! `grow`: makes the disk larger if it is the block store's or Ceph's, and the volume to fill it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_cluster::{Member, Mode, Request, Wait};
use glockworks_disk::StoreClient;
use glockworks_format::{Geometry, OldGroups, check_cluster, fence_tools, read_geometry};
use glockworks_fs::SUPERBLOCK_LOCK;
use glockworks_runtime::{block_on, now, sleep, timeout};
use indicatif::HumanBytes;

use crate::config::{Config, ConfigArgument};
use crate::size::{Growth, Size};
use crate::wiring::Wiring;

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// First make the block store's disk, or Ceph's image, this large, or with a plus this much larger [default: fill the disk as it is]
    #[arg(long)]
    size: Option<Growth>,
    // Neither is a default, since the disk does not show which is right. See
    // journal/bugs/grow-still-wipes-live-groups.md.
    /// If the volume was larger before a restore, destroy what lies past its end
    #[arg(long)]
    wipe_old_groups: bool,
    /// If the volume has gone back to a smaller size by damage, keep what lies past its end
    #[arg(long, conflicts_with = "wipe_old_groups")]
    keep_old_groups: bool,
}

impl Arguments {
    fn old_groups(&self) -> OldGroups {
        match (self.wipe_old_groups, self.keep_old_groups) {
            (true, _) => OldGroups::Wipe,
            (_, true) => OldGroups::Keep,
            _ => OldGroups::Refuse,
        }
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    // It becomes a member, and one that is too starved to renew its lease is fenced.
    crate::system::raise_priority();
    let config = arguments.config.load()?;
    let (before, after) = block_on(async {
        let wiring = Wiring::new(&config, None)?;
        let disk = wiring.reach_disk().await?;
        check_cluster(&*disk, config.cluster_id).await?;
        let (geometry, now) = (read_geometry(&*disk).await?, Size(disk.size_bytes()));
        if let Some(size) = arguments.size.map(|growth| match growth {
            Growth::To(size) => size,
            Growth::By(more) => Size(in_use(&geometry, now).saturating_add(more.0).max(now.0)),
        }) {
            let limit = Size(geometry.volume_bytes_max() >> 20 << 20);
            ensure!(size.0.is_multiple_of(1 << 20), "give the size in whole M");
            ensure!(size.0 >= now.0, "the disk has {now} already, and cannot shrink");
            ensure!(size.0 <= limit.0.max(now.0), "this volume can grow to {limit} at most");
            grow_disk(&config, &wiring, size).await?;
        }
        grow_volume(&config, &wiring, arguments.old_groups()).await
    })
    .map_err(crate::volume::advise_on_failure)?;
    let (before, after) = (before.volume_bytes(), after.volume_bytes());
    if after == before {
        println!(
            "The volume stays at {}: it fills its disk, or is at its limit.",
            HumanBytes(after)
        );
    } else {
        println!("Grew the volume from {} to {}.", HumanBytes(before), HumanBytes(after));
    }
    Ok(())
}

/// How much of the disk the volume has. The rest is left from a growth that was not finished.
fn in_use(geometry: &Geometry, disk: Size) -> u64 {
    let volume = geometry.volume_bytes();
    let fills_it = disk.0 < volume + geometry.group_bytes();
    if fills_it { disk.0 } else { volume.next_multiple_of(1 << 20) }
}

async fn grow_disk(config: &Config, wiring: &Wiring, size: Size) -> Result<()> {
    if let Some(client) = config.ceph_client() {
        timeout(PATIENCE, client.grow(size.0)).await.context("Ceph does not answer")??;
    } else {
        let store = config.store.as_ref().context(
            "--size is for the block store or Ceph; enlarge the device on the array, rescan it on \
             every node, and leave --size out",
        )?;
        let client = StoreClient::new(wiring.transport.clone(), store.address);
        timeout(PATIENCE, client.grow(size.0)).await.context("the store does not answer")??;
    }
    // `up` owns this file, and compares its `--size` with it. Any other is the operator's.
    if config.local.is_some() {
        let mut config = config.clone();
        config.set_disk_size(size);
        config.save()?;
    }
    Ok(())
}

/// As a member, so that it may write, and is fenced if it stalls while it has the lock.
async fn grow_volume(
    config: &Config,
    wiring: &Wiring,
    old_groups: OldGroups,
) -> Result<(Geometry, Geometry)> {
    // An agent finds a member's machine by its name.
    let name = if config.relies_on_agent() { nix::unistd::gethostname()? } else { "grow".into() };
    let (environment, mut settings) = wiring.membership(&name.to_string_lossy()).await?;
    settings.has_mount = false;
    let joining = Member::join_unless(&environment, settings, sleep(PATIENCE)).await;
    let member = joining.context("cannot join the cluster; see `glockworks status`")?;
    member.answer_calls_with_nothing();
    let grown = async {
        let request = Request::new(Mode::Exclusive, Wait::Until(now() + PATIENCE));
        let _holder = member.acquire(SUPERBLOCK_LOCK, request).await?;
        fence_tools(&*member.disk()).await?;
        anyhow::Ok(glockworks_format::grow(&*member.disk(), old_groups).await?)
    };
    let grown = grown.await;
    member.leave().await;
    grown
}
