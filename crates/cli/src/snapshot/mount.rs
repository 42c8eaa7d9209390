//! `snapshot mount`: an ordinary node, in a cluster of its own that lives in this one process.
//!
//! So a snapshot is read by the same code as the volume. What that writes, in replaying the journals
//! and renewing its lease, stays in memory.

use std::io::{self, Read, Seek};
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use futures::future::ready;
use glockworks_cluster::{Environment, MasterSettings, MemberSettings, MemoryStore, run_master};
use glockworks_disk::Scratch;
use glockworks_disk::salvage::SalvagingDisk;
use glockworks_format::{Adopted, Repair, adopt, read_geometry};
use glockworks_fs::JournalRecovery;
use glockworks_mount::{MountSettings, NodeSettings, Restrictions};
use glockworks_net::{Authority, TcpNetwork, Tls, Transport};
use glockworks_runtime::block_on;

use super::Named;
use crate::config::Config;
use crate::local::mounts::SNAPSHOTS_SOURCE;
use crate::roles;

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    snapshot: Named,
    /// Where its files appear
    #[arg(value_name = "FOLDER")]
    mount_point: PathBuf,
    // This shows the log, and lets a service manager own the process. It is off because a script
    // wants the command to return once the files are there. See journal/snapshots.md.
    /// Stay, and log to standard error, until it is unmounted
    #[arg(long)]
    foreground: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { snapshot: Named { config, name }, mount_point, foreground } = arguments;
    let config = config.load()?;
    roles::node::check_mount_point(mount_point)?;
    if !foreground {
        return start_server(&config, name, mount_point);
    }
    crate::logging::start("warn");
    block_on(serve(&config, name, mount_point))
}

fn start_server(config: &Config, name: &str, mount_point: &Path) -> Result<()> {
    let mut log = tempfile::tempfile()?;
    if start_daemon(config, name, mount_point, log.try_clone()?.into())?.is_some() {
        let folder = mount_point.display();
        println!("The snapshot {name} is at {folder}, until `umount {folder}`.");
        return Ok(());
    }
    log.rewind()?;
    io::copy(&mut log, &mut io::stderr())?;
    bail!(crate::AlreadyReported)
}

/// Returns once the files are there, or with `None` once the `log` says why not.
pub fn start_daemon(
    config: &Config,
    name: &str,
    mount_point: &Path,
    log: Stdio,
) -> Result<Option<Child>> {
    // Unlike the program's path, this still leads here once a new package has been installed.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("glockworks");
    command.args(["snapshot", "mount", "--foreground", "--config"]).arg(config.path());
    command.arg(name).arg(std::path::absolute(mount_point)?).current_dir("/").process_group(0);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
    let mut daemon = command.spawn()?;
    if daemon.stdout.take().expect("it is piped").read(&mut [0])? > 0 {
        return Ok(Some(daemon));
    }
    daemon.wait()?;
    Ok(None)
}

/// A repair that loses something would have the mount show files that the volume never had.
async fn make_usable(scratch: &Rc<Scratch>, cluster_id: u128) -> Result<()> {
    if let Adopted::ForRepair(_) = adopt(&*scratch.open(), cluster_id, None).await? {
        let disk = SalvagingDisk::new(scratch.open());
        let repair = Repair::plan(&disk, |_| {}).await?;
        if let Some(loss) = repair.actions.iter().find(|action| action.loses) {
            bail!("it needs the repair `{loss}`; restore a copy of it, and repair that");
        }
        repair.apply(&disk).await?;
    }
    Ok(())
}

async fn serve(config: &Config, name: &str, mount_point: &Path) -> Result<()> {
    let snapshot = super::open(config, name).await?;
    let scratch = Scratch::over(Rc::clone(&snapshot.disk));
    let cluster_id = rand::random();
    let adopted = make_usable(&scratch, cluster_id).await;
    adopted.with_context(|| format!("cannot read the snapshot {name}"))?;
    let member =
        MemberSettings::new(name, LOOPBACK, read_geometry(&*scratch.open()).await?.slots());

    // Its master needs a server's certificate, which a node's machine lacks.
    let tls = Some(Tls::new(&Authority::generate()?.issue("snapshot", &[LOOPBACK])?)?);
    let environment = Environment::new(
        Rc::new(TcpNetwork::new(Transport { cluster_id, source: Some(LOOPBACK), tls })),
        Rc::new(MemoryStore::default()),
        Rc::new(move || Box::pin(ready(Ok(scratch.open())))),
        Rc::new(JournalRecovery),
    );
    let master = MasterSettings {
        name: name.to_owned(),
        address: (LOOPBACK, 0).into(),
        locks: Default::default(),
        timing: member.timing,
    };
    let node = NodeSettings {
        cluster_id,
        member,
        filesystem: glockworks_fs::Settings {
            memory_bytes: config.nodes.memory.0,
            snapshot_time: Some(snapshot.time.duration_since(UNIX_EPOCH).unwrap_or_default()),
            ..Default::default()
        },
        mount: MountSettings {
            mount_point: mount_point.to_owned(),
            source: format!("{SNAPSHOTS_SOURCE}{name}"),
            restrictions: Restrictions { read_only: true, no_exec: false, no_atime: true },
            is_restart: false,
            on_mounted: || println!(),
            supervisor_arguments: vec!["supervise".into()],
        },
        awaits_controller: false,
        file_server: None,
        watchdog: None,
    };
    let master = run_master(Rc::clone(&environment.network), Rc::clone(&environment.store), master);
    tokio::select! {
        biased;
        Err(error) = master => Err(error.into()),
        served = glockworks_mount::run(&environment, node) => Ok(served?),
    }
}
