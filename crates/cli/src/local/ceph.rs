//! A small Ceph for a local cluster, from the programs of Debian's packages.

use std::fmt;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_ceph::PROMPT_SETTINGS;
use glockworks_runtime::timeout;

use super::addresses::Block;
use super::{Folder, Service};
use crate::config::{Ceph, Config};
use crate::ownership;
use crate::size::Size;
use crate::wording::some_of;

const INSTALL: &str = "run `apt install --no-install-recommends ceph-mon ceph-mgr ceph-osd`";
const COPIES: u16 = 3;
const PLACEMENT_GROUPS: &str = "32";
const MONITOR_PORT: u16 = 3300;
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Daemon {
    Monitor(u16),
    /// Only it knows how full the pool is.
    Manager,
    Osd(u16),
}

impl Daemon {
    fn role_and_index(self) -> (&'static str, u16) {
        match self {
            Self::Monitor(index) => ("mon", index),
            Self::Manager => ("mgr", 0),
            Self::Osd(index) => ("osd", index),
        }
    }
}

impl fmt::Display for Daemon {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (role, index) = self.role_and_index();
        write!(formatter, "{role}-{index}")
    }
}

fn monitors() -> impl Iterator<Item = Daemon> {
    (0..COPIES).map(Daemon::Monitor)
}

fn osds() -> impl Iterator<Item = Daemon> {
    (0..COPIES).map(Daemon::Osd)
}

pub fn daemons() -> impl Iterator<Item = Daemon> {
    monitors().chain([Daemon::Manager]).chain(osds())
}

/// The `[ceph]` of a new local cluster, if this machine can run one.
pub fn table(size: Size) -> Result<Ceph> {
    for program in ["ceph-mon", "ceph-mgr", "ceph-osd"] {
        run(Command::new(program).arg("--version"))?;
    }
    let [pool, image, user] = ["glockworks", "volume", "glockworks"].map(String::from);
    Ok(Ceph { pool, image, size, configuration: "ceph.conf".into(), user })
}

/// None of `wanted` is running, and the caller has locked the folder.
pub fn start(config: &Config, wanted: &[Daemon]) -> Result<()> {
    let Some(table) = config.ceph.as_ref().filter(|_| !wanted.is_empty()) else { return Ok(()) };
    let (folder, block) = (Folder(config.folder.clone()), Block(super::local(config)?.addresses));
    let home = config.folder.join("ceph");
    SmallCeph { folder, home, block, table, identity: uuid(config.cluster_id) }.start(wanted)
}

/// For a command such as `fsck`, after `down`. Ceph is left running, since `up` may now rely on it.
pub async fn start_if_stopped(config: &Config) -> Result<()> {
    let folder = Folder(config.folder.clone());
    let Some(client) = config.local.as_ref().and(config.ceph_client()) else { return Ok(()) };
    let _lock = folder.lock()?;
    if daemons().any(|daemon| folder.is_alive(Service::Ceph(daemon))) {
        return Ok(());
    }
    eprintln!("Starting Ceph. `glockworks down {}` stops it again.", folder.0.display());
    folder.clear(&Vec::from_iter(daemons().map(Service::Ceph)))?;
    start(config, &Vec::from_iter(daemons()))?;
    // The caller opens the image next, and reports what is wrong with it.
    _ = timeout(PATIENCE, client.open()).await;
    Ok(())
}

struct SmallCeph<'a> {
    folder: Folder,
    home: PathBuf,
    block: Block,
    table: &'a Ceph,
    identity: String,
}

