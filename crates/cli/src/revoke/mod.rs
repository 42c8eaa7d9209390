//! `revoke`: shuts one machine out, while the farm runs.

pub mod ceph;
pub mod list;
pub mod register;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use glockworks_disk::StoreClient;
use glockworks_net::{Credentials, Network, Service, TcpNetwork, Tls, Transport, is_revocation};
use glockworks_runtime::{block_on, sleep, timeout};

use self::ceph::CephAdmin;
use self::register::{Entry, Register};
use crate::certify;
use crate::config::{Config, ConfigArgument};
use crate::roles::etcd;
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
    /// Give your word that the array, the switch or Ceph has shut the machine out of the disk
    #[arg(long)]
    has_no_disk: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (config, name) = (arguments.config.load()?, &arguments.name);
    ensure!(
        config.tls,
        "this cluster has no certificates, so only a firewall can shut a machine out"
    );
    let (authority, mut register) = (certify::authority(&config)?, Register::open(&config)?);
    let entries = register.revoke(name)?;
    // Only the servers' own refusal of such a certificate shows that they have heard.
    let mightiest = entries.iter().max_by_key(|entry| entry.is_server).expect("there is one");
    let outcast = certify::issue(&authority, &config, name, mightiest.serial, mightiest.is_server)?;
    let (laggards, trusting) = block_on(async {
        let wiring = Wiring::new(&config, None)?;
        let published = list::exchange(&wiring, &mut register).await;
        published.context("nothing is revoked for sure; see `glockworks status`, and try again")?;
        register.save()?;
        register.save_revoked_servers(&authority, &config)?;
        let outcast = Transport { tls: Some(Tls::new(&outcast)?), ..wiring.transport.clone() };
        let members = (0..config.etcd.addresses.len()).filter(|_| mightiest.is_server);
        let trusting = members.map(async |member| {
            let address = etcd::peer_address(&config, member);
            let admits = async |who| etcd::greet(who, address, None).await.is_ok();
            (admits(&outcast).await || !admits(&wiring.transport).await).then_some(address.ip())
        });
        let trusting = Vec::from_iter(join_all(trusting).await.into_iter().flatten());
        anyhow::Ok((await_refusals(&config, outcast.clone()).await, trusting))
    })?;

    let mut left = Vec::from_iter(
        take_disk(&config, &entries, arguments.has_no_disk).err().map(|it| format!("{it:#}")),
    );
    left.extend(register.irrevocable(name));
    if !laggards.is_empty() {
        left.push(format!(
            "there is no word from {}; a server learns of it when it next reaches etcd",
            some_of(&laggards)
        ));
    }
    if !trusting.is_empty() {
        left.push(format!(
            "etcd has not been seen to refuse it at {}; on one of those machines at a time, copy \
             {} to the same place and run `systemctl restart glockworks-etcd`. If it ran a member \
             itself, replace that",
            some_of(&trusting),
            config.tls_folder().join(Credentials::REVOKED_FILE).display()
        ));
    }
    ensure!(
        left.is_empty(),
        "{name} is revoked, but {}. Then run this again",
        left.join(". Also, ")
    );
    println!(
        "Revoked {name}. Every server refuses it now. If it had the volume mounted, it is fenced."
    );
    Ok(())
}

/// Neither a SAN nor Ceph asks for a certificate.
fn take_disk(config: &Config, entries: &[Entry], has_word: bool) -> Result<()> {
    const WORD: &str = "and say so with --has-no-disk";
    // Root there could undo any command of ours, and has the fence agent's passwords too.
    ensure!(
        config.device.is_none() || has_word,
        "it can still write the device; unmap the volume from it at the array, {WORD}"
    );
    let Some(ceph) = CephAdmin::of(config) else { return Ok(()) };
    entries.iter().flat_map(|entry| &entry.ceph_user).try_for_each(|user| ceph.shut_out(user))?;
    ensure!(
        entries.iter().all(|entry| entry.ceph_user.is_some()) || has_word,
        "it shares its user of Ceph with other machines; replace that key, as docs/security.md \
         says, {WORD}"
    );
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
