//! A whole cluster on one machine, in one folder:
//!
//! ```text
//! cluster.toml, tls/    the configuration and certificates
//! store/, etcd-N/       the volume, and each etcd member's data
//! ceph.conf, ceph/      in place of store/: Ceph's settings, and its keys and daemons' data
//! mnt/N                 node N's mount
//! log/NAME.log          each process's log
//! run/NAME.{pid,ip}     its pid and address; NAME.id tells it from a stranger with that pid
//! ```

pub mod addresses;
pub mod ceph;
pub mod down;
mod etcd;
pub mod mounts;
mod placement;
pub mod process;
mod settings;
pub mod up;

use std::fmt;
use std::fs::{self, File};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use glockworks_cluster::MasterId;
use nix::sys::signal::Signal;

use crate::config::{Config, Local};
use addresses::Block;
use process::{Process, State, write_whole};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    Store,
    Ceph(ceph::Daemon),
    Etcd(u16),
    Master(u16),
    Node(u16),
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store => write!(formatter, "store"),
            Self::Ceph(daemon) => daemon.fmt(formatter),
            Self::Etcd(index) => write!(formatter, "etcd-{index}"),
            Self::Master(index) => write!(formatter, "master-{index}"),
            Self::Node(index) => write!(formatter, "node-{index}"),
        }
    }
}

impl FromStr for Service {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name.split_once('-').map(|(role, index)| (role, index.parse())) {
            None if name == "store" => Ok(Self::Store),
            Some(("mon", Ok(index))) => Ok(Self::Ceph(ceph::Daemon::Monitor(index))),
            Some(("mgr", Ok(0))) => Ok(Self::Ceph(ceph::Daemon::Manager)),
            Some(("osd", Ok(index))) => Ok(Self::Ceph(ceph::Daemon::Osd(index))),
            Some(("etcd", Ok(index))) => Ok(Self::Etcd(index)),
            Some(("master", Ok(index))) => Ok(Self::Master(index)),
            Some(("node", Ok(index))) => Ok(Self::Node(index)),
            _ => Err("expected a name such as store, etcd-0, master-1 or node-2"),
        }
    }
}

/// The folder of a local cluster, and the processes that it records.
pub struct Folder(pub PathBuf);

impl Folder {
    fn run_file(&self, service: Service, extension: &str) -> PathBuf {
        self.0.join(format!("run/{service}.{extension}"))
    }

    fn log(&self, service: Service) -> PathBuf {
        self.0.join(format!("log/{service}.log"))
    }

    fn mount(&self, node: u16) -> PathBuf {
        self.0.join(format!("mnt/{node}"))
    }

    /// Keeps two commands from starting the same process.
    fn lock(&self) -> Result<File> {
        let lock = File::create(self.0.join("run/lock"))
            .with_context(|| format!("cannot use {}; run this as root", self.0.display()))?;
        lock.lock()?;
        Ok(lock)
    }

    /// Whatever was ever started, even if the configuration no longer lists it.
    fn recorded(&self) -> Vec<Service> {
        let files = fs::read_dir(self.0.join("run")).into_iter().flatten().flatten();
        let mut services: Vec<_> =
            files.filter_map(|file| file.path().file_stem()?.to_str()?.parse().ok()).collect();
        services.sort();
        services.dedup();
        services
    }

    fn daemon(&self, service: Service) -> Option<Process> {
        Process::load(&self.run_file(service, "id"))
    }

    /// Their daemons, and what those have started: a node has a supervisor.
    fn processes(&self, services: &[Service]) -> Vec<(Service, Process)> {
        let sessions = process::by_session();
        let of = |&service| {
            let all = self.daemon(service).map(|daemon| daemon.with_followers(&sessions));
            all.into_iter().flatten().map(move |process| (service, process))
        };
        services.iter().flat_map(of).collect()
    }

    fn state(&self, service: Service) -> State {
        self.daemon(service).map_or(State::Gone, |process| process.state())
    }

