//! `revoke`: shuts one machine out, while the farm runs.

pub mod list;
pub mod register;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use glockworks_disk::StoreClient;
use glockworks_net::{Network, Role, Service, TcpNetwork, Tls, Transport, is_revocation};
use glockworks_runtime::{block_on, sleep, timeout};

use self::register::Register;
use crate::certify;
use crate::config::{Config, ConfigArgument};
use crate::wiring::Wiring;
use crate::wording::some_of;

const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The machine's name, as it was given to `certify`
    name: String,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (config, name) = (arguments.config.load()?, &arguments.name);
    ensure!(
        config.tls,
        "this cluster has no certificates, so only a firewall can shut a machine out"
    );
    let (authority, mut register) = (certify::authority(&config)?, Register::open(&config)?);
    let serial = register.revoke(name)?;
    // Only the servers' own refusal of such a certificate shows that they have heard.
    let outcast = Tls::new(&authority.issue_for(name, Role::Node(serial))?)?;
    let laggards = block_on(async {
        let wiring = Wiring::new(&config, None)?;
        let published = list::publish(&wiring, register.revoked()).await;
        published.context("nothing is revoked for sure; see `glockworks status`, and try again")?;
        register.save()?;
        anyhow::Ok(
            await_refusals(&config, Transport { tls: Some(outcast), ..wiring.transport }).await,
        )
    })?;
    ensure!(
        laggards.is_empty(),
        "{name} is revoked, but there is no word from {}; a server learns of it when it next \
         reaches etcd. Run this again to check",
        some_of(&laggards)
    );
    println!(
        "Revoked {name}. Every server refuses it now. If it had the volume mounted, it is fenced."
    );
    if config.store.is_none() {
        println!("It can still reach the disk itself, so take away its access to that too.");
    }
    Ok(())
}

/// Returns the servers that have not been seen to refuse.
async fn await_refusals(config: &Config, outcast: Transport) -> Vec<SocketAddr> {
    let store = config.store.as_ref().map(|store| store.address);
    let is_refused_at = async |address| match Some(address) == store {
        true => StoreClient::new(outcast.clone(), address)
            .open()
            .await
            .is_err_and(|it| is_revocation(&it)),
        false => TcpNetwork::new(outcast.clone())
            .connect(address, Service::Locks)
            .await
            .is_err_and(|it| is_revocation(&it)),
    };
    let watch = async |address| {
        let refusal = async {
            while !is_refused_at(address).await {
                sleep(POLL).await;
            }
        };
        timeout(PATIENCE, refusal).await.is_err().then_some(address)
    };
    let servers = config.masters.addresses.iter().copied().chain(store);
    join_all(servers.map(watch)).await.into_iter().flatten().collect()
}
