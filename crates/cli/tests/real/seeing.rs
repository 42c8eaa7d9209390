//! `status`, `locks` and `top`, on clusters that are stuck in known ways.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::Instant;

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::{Value, json};

use crate::farm::{Farm, Job, eventually, mock_agent, seconds};

/// Each of the commands' three rounds of questions is given under 2 s.
const COMMAND_LIMIT_SECONDS: u64 = 10;

fn shell(farm: &Farm, node: usize, script: &str) -> Job {
    // The shell changes folder itself, so that a stuck mount cannot hold up the test.
    let script = format!("cd {} && {script}", farm.on(node, "").display());
    Job::start(Command::new("sh").args(["-c", &script]))
}

fn timely(farm: &Farm, words: &str) -> Value {
    let began = Instant::now();
    let answer = farm.run(words).json();
    assert!(began.elapsed() < seconds(COMMAND_LIMIT_SECONDS), "{words}: {:?}", began.elapsed());
    answer
}

/// The first lock that is ever shown to be as `wanted`.
#[track_caller]
fn shown(farm: &Farm, path: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    let mut found = None;
    eventually("`locks` shows the wait", seconds(20), || {
        let overview = timely(farm, &format!("locks --json {path}"));
        found = overview["locks"].as_array().unwrap().iter().find(|lock| wanted(lock)).cloned();
        found.is_some()
    });
    found.unwrap()
}

fn pick(list: &Value, fields: &[&str]) -> Value {
    let of = |item: &Value| Value::from_iter(fields.iter().map(|field| item[field].clone()));
    list.as_array().unwrap().iter().map(of).collect()
}

fn append(farm: &Farm, node: usize, name: &str) {
    let file = File::options().append(true).create(true).open(farm.on(node, name));
    file.unwrap().write_all(b"line\n").unwrap();
}

#[test]
// needs: kind=waits seconds=14
fn a_chain_of_waits_leads_to_a_frozen_node_and_then_to_its_fencing() {
    // Without etcd nobody is fenced, and the agent holds the fencing up for as long as we like.
    let farm = Farm::start("--nodes 0");
    let mut config = farm.config();
    let go_on = farm.path("go-on");
    config.nodes.fence_agent = mock_agent(
        &farm.path(""),
        &format!("until test -e {}; do sleep 0.1; done", go_on.display()),
    );
    config.save().unwrap();
    farm.up("--nodes 3").succeeds();
    shell(&farm, 0, "mkdir shots && touch shots/frame.exr shots/queue elsewhere").succeeds();
    shell(&farm, 1, "stat shots/queue").succeeds();
    shell(&farm, 2, "stat shots/queue").succeeds();
    append(&farm, 0, "shots/frame.exr");
    farm.signal("etcd-0", SIGSTOP);
    farm.signal("node-0", SIGSTOP);

    let reader = shell(&farm, 1, "exec flock shots/queue cat shots/frame.exr");
    let frame = shown(&farm, "", |lock| lock["path"] == "/shots/frame.exr");
    assert_eq!(pick(&frame["holders"], &["node", "mode"]), json!([["node-0", "EX"]]));
    let waiters = pick(&frame["waiters"], &["node", "command", "doing"]);
    assert_eq!(waiters, json!([["node-1", "cat", "lookup"]]));

    let next = shell(&farm, 2, "exec flock shots/queue true");
    let on_the_frozen_mount = farm.on(0, "shots/queue").display().to_string();
    let queue = shown(&farm, &on_the_frozen_mount, |lock| lock["root"]["cause"] == "silent");
    assert_eq!(pick(&queue["holders"], &["node", "pid"]), json!([["node-1", reader.pid()]]));
    assert_eq!(pick(&queue["waiters"], &["node", "pid"]), json!([["node-2", next.pid()]]));
    assert_eq!(
        pick(&queue["chain"], &["command", "waits_for"]),
        json!([["flock", "the flock lock on /shots/queue"], ["cat", "/shots/frame.exr"]])
    );
    assert_eq!(queue["root"]["at"], "node-0");

    let [locks, unrelated, status, top] =
        ["locks", "locks /elsewhere", "status", "top --interval 0.1"].map(|words| farm.run(words));
    assert!(locks.needs_attention().contains("/shots/frame.exr  STUCK"));
    assert!(unrelated.succeeds().contains("With waiters: 0"));
    let status = status.needs_attention();
    assert!(
        status.contains("attention: etcd-0, node-0") && status.contains("Calls on node-1"),
        "{status}"
    );
    assert!(top.needs_attention().contains("/shots/frame.exr: node-0 does not answer"));

    farm.signal("etcd-0", SIGCONT);
    eventually("`status` shows the fencing", seconds(30), || {
        pick(&timely(&farm, "status --json")["fencings"], &["node", "step"])
            == json!([["node-0", "agent"]])
    });
    fs::write(go_on, "").unwrap();
    next.succeeds();
    farm.signal("node-0", SIGCONT);
    eventually("all is well", seconds(30), || farm.is_healthy());
    assert!(farm.run("locks").succeeds().contains("With waiters: 0"));
    farm.stop_and_check();
}

