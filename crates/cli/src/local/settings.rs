//! The flags of `up`, and how they become a new `cluster.toml` or change the one that is there.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};

use super::addresses::{Block, MAX_MASTERS, MAX_NODES};
use super::{Service, ceph};
use crate::config::{
    Config, ETCD_PORT, HotPolicy, Local, MASTER_PORT, NO_AGENT, STORE_PORT, Store,
};
use crate::size::Size;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum DiskKind {
    /// The block store: one process, and one copy
    Store,
    // This keeps the volume through the loss of any one daemon and its data, and has snapshots. It
    // is off because on one machine the copies share a disk, and a small write costs 50 times the
    // store's. Turn it on to try Ceph before a farm uses it. See journal/a-disk-on-ceph.md.
    /// A small Ceph: three monitors, and three OSDs with a copy each
    Ceph,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Settings, which are remembered in DIR/cluster.toml")]
pub struct Settings {
    /// Mounts, as DIR/mnt/0 and up [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_NODES)))]
    nodes: Option<u16>,
    /// Lock masters [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_MASTERS)))]
    masters: Option<u16>,
    /// Members of etcd [default: 1]
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = PossibleValuesParser::new(["1", "3", "5"]).try_map(|n| n.parse::<u16>()))]
    etcd_members: Option<u16>,
    /// What holds the volume [default: store]
    #[arg(long)]
    disk: Option<DiskKind>,
    /// The volume's size; only what is written takes space [default: 1T]
    #[arg(long)]
    size: Option<Size>,
    /// For each node's caches [default: 256M]
    #[arg(long, value_name = "SIZE")]
    node_memory: Option<Size>,
    /// For each master's locks [default: 2G]
    #[arg(long, value_name = "SIZE")]
    master_memory: Option<Size>,
    // `bounce` gave 2 nodes six times the appends of `defer`, and is off because it gave 96 nodes a
    // fifth of the render tasks. Turn it on for a few nodes that share a log, or to make locks move
    // in a test. See `HotPolicy` in config.rs, and journal/bounce-against-defer.md.
    /// What to do with an inode that many nodes write at once [default: defer]
    #[arg(long)]
    hot_policy: Option<HotPolicy>,
    // This saves the cipher's work, but one run of the main job without TLS showed no difference
    // (journal/where-the-main-jobs-time-goes.md). In a profile of the store, the cipher was 6% of
    // the event loops' time (journal/tls-provider.md). It is off because without TLS anyone who can
    // reach a port is a member, including every local user. Turn it on only to measure or debug a
    // throwaway cluster.
    /// Neither encrypt nor authenticate connections
    #[arg(long)]
    no_tls: bool,
    // This lets a test on one machine find a missing flush, by making a kill of the store a power
    // cut. Its gain was not measured, but 64 crash tests of xfstests ran with such a store
    // (journal/outside-suites.md). It is off because it throws writes away on purpose. Turn it on
    // only in tests of crashes, as the audit does. docs/block-store.md describes it.
    /// For tests: killing the store loses unflushed writes, as a power cut would
    #[arg(long)]
    lose_unflushed: bool,
    // The trace lets something outside check that no two nodes held conflicting modes: it showed a
    // planted double grant in the same millisecond (journal/planting-bugs-for-the-audit.md). It is
    // off because it costs a `write` for each change of mode, and its files keep growing. What that
    // costs in speed was not measured. Turn it on for an audit, or to see why a lock moves slowly.
    // docs/internals/trace.md describes it.
    /// Record every change of a lock's mode in DIR/trace
    #[arg(long)]
    trace: bool,
    // This gives Prometheus the figures for the alerts and the dashboard in monitoring/. Neither
    // its gain nor its cost was measured. It is off because it opens ports without TLS, which
    // anyone who reaches them can read. Turn it on when a Prometheus is to watch the cluster. No
    // journal entry covers the switch: journal/looking-into-a-stuck-farm.md says only how far the
    // dashboard was checked. See docs/watching.md.
    /// Serve metrics for Prometheus, on the ports that DIR/cluster.toml gives
    #[arg(long)]
    metrics: bool,
}

impl Settings {
    pub fn new_cluster(&self, folder: &Path) -> Result<Config> {
        let block = Block::pick()?;
        let etcd = addresses(block, Service::Etcd, self.etcd_members.unwrap_or(1), ETCD_PORT);
        let store = Store::at(SocketAddr::new(block.of(Service::Store), STORE_PORT));
        let masters = addresses(block, Service::Master, 3, MASTER_PORT);
        let mut config = Config::new(folder, etcd, masters);
        config.local = Some(Local { nodes: 4, addresses: block.0 });
        config.tls = !self.no_tls;
        config.nodes.allow_file_leases = Some(true);
        let size = self.size.unwrap_or(store.size);
        match self.disk {
            Some(DiskKind::Ceph) => config.ceph = Some(ceph::table(size)?),
            Some(DiskKind::Store) | None => config.store = Some(Store { size, ..store }),
        }
        self.apply(config)
    }

    /// Processes that are running keep the settings that they started with.
    pub fn apply(&self, mut config: Config) -> Result<Config> {
        let size = config.disk_size().map_or_else(|| config.store().map(|it| it.size), Ok)?;
        let (members, fixed) =
            (config.etcd.addresses.len(), "which cannot be changed; use a new folder");
        let is_same_disk =
            self.disk.is_none_or(|new| (new == DiskKind::Ceph) == config.ceph.is_some());
        ensure!(is_same_disk, "this cluster has another kind of disk, {fixed}");
        let is_same_size = self.size.is_none_or(|new| new == size);
        ensure!(is_same_size, "this volume's size is {size}; `glockworks grow` can raise it");
        ensure!(!(self.no_tls && config.tls), "this cluster uses TLS, {fixed}");
        let same = self.etcd_members.is_none_or(|new| usize::from(new) == members);
        ensure!(same, "this cluster's number of etcd members is {members}, {fixed}");

        let mut local = super::local(&config)?.clone();
        local.nodes = self.nodes.unwrap_or(local.nodes);
        ensure!(local.nodes <= MAX_NODES, "one machine can run {MAX_NODES} nodes at most");
        if let Some(count) = self.masters {
            let block = Block(local.addresses);
            config.masters.addresses = addresses(block, Service::Master, count, MASTER_PORT);
        }
        config.local = Some(local);
        config.masters.memory = self.master_memory.unwrap_or(config.masters.memory);
        config.masters.hot_policy = self.hot_policy.unwrap_or(config.masters.hot_policy);
        config.nodes.memory = self.node_memory.unwrap_or(config.nodes.memory);
        // Its nodes share one machine. A folder of version 0.1.0 does not say so yet.
        if config.nodes.fence_agent.is_empty() {
            config.nodes.fence_agent = NO_AGENT.into();
        }
        config.nodes.trace |= self.trace;
        config.store.iter_mut().for_each(|store| store.lose_unflushed |= self.lose_unflushed);
        config.metrics.enabled |= self.metrics;
        config.validate()?;
        Ok(config)
    }
}

fn addresses(block: Block, role: fn(u16) -> Service, count: u16, port: u16) -> Vec<SocketAddr> {
    (0..count).map(|index| SocketAddr::new(block.of(role(index)), port)).collect()
}
