//! `mount`, and the supervisor that it starts as its child.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_cluster::TraceFile;
use glockworks_format::Side;
use glockworks_machine::linux::procfs;
use glockworks_machine::linux::server_group::ServerGroup;
use glockworks_mount::{FileServer, MountSettings, NodeSettings, Restrictions};
use glockworks_runtime::{block_on, spawn};
use nix::errno::Errno;

use crate::config::{Config, ConfigArgument};
use crate::metrics;
use crate::wiring::{Wiring, own_address};

const ROUTE_POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// What `status` and the logs call this node [default: the machine's name]
    #[arg(long)]
    name: Option<String>,
    /// Where it connects from, and other nodes reach it [default: the one that reaches the store, or else the masters]
    #[arg(long, value_name = "IP", value_parser = crate::config::ip_address)]
    address: Option<IpAddr>,
    // This keeps a machine's programs from changing the volume. It is only the kernel's flag: the
    // node still writes to the disk, and no gain in speed was measured. It is off because most
    // machines must write. Turn it on for one that should only read. See
    // journal/mounting-from-fstab.md.
    /// Let no program on this machine change the volume
    #[arg(long)]
    read_only: bool,
    // This keeps programs on the volume from being run on this machine. No gain was measured. It is
    // off, as on any file system, so that programs can be kept there. Turn it on where the volume
    // should hold only data. journal/mounting-from-fstab.md says how it outlasts a crash.
    /// Let no program be run from the volume
    #[arg(long)]
    no_exec: bool,
    /// Show noatime in the mount table; opens are recorded all the same
    #[arg(long)]
    no_atime: bool,
    // `Timing` says what this gains, and why it is off. See journal/waiting-for-the-disk.md.
    /// Have calls wait while the disk is away, in place of failing after 25 s
    #[arg(long)]
    hard: bool,
    /// What the mount table shows. `mount -a` compares it with the line in fstab.
    #[arg(long, hide = true, default_value = "glockworks")]
    source: String,
    // With this a farm comes back from a power cut whose controllers start late. It is off because a
    // wrong address looks the same, and should be refused at once. The mount helper turns it on for
    // `timeout=0`. See journal/bugs/late-controller-fails-boot.md.
    /// Wait for good while the fence agent cannot give this machine's status.
    #[arg(long, hide = true)]
    await_controller: bool,
    /// Makes this the private mount of the gateway of that name.
    #[arg(long, hide = true, requires_all = ["protocol", "server_group"])]
    gateway: Option<String>,
    #[arg(long, hide = true, requires = "gateway")]
    protocol: Option<crate::gateway::Protocol>,
    #[arg(long, hide = true, requires = "gateway")]
    publish: Vec<String>,
    #[arg(long, hide = true, requires = "gateway")]
    server_group: Option<PathBuf>,
    /// Where the volume appears
    #[arg(value_name = "FOLDER")]
    mount_point: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    let mount_point = arguments.mount_point.clone();
    check_mount_point(&mount_point)?;
    let name = match &arguments.name {
        Some(name) => name.clone(),
        None => nix::unistd::gethostname()?.to_string_lossy().into_owned(),
    };
    crate::certify::check_name(&name)?;
    config.require_choice_of_agent()?;
    ensure!(
        config.allows_file_leases() || !grants_file_leases()?,
        "this kernel grants file leases (F_SETLEASE), and each node could grant one on the same \
         file; run `sysctl -w fs.leases-enable=0`, or set allow_file_leases = true under [nodes] \
         if no program takes one on the volume"
    );
    let usual_address = await_route(&config);
    let address = arguments.address.unwrap_or(usual_address);
    ensure!(
        !address.is_unspecified() && !address.is_multicast() && super::is_here((address, 0).into()),
        "{address} is not one of this machine's addresses; `ip address` lists them"
    );
    let server = config.a_server();
    let can_reach =
        address.is_ipv4() == server.is_ipv4() && (!address.is_loopback() || super::is_here(server));
    ensure!(can_reach, "{address} cannot reach the server at {server}; leave out --address");
    let wiring = Wiring::for_any_machine(&config, Some(address))?;
    super::become_daemon(&name);
    super::use_huge_pages_of(config.nodes.memory.0);

    block_on(async {
        let (mut environment, mut member) = wiring.membership(&name).await?;
        if arguments.hard {
            member.timing = config.timing.harden(member.timing);
        }
        if let Some(path) = config.trace_file(&name)? {
            let mut file = TraceFile::open(path)?;
            file.has_fences = config.ceph.is_some();
            environment.trace = Some(Rc::new(file));
        }
        if config.metrics.enabled {
            let observer = Rc::clone(&environment.observer);
            if config.metrics.programs {
                observer.always_count_programs();
            }
            let fill = async move |page: &mut _| metrics::node(page, &observer, &wiring).await;
            metrics::serve((address, config.metrics.node_port).into(), "node", &name, fill);
        }
        spawn(super::precedence::take_while_hosting(Rc::clone(&environment.observer)));
        let settings = NodeSettings {
            cluster_id: config.cluster_id,
            member,
            filesystem: glockworks_fs::Settings {
                memory_bytes: config.nodes.memory.0,
                ..Default::default()
            },
            mount: MountSettings {
                mount_point,
                source: arguments.source.clone(),
                restrictions: Restrictions {
                    read_only: arguments.read_only,
                    no_exec: arguments.no_exec,
                    no_atime: arguments.no_atime,
                },
                is_restart: std::env::var_os(crate::helper::tend::RESTART).is_some(),
                on_mounted: announce,
                supervisor_arguments: vec!["supervise".into()],
            },
            // A farm on one machine has its own proof, and must never reset that machine.
            watchdog: config.nodes.watchdog.clone().filter(|_| !address.is_loopback()),
            awaits_controller: arguments.await_controller,
            file_server: file_server(arguments)?,
        };
        Ok(glockworks_mount::run(&environment, settings).await?)
    })
}

