//! `hand-over`: changes which side writes a folder.

use anyhow::{Context, Result, ensure};
use glockworks_format::{Side, check_cluster, hand_over};
use glockworks_runtime::block_on;

use super::{folder_name, gateway_name, name_at_the_top};
use crate::claim;
use crate::config::ConfigArgument;
use crate::volume::{open_offline, users};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("side").required(true))]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The name of a folder at the top of the volume
    #[arg(value_parser = name_at_the_top)]
    folder: String,
    /// Let only that gateway's workstations write it
    #[arg(long, group = "side", value_name = "NAME", value_parser = gateway_name)]
    to_gateway: Option<String>,
    /// Let only the farm write it
    #[arg(long, group = "side")]
    to_farm: bool,
    // This lets a hand-over follow one that was killed, on a device that only an agent fences. It is off
    // because the earlier one may only be paused. Turn it on when that is known to be dead. See
    // journal/bugs/stalled-tool-cannot-be-fenced.md.
    /// Go ahead though an earlier command has not finished with a disk that cannot fence it. End that
    /// first, or power its machine off
    #[arg(long)]
    fence_crashed: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { folder, to_gateway, fence_crashed, .. } = arguments;
    if to_gateway.is_some() {
        folder_name(folder).context("no gateway could publish that folder")?;
    }
    let config = arguments.config.load()?;
    let side = to_gateway.as_deref().map_or(Side::FARM, Side::of_gateway);
    let inodes = block_on(async {
        let (disk, _own_store) = open_offline(&config, None).await?;
        check_cluster(&*disk, config.cluster_id).await?;
        // Under the claim, which keeps new nodes out.
        let work = async {
            let users = users(&config, &*disk).await?;
            ensure!(
                users == 0,
                "the volume is mounted on {users} nodes; unmount it everywhere, and stop the \
                 gateways. If a node has crashed, mount and unmount the volume once"
            );
            Ok(hand_over(&*disk, folder.as_bytes(), side).await?)
        };
        claim::alone(&config, &*disk, "hand-over", *fence_crashed, work).await
    })?;
    let owner = to_gateway.as_ref().map_or("the farm".into(), |name| format!("the gateway {name}"));
    println!("Only {owner} can now write {folder}. Files and folders handed over: {inodes}.");
    Ok(())
}
