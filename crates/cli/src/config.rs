//! `cluster.toml`: the one file that every process and command of a cluster reads.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use glockworks_ceph::{CephClient, CephSettings};
use glockworks_cluster::{AgentOptions, AgentSettings, Timing};
use glockworks_disk::Fencing;
use serde::{Deserialize, Serialize};

use crate::address;
use crate::ownership;
use crate::size::Size;
use crate::snapshot::settings::SnapshotsTable;
use crate::timing::TimingTable;

pub const FILE_NAME: &str = "cluster.toml";
/// As `fence_agent`, the choice to do without one.
pub const NO_AGENT: &str = "none";
const SYSTEM_FOLDER: &str = "/etc/glockworks";

// Below the range that the kernel hands out, and not the ports of a system's own etcd or NBD.
pub const STORE_PORT: u16 = 7400;
pub const MASTER_PORT: u16 = 7401;
pub const ETCD_PORT: u16 = 7402;

#[derive(Clone, clap::Args)]
pub struct ConfigArgument {
    /// The cluster's configuration, or its folder [default: this folder's, else /etc/glockworks]
    #[arg(long, env = "GLOCKWORKS_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ConfigArgument {
    pub fn load(&self) -> Result<Config> {
        let usual = [FILE_NAME, SYSTEM_FOLDER].map(Path::new).into_iter().find(|it| it.exists());
        Config::load(self.config.as_deref().or(usual).with_context(|| {
            format!("no {FILE_NAME} is in this folder or in {SYSTEM_FOLDER}; pass --config DIR")
        })?)
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where the file is. The certificates are beside it.
    #[serde(skip)]
    pub folder: PathBuf,
    #[serde(skip)]
    pub file_name: PathBuf,
    /// How the operator wrote each address that is not written in full.
    #[serde(skip)]
    pub spellings: BTreeMap<SocketAddr, String>,
    #[serde(deserialize_with = "from_hexadecimal")]
    pub cluster_id: u128,
    // This is on by default. `no_tls` in init.rs says what doing without it gains, and when to.
    pub tls: bool,
    pub etcd: Etcd,
    /// There is exactly one of these three.
    pub store: Option<Store>,
    pub device: Option<Device>,
    pub ceph: Option<Ceph>,
    pub masters: Masters,
    pub nodes: Nodes,
    #[serde(default)]
    pub fence_agent: FenceAgent,
    #[serde(default)]
    pub metrics: Metrics,
    #[serde(default)]
    pub timing: TimingTable,
    #[serde(default)]
    pub snapshots: SnapshotsTable,
    pub local: Option<Local>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Etcd {
    #[serde(deserialize_with = "address::list::<_, ETCD_PORT>")]
    pub addresses: Vec<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Store {
    #[serde(deserialize_with = "address::one::<_, STORE_PORT>")]
    pub address: SocketAddr,
    #[serde(default = "beside_the_file", deserialize_with = "read_folder")]
    pub folder: PathBuf,
    pub size: Size,
    // This lets a test on one machine find a missing flush, by making a kill of the store a power
    // cut. Its gain was not measured, but 64 crash tests of xfstests ran with such a store
    // (journal/outside-suites.md). It is off because it throws writes away on purpose. Turn it on
    // only in tests of crashes, as the audit does. docs/block-store.md describes it.
    pub lose_unflushed: bool,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Device {
    pub path: PathBuf,
    // `init` writes "reservations". "weak-reservations" and "agent" let a cluster use a device
    // whose reservations fall short, or that has none. They were not measured against it for speed.
    // They are off, and never detected, because then only a fence agent is sure to stop a dead
    // node's writes. Choose one only for such a device. See journal/fencing-on-a-san.md and
    // journal/bugs/weak-reservations-late-write.md.
    pub fencing: Fencing,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ceph {
    pub pool: String,
    pub image: String,
    pub size: Size,
    pub configuration: PathBuf,
    pub user: String,
}

/// What `nodes.fence_agent` is told on its input.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct FenceAgent {
    pub options: AgentOptions,
    pub machines: BTreeMap<String, AgentOptions>,
    // `false` lets an agent for a switch stop a dead node's writes to a device that cannot. It has
    // the waits of "none", and is for such a farm only. See journal/no-lock-leaves-a-machine-with-power.md.
    pub cuts_power: bool,
}

impl Default for FenceAgent {
    fn default() -> Self {
        Self { options: AgentOptions::new(), machines: BTreeMap::new(), cuts_power: true }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Masters {
    #[serde(deserialize_with = "address::list::<_, MASTER_PORT>")]
    pub addresses: Vec<SocketAddr>,
    pub memory: Size,
    pub hot_policy: HotPolicy,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nodes {
    pub memory: Size,
    // `init` leaves this empty, and `mount` then refuses to run, since only the operator knows the
    // program. "none" lets a farm do without power control, and `up` writes it. That is not the
    // default because a failed machine's locks can then wait for an operator
    // (journal/no-lock-moves-without-proof.md). Choose it only where nothing can cut a machine's power.
    pub fence_agent: String,
    // With this device, a silent machine's locks move after about 18 s, even if no agent can
    // cut its power. It is off because it can reset the machine, and is no proof where it stops with the
    // machine, as in a guest that is paused. Turn it on for every farm of real machines. See
    // journal/proof-by-a-watchdog.md.
    pub watchdog: Option<PathBuf>,
    // The trace lets something outside check that no two nodes held conflicting modes: it showed a
    // planted double grant in the same millisecond (journal/planting-bugs-for-the-audit.md). It is
    // off because it costs a `write` for each change of mode, and its files keep growing. What that
    // costs in speed was not measured. Turn it on for an audit, or to see why a lock moves slowly.
    // docs/internals/trace.md describes it.
    pub trace: bool,
    // This lets a node mount on a machine whose other file systems need leases, as an NFS or Samba
    // server's do. It gains no speed. It is off because each node can then grant a lease on the
    // same file. Turn it on only where no program takes one on the volume. `up` does, since it must
    // not change its machine. See journal/refusing-file-leases.md.
    pub allow_file_leases: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Metrics {
    // This gives Prometheus the figures for the alerts and the dashboard in monitoring/. Neither
    // its gain nor its cost was measured. It is off because it opens ports without TLS, which
    // anyone who reaches them can read. Turn it on when a Prometheus is to watch the cluster. No
    // journal entry covers the switch: journal/looking-into-a-stuck-farm.md says only how far the
    // dashboard was checked. See docs/watching.md.
    pub enabled: bool,
    // This shows who loads the farm over time. It is off because anyone who reaches the port can then
    // read it, and since each busy thread's name is looked up once a second. Turn it on where the
    // ports are firewalled. See journal/who-is-hammering.md.
    pub programs: bool,
    pub store_port: u16,
    pub master_port: u16,
    pub node_port: u16,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            enabled: false,
            programs: false,
            store_port: 7410,
            master_port: 7411,
            node_port: 7412,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Local {
    pub nodes: u16,
    pub addresses: Ipv4Addr,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum HotPolicy {
    Defer,
    // `bounce` is faster when few nodes share a file: 2 nodes made 5,410 appends a second with it,
    // and 884 with `defer`. It is off because it does not grow with the farm: 96 nodes did 161
    // render tasks a second with it, and 797 with `defer`. Those are single runs on a busy machine
    // (journal/bounce-against-defer.md), from before `bounce` too deferred a lock with a long line
    // (journal/bugs/bounce-gives-eio.md). Turn it on for a farm of up to about 8 nodes that mostly
    // append to shared files, or for a test that needs locks to move.
    Bounce,
}

/// For flags.
pub fn ip_address(text: &str) -> Result<IpAddr, &'static str> {
    text.parse()
        .or(Err("write an IP address such as 192.0.2.1, with no port, not a machine's name"))
}

fn beside_the_file() -> PathBuf {
    "store".into()
}

fn from_hexadecimal<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<u128, D::Error> {
    let text = String::deserialize(deserializer)?;
    let is_whole = text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit());
    let id = u128::from_str_radix(&text, 16).ok().filter(|_| is_whole);
    id.ok_or_else(|| serde::de::Error::custom("cluster_id must have all of its 32 hexadecimal digits; copy it from another machine's file"))
}

/// Only a shell would expand these, and the volume would end up in a folder that is named `~`.
pub fn folder(text: &str) -> Result<PathBuf, String> {
    match text.starts_with(['~', '$']) {
        true => Err(format!(
            "{text} is not expanded here; write the whole path, or ./{text} if that is its very name"
        )),
        false => Ok(text.into()),
    }
}

pub fn read_folder<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<PathBuf, D::Error> {
    folder(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// One of the parser's complaints, about the text that is `marked`, and what to do about it.
fn explain(complaint: &str, marked: &str) -> String {
    let advice = match complaint {
        _ if complaint.contains("; ") => return complaint.to_owned(),
        "duplicate key" => {
            return format!(
                "duplicate key: {marked} is there already; keep one, and move the other's settings to it"
            );
        }
        "invalid type: map, expected a string" => {
            "if a name has dots in it, put the name in quotes"
        }
        _ if complaint.ends_with("expected a string") => "put the value in quotes",
        _ if complaint.ends_with("expected a sequence") => "put even a list of one in brackets",
        _ if complaint.starts_with("missing field") => "add it, as `man 5 glockworks` shows",
        _ => "see `man 5 glockworks`",
    };
    format!("{complaint}; {advice}")
}

impl Store {
    pub fn at(address: SocketAddr) -> Self {
        Self { address, folder: beside_the_file(), size: Size(1 << 40), lose_unflushed: false }
    }
}

impl Ceph {
    fn validate(&self) -> Result<()> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        for name in [&self.pool, &self.image, &self.user] {
            ensure!(
                (1..=96).contains(&name.len()) && name.chars().all(is_plain),
                "{name:?} is no name for a pool, an image or a user of Ceph; use up to 96 letters, \
                 digits, dots, dashes and underscores"
            );
        }
        ensure!(!self.user.starts_with("client."), "give Ceph's user without \"client.\"");
        Ok(())
    }
}

impl Config {
    /// A new cluster, with no disk yet, and the default for everything but its addresses.
    pub fn new(folder: &Path, etcd: Vec<SocketAddr>, masters: Vec<SocketAddr>) -> Self {
        Self {
            folder: folder.to_owned(),
            file_name: FILE_NAME.into(),
            spellings: BTreeMap::new(),
            cluster_id: rand::random(),
            tls: true,
            etcd: Etcd { addresses: etcd },
            store: None,
            device: None,
            ceph: None,
            masters: Masters {
                addresses: masters,
                memory: Size(2 << 30),
                hot_policy: HotPolicy::Defer,
            },
            nodes: Nodes {
                memory: Size(256 << 20),
                fence_agent: String::new(),
                trace: false,
                allow_file_leases: Some(false),
                watchdog: None,
            },
            fence_agent: FenceAgent::default(),
            metrics: Metrics::default(),
            timing: TimingTable::default(),
            snapshots: SnapshotsTable::default(),
            local: None,
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let path = &if path.is_dir() { path.join(FILE_NAME) } else { path.to_owned() };
        let name = path.display();
        // Reading a device or a pipe might never end.
        let is_odd = path.metadata().is_ok_and(|found| !found.is_file() || found.len() > 1 << 20);
        ensure!(!is_odd, "{name} is not a configuration; pass --config DIR/{FILE_NAME}");
        let unreadable = |error: std::io::Error| {
            if error.kind() == ErrorKind::PermissionDenied {
                return anyhow!("cannot read {name}: {error}; run this as root");
            }
            anyhow!("cannot read {name}: {error}; pass --config DIR/{FILE_NAME}")
        };
        // It names a command that root runs, and whom to trust. So it is read only through a path
        // that has no links, and that no stranger can change between the check and the reading.
        let real_path = path.canonicalize().map_err(unreadable)?;
        let folder = real_path.parent().context("no folder")?;
        ownership::require_trusted(folder)?;
        ownership::require_trusted(&real_path)?;
        ownership::require_trusted_ancestors(&real_path)?;
        ownership::require_trusted_ancestors(path)?;
        let bytes = fs::read(&real_path).map_err(unreadable)?;
        let line_at = |offset| bytes[..offset].split(|&byte| byte == b'\n').count();
        let text = str::from_utf8(&bytes).map_err(|error| {
            anyhow!(
                "{name}, line {}: this is not UTF-8; save the file as that",
                line_at(error.valid_up_to())
            )
        })?;
        let mut config: Self = toml::from_str(text).map_err(|error| {
            let span = error.span().unwrap_or_default();
            let (line, marked) = (line_at(span.start), text.get(span).unwrap_or_default());
            anyhow!("{name}, line {line}: {}", explain(error.message(), marked))
        })?;
        config.folder = folder.to_owned();
        let file: toml::Table = text.parse()?;
        let listed = |table: &str| {
            file[table].get("addresses").and_then(toml::Value::as_array).into_iter().flatten()
        };
        let store = file.get("store").and_then(|store| store.get("address"));
        config.file_name = real_path.strip_prefix(folder)?.to_owned();
        config.spell(
            listed("etcd").chain(listed("masters")).chain(store).filter_map(toml::Value::as_str),
        );
        config.validate().with_context(|| name.to_string())?;
        Ok(config)
    }

    fn servers(&self) -> impl Iterator<Item = SocketAddr> {
        let listed = self.etcd.addresses.iter().chain(&self.masters.addresses);
        listed.copied().chain(self.store.iter().map(|store| store.address))
    }

    /// Takes what was typed for etcd's members, the masters and the store, in that order.
    pub fn spell<'a>(&mut self, typed: impl Iterator<Item = &'a str>) {
        let pairs = self.servers().zip(typed.map(str::to_owned));
        self.spellings = pairs.filter(|(address, typed)| address.to_string() != *typed).collect();
    }

    fn spelling(&self, address: &SocketAddr) -> String {
        self.spellings.get(address).map_or_else(|| address.to_string(), |it| it.trim().to_owned())
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(!self.etcd.addresses.is_empty(), "list at least one etcd member");
        ensure!(!self.masters.addresses.is_empty(), "list at least one master");
        let disks = [self.store.is_some(), self.device.is_some(), self.ceph.is_some()];
        let disks = disks.into_iter().filter(|&is_there| is_there).count();
        ensure!(disks == 1, "have either [store] or [device] or [ceph]");
        self.ceph.iter().try_for_each(Ceph::validate)?;
        if let Some(size) = self.disk_size() {
            ensure!(size.0 >= 1 << 30, "a volume needs a size of at least 1G");
            let disk = if self.ceph.is_some() { "an image" } else { "the block store" };
            ensure!(size.0 <= 1 << 50, "{disk} holds at most 1P");
            ensure!(size.0.is_multiple_of(1 << 20), "give the volume's size in whole M");
        }
        ensure!(self.nodes.memory.0 >= 16 << 20, "a node needs at least 16M of memory");
        ensure!(self.masters.memory.0 >= 1 << 20, "a master needs at least 1M of memory");
        let most = self.nodes.memory.0.max(self.masters.memory.0);
        ensure!(most <= 1 << 40, "give a process at most 1T of memory");
        self.timing()?;
        self.snapshots.hold()?;
        self.validate_fence_agent()?;
        self.validate_addresses()
    }

    fn validate_addresses(&self) -> Result<()> {
        let mut seen = BTreeSet::new();
        for address in self.servers().filter(address::is_known) {
            let ip = address.ip();
            let is_nowhere = ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST;
            ensure!(
                !is_nowhere,
                "{ip} is no one machine; give the address that others reach it at"
            );
            ensure!(address.port() != 0, "{address} has no port; give a fixed one");
            ensure!(seen.insert(address), "{address} is listed twice; give each process its own");
            ensure!(
                address.is_ipv4() == self.a_server().is_ipv4(),
                "{address} and {} cannot reach each other; use only IPv4 or only IPv6",
                self.a_server()
            );
        }
        Ok(())
    }

    fn validate_fence_agent(&self) -> Result<()> {
        let FenceAgent { options, machines, cuts_power } = &self.fence_agent;
        ensure!(
            !self.relies_on_agent() || (self.agent().is_some() && !machines.is_empty()),
            "fencing by \"agent\" or \"weak-reservations\" needs fence_agent under [nodes], and \
             every node under [fence_agent.machines]"
        );
        ensure!(
            *cuts_power || self.relies_on_agent(),
            "this disk fences by itself, so an agent that cuts no power would add nothing; take \
             out cuts_power, and name an agent that does or \"{NO_AGENT}\""
        );
        for (name, value) in machines.values().chain([options]).flatten() {
            ensure!(!format!("{name}{value}").contains('\n'), "the option {name} has a line break");
            // Others, such as `status`, would succeed and leave the machine running.
            let fences = name != "action" || ["off", "reboot"].contains(&value.as_str());
            ensure!(fences, "a fence agent's action must be \"off\" or \"reboot\"");
            ensure!(
                name != "method" || !value.eq_ignore_ascii_case("cycle"),
                "with method = \"cycle\" a fence agent can report success before the power is \
                 off; take that option out"
            );
        }
        Ok(())
    }

    pub fn timing(&self) -> Result<Timing> {
        self.timing.resolve(self.device.is_some()).context("[timing]")
    }

    pub fn agent(&self) -> Option<AgentSettings> {
        let (program, given) = (&self.nodes.fence_agent, self.fence_agent.clone());
        (!program.is_empty() && program != NO_AGENT).then(|| AgentSettings {
            options: given.options,
            machines: given.machines,
            is_alone: self.relies_on_agent(),
            cuts_power: given.cuts_power,
            ..AgentSettings::new(program)
        })
    }

    /// Only a node needs this, so the servers can be started first.
    pub fn require_choice_of_agent(&self) -> Result<()> {
        let (program, file) = (&self.nodes.fence_agent, self.path());
        ensure!(
            !program.is_empty(),
            "{} names no fence agent; under [nodes], set fence_agent to a program that cuts a \
             machine's power, such as \"fence_ipmilan\", or else to \"{NO_AGENT}\". With \
             \"{NO_AGENT}\", a failed machine's locks wait until it is back, or you say that it is off",
            file.display()
        );
        ensure!(
            !program.contains(char::is_whitespace),
            "fence_agent in {} must be one program with no arguments, since an agent that is given \
             any ignores what it is told; move them to options under [fence_agent]",
            file.display()
        );
        Ok(())
    }

    /// Whether only the fence agent is sure to stop a dead node's writes. Weak reservations are
    /// forgotten when their array restarts.
    pub fn relies_on_agent(&self) -> bool {
        self.device.as_ref().is_some_and(|device| device.fencing != Fencing::Reservations)
    }

    /// A folder that `up` of 0.1.0 made does not say, and gets what `up` writes now.
    pub fn allows_file_leases(&self) -> bool {
        self.nodes.allow_file_leases.unwrap_or(self.local.is_some())
    }

    pub fn disk_has_keys(&self) -> bool {
        self.device.as_ref().is_none_or(|device| device.fencing != Fencing::Agent)
    }

    /// One that every node must be able to reach: the store if there is one, or else a master.
    pub fn a_server(&self) -> SocketAddr {
        let master = self.masters.addresses.iter().copied().find(address::is_known);
        self.store
            .as_ref()
            .map(|store| store.address)
            .or(master)
            .unwrap_or(self.masters.addresses[0])
    }

    pub fn store(&self) -> Result<&Store> {
        self.store
            .as_ref()
            .context("this needs the block store, and the cluster uses a device or Ceph")
    }

    /// Of a disk that Glockworks makes, and can grow.
    pub fn disk_size(&self) -> Option<Size> {
        self.store.as_ref().map(|store| store.size).or(self.ceph.as_ref().map(|ceph| ceph.size))
    }

    pub fn set_disk_size(&mut self, size: Size) {
        self.store.iter_mut().for_each(|store| store.size = size);
        self.ceph.iter_mut().for_each(|ceph| ceph.size = size);
    }

    pub fn ceph_client(&self) -> Option<CephClient> {
        let Ceph { pool, image, configuration, user, .. } = self.ceph.clone()?;
        let configuration = self.folder.join(configuration);
        let keyring = std::fs::read_to_string(self.own_ceph_keyring()).unwrap_or_default();
        let own_user = crate::revoke::ceph::user_of(&keyring).map(str::to_owned);
        Some(CephClient::new(CephSettings {
            configuration,
            keyring: own_user.is_some().then(|| self.own_ceph_keyring()),
            user: own_user.unwrap_or(user),
            pool,
            image,
            encrypts: self.tls,
            vital_bytes: glockworks_format::CLUSTER_AREA.end,
        }))
    }

    pub fn path(&self) -> PathBuf {
        self.folder.join(&self.file_name)
    }

    pub fn tls_folder(&self) -> PathBuf {
        self.folder.join("tls")
    }

    /// From `certify`. Its user takes the place of the configured one.
    pub fn own_ceph_keyring(&self) -> PathBuf {
        self.tls_folder().join("ceph.keyring")
    }

    pub fn store_folder(&self) -> Result<PathBuf> {
        Ok(self.folder.join(&self.store()?.folder))
    }

    /// `None` unless tracing is on.
    pub fn trace_file(&self, name: &str) -> Result<Option<PathBuf>> {
        if !self.nodes.trace {
            return Ok(None);
        }
        let folder = self.folder.join("trace");
        fs::create_dir_all(&folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        Ok(Some(folder.join(format!("{name}.jsonl"))))
    }

    /// The file may hold the fence agent's password.
    pub fn save(&self) -> Result<()> {
        ownership::replace_secret(&self.path(), &self.commented())
    }

    pub fn commented(&self) -> String {
        let list = |addresses: &[SocketAddr]| {
            toml::Value::from(addresses.iter().map(|it| self.spelling(it)).collect::<Vec<_>>())
        };
        let mut text = format!(
            include_str!("cluster.toml.template"),
            cluster_id = self.cluster_id,
            tls = self.tls,
            etcd = list(&self.etcd.addresses),
            disk = self.commented_disk(),
            masters = list(&self.masters.addresses),
            master_memory = self.masters.memory,
            hot_policy = format!("{:?}", self.masters.hot_policy).to_lowercase(),
            node_memory = self.nodes.memory,
            fence_agent = toml::Value::from(self.nodes.fence_agent.as_str()),
            trace = self.nodes.trace,
            allow_file_leases = self.allows_file_leases(),
            // Release 0.6 refuses the key.
            watchdog = match &self.nodes.watchdog {
                Some(path) =>
                    format!("watchdog = {}", toml::Value::from(path.display().to_string())),
                None => "# watchdog = \"/dev/watchdog\"".to_owned(),
            },
            agent_options =
                table_line("options", &self.fence_agent.options, r#"{ username = "admin" }"#),
            agent_machines = table_line(
                "machines",
                &self.fence_agent.machines,
                r#"{ render-01 = { plug = "1" } }"#
            ),
            cuts_power = self.fence_agent.cuts_power,
            metrics = self.metrics.enabled,
            program_metrics = self.metrics.programs,
            store_metrics = self.metrics.store_port,
            master_metrics = self.metrics.master_port,
            node_metrics = self.metrics.node_port,
        );
        text += &self.snapshots.commented();
        text += &self.timing.commented(self.device.is_some());
        if let Some(Local { nodes, addresses }) = &self.local {
            text += &format!(
                "\n# `glockworks up` runs the whole cluster on this machine.\n[local]\n\
                 # How many mounts it makes.\n\
                 nodes = {nodes}\n\
                 # Each process has a loopback address of its own, from the 4,096 that start here.\n\
                 addresses = \"{addresses}\"\n"
            );
        }
        text
    }

    fn commented_disk(&self) -> String {
        let store = self.store.iter().map(|Store { address, folder, size, lose_unflushed }| {
            format!(
                include_str!("store.toml.template"),
                address = self.spelling(address),
                folder = toml::Value::from(&*folder.to_string_lossy()),
                size = size,
                lose_unflushed = lose_unflushed
            )
        });
        let device = self.device.iter().map(|Device { path, fencing }| {
            format!(
                include_str!("device.toml.template"),
                path = toml::Value::from(&*path.to_string_lossy()),
                fencing = toml::Value::try_from(fencing).expect("it is a word"),
            )
        });
        let ceph = self.ceph.iter().map(|Ceph { pool, image, size, configuration, user }| {
            format!(
                include_str!("ceph.toml.template"),
                pool = pool,
                image = image,
                size = size,
                configuration = toml::Value::from(&*configuration.to_string_lossy()),
                user = user,
            )
        });
        store.chain(device).chain(ceph).collect::<Vec<_>>().join("\n")
    }
}

/// An empty table is shown as an example, commented out.
fn table_line(key: &str, table: &BTreeMap<String, impl Serialize>, example: &str) -> String {
    match table.is_empty() {
        true => format!("# {key} = {example}"),
        false => {
            format!("{key} = {}", toml::Value::try_from(table).expect("it holds only strings"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saved(folder: &Path) -> Config {
        let at = |host| SocketAddr::from(([127, 0, 16, host], 7400));
        let mut config = Config::new(folder, vec![at(1)], vec![at(3), at(4), at(5)]);
        config.store = Some(Store::at(at(2)));
        config.nodes.fence_agent = r#"power-off "$NAME" \ now"#.to_owned();
        config.local = Some(Local { nodes: 96, addresses: Ipv4Addr::new(127, 0, 16, 0) });
        config.save().unwrap();
        config
    }

    #[test]
    fn a_saved_configuration_loads_unchanged() {
        let folder = tempfile::tempdir().unwrap();
        let config = saved(&folder.path().canonicalize().unwrap());
        assert_eq!(Config::load(&config.path()).unwrap(), config);
    }

    /// The parser's complaint about a stray key lists every key that its table can have.
    #[test]
    fn the_saved_file_shows_every_key_and_explains_it() {
        let folder = tempfile::tempdir().unwrap();
        let device = Some(Device { path: "/dev/san".into(), fencing: Fencing::Reservations });
        let (pool, image, configuration, user) = Default::default();
        let ceph = Some(Ceph { pool, image, size: Size(1 << 30), configuration, user });
        let text = Config { device, ceph, ..saved(folder.path()) }.commented();
        let mut start = 0;
        for table in text.split_inclusive("\n[") {
            let header = if start == 0 { 0 } else { table.find('\n').unwrap() + 1 };
            let (before, after) = text.split_at(start + header);
            start += table.len();
            let error = toml::from_str::<Config>(&format!("{before}stray = 1\n{after}"));
            let complaint = error.unwrap_err().message().to_owned();
            let keys: Vec<_> = complaint.split('`').skip(3).step_by(2).collect();
            assert!(!keys.is_empty(), "{complaint}");
            let lines: Vec<_> = table.lines().collect();
            for key in keys.into_iter().filter(|key| !text.contains(&format!("[{key}]"))) {
                // One that is off by default may be shown commented out.
                let sets =
                    |line: &str| line.trim_start_matches("# ").starts_with(&format!("{key} ="));
                let found = lines.windows(2).find(|pair| sets(pair[1]));
                let above = found.unwrap_or_else(|| panic!("{key} is not shown"))[0];
                assert!(above.starts_with('#'), "{key} has no comment");
            }
        }
    }

    #[test]
    fn a_device_that_cannot_fence_needs_an_agent_that_does() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = saved(&folder.path().canonicalize().unwrap());
        config.store = None;
        for fencing in [Fencing::WeakReservations, Fencing::Agent] {
            config.device = Some(Device { path: "/dev/san".into(), fencing });
            assert!(config.validate().unwrap_err().to_string().contains("every node"));
        }

        let option = |name: &str, value: &str| AgentOptions::from([(name.into(), value.into())]);
        config.fence_agent.machines.insert("render.01".into(), option("plug", "7"));
        config.fence_agent.options = option("action", "reboot");
        config.save().unwrap();
        assert_eq!(Config::load(&config.path()).unwrap(), config);

        for (name, value) in [("action", "status"), ("method", "cycle")] {
            config.fence_agent.options = option(name, value);
            assert!(config.validate().unwrap_err().to_string().contains(name));
        }
        config.nodes.fence_agent = NO_AGENT.into();
        assert!(config.validate().unwrap_err().to_string().contains("needs fence_agent"));
    }

    #[test]
    fn a_file_that_is_silent_about_leases_allows_them_only_if_up_made_it() {
        let folder = tempfile::tempdir().unwrap();
        let made_by_up = saved(&folder.path().canonicalize().unwrap());
        let made_by_init = Config { local: None, ..made_by_up.clone() };
        for (config, allows) in [(made_by_up, true), (made_by_init, false)] {
            let text = config.commented().replace("allow_file_leases = false", "");
            fs::write(config.path(), text).unwrap();
            let old = Config::load(&config.path()).unwrap();
            assert_eq!((old.nodes.allow_file_leases, old.allows_file_leases()), (None, allows));
            assert!(old.commented().contains(&format!("allow_file_leases = {allows}")));
        }
    }

    #[test]
    fn a_slip_that_would_pass_for_something_else_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let config = saved(folder.path());
        let (good, id) = (config.commented(), format!("{:032x}", config.cluster_id));
        for (text, advice) in [
            (good.replace(&id, &id[2..]), "all of its 32"),
            (
                good.replace(r#"folder = "store""#, r#"folder = "~/store""#),
                "~/store is not expanded",
            ),
            (
                good.replace(r#"folder = "snapshots""#, r#"folder = "$HOME""#),
                "$HOME is not expanded",
            ),
            (good.clone() + "[nodes]\ntrace = true\n", "nodes is there already"),
            (
                good.clone() + "[fence_agent.machines]\nr7.farm = { ip = \"::1\" }\n",
                "the name in quotes",
            ),
        ] {
            fs::write(config.path(), text).unwrap();
            let error = Config::load(&config.path()).unwrap_err().to_string();
            assert!(error.contains(advice), "{error}");
        }
    }

    #[test]
    fn a_misspelt_setting_is_refused_with_its_line() {
        let folder = tempfile::tempdir().unwrap();
        let path = saved(folder.path()).path();
        let text = fs::read_to_string(&path).unwrap().replace("hot_policy =", "hot_polcy =");
        let line = text.lines().position(|line| line.starts_with("hot_polcy")).unwrap() + 1;
        fs::write(&path, text).unwrap();
        let error = Config::load(&path).unwrap_err().to_string();
        assert!(error.contains(&format!("line {line}: unknown field `hot_polcy`")), "{error}");
    }
}
