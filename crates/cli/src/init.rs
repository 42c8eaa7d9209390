//! `init`: the configuration and certificates of a new cluster.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use glockworks_net::Authority;

use crate::config::{Config, ETCD_PORT, MASTER_PORT, STORE_PORT};
use crate::size::Size;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write cluster.toml and the folder tls
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The machine that has the block store
    #[arg(long, value_name = "IP")]
    store: IpAddr,
    /// The machines that run masters
    #[arg(long, value_name = "IPS", value_delimiter = ',', required = true)]
    masters: Vec<IpAddr>,
    /// The machines that run etcd
    #[arg(long, value_name = "IPS", value_delimiter = ',', required = true)]
    etcd: Vec<IpAddr>,
    /// The volume's size
    #[arg(long, default_value = "1T")]
    size: Size,
    /// Neither encrypt nor authenticate connections
    #[arg(long)]
    no_tls: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { folder, store, masters, etcd, size, no_tls } = arguments;
    let at = |ips: &[IpAddr], port| ips.iter().map(|&ip| SocketAddr::new(ip, port)).collect();
    let store = SocketAddr::new(*store, STORE_PORT);
    let mut config = Config::new(folder, at(etcd, ETCD_PORT), store, at(masters, MASTER_PORT));
    config.store.size = *size;
    config.tls = !no_tls;
    config.validate()?;
    ensure!(!config.path().exists(), "{} exists already", config.path().display());
    std::fs::create_dir_all(folder)
        .with_context(|| format!("cannot create {}", folder.display()))?;
    write(&config)?;
    println!("Wrote {}. Copy its folder to every machine.", config.path().display());
    Ok(())
}

/// All processes share one certificate. It proves that they belong to the cluster, nothing more.
pub fn write(config: &Config) -> Result<()> {
    if config.tls {
        let servers = config.etcd.addresses.iter().chain([&config.store.address]);
        // etcd checks where its peers connect from, which on one machine is 127.0.0.1.
        let ips: Vec<_> = servers.map(SocketAddr::ip).chain([Ipv4Addr::LOCALHOST.into()]).collect();
        Authority::generate()?.issue("glockworks", &ips)?.save(&config.tls_folder())?;
    }
    config.save()
}