#[test]
// needs: kind=waits seconds=18
fn a_frozen_master_host_or_disk_is_named_as_the_root() {
    let farm = Farm::start("--nodes 3 --masters 1");
    let root_of_wait = |frozen: &[&str], node, script, cause: &str| {
        frozen.iter().for_each(|name| farm.signal(name, SIGSTOP));
        let waiter = shell(&farm, node, script);
        let lock = shown(&farm, "", |lock| lock["root"]["cause"] == cause);
        frozen.iter().rev().for_each(|name| farm.signal(name, SIGCONT));
        waiter.succeeds();
        eventually("all is well", seconds(30), || farm.is_healthy());
        lock
    };
    shell(&farm, 0, "touch unread dirty log").succeeds();
    shell(&farm, 1, "ls").succeeds();
    shell(&farm, 2, "ls").succeeds();
    let lock = root_of_wait(&["master-0"], 1, "cat unread", "master");
    assert_eq!([&lock["path"], &lock["root"]["at"]], ["/unread", "master-0"]);

    let mut host = None;
    eventually("the log gets a host", seconds(20), || {
        let top = farm.run("top --json --interval 0.3");
        (0..60).for_each(|turn| {
            append(&farm, turn % 3, "log");
            std::thread::sleep(seconds(1) / 100);
        });
        let paths = top.json()["paths"].clone();
        let log = paths.as_array().unwrap().iter().find(|row| row["path"] == "/log");
        host = log.and_then(|row| row["host"].as_str()).map(str::to_owned);
        host.is_some()
    });
    let host = host.unwrap();
    let guest = usize::from(host == "node-0");
    let lock = root_of_wait(&["etcd-0", &host], guest, "echo line >> log", "silent");
    assert_eq!([&lock["path"], &lock["host"], &lock["root"]["at"]], ["/log", &host, &host]);

    append(&farm, 0, "dirty");
    root_of_wait(&["store"], 1, "cat dirty", "disk");
    farm.stop_and_check();
}

fn lock_bytes(file: &File, first: i64, length: i64) {
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
    let lock = libc::flock { l_type, l_whence, l_start: first, l_len: length, l_pid: 0 };
    fcntl(file, FcntlArg::F_OFD_SETLKW(&lock)).unwrap();
}

