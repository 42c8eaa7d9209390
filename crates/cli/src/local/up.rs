//! `up`: starts whatever of a local cluster is not running, and waits until it all works.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use glockworks_cluster::{
    ClusterStatus, MasterReport, StoreError, View, ViewStore, read_view, replace_earlier_view,
};
use glockworks_disk::DiskError;
use glockworks_format::{SuperblockError, VolumeError, read_geometry};
use glockworks_net::Build;
use glockworks_runtime::{block_on, sleep, timeout};

use super::addresses::Block;
use super::mounts::{self, Probe};
use super::process::State;
use super::settings::Settings;
use super::{Folder, POLL, Service, ceph, etcd};
use crate::config::{Config, FILE_NAME};
use crate::ownership;
use crate::wiring::Wiring;
use crate::wording::some_of;

/// Long enough to fence and replay a whole farm that crashed.
const PATIENCE: Duration = Duration::from_secs(90);
const ATTEMPT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the configuration, the volume, the logs and the mounts
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Start only these, such as store,etcd-0,master-1,node-2, and do not wait for them
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<Service>,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let began = Instant::now();
    let folder = create_folder(&arguments.folder)?;
    let config = configure(&folder, &arguments.settings)?;
    let local = super::local(&config)?.clone();
    let up = Up { block: Block(local.addresses), nodes: local.nodes, config, folder };

    let all = up.services();
    if let Some(unknown) = arguments.only.iter().find(|service| !all.contains(service)) {
        bail!("this cluster has no {unknown}");
    }
    if !arguments.only.is_empty() {
        return block_on(up.start(&arguments.only));
    }
    block_on(up.bring_up(&all))?;
    let mounts = match up.nodes {
        0 => "It has no mounts".to_owned(),
        1 => format!("Its mount is {}", up.folder.mount(0).display()),
        nodes => format!("Its mounts are {} to {}", up.folder.mount(0).display(), nodes - 1),
    };
    println!("The cluster is up, after {:.1} s. {mounts}.", began.elapsed().as_secs_f64());
    Ok(())
}

fn create_folder(path: &Path) -> Result<Folder> {
    ownership::create_folder(path, 0o755)?;
    // Other users of this machine get the mounts, and nothing else.
    for (part, mode) in [("run", 0o700), ("log", 0o700), ("mnt", 0o755)] {
        ownership::create_folder(&path.join(part), mode)?;
    }
    Ok(Folder(path.canonicalize()?))
}

fn configure(folder: &Folder, settings: &Settings) -> Result<Config> {
    let _lock = folder.lock()?;
    let path = folder.0.join(FILE_NAME);
    if !path.exists() {
        let config = settings.new_cluster(&folder.0)?;
        crate::init::write(&config)?;
        return Ok(config);
    }
    let saved = Config::load(&path)?;
    let config = settings.apply(saved.clone())?;
    if config != saved {
        config.save()?;
    }
    Ok(config)
}

struct Up {
    config: Config,
    folder: Folder,
    block: Block,
    nodes: u16,
}

