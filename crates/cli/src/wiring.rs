//! From a configuration to the real network, disk and etcd that the other crates are given.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_cluster::{
    ClusterStatus, CommandAgent, Environment, EtcdSettings, EtcdStore, EtcdTls, MemberSettings,
    OpenDisk, Origin, RelayedStore, ViewStore, survey,
};
use glockworks_disk::{DeviceClient, Disk, DiskError, StoreClient};
use glockworks_format::{VolumeError, check_cluster, read_geometry};
use glockworks_fs::JournalRecovery;
use glockworks_net::{Credentials, Network, TcpNetwork, Tls, Transport};
use glockworks_runtime::{now, sleep, timeout};
use nix::time::ClockId;

use crate::config::{Config, Store};

const STORE_PATIENCE: Duration = Duration::from_secs(10);

pub struct Wiring {
    config: Config,
    credentials: Option<Credentials>,
    open_disk: OpenDisk,
    pub transport: Transport,
}

impl Wiring {
    /// For a server, or a command that gives orders. Every connection will come from `source`.
    pub fn new(config: &Config, source: Option<IpAddr>) -> Result<Self> {
        let wiring = Self::for_any_machine(config, source)?;
        ensure!(
            !wiring.is_only_a_node(),
            "this machine has only a node's certificate; run this on a server, or give the machine \
             one from `glockworks certify --server`"
        );
        Ok(wiring)
    }

    /// For a mount, or a command that only looks.
    pub fn for_any_machine(config: &Config, source: Option<IpAddr>) -> Result<Self> {
        let credentials = credentials(config)?;
        let tls = credentials.as_ref().map(Tls::new).transpose()?;
        let transport = Transport { cluster_id: config.cluster_id, source, tls };
        let open_disk: OpenDisk = match (&config.device, config.ceph_client()) {
            (_, Some(client)) => Rc::new(move || client.open()),
            (Some(device), None) => {
                let client = DeviceClient::new(
                    device.path.clone(),
                    device.fencing,
                    glockworks_format::PLACE_OF_VOLUME_ID,
                );
                Rc::new(move || client.open())
            }
            (None, None) => {
                let client = StoreClient::new(transport.clone(), config.store()?.address);
                Rc::new(move || {
                    client.forget_unused_store();
                    client.open()
                })
            }
        };
        Ok(Self { config: config.clone(), credentials, open_disk, transport })
    }

    pub fn network(&self) -> Rc<dyn Network> {
        Rc::new(TcpNetwork::new(self.transport.clone()))
    }

    pub fn view_store(&self) -> Result<Rc<dyn ViewStore>> {
        Ok(match self.is_only_a_node() {
            true => Rc::new(RelayedStore {
                network: self.network(),
                masters: self.config.masters.addresses.clone(),
            }),
            false => Rc::new(self.view_store_at(&self.config.etcd.addresses)?),
        })
    }

    pub fn is_only_a_node(&self) -> bool {
        self.credentials.as_ref().is_some_and(Credentials::is_for_a_node)
    }

    pub fn revoked_in_etcd(&self) -> Result<EtcdStore> {
        self.in_etcd("revoked", &self.config.etcd.addresses)
    }

    pub fn view_store_at(&self, endpoints: &[SocketAddr]) -> Result<EtcdStore> {
        self.in_etcd("view", endpoints)
    }

    fn in_etcd(&self, key: &str, endpoints: &[SocketAddr]) -> Result<EtcdStore> {
        let tls = self.credentials.clone().map(|credentials| {
            let Credentials { authority_pem, certificate_pem, key_pem } = credentials;
            EtcdTls { authority_pem, certificate_pem, key_pem, server_name: None }
        });
        Ok(EtcdStore::new(EtcdSettings {
            endpoints: endpoints.to_vec(),
            key: format!("glockworks/{:032x}/{key}", self.config.cluster_id),
            source: self.transport.source,
            tls,
        })?)
    }

    /// For commands, which should not wait for a store that is away.
    pub async fn reach_disk(&self) -> Result<Rc<dyn Disk>> {
        let Some(Store { address, .. }) = self.config.store else {
            let opened = timeout(STORE_PATIENCE, (self.open_disk)()).await;
            let silence = match self.config.ceph {
                Some(_) => "Ceph does not answer; see `ceph status`",
                None => "the device does not answer",
            };
            return Ok(opened.ok().context(silence)??);
        };
        // Not at once: the store logs a connection that says nothing as a stranger's.
        let knock = async {
            sleep(Duration::from_millis(200)).await;
            self.transport.dial(address).await
        };
        tokio::select! {
            biased;
            opened = timeout(STORE_PATIENCE, (self.open_disk)()) => {
                Ok(opened.ok().with_context(|| format!("the store at {address} does not answer"))??)
            }
            Err(error) = knock => Err(error).context("the store is not running"),
        }
    }