fn file_server(arguments: &Arguments) -> Result<Option<Rc<FileServer>>> {
    let Arguments {
        gateway: Some(name), protocol: Some(protocol), server_group: Some(path), ..
    } = arguments
    else {
        return Ok(None);
    };
    Ok(Some(Rc::new(FileServer {
        side: Side::of_gateway(name),
        protocol: (*protocol).into(),
        published: arguments.publish.clone(),
        group: ServerGroup::open(path)
            .with_context(|| format!("cannot read {}", path.display()))?,
    })))
}

pub fn check_mount_point(mount_point: &Path) -> Result<()> {
    ensure!(nix::unistd::geteuid().is_root(), "only root can mount; run this as root");
    // Asks nothing of a mount that is there already, which may be a dead predecessor's.
    let missing = nix::fcntl::readlink(mount_point) == Err(Errno::ENOENT);
    ensure!(!missing, "{} does not exist; create it first", mount_point.display());
    let resolved = glockworks_mount::resolve(mount_point)
        .with_context(|| format!("cannot mount on {}; name a folder", mount_point.display()))?;
    let is_folder = glockworks_mount::restrictions_at(&resolved)?.is_some() || resolved.is_dir();
    ensure!(is_folder, "{} is not a folder; name one that is", mount_point.display());
    Ok(())
}

/// It grants them without asking any file system, and FUSE can neither refuse nor break one.
fn grants_file_leases() -> Result<bool> {
    let setting = procfs::read("sys/fs/leases-enable")
        .context("cannot read fs.leases-enable; run this as the machine's own root")?;
    Ok(setting.trim_ascii() != b"0")
}

/// After a power cut a machine is often up before its switch, and a line in fstab is tried only once.
fn await_route(config: &Config) -> IpAddr {
    let mut has_complained = false;
    loop {
        match own_address(config) {
            Ok(address) => return address,
            Err(_) if has_complained => std::thread::sleep(ROUTE_POLL),
            Err(error) => {
                crate::logging::say(&format!("Waiting for the network: {error:#}"));
                has_complained = true;
            }
        }
    }
}

/// To systemd or `mount.glockworks`, if one of them is waiting.
fn announce() {
    let _nobody_waits = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]);
}

pub fn supervise() -> Result<()> {
    crate::logging::start("info");
    Ok(glockworks_mount::supervise()?)
}

#[derive(clap::Args)]
pub struct Abandoned {
    /// Where the volume is mounted
    #[arg(value_name = "FOLDER")]
    mount_point: PathBuf,
}

/// For a service manager to run whenever a node has ended.
pub fn abort_if_abandoned(arguments: &Abandoned) -> Result<()> {
    crate::logging::start("info");
    let mount_point = glockworks_mount::resolve(&arguments.mount_point)?;
    Ok(glockworks_mount::abort_if_abandoned(&mount_point)?)
}