impl Up {
    fn etcd(&self) -> etcd::Members<'_> {
        etcd::Members { config: &self.config, folder: &self.folder, block: self.block }
    }

    /// Exists once the volume does. A blank disk after that is a disaster to report, not to mend.
    fn marker(&self) -> PathBuf {
        self.folder.0.join("formatted")
    }

    fn masters(&self) -> impl Iterator<Item = Service> + use<> {
        (0..self.config.masters.addresses.len() as u16).map(Service::Master)
    }

    fn disk_services(&self) -> Vec<Service> {
        match self.config.ceph {
            Some(_) => ceph::daemons().map(Service::Ceph).collect(),
            None => vec![Service::Store],
        }
    }

    fn services(&self) -> Vec<Service> {
        let servers = self.etcd().all().map(Service::Etcd).chain(self.masters());
        servers.chain(self.disk_services()).chain((0..self.nodes).map(Service::Node)).collect()
    }

    async fn bring_up(&self, all: &[Service]) -> Result<()> {
        let paused = |service: &Service| self.folder.state(*service) == State::Paused;
        let (paused, all): (Vec<_>, Vec<_>) = all.iter().copied().partition(paused);
        if !paused.is_empty() {
            eprintln!("Paused by a signal, and left so: {}.", some_of(&paused));
        }
        let (nodes, servers): (Vec<_>, Vec<_>) =
            all.iter().partition(|service| matches!(service, Service::Node(_)));
        let wiring = Wiring::new(&self.config, None)?;
        let is_ours = |service: &Service| !matches!(service, Service::Etcd(_));
        let was_running =
            self.folder.recorded().into_iter().filter(is_ours).any(|it| self.folder.is_alive(it));
        if was_running {
            // Now too, since an earlier release's store may never answer this one.
            self.take_over_view(&wiring, was_running).await?;
        }

        self.start(&servers).await?;
        self.wait_for_volume(&wiring).await?;
        for &service in &servers {
            if let Service::Etcd(member) = service {
                self.wait_for_etcd(&wiring, member).await?;
            }
        }
        if self.take_over_view(&wiring, was_running).await? {
            // A master that has read the earlier view has ended, or is about to.
            let masters = Vec::from_iter(self.masters().filter(|it| servers.contains(it)));
            let stuck = self.folder.lock().and_then(|_lock| self.folder.clear(&masters))?;
            ensure!(stuck.is_empty(), "what is left of {} will not die", some_of(&stuck));
            self.start(&masters).await?;
        }
        self.start(&nodes).await?;
        let view = self.wait_for_masters(&wiring, &servers).await?;
        self.wait_for_mounts(&nodes).await?;
        // Every process is then of this release, and an older level has bugs that the newest cures.
        if !was_running
            && view.is_some_and(|view| view.level < Build::this().levels.newest)
            && let Err(error) = crate::orders::reach_newest_level(&wiring).await
        {
            eprintln!("The upgrade is not finished: {error:#}.");
        }
        Ok(())
    }

    async fn start(&self, services: &[Service]) -> Result<()> {
        let _lock = self.folder.lock()?;
        let mut missing = services.to_vec();
        missing.sort();
        missing.dedup();
        missing.retain(|&service| !self.folder.is_alive(service));
        if missing.is_empty() {
            return Ok(());
        }
        let stuck = self.folder.clear(&missing)?;
        ensure!(stuck.is_empty(), "what is left of {} will not die", some_of(&stuck));

        let (mut etcd_members, mounted) = (Vec::new(), mounts::all()?);
        let mut ceph_daemons = Vec::new();
        for service in missing {
            let mut command = Command::new(std::env::current_exe()?);
            match service {
                Service::Etcd(member) => {
                    etcd_members.push(member);
                    continue;
                }
                Service::Ceph(daemon) => {
                    ceph_daemons.push(daemon);
                    continue;
                }
                Service::Store if self.marker().exists() => command.arg("store"),
                Service::Store => command.args(["store", "--create"]),
                Service::Master(index) => command.arg("master").arg(format!("--index={index}")),
                Service::Node(index) => {
                    if !mounted.contains(&self.folder.mount(index)) {
                        ownership::create_folder(&self.folder.mount(index), 0o755)?;
                    }
                    super::placement::place_node(&mut command, index, self.nodes);
                    command.arg("mount").arg(self.folder.mount(index));
                    command.arg(format!("--name={service}"));
                    command.arg(format!("--address={}", self.block.of(service)))
                }
            };
            command.arg("--config").arg(self.config.path());
            self.folder.start(service, command, self.block)?;
        }
        self.etcd().start(&etcd_members).await?;
        ceph::start(&self.config, &ceph_daemons)
    }

    /// Asks `awaited` which services are not ready, until none is left or one of them has ended.
    async fn wait(&self, mut awaited: impl AsyncFnMut() -> Result<Vec<Service>>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let left = awaited().await?;
            let Some(&first) = left.first() else { return Ok(()) };
            let ended = |service: &&Service| self.folder.state(**service) == State::Gone;
            if let Some(&service) = left.iter().find(ended) {
                bail!("{service} ended: {}", self.last_words(service));
            }
            if Instant::now() > deadline {
                bail!("gave up waiting for {}: {}", some_of(&left), self.last_words(first));
            }
            sleep(POLL).await;
        }
    }

    fn last_words(&self, service: Service) -> String {
        let path = self.folder.log(service);
        let log = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let last = || log.lines().rev().filter(|line| !line.is_empty()).take(5);
        let line = last().find_map(|line| line.strip_prefix("glockworks: ")).or(last().next());
        format!("{} (see {})", line.unwrap_or("its log is empty"), path.display())
    }

    async fn wait_for_volume(&self, wiring: &Wiring) -> Result<()> {
        let mut disk = None;
        self.wait(async || {
            if let Some((client, size)) = self.config.ceph_client().zip(self.config.disk_size())
                && !self.marker().exists()
            {
                let Ok(created) = timeout(5 * ATTEMPT, client.create(size.0)).await else {
                    return Ok(self.disk_services());
                };
                created?;
            }
            disk = match wiring.reach_disk().await {
                Err(error) if matches!(error.downcast_ref(), Some(DiskError::Unfit(_))) => {
                    bail!(error)
                }
                reached => reached.ok(),
            };
            Ok(if disk.is_some() { vec![] } else { self.disk_services() })
        })
        .await?;
        let disk = disk.expect("the wait ends when the disk is open");
        let _lock = self.folder.lock()?;
        let marker = self.marker();
        if !marker.exists() {
            let own = wiring.reach_disk().await?;
            crate::volume::format_if_blank(&*own, wiring.transport.cluster_id).await?;
            ownership::write_secret(
                &marker,
                "While this file exists, `glockworks up` formats nothing.\n",
            )?;
        }
        match read_geometry(&*disk).await {
            Err(VolumeError::Superblock(SuperblockError::Older(format))) => bail!(
                "the volume has format {format}, of an earlier release; run `glockworks down {0}` and \
                 `glockworks upgrade --config {0}`, and then this again",
                self.folder.0.display()
            ),
            read => Ok(read.map(drop)?),
        }
    }

    async fn wait_for_etcd(&self, wiring: &Wiring, member: u16) -> Result<()> {
        let service = Service::Etcd(member);
        let store = wiring.view_store_at(&[self.config.etcd.addresses[usize::from(member)]])?;
        let unanswered = async || {
            let answered = matches!(timeout(ATTEMPT, store.read()).await, Ok(Ok(_)));
            Ok(if answered { vec![] } else { vec![service] })
        };
        match self.wait(unanswered).await {
            // etcd ends by itself, at any moment, when the others find that it has gone back in time.
            Err(_) if !self.folder.is_alive(service) && self.config.etcd.addresses.len() > 1 => {
                self.etcd().replace(member).await.with_context(|| self.last_words(service))?;
                self.wait(unanswered).await
            }
            outcome => outcome,
        }
    }

    /// Returns whether it has replaced an earlier release's view.
    async fn take_over_view(&self, wiring: &Wiring, was_running: bool) -> Result<bool> {
        let store = wiring.view_store()?;
        match read_view(&*store).await {
            Err(error) if error.is_of_an_earlier_release() && was_running => bail!(
                "an earlier release has started this cluster; run `glockworks down {}`, and then this again",
                self.folder.0.display()
            ),
            Err(error) if error.is_of_an_earlier_release() => {
                Ok(replace_earlier_view(&*store).await?)
            }
            // etcd may have been paused on purpose.
            Ok(_) | Err(StoreError::Unavailable(_)) => Ok(false),
            Err(unknown) => bail!(unknown),
        }
    }

    /// Returns the view as it last saw it.
    async fn wait_for_masters(&self, wiring: &Wiring, servers: &[Service]) -> Result<Option<View>> {
        let mut seen = None;
        self.wait(async || {
            let ClusterStatus { view, masters, .. } = wiring.survey(0).await?;
            seen.clone_from(&view);
            let has_its_share = |report: &MasterReport, view: &View| {
                (view.is_serving(report.id) || super::is_drained(&self.config, report.id))
                    && view.shards_of(report.id).len() == report.shards.len()
            };
            let late = self.masters().zip(masters).filter(|(_, (_, report))| {
                !matches!((report, &view), (Ok(report), Some(view)) if has_its_share(report, view))
            });
            Ok(late.map(|(master, _)| master).filter(|master| servers.contains(master)).collect())
        })
        .await?;
        Ok(seen)
    }

    async fn wait_for_mounts(&self, nodes: &[Service]) -> Result<()> {
        let mut probes: BTreeMap<u16, Option<Probe>> = (0..self.nodes)
            .filter(|&node| nodes.contains(&Service::Node(node)))
            .map(|node| (node, None))
            .collect();
        self.wait(async || {
            let mounted = mounts::all()?;
            let mut working = Vec::new();
            for (&node, probe) in &mut probes {
                let mount = self.folder.mount(node);
                match probe.as_mut().map(Probe::worked).transpose()? {
                    _ if !mounted.contains(&mount) => *probe = None,
                    Some(Some(true)) => working.push(node),
                    Some(None) => {}
                    Some(Some(false)) | None => *probe = Some(Probe::start(&mount)?),
                }
            }
            probes.retain(|node, _| !working.contains(node));
            Ok(probes.keys().copied().map(Service::Node).collect())
        })
        .await
    }
}
