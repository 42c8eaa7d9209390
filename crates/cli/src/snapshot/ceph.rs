//! Snapshots that Ceph keeps, of the volume's image.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_ceph::{CephClient, snapshot_in_use};

use super::hold::while_held;
use super::{Listed, Opened, Refusal};
use crate::config::Config;
use crate::wiring::Wiring;

/// Ends a snapshot's name in Ceph until its hold is known to have lasted.
const UNFINISHED: &str = "~unfinished";

pub async fn create(config: &Config, client: &CephClient, name: &str) -> Result<Duration> {
    Wiring::new(config, None)?;
    let is_taken = list(config, client).await?.iter().any(|snapshot| snapshot.name == name);
    ensure!(!is_taken, Refusal::Taken(name.to_owned()));
    let (draft, mut is_made) = (format!("{name}{UNFINISHED}"), false);
    let take = async { Ok(client.create_snapshot(&draft).await.map(|_| is_made = true)?) };
    let held = while_held(config, take).await;
    if held.is_ok() {
        client.rename_snapshot(&draft, name).await?;
    } else if is_made && let Err(error) = client.delete_snapshot(&draft).await {
        eprintln!("The unfinished snapshot {name} is left: {error}.");
    }
    held.context("no snapshot was taken")
}

pub async fn list(config: &Config, client: &CephClient) -> Result<Vec<Listed>> {
    // The client itself waits for good.
    Wiring::for_any_machine(config, None)?.reach_disk().await?;
    let listed = client.snapshots().await?.into_iter().map(|snapshot| Listed {
        name: snapshot.name.trim_end_matches(UNFINISHED).to_owned(),
        time: snapshot.taken,
        is_whole: !snapshot.name.ends_with(UNFINISHED),
    });
    Ok(listed.collect())
}

async fn find(config: &Config, client: &CephClient, name: &str) -> Result<Listed> {
    let named = list(config, client).await?.into_iter().filter(|snapshot| snapshot.name == name);
    Ok(named.max_by_key(|snapshot| snapshot.is_whole).ok_or(Refusal::Missing(name.to_owned()))?)
}

pub async fn delete(config: &Config, client: &CephClient, name: &str) -> Result<()> {
    // Any machine may read a snapshot, but this is an order.
    Wiring::new(config, None)?;
    let ending = if find(config, client, name).await?.is_whole { "" } else { UNFINISHED };
    let in_ceph = format!("{name}{ending}");
    let deleted = client.delete_snapshot(&in_ceph).await;
    ensure!(deleted != Err(snapshot_in_use(&in_ceph)), Refusal::InUse(name.to_owned()));
    Ok(deleted?)
}

pub async fn withdraw(config: &Config, client: &CephClient, name: &str) -> Result<()> {
    if find(config, client, name).await?.is_whole {
        client.rename_snapshot(name, &format!("{name}{UNFINISHED}")).await?;
    }
    Ok(())
}

pub async fn open(config: &Config, client: &CephClient, name: &str) -> Result<Opened> {
    let Listed { is_whole, time, .. } = find(config, client, name).await?;
    ensure!(is_whole, Refusal::Unfinished(name.to_owned()));
    Ok(Opened { disk: client.open_snapshot(name).await?, time, _keepers: Box::new(()) })
}
