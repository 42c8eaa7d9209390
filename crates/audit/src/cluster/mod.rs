//! A local cluster, driven only through the `glockworks` command line and the files it documents.

mod ceph;
mod cgroup;
mod delay;
mod firewall;
pub mod process;

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, bail};
pub use ceph::COPIES;
pub use cgroup::MemoryLimit;
pub use delay::Delay;
pub use firewall::Cut;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::signal::Signal;
use nix::sys::statvfs::statvfs;
pub use process::Process;

use crate::record::Node;
use crate::time::{Nanos, SECOND, wait_until};

pub const MASTERS: u16 = 3;
pub const FIRST_GIGABYTES: u64 = 256;
const NODE_METRICS_PORT: u16 = 7412;
const COMMAND_LIMIT_SECONDS: u64 = 180;

pub struct Cluster {
    program: PathBuf,
    pub folder: PathBuf,
    pub nodes: Node,
    pub etcd_members: u16,
    pub is_on_ceph: bool,
    /// The library to preload, if each process is to have a wall clock of its own.
    clock_library: Option<PathBuf>,
    commanding: Mutex<()>,
    /// The volume's size, which some faults raise.
    pub gigabytes: AtomicU64,
}

impl Cluster {
    pub fn new(program: &Path, folder: PathBuf, nodes: Node, etcd_members: u16) -> Self {
        let (program, commanding) = (program.into(), Mutex::default());
        Self {
            program,
            folder,
            nodes,
            etcd_members,
            is_on_ceph: false,
            clock_library: None,
            commanding,
            gigabytes: FIRST_GIGABYTES.into(),
        }
    }

    pub fn etcd(&self) -> Vec<Process> {
        (0..self.etcd_members).map(Process::Etcd).collect()
    }

    pub fn masters(&self) -> Vec<Process> {
        (0..MASTERS).map(Process::Master).collect()
    }

