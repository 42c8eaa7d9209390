//! `init`: the configuration and certificates of a new cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use glockworks_disk::Fencing;

use crate::address::Address;
use crate::config::{Ceph, Config, Device, ETCD_PORT, MASTER_PORT, STORE_PORT, Store};
use crate::size::Size;
use crate::{certify, ownership};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write cluster.toml, this machine's certificate and the authority's key
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The machine that has the block store: its name or IP address, with a port if that is not the usual one
    #[arg(long, value_name = "MACHINE")]
    #[arg(required_unless_present_any = ["device", "ceph"])]
    store: Option<Address<STORE_PORT>>,
    /// Where that machine keeps the volume [default: DIR/store]
    #[arg(long, value_name = "FOLDER", value_parser = crate::config::folder)]
    store_folder: Option<PathBuf>,
    /// Or else a shared block device, such as a SAN volume
    #[arg(long, value_name = "PATH", conflicts_with_all = ["store", "store_folder", "size"])]
    device: Option<PathBuf>,
    /// Or else an image of Ceph RBD, which `glockworks format` will make
    #[arg(long, value_name = "POOL/IMAGE", value_parser = pool_and_image)]
    #[arg(conflicts_with_all = ["store", "store_folder", "device"])]
    ceph: Option<(String, String)>,
    /// Where every machine has Ceph's own configuration
    #[arg(long, value_name = "FILE", requires = "ceph", default_value = "/etc/ceph/ceph.conf")]
    ceph_configuration: PathBuf,
    /// Whose keyring every machine has
    #[arg(long, value_name = "NAME", requires = "ceph", default_value = "glockworks")]
    ceph_user: String,
    /// The machines that run masters
    #[arg(long, value_name = "MACHINES", value_delimiter = ',', required = true)]
    masters: Vec<Address<MASTER_PORT>>,
    /// The machines that run etcd
    #[arg(long, value_name = "MACHINES", value_delimiter = ',', required = true)]
    etcd: Vec<Address<ETCD_PORT>>,
    /// The program that cuts a failed machine's power, or "none". No node mounts until one is chosen
    #[arg(long, value_name = "PROGRAM")]
    fence_agent: Option<String>,
    /// The volume's size
    #[arg(long, default_value = "1T")]
    size: Size,
    // This saves the cipher's work, but one run of the main job without TLS showed no difference
    // (journal/where-the-main-jobs-time-goes.md). In a profile of the store, the cipher was 6% of
    // the event loops' time (journal/tls-provider.md). It is off because without TLS anyone who can
    // reach a port is a member, including every local user. Turn it on only to measure or debug a
    // throwaway cluster.
    /// Neither encrypt nor authenticate connections
    #[arg(long)]
    no_tls: bool,
    // `allow_file_leases` in config.rs says what this gains, why it is off, and when to turn it on.
    /// Mount even where the kernel grants file leases, which can then have a holder on each node
    #[arg(long)]
    allow_file_leases: bool,
}

fn pool_and_image(text: &str) -> Result<(String, String), &'static str> {
    let (pool, image) =
        text.split_once('/').ok_or("write a pool and an image, such as farm/volume")?;
    Ok((pool.into(), image.into()))
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { folder, store, store_folder, device, masters, etcd, size, no_tls, .. } =
        arguments;
    let members = etcd.iter().map(|it| it.socket).collect();
    let mut config = Config::new(folder, members, masters.iter().map(|it| it.socket).collect());
    config.store = store.as_ref().map(|it| Store { size: *size, ..Store::at(it.socket) });
    let typed = etcd.iter().map(|it| &*it.typed).chain(masters.iter().map(|it| &*it.typed));
    config.spell(typed.chain(store.iter().map(|it| &*it.typed)));
    config.device = device.clone().map(|path| Device { path, fencing: Fencing::Reservations });
    if let (Some(store), Some(folder)) = (&mut config.store, store_folder) {
        store.folder = std::path::absolute(folder)?;
    }
    if let Some((pool, image)) = arguments.ceph.clone() {
        let configuration = std::path::absolute(&arguments.ceph_configuration)?;
        let user = arguments.ceph_user.clone();
        config.ceph = Some(Ceph { pool, image, size: *size, configuration, user });
    }
    config.tls = !no_tls;
    config.nodes.allow_file_leases = Some(arguments.allow_file_leases);
    config.nodes.fence_agent = arguments.fence_agent.clone().unwrap_or_default();
    config.validate()?;
    ensure!(
        !config.path().exists(),
        "{} exists already; edit it, or name another folder",
        config.path().display()
    );
    ownership::create_folder(folder, 0o755)?;
    write(&config)?;
    let next = match config.tls {
        true => "For each other machine, run `glockworks certify NAME FOLDER` here",
        false => "Copy it to every machine. Without TLS, anyone on the network can use the volume",
    };
    println!("Wrote {}. {next}.", config.path().display());
    if let Err(refusal) = config.require_choice_of_agent() {
        println!("No node can mount yet: {refusal}.");
    }
    Ok(())
}

pub fn write(config: &Config) -> Result<()> {
    if config.tls {
        certify::found_authority(config)?;
    }
    config.save()
}