#[test]
fn applications_locks_are_shown_with_their_processes_and_only_a_deadlock_is_stuck() {
    let farm = Farm::start("--nodes 2");
    let name = "odd\x1b[2Jname";
    let open =
        |node| File::options().write(true).create(true).truncate(false).open(farm.on(node, name));
    let (holder, bystander, waiter) = (open(0).unwrap(), open(0).unwrap(), open(1).unwrap());
    lock_bytes(&holder, 100, 50);
    lock_bytes(&bystander, 0, 10);
    let waiting = std::thread::spawn(move || lock_bytes(&waiter, 120, 0));
    let lock = shown(&farm, "", |lock| lock["kind"] == "fcntl");
    assert_eq!(lock["path"], format!("/{name}"));
    let (fields, pid) = (["node", "pid", "mode"], std::process::id());
    assert_eq!(pick(&lock["holders"], &fields), json!([["node-0", pid, "write 100-149"]]));
    assert_eq!(pick(&lock["waiters"], &fields), json!([["node-1", pid, "write 120-"]]));

    // A master finds deadlocks only among fcntl locks, so this one lasts.
    let cross = |node, first, second| {
        let await_other =
            format!("touch has-{first}; until test -e has-{second}; do sleep 0.05; done");
        let script =
            format!("exec flock {first} sh -c '{await_other}; echo $$; exec flock {second} true'");
        shell(&farm, node, &script)
    };
    let (one, other) = (cross(0, "a", "b"), cross(1, "b", "a"));
    let lock = shown(&farm, "/a", |lock| lock["root"]["cause"] == "deadlock");
    assert_eq!(
        pick(&lock["chain"], &["node", "waits_for"]),
        json!([["node-1", "the flock lock on /a"], ["node-0", "the flock lock on /b"]])
    );
    let lock = shown(&farm, name, |lock| lock["waiters"][0]["waited_ms"].as_u64() > Some(3_000));
    assert_eq!([&lock["stuck"], &lock["root"]["cause"]], [&json!(false), &json!("application")]);
    let text = farm.run("locks").needs_attention();
    assert!(text.contains("Stuck: 2") && text.contains("/odd?[2Jname") && !text.contains('\x1b'));

    let child = one.output().trim().parse().unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(child), nix::sys::signal::SIGKILL).unwrap();
    other.succeeds();
    drop((holder, bystander));
    waiting.join().unwrap();
    farm.stop_and_check();
}

/// A terminal of this test's own.
struct Tmux(std::path::PathBuf);

impl Tmux {
    fn run(&self, words: &[&str]) -> String {
        Job::start(
            Command::new("tmux").args(["-u", "-f", "/dev/null", "-S"]).arg(&self.0).args(words),
        )
        .succeeds()
    }

    #[track_caller]
    fn shows(&self, wanted: impl Fn(&[&str]) -> bool) {
        eventually("the terminal shows it", seconds(20), || {
            let screen = self.run(&["capture-pane", "-p"]);
            println!("{screen}");
            wanted(&screen.lines().collect::<Vec<_>>())
        });
    }
}

impl Drop for Tmux {
    fn drop(&mut self) {
        Command::new("tmux").arg("-S").arg(&self.0).arg("kill-server").output().ok();
    }
}

#[test]
fn top_draws_the_hottest_paths_on_a_terminal_and_gives_the_terminal_back() {
    let farm = Farm::start("--nodes 2 --hot-policy bounce");
    shell(&farm, 0, "mkdir shot && touch shot/fought shot/used").succeeds();
    let load = [
        shell(&farm, 0, "exec >>shot/fought; while echo; do sleep 0.02; done"),
        shell(&farm, 1, "exec >>shot/fought; while echo; do sleep 0.02; done"),
        shell(&farm, 0, "exec >>shot/used; while echo; do :; done"),
    ];
    let tmux = Tmux(farm.path("tmux"));
    let script = format!(
        "before=$(stty -g); {} top --interval 0.3 --sort handoffs --config {}; echo status $?; \
         test $before = $(stty -g) && echo restored; sleep 600",
        env!("CARGO_BIN_EXE_glockworks"),
        farm.path("").display()
    );
    tmux.run(&["new-session", "-d", "-x", "80", "-y", "24", "sh", "-c", &script]);
    tmux.shows(|lines| lines[3].ends_with("/shot/fought") && lines[23].contains("[h)andoffs]"));
    tmux.run(&["send-keys", "c"]);
    tmux.shows(|lines| lines[3].ends_with("/shot/used"));
    tmux.run(&["resize-window", "-x", "20", "-y", "3"]);
    tmux.shows(|lines| lines.len() == 3 && lines[2].starts_with("Sort by"));
    tmux.run(&["resize-window", "-x", "80", "-y", "24"]);

    farm.signal("node-1", SIGSTOP);
    tmux.shows(|lines| lines[1].contains("node-1"));
    farm.signal("node-1", SIGCONT);
    tmux.run(&["send-keys", "q"]);
    tmux.shows(|lines| lines.contains(&"status 0") && lines.contains(&"restored"));
    drop(load);
    eventually("all is well", seconds(30), || farm.is_healthy());
    farm.stop_and_check();
}
