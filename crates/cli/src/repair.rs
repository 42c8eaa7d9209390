//! `fsck --repair`: shows what it would do, and does it only when told to.

use std::io::{IsTerminal, Write};

use anyhow::{Result, bail, ensure};
use glockworks_cluster::timing::LEASE;
use glockworks_disk::Disk;
use glockworks_disk::salvage::SalvagingDisk;
use glockworks_format::{
    Action, RedoFolder, Repair, RepairError, Report, VolumeError, is_tool_key, read_cluster_area,
    read_tool_claim,
};
use glockworks_runtime::{now, sleep, sleep_until};
use serde::Serialize;

use crate::claim;
use crate::config::Config;
use crate::progress::Stages;
use crate::wiring::Wiring;

#[derive(clap::Args)]
pub struct Arguments {
    // This makes a damaged volume usable without a backup. The gain was not measured. It is off
    // because a repair writes to the volume and can discard data: a journal that is beyond mending
    // takes up to 30 s of one node's changes with it. Turn it on when `fsck` has found damage, and
    // the volume is unmounted everywhere. See journal/repairing-a-volume.md.
    /// Mend an unmounted volume: show what that takes, then ask
    #[arg(long)]
    pub repair: bool,
    // This lets a repair run with no terminal. No gain was measured. It is off so that somebody
    // reads what would be lost first. Turn it on in a script, or after reading the plan.
    // journal/bugs/repair-outgrows-reserve.md tells of a warning that it once let pass unread.
    /// Make the repair without asking
    #[arg(long, requires = "repair")]
    yes: bool,
    // This lets a repair go ahead although crashed nodes have left their keys on the disk. No gain
    // was measured. It is off because a key may belong to a node that is only paused, which would
    // lose what it had not synced. Turn it on when the nodes are known to be dead. See
    // journal/repairing-a-volume.md and journal/bugs/key-outlives-its-node.md.
    /// Fence the nodes that crashed with the volume mounted, instead of refusing to repair. If the
    /// disk cannot fence, power them off first, and end any earlier repair
    #[arg(long, requires = "repair")]
    fence_crashed: bool,
    // This lets a repair go on although the redo file of an interrupted one is lost. No gain was
    // measured. It is off because the trees that were half written are then given up. Turn it on
    // when that file's machine is gone. See journal/bugs/huge-tree-repair-is-unsafe.md.
    /// Go on without the file that an interrupted repair left beside its configuration
    #[arg(long, requires = "repair")]
    give_up_redo: bool,
    // This lets a repair end on a disk with bad sectors. No gain was measured. It is off because the
    // disk may give such a sector later, and the repair writes over it. Turn it on when a rescue tool
    // cannot read it either. See journal/bugs/tools-stop-at-bad-block.md.
    /// Take sectors that the disk cannot read for damaged, and write over them
    #[arg(long, requires = "repair")]
    pub give_up_unreadable: bool,
}

#[derive(Serialize)]
struct Outcome<'a> {
    /// Whether the volume is sound now.
    clean: bool,
    repaired: bool,
    found: &'a Report,
    actions: &'a [Action],
    rotten_sectors: &'a [u64],
    unreadable_sectors: &'a [u64],
}

