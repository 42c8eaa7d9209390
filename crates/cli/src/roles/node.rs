//! `mount`, and the supervisor that it starts as its child.

use std::net::IpAddr;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use glockworks_cluster::TraceFile;
use glockworks_mount::{MountSettings, NodeSettings};
use glockworks_runtime::block_on;
use nix::errno::Errno;

use crate::config::ConfigArgument;
use crate::wiring::{Wiring, own_address};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// What `status` and the logs call this node [default: the machine's name]
    #[arg(long)]
    name: Option<String>,
    /// Where it connects from, and other nodes reach it [default: the one that reaches the store]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    #[arg(value_name = "FOLDER")]
    mount_point: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    let mount_point = arguments.mount_point.clone();
    // Asks nothing of a mount that is there already, which may be a dead predecessor's.
    let missing = nix::fcntl::readlink(&mount_point) == Err(Errno::ENOENT);
    ensure!(!missing, "{} does not exist; create it first", mount_point.display());
    let name = match &arguments.name {
        Some(name) => name.clone(),
        None => nix::unistd::gethostname()?.to_string_lossy().into_owned(),
    };
    let address = arguments.address.map_or_else(|| own_address(&config), Ok)?;
    std::net::TcpListener::bind((address, 0))
        .with_context(|| format!("{address} is not one of this machine's addresses"))?;
    let wiring = Wiring::new(&config, Some(address))?;
    super::become_daemon(&name);

    block_on(async {
        let (mut environment, member) = wiring.membership(&name).await?;
        if let Some(path) = config.trace_file(&name)? {
            environment.trace = Some(Rc::new(TraceFile::open(path)?));
        }
        let settings = NodeSettings {
            member,
            filesystem: glockworks_fs::Settings { memory_bytes: config.nodes.memory.0 },
            mount: MountSettings {
                mount_point,
                source: "glockworks".to_owned(),
                supervisor_arguments: vec!["supervise".into()],
            },
        };
        Ok(glockworks_mount::run(&environment, settings).await?)
    })
}

pub fn supervise() -> Result<()> {
    crate::system::start_logging("info");
    Ok(glockworks_mount::supervise()?)
}