    /// `None` if the disk is not the block store's.
    pub async fn build_of_store(&self) -> Result<Option<glockworks_net::Build>> {
        let Some(Store { address, .. }) = self.config.store else { return Ok(None) };
        let store = StoreClient::new(self.transport.clone(), address);
        let build = timeout(STORE_PATIENCE, store.build()).await.ok();
        Ok(Some(build.with_context(|| format!("the store at {address} does not answer"))??))
    }

    pub async fn survey(&self, lock_limit: usize) -> Result<ClusterStatus> {
        let masters = &self.config.masters.addresses;
        Ok(survey(&*self.network(), &*self.view_store()?, masters, lock_limit).await)
    }

    /// Checks each new handle, since a device's path may lead elsewhere after a fencing.
    fn open_own_volume(&self) -> OpenDisk {
        let (open_disk, cluster_id) = (Rc::clone(&self.open_disk), self.config.cluster_id);
        Rc::new(move || {
            let opening = open_disk();
            Box::pin(async move {
                let disk = opening.await?;
                match check_cluster(&*disk, cluster_id).await {
                    Ok(()) => Ok(disk),
                    Err(VolumeError::Disk(error)) => Err(error),
                    Err(refusal) => Err(DiskError::WrongVolume(refusal.to_string())),
                }
            })
        })
    }

    /// What `Member::join` needs. It waits for the store, to learn how many may join.
    pub async fn membership(&self, name: &str) -> Result<(Environment, MemberSettings)> {
        self.transport.tls.iter().for_each(|tls| tls.revoked.expect_list());
        let open_disk = self.open_own_volume();
        let slots = read_geometry(&*open_disk().await?).await?.slots();
        let ip = self.transport.source.map_or_else(|| own_address(&self.config), Ok)?;

        let mut environment = Environment::new(
            self.network(),
            self.view_store()?,
            open_disk,
            Rc::new(JournalRecovery),
        );
        environment.masters = self.config.masters.addresses.len();
        environment.hindsight =
            (self.config.ceph.is_some() || self.config.device.is_some()).then(Rc::default);
        let mut settings = MemberSettings::new(name, ip, slots);
        settings.timing = self.config.timing()?;
        if let Some(agent) = self.config.agent() {
            ensure!(
                !agent.is_alone || agent.machines.contains_key(name),
                "{name} could not be fenced; list it under [fence_agent.machines]"
            );
            let path = self.config.path();
            let agent = CommandAgent::new(agent).following(Arc::new(move || {
                let config = Config::load(&path).map_err(|error| format!("{error:#}"))?;
                Ok(config.agent().ok_or("it names no fence agent now")?.machines)
            }));
            environment.fence_agent = Some(Rc::new(agent));
        }
        let uptime = ClockId::CLOCK_BOOTTIME.now()?.into();
        environment.end_of_boots = Some(now() + settings.timing.boot.saturating_sub(uptime));
        let boot = boot()?;
        let neighbours = glockworks_mount::LocalMounts::open(self.config.cluster_id, boot);
        environment.neighbours = neighbours.ok().map(|it| Rc::new(it) as _);
        settings.origin = Some(Origin::new(boot));
        Ok((environment, settings))
    }
}

/// Half of the kernel's random name for this boot.
fn boot() -> Result<u64> {
    let name = procfs::sys::kernel::random::boot_id().context("cannot read the boot's id")?;
    Ok(u128::from_str_radix(&name.replace('-', ""), 16)? as u64)
}

pub fn credentials(config: &Config) -> Result<Option<Credentials>> {
    config.tls.then(|| crate::certify::load(config)).transpose()
}

/// The address by which this machine reaches the store or else a master, and so most likely the other nodes.
pub fn own_address(config: &Config) -> Result<IpAddr> {
    let server = config.a_server();
    let any: IpAddr =
        if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    // This sends nothing; it only has the kernel choose a route.
    socket.connect(server).with_context(|| format!("this machine has no route to {server}"))?;
    Ok(socket.local_addr()?.ip())
}