    /// In the order in which they are started.
    pub fn processes(&self) -> Vec<Process> {
        let nodes = (0..self.nodes).map(Process::Node).collect();
        let disk = if self.is_on_ceph { ceph::daemons() } else { vec![Process::Store] };
        [self.etcd(), disk, self.masters(), nodes].concat()
    }

    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(words).stdin(Stdio::null()).process_group(0);
        match words[0] {
            "up" | "down" => command.arg(&self.folder),
            "quota" => &mut command,
            _ => command.arg("--config").arg(self.folder.join("cluster.toml")),
        };
        command
    }

    /// Output goes to a file, since daemons that inherited a pipe would keep it open.
    fn run(&self, mut command: Command) -> Result<String> {
        let _one_at_a_time = self.commanding.lock();
        let path = self.folder.with_file_name("last-command.txt");
        let output = File::create(&path)?;
        let mut child = (command.stdout(output.try_clone()?).stderr(output).spawn())
            .with_context(|| format!("cannot run {command:?}"))?;
        let ended =
            wait_until(COMMAND_LIMIT_SECONDS * SECOND, || !matches!(child.try_wait(), Ok(None)));
        child.kill()?;
        let text = fs::read_to_string(path)?;
        match (ended?, child.try_wait()?) {
            (true, Some(status)) if status.success() => Ok(text),
            (true, Some(status)) => bail!("{command:?} ended with {status}: {}", text.trim()),
            _ => bail!("{command:?} took over {COMMAND_LIMIT_SECONDS} s: {}", text.trim()),
        }
    }

    pub fn up(&self, flags: &[String]) -> Result<()> {
        let mut command = self.command(&["up"]);
        command.args(flags);
        self.run(command).map(drop)
    }

    pub fn down(&self) -> Result<()> {
        self.run(self.command(&["down"])).map(drop)
    }

    /// Restarts the cluster, since nodes judge the store's distance by its quickest answer.
    pub fn move_store_away(&self, delay: Nanos) -> Result<Delay> {
        let nodes = self.addresses(&Vec::from_iter((0..self.nodes).map(Process::Node)))?;
        let delay = Delay::new(&self.addresses(&[Process::Store])?, &nodes, delay)?;
        self.down()?;
        self.up(&[]).map(|()| delay)
    }

    /// Of a counter, since each daemon last started. The cluster must serve metrics.
    pub fn sum_over_nodes(&self, metric: &str) -> Result<u64> {
        let count = |address: String| {
            let mut stream = TcpStream::connect((address, NODE_METRICS_PORT))?;
            stream.set_read_timeout(Some(Duration::from_secs(COMMAND_LIMIT_SECONDS)))?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            let page = io::read_to_string(stream)?;
            let value = page.lines().find_map(|line| line.strip_prefix(metric));
            Ok(value.with_context(|| format!("no node has {metric}"))?.trim().parse::<u64>()?)
        };
        let nodes = Vec::from_iter((0..self.nodes).map(Process::Node));
        self.addresses(&nodes)?.into_iter().map(count).sum()
    }

    pub fn fsck(&self) -> Result<String> {
        self.run(self.command(&["fsck"]))
    }

    pub fn order(&self, words: &[&str]) -> Result<String> {
        self.run(self.command(words))
    }

    /// Empty if the cluster does not answer.
    pub fn state_of_master(&self, master: Process) -> String {
        let output = self.command(&["status", "--json"]).output().map(|it| it.stdout);
        let status: serde_json::Value =
            serde_json::from_slice(&output.unwrap_or_default()).unwrap_or_default();
        let mut masters = status["masters"].as_array().into_iter().flatten();
        let entry = masters.find(|it| it["name"] == master.to_string());
        entry.and_then(|it| it["state"].as_str()).unwrap_or_default().into()
    }

    /// Saves what the cluster says of itself, for whoever looks into a failure.
    pub fn save_status(&self) {
        for report in ["status", "locks"] {
            let text = self.run(self.command(&[report])).unwrap_or_else(|error| error.to_string());
            let _ = fs::write(self.folder.with_file_name(format!("{report}.txt")), text);
        }
    }

    /// Starts those of these that are not running, and does not wait for them to work.
    pub fn start(&self, processes: &[Process]) -> Result<()> {
        let Some(library) = &self.clock_library else {
            return self.run(self.command(&["up", "--only", &process::names(processes)])).map(drop);
        };
        for process in processes {
            let mut command = self.command(&["up", "--only", &process.to_string()]);
            command.env("LD_PRELOAD", library);
            command.env("AUDIT_CLOCK", self.clock_file(*process));
            self.run(command)?;
        }
        Ok(())
    }

    /// Restarts the cluster so that [`Self::shift_clock`] works. The machine's clock is never set.
    pub fn give_each_process_a_clock(&mut self) -> Result<()> {
        let source = self.folder.with_file_name("shift_clock.c");
        let library = source.with_extension("so");
        fs::write(&source, include_str!("shift_clock.c"))?;
        let mut compile = Command::new("cc");
        compile.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]);
        self.run(compile)?;
        self.clock_library = Some(library);
        self.down()?;
        self.processes().into_iter().try_for_each(|process| self.shift_clock(process, 0))?;
        self.start(&self.processes())?;
        self.up(&[])
    }

    fn clock_file(&self, process: Process) -> PathBuf {
        self.folder.with_file_name(format!("clock-{process}"))
    }

    pub fn shift_clock(&self, process: Process, seconds: i64) -> Result<()> {
        // In place, since the process has the file mapped.
        let path = self.clock_file(process);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(file.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    fn run_file(&self, process: Process, kind: &str) -> Option<String> {
        let text = fs::read_to_string(self.folder.join(format!("run/{process}.{kind}"))).ok()?;
        Some(text.trim().to_owned())
    }

    /// Pids are reused, so only a process whose command line names this cluster counts.
    pub fn pid(&self, process: Process) -> Option<u32> {
        let pid = self.run_file(process, "pid")?.parse().ok()?;
        process::command_line(pid).contains(&*self.folder.to_string_lossy()).then_some(pid)
    }

    pub fn pids(&self, processes: &[Process]) -> Vec<u32> {
        processes.iter().filter_map(|&process| self.pid(process)).collect()
    }

    /// A node's supervisor, which is its daemon's child, and then that daemon.
    pub fn node_pids(&self, node: Node) -> Vec<u32> {
        let daemon = self.pid(Process::Node(node));
        daemon.into_iter().flat_map(process::children).chain(daemon).collect()
    }

    /// Every process, supervisors included.
    pub fn all_pids(&self) -> Vec<u32> {
        let pids = self.pids(&self.processes());
        pids.iter().flat_map(|&pid| process::children(pid)).chain(pids.iter().copied()).collect()
    }

    pub fn addresses(&self, processes: &[Process]) -> Result<Vec<String>> {
        let address = |&it| self.run_file(it, "ip").with_context(|| format!("{it} has no address"));
        processes.iter().map(address).collect()
    }

    pub fn log_path(&self, process: Process) -> PathBuf {
        self.folder.join(format!("log/{process}.log"))
    }

    /// The first panic in each process's log.
    pub fn panics(&self) -> Vec<String> {
        let first_panic = |process| {
            let log = fs::read_to_string(self.log_path(process)).ok()?;
            let lines: Vec<_> = log[log.find("panicked at")?..].lines().take(2).collect();
            Some(format!("{process} {}", lines.join(" ")))
        };
        self.processes().into_iter().filter_map(first_panic).collect()
    }

    /// Where a server keeps its data.
    pub fn disk(&self, process: Process) -> PathBuf {
        let home = if ceph::daemons().contains(&process) { "ceph" } else { "" };
        self.folder.join(home).join(process.to_string())
    }

    /// Call before the cluster is first started.
    pub fn give_store_a_file_system(&self) -> Result<()> {
        fs::create_dir_all(self.disk(Process::Store))?;
        self.mount_store(MsFlags::empty(), "size=25%,mode=700")
    }

    /// With `None`, it has plenty again.
    pub fn leave_store_room(&self, bytes: Option<u64>) -> Result<()> {
        let host = statvfs(&self.disk(Process::Store))?;
        let used = (host.blocks() - host.blocks_free()) * host.fragment_size();
        let size = bytes.map_or("25%".into(), |bytes| (used + bytes).to_string());
        self.mount_store(MsFlags::MS_REMOUNT, &format!("size={size}"))
    }

    fn mount_store(&self, flags: MsFlags, options: &str) -> Result<()> {
        mount(Some("store"), &self.disk(Process::Store), Some("tmpfs"), flags, Some(options))
            .context("cannot give the store a file system of its own")
    }

    pub fn mounts(&self) -> PathBuf {
        self.folder.join("mnt")
    }

    pub fn force_unmount(&self, node: Node) {
        let flags = MntFlags::MNT_FORCE | MntFlags::MNT_DETACH;
        while umount2(&self.mounts().join(node.to_string()), flags).is_ok() {}
    }
}

impl Drop for Cluster {
    /// Leaves nothing running or mounted, in whatever state the cluster is.
    fn drop(&mut self) {
        let pids = self.all_pids();
        process::signal(&pids, Signal::SIGKILL);
        (0..self.nodes).for_each(|node| self.force_unmount(node));
        let _ = wait_until(5 * SECOND, || !pids.iter().any(|&pid| process::is_alive(pid)));
        let _mostly_not_mounted = umount2(&self.disk(Process::Store), MntFlags::MNT_DETACH);
    }
}