    fn is_alive(&self, service: Service) -> bool {
        matches!(self.state(service), State::Running | State::Paused)
    }

    fn start(&self, service: Service, command: Command, block: Block) -> Result<()> {
        write_whole(&self.run_file(service, "ip"), &block.of(service).to_string())?;
        let program = command.get_program().to_owned();
        let log = File::options().append(true).create(true).open(self.log(service))?;
        let process = Process::detach(command, log)
            .with_context(|| format!("cannot run {}; `make` installs it", program.display()))?;
        process.save(&self.run_file(service, "id"))?;
        Ok(write_whole(&self.run_file(service, "pid"), &process.pid.to_string())?)
    }

    /// Kills what is left of `services`. Returns those that would not die.
    fn clear(&self, services: &[Service]) -> Result<Vec<Service>> {
        let daemons = services.iter().filter_map(|&service| self.daemon(service));
        daemons.for_each(|daemon| daemon.signal(Signal::SIGKILL));
        let mut left = self.processes(services);
        // A supervisor empties the kernel's caches before it ends, which we cannot.
        left.iter().for_each(|(_, process)| process.signal(Signal::SIGCONT));
        wait_until_gone(&mut left, PURGE_TIME);
        let mount = |service: &Service| match service {
            Service::Node(node) => Some(self.mount(*node)),
            _ => None,
        };
        let paths: Vec<_> = left.iter().filter_map(|(service, _)| mount(service)).collect();
        paths.iter().try_for_each(|path| mounts::outwait_purge(path))?;
        left.iter().for_each(|(_, process)| process.signal(Signal::SIGKILL));
        // All the mounts stay, and give errors until new ones take their places.
        for path in paths {
            if let Some(connection) = glockworks_mount::connection_at(&path)? {
                let _shown_by_the_wait = glockworks_mount::sever(&path, connection);
            }
        }

        let stuck = wait_until_gone(&mut left, Duration::from_secs(10));
        for &service in services.iter().filter(|service| !stuck.contains(service)) {
            for extension in ["pid", "id"] {
                fs::remove_file(self.run_file(service, extension)).ok();
            }
        }
        Ok(stuck)
    }
}

/// Whatever is left after this is killed, once it is seen not to be dropping pages.
const PURGE_TIME: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// Leaves in `processes` those that are still there, and returns their services.
fn wait_until_gone(processes: &mut Vec<(Service, Process)>, limit: Duration) -> Vec<Service> {
    let deadline = Instant::now() + limit;
    loop {
        processes.retain(|(_, process)| !process.is_gone());
        if processes.is_empty() || Instant::now() > deadline {
            let mut services: Vec<_> = processes.iter().map(|(service, _)| *service).collect();
            services.dedup();
            return services;
        }
        std::thread::sleep(POLL);
    }
}

fn local(config: &Config) -> Result<&Local> {
    let path = config.path();
    let local = config.local.as_ref();
    local.with_context(|| {
        format!("{} describes a cluster of separate machines; name another folder", path.display())
    })
}

/// The address of a benchmark's lock client, which is recorded like any other process's.
pub fn client_address(config: &Config, index: u16, name: &str) -> Result<IpAddr> {
    let address = Block(local(config)?.addresses).of_client(index);
    write_whole(&config.folder.join(format!("run/{name}.ip")), &address.to_string())?;
    Ok(address)
}

/// No report tells a drained master from one that is about to serve, and `up` waits only for the second.
pub fn note_drained(config: &Config, master: MasterId, is_drained: bool) -> Result<()> {
    if config.local.is_some() {
        crate::ownership::replace_secret(&drain_mark(config, master), &is_drained.to_string())?;
    }
    Ok(())
}

fn is_drained(config: &Config, master: MasterId) -> bool {
    std::fs::read_to_string(drain_mark(config, master)).is_ok_and(|text| text == "true")
}

/// A master that is started again has another id.
fn drain_mark(config: &Config, master: MasterId) -> PathBuf {
    config.folder.join(format!("run/drained-{}", master.0))
}
