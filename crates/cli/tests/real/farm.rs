//! A local cluster for one test, and ways to hurt it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use glockworks_cli::{Config, Wiring};
use glockworks_runtime::block_on;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

/// The tests judge how long things take, so two clusters must not compete for cores. This sees to
/// that under a plain `cargo test`. `tests/run` gives each test a process and cores of its own.
static MACHINE: Mutex<()> = Mutex::new(());

/// Far beyond what any step needs. It turns a hang into a failure.
const STEP_LIMIT: Duration = Duration::from_secs(240);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// `tests/run` gives a test only some of the machine's cores, which must not lower its load.
pub fn is_small_machine() -> bool {
    let cores = match std::env::var("TEST_MACHINE_CORES") {
        Ok(cores) => cores.parse().unwrap(),
        Err(_) => std::thread::available_parallelism().unwrap().get(),
    };
    cores < 8
}

#[track_caller]
pub fn eventually(what: &str, limit: Duration, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + limit;
    while !holds() {
        assert!(Instant::now() < deadline, "waited {limit:?} in vain until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A command that is running. It is killed if dropped.
pub struct Job {
    command: String,
    child: Child,
    output: NamedTempFile,
}

impl Job {
    pub fn start(command: &mut Command) -> Self {
        let output = NamedTempFile::new().unwrap();
        let file = File::options().append(true).open(&output).unwrap();
        command.stdin(Stdio::null()).stdout(file.try_clone().unwrap()).stderr(file);
        let child = command.spawn().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        Self { command: format!("{command:?}"), child, output }
    }

    /// Both streams, so far.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.output).unwrap()).into_owned()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_line(&mut self, start: &str) {
        eventually(&format!("{} prints {start}", self.command), STEP_LIMIT, || {
            let ended = self.child.try_wait().unwrap().is_some();
            let printed = self.output().lines().any(|line| line.starts_with(start));
            assert!(printed || !ended, "{} ended early:\n{}", self.command, self.output());
            printed
        });
    }

    #[track_caller]
    fn wait(&mut self) -> ExitStatus {
        let what = format!("{} ends", self.command);
        eventually(&what, STEP_LIMIT, || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    #[track_caller]
    pub fn succeeds(mut self) -> String {
        let status = self.wait();
        assert!(status.success(), "{} ended with {status}:\n{}", self.command, self.output());
        self.output()
    }

    #[track_caller]
    pub fn fails(self) -> String {
        self.ends_with(1)
    }

    #[track_caller]
    pub fn needs_attention(self) -> String {
        self.ends_with(3)
    }

    #[track_caller]
    fn ends_with(mut self, code: i32) -> String {
        let status = self.wait();
        assert_eq!(status.code(), Some(code), "{}:\n{}", self.command, self.output());
        self.output()
    }

    /// The exit code, unless a signal ended it, and the output.
    #[track_caller]
    pub fn ends(mut self) -> (Option<i32>, String) {
        (self.wait().code(), self.output())
    }

    /// The last line, whatever the exit status.
    #[track_caller]
    pub fn json(mut self) -> Value {
        self.wait();
        let output = self.output();
        println!("{}\n{output}", self.command);
        serde_json::from_str(output.lines().last().unwrap_or_default()).expect("a line of JSON")
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.child.kill().ok();
    }
}

pub fn glockworks(words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_glockworks"));
    command.args(words.split_whitespace());
    command
}

/// Writes a fence agent that passes its trial, and runs the shell command `off` in place of cutting any power.
pub fn mock_agent(folder: &std::path::Path, off: &str) -> String {
    let script = format!(
        "#!/bin/sh\ncase $(cat) in\n*=metadata*) echo '<resource-agent/>';;\n*=status*) ;;\n\
         *) {off};;\nesac"
    );
    // Not written by this process: another test's child could keep it open, and so from being run.
    let mut write = shell(r#"printf '%s\n' "$SCRIPT" >agent; chmod +x agent"#);
    Job::start(write.env("SCRIPT", script).current_dir(folder)).succeeds();
    folder.join("agent").to_str().unwrap().to_owned()
}

/// In the script, `$GLOCKWORKS` is the program.
pub fn shell(script: &str) -> Command {
    let mut command = Command::new("bash");
    command.args(["-c", script]).env("GLOCKWORKS", env!("CARGO_BIN_EXE_glockworks"));
    command
}

/// Taken down when dropped. A test that fails leaves the folder, with its logs.
pub struct Farm {
    folder: TempDir,
    _machine: Option<MutexGuard<'static, ()>>,
}

impl Farm {
    pub fn start(flags: &str) -> Self {
        let machine = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
        Self::start_with(Some(machine), flags)
    }

    /// An empty folder, for a test that fills it by itself.
    pub fn empty() -> Self {
        let machine = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
        Self { folder: TempDir::with_prefix("farm-").unwrap(), _machine: Some(machine) }
    }

    pub fn start_another(&self, flags: &str) -> Self {
        Self::start_with(None, flags)
    }

    fn start_with(machine: Option<MutexGuard<'static, ()>>, flags: &str) -> Self {
        let farm = Self { folder: TempDir::with_prefix("farm-").unwrap(), _machine: machine };
        farm.up(flags).succeeds();
        farm
    }

    pub fn path(&self, inside: &str) -> PathBuf {
        self.folder.path().join(inside)
    }

    /// `inside` the volume, as `node` sees it.
    pub fn on(&self, node: usize, inside: &str) -> PathBuf {
        self.path(&format!("mnt/{node}/{inside}"))
    }

    pub fn config(&self) -> Config {
        Config::load(&self.path("cluster.toml")).unwrap()
    }

    pub fn up(&self, flags: &str) -> Job {
        Job::start(glockworks(&format!("up {flags}")).arg(self.folder.path()))
    }

    /// `up --only` does not wait, and a command that finds no store would start one of its own.
    pub fn start_store(&self) {
        self.up("--only store").succeeds();
        let answers =
            async || Wiring::new(&self.config(), None).unwrap().reach_disk().await.is_ok();
        eventually("the store answers", seconds(60), || block_on(answers()));
    }

    pub fn down(&self) -> String {
        let output = Job::start(glockworks("down").arg(self.folder.path())).succeeds();
        assert!(!self.has_mounts(), "down left a mount");
        output
    }

    pub fn has_mounts(&self) -> bool {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(self.path("").to_str().unwrap())
    }

    pub fn run(&self, words: &str) -> Job {
        Job::start(glockworks(words).arg("--config").arg(self.path("cluster.toml")))
    }

    pub fn is_healthy(&self) -> bool {
        self.run("status --json").json()["healthy"] == true
    }

    /// Every test ends here: the nodes leave by themselves, and the volume is sound.
    #[track_caller]
    pub fn stop_and_check(&self) -> Value {
        let output = self.down();
        assert!(!output.contains("Killing"), "{output}");
        let report = self.run("fsck --json").json();
        assert_eq!(report["clean"], true);
        report
    }

    fn run_file(&self, name: &str, extension: &str) -> String {
        fs::read_to_string(self.path(&format!("run/{name}.{extension}"))).unwrap().trim().to_owned()
    }

    pub fn pid(&self, name: &str) -> i32 {
        self.run_file(name, "pid").parse().unwrap()
    }

    pub fn ip(&self, name: &str) -> String {
        self.run_file(name, "ip")
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("log/{name}.log"))).unwrap()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill(Pid::from_raw(self.pid(name)), signal).unwrap();
    }

    pub fn kill(&self, name: &str) {
        let pid = self.pid(name);
        self.signal(name, Signal::SIGKILL);
        eventually(&format!("{name} dies"), seconds(10), || !is_running(pid));
    }

    /// Drops every packet to or from the process, until the result is dropped.
    pub fn cut_off(&self, name: &str) -> Cut {
        let ip = self.ip(name);
        self.drop_packets(&format!("ip saddr {ip} drop; ip daddr {ip} drop;"))
    }

    /// Applies the firewall's `rules` to arriving packets, until the result is dropped.
    pub fn drop_packets(&self, rules: &str) -> Cut {
        let table = format!("glockworks_test_{:x}", rand::random::<u64>());
        nft(&format!(
            "table ip {table} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
        ));
        Cut(table)
    }
}

impl Drop for Farm {
    fn drop(&mut self) {
        glockworks("down").arg(self.folder.path()).output().ok();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            fs::remove_dir_all(self.path("store")).ok();
            fs::remove_dir_all(self.path("ceph")).ok();
            eprintln!("The logs are in {}", self.path("log").display());
        }
    }
}

pub struct Cut(String);

impl Drop for Cut {
    fn drop(&mut self) {
        nft(&format!("delete table ip {}", self.0));
    }
}

fn nft(script: &str) {
    Job::start(Command::new("nft").arg(script)).succeeds();
}

pub fn is_running(pid: i32) -> bool {
    let stat = procfs::process::Process::new(pid).and_then(|process| process.stat());
    stat.is_ok_and(|stat| stat.state != 'Z' || stat.num_threads > 1)
}

pub fn copy_folder(from: &Path, to: &Path) {
    Job::start(Command::new("cp").arg("-aT").arg(from).arg(to)).succeeds();
}