pub async fn run(
    arguments: &Arguments,
    json: bool,
    config: &Config,
    disk: &SalvagingDisk,
    users: usize,
) -> Result<()> {
    ensure!(
        users == 0 || arguments.fence_crashed,
        "the volume is mounted on {users} nodes; unmount it everywhere, or if they have crashed, \
         add --fence-crashed"
    );
    let has_keys = config.disk_has_keys();
    let claimant = if has_keys { None } else { read_tool_claim(disk).await? };
    if let Some(holder) = claimant.clone().filter(|_| !arguments.fence_crashed) {
        bail!(VolumeError::Claimed { holder });
    }
    let cluster_area = read_cluster_area(disk).await?;
    if users > 0 {
        refuse_live_nodes(disk, &cluster_area).await?;
    }
    let stages = Stages::new();
    let redo = RedoFolder { path: config.folder.clone(), gives_up_missing: arguments.give_up_redo };
    let repair = Repair::plan_with_redo(disk, Some(redo), |progress| stages.show(progress)).await;
    drop(stages);
    let (planned, rotten, unreadable) = (now(), disk.rotten(), disk.unreadable());
    let has_bad_sectors = !disk.salvaged().is_empty();
    // A node may have woken or joined just before the plan, and not have renewed its lease since.
    if !repair.as_ref().is_ok_and(|repair| repair.actions.is_empty() && !has_bad_sectors) {
        refuse_live_nodes(disk, &cluster_area).await?;
    }
    let repair = repair?;
    if !json {
        println!("{}", repair.found);
        print_bad_sectors(disk);
        repair.actions.iter().for_each(|action| println!("{action}"));
        if !rotten.is_empty() {
            println!(
                "mend: keep the rotten sectors that pass their own checksums, though they may be out of date"
            );
        }
        if !unreadable.is_empty() {
            println!("loss: write over the sectors that cannot be read");
        }
    }

    ensure!(
        has_keys || !repair.follows_another() || arguments.fence_crashed,
        "an earlier repair has not finished, and this disk cannot fence it, so nothing was changed; \
         make sure that it has ended or its machine is off, and add --fence-crashed"
    );

    let is_needed = !repair.actions.is_empty() || has_bad_sectors;
    // A node that was killed while it joined leaves a key that no member will ever preempt.
    let keys = if arguments.fence_crashed { disk.keys().await? } else { Vec::new() };
    let follows_tool = claimant.is_some() || keys.iter().copied().any(is_tool_key);
    let fences = follows_tool || !keys.is_empty();
    if !keys.iter().copied().all(is_tool_key) && !json {
        println!("mend: fence the {users} nodes that crashed");
    }
    if follows_tool && !json {
        println!("mend: take the disk over from a repair or a format that has not finished");
    }
    let goes_ahead = (is_needed || fences) && (arguments.yes || !json && is_confirmed()?);
    let repaired = is_needed && goes_ahead;
    if goes_ahead {
        // A live node renews its lease on the disk several times in this while.
        sleep_until(planned + LEASE).await;
        if !repair.is_current(disk).await? {
            bail!(RepairError::InUse);
        }
        if arguments.fence_crashed {
            for key in disk.keys().await? {
                disk.preempt(key).await?;
            }
        }
        let work = async { Ok(repair.apply(disk).await?) };
        claim::alone(config, disk, "fsck --repair", claimant.is_some(), work).await?;
    }

    let clean = repaired || !is_needed;
    if json {
        let outcome = Outcome {
            clean,
            repaired,
            found: &repair.found,
            actions: &repair.actions,
            rotten_sectors: &rotten,
            unreadable_sectors: &unreadable,
        };
        println!("{}", serde_json::to_string(&outcome)?);
    } else if goes_ahead {
        println!("Repaired.");
    } else if is_needed || fences {
        println!("Nothing was changed. To make these repairs, add --yes.");
    }
    if clean { Ok(()) } else { Err(crate::AlreadyReported.into()) }
}

pub fn print_bad_sectors(disk: &SalvagingDisk) {
    if let sectors @ [first, ..] = &disk.unreadable()[..] {
        println!(
            "Sectors of metadata that the disk cannot read: {}, the first at byte {first}. They count as damaged here, and a repair needs --give-up-unreadable.",
            sectors.len()
        );
    }
    if let sectors @ [first, ..] = &disk.rotten()[..] {
        println!(
            "Sectors of metadata that fail the block store's checksums: {}, the first at byte {first}. Its log names their files.",
            sectors.len()
        );
    }
}

/// A plan can be over between two renewals of a lease, and would take a node's work for damage.
pub async fn refuse_live_nodes(disk: &dyn Disk, before: &[u8]) -> Result<()> {
    sleep(LEASE).await;
    ensure!(read_cluster_area(disk).await? == before, RepairError::InUse);
    Ok(())
}

/// For a command that has started a store of its own, where no node can renew a lease.
pub async fn refuse_nodes_that_masters_hear(config: &Config) -> Result<()> {
    let masters = Wiring::new(config, None)?.survey(0).await?.masters;
    let mut reports = masters.into_iter().filter_map(|(_, report)| report.ok());
    ensure!(reports.all(|report| report.members_heard.is_empty()), RepairError::InUse);
    Ok(())
}

fn is_confirmed() -> Result<bool> {
    if !std::io::stdin().is_terminal() {
        return Ok(false);
    }
    print!("Make these repairs? [y/N] ");
    std::io::stdout().flush()?;
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}