impl SmallCeph<'_> {
    fn start(&self, wanted: &[Daemon]) -> Result<()> {
        if !self.configuration().exists() {
            self.found()?;
        }
        self.refuse_heavy_loss(monitors())?;
        self.refuse_heavy_loss(osds())?;
        // An OSD's making waits for the monitors, and each takes seconds.
        thread::scope(|scope| {
            let spawn = |&daemon| scope.spawn(move || self.start_one(daemon));
            let threads = Vec::from_iter(wanted.iter().map(spawn));
            let has_all_monitors = monitors().all(|monitor| {
                wanted.contains(&monitor) || self.folder.is_alive(Service::Ceph(monitor))
            });
            let pool = if has_all_monitors { self.create_pool() } else { Ok(()) };
            threads.into_iter().try_for_each(|it| it.join().expect("it does not panic")).and(pool)
        })
    }

    fn configuration(&self) -> PathBuf {
        self.folder.0.join(&self.table.configuration)
    }

    fn data(&self, daemon: Daemon) -> PathBuf {
        self.home.join(daemon.to_string())
    }

    /// Exists once the daemon's data is whole.
    fn marker(&self, daemon: Daemon) -> PathBuf {
        self.data(daemon).join("made")
    }

    fn has_lost_its_data(&self, daemon: Daemon) -> bool {
        self.folder.run_file(Service::Ceph(daemon), "ip").exists() && !self.marker(daemon).exists()
    }

    /// Two empty monitors would outvote the third, and the one OSD that is left may have missed writes.
    fn refuse_heavy_loss(&self, peers: impl Iterator<Item = Daemon>) -> Result<()> {
        let lost = Vec::from_iter(peers.filter(|&daemon| self.has_lost_its_data(daemon)));
        ensure!(
            lost.len() < 2,
            "{} have lost their data, and Ceph can spare only one; put their folders back in {}, \
             or restore a backup into a new cluster",
            some_of(&lost),
            self.home.display()
        );
        Ok(())
    }

    /// Writes the keys, the list of monitors and, last, the configuration.
    fn found(&self) -> Result<()> {
        let Ceph { pool, user, size, .. } = self.table;
        let home = self.home.to_str().filter(|it| !it.contains(|it| " \t\n,;=#$\\\"".contains(it)));
        let home =
            home.context("Ceph cannot use a path with spaces or punctuation; name another")?;
        ownership::create_folder(&self.home, 0o700)?;
        let (keyring, in_pool) = (self.home.join("keyring"), format!("profile rbd pool={pool}"));
        run(Command::new("ceph-authtool").arg("--create-keyring").arg(&keyring))?;
        let all = ["mon", "osd", "mgr", "mds"].map(|service| (service, "allow *"));
        for (name, rights) in [
            ("mon.", &all[..1]),
            ("client.admin", &all),
            ("mgr.0", &[("mon", "profile mgr"), all[1], all[3]]),
            (&format!("client.{user}"), &[("mon", "profile rbd"), ("osd", &in_pool)]),
        ] {
            let rights = rights.iter().flat_map(|&(service, right)| ["--cap", service, right]);
            let mut command = Command::new("ceph-authtool");
            run(command.arg(&keyring).args(["--gen-key", "--name", name]).args(rights))?;
        }

        let address = |it| format!("[v2:{}:{MONITOR_PORT}]", self.block.of(Service::Ceph(it)));
        let mut command = Command::new("monmaptool");
        command.args(["--create", "--clobber", "--enable-all-features", "--fsid", &self.identity]);
        for (index, monitor) in monitors().enumerate() {
            command.args(["--addv", &index.to_string(), &address(monitor)]);
        }
        run(command.arg(self.home.join("monitors")))?;

        // The files are sparse, but an OSD dies if its host fills before it does.
        let host = nix::sys::statvfs::statvfs(&self.home)?;
        let share = host.blocks_available() * host.fragment_size() / u64::from(COPIES + 1);
        let text = format!(
            include_str!("ceph.conf.template"),
            identity = self.identity,
            monitors = Vec::from_iter(monitors().map(address)).join(","),
            home = home,
            prompt_settings =
                PROMPT_SETTINGS.map(|(name, value)| format!("{name} = {value}\n")).concat(),
            osd_bytes = (size.0 / 4 * 5 + (1 << 30)).min(share).max(1 << 30) >> 20 << 20,
        );
        Ok(super::write_whole(&self.configuration(), text.trim_end())?)
    }

    fn create_pool(&self) -> Result<()> {
        let (pool, marker) = (&self.table.pool, self.home.join("has-pool"));
        if !marker.exists() {
            run(self.admin().args(["osd", "pool", "create", pool, PLACEMENT_GROUPS]))?;
            run(self.admin().args(["osd", "pool", "application", "enable", pool, "rbd"]))?;
            fs::write(marker, "")?;
        }
        Ok(())
    }

    fn start_one(&self, daemon: Daemon) -> Result<()> {
        if !self.marker(daemon).exists() {
            self.make(daemon).with_context(|| format!("cannot make {daemon}"))?;
        }
        let mut command = self.program(daemon);
        // In the foreground, with its log on its output.
        command.arg("-d");
        self.folder.start(Service::Ceph(daemon), command, self.block)
    }

    /// A new monitor or OSD copies the others' data before it votes or answers.
    fn make(&self, daemon: Daemon) -> Result<()> {
        let data = self.data(daemon);
        if self.has_lost_its_data(daemon) {
            println!("{daemon} has lost its data. Copying the others'.");
        }
        if data.exists() {
            let aside = data.with_extension("old");
            fs::remove_dir_all(&aside).ok();
            fs::rename(&data, aside)?;
        }
        ownership::create_folder(&data, 0o700)?;
        match daemon {
            Daemon::Monitor(_) => {
                let mut command = self.program(daemon);
                command.args(["--mkfs", "--monmap"]).arg(self.home.join("monitors"));
                run(command.arg("--keyring").arg(self.home.join("keyring")))?;
            }
            Daemon::Manager => {}
            Daemon::Osd(index) => self.make_osd(index)?,
        }
        Ok(ownership::write_secret(&self.marker(daemon), "")?)
    }

    fn make_osd(&self, index: u16) -> Result<()> {
        let (daemon, index, identity) =
            (Daemon::Osd(index), index.to_string(), uuid(rand::random()));
        let enrolment = self.data(daemon).with_extension("json");
        // An empty disk must not pass for the one that confirmed writes.
        let is_known = |all: String| all.lines().any(|known| known == index);
        if enrolment.exists() && is_known(run(self.admin().args(["osd", "ls"]))?) {
            run(self.admin().args(["osd", "down", &index]))?;
            run(self.admin().args(["osd", "destroy", &index, "--force"]))?;
        }
        let key = run(Command::new("ceph-authtool").arg("--gen-print-key"))?;
        fs::write(self.data(daemon).join("keyring"), format!("[osd.{index}]\nkey = {key}"))?;
        fs::write(&enrolment, serde_json::json!({ "cephx_secret": key.trim() }).to_string())?;
        run(self.admin().args(["osd", "new", &identity, &index, "-i"]).arg(enrolment))?;
        run(self.program(daemon).args(["--mkfs", "--no-mon-config", "--osd-uuid", &identity]))
            .map(drop)
    }

    fn program(&self, daemon: Daemon) -> Command {
        let ((role, index), ip) = (daemon.role_and_index(), self.block.of(Service::Ceph(daemon)));
        let mut command = Command::new(format!("ceph-{role}"));
        command.arg("-c").arg(self.configuration()).arg(format!("--id={index}"));
        if !matches!(daemon, Daemon::Monitor(_)) {
            command.args([format!("--public-addr={ip}"), format!("--cluster-addr={ip}")]);
        }
        command
    }

    fn admin(&self) -> Command {
        let mut command = Command::new("ceph");
        command.arg("-c").arg(self.configuration());
        command.arg(format!("--connect-timeout={}", PATIENCE.as_secs()));
        command
    }
}

fn uuid(number: u128) -> String {
    let digits = format!("{number:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-")
}

/// Returns what it printed.
fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {program}; {INSTALL}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program}: {}",
        complaint.lines().last().unwrap_or("it failed")
    );
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
