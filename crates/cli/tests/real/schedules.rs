//! Scheduled snapshots, and an artist who gets a file back from one without any help.

use std::fs::{self, File, Permissions};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;

use glockworks_cli::Config;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::farm::{Farm, Job, eventually, seconds, shell};
use crate::revoking::{certify, run_on};
use crate::snapshots::configure;

const ARTIST: u32 = 54321;
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(120);
/// Whenever a test runs, it is in the same one of these periods throughout.
const ONCE: &str = "1x1000years";

fn as_artist(farm: &Farm, script: &str) -> Job {
    let mut command = shell(&format!("set -e; {script}"));
    Job::start(command.uid(ARTIST).gid(ARTIST).env("LC_ALL", "C").current_dir(farm.path("")))
}

fn start(flags: &str) -> Farm {
    let farm = Farm::start(flags);
    configure(&farm, "hold_seconds", 10);
    fs::set_permissions(farm.path(""), Permissions::from_mode(0o755)).unwrap();
    let script = format!(
        "set -e; mkdir past; cd mnt/0; install -d -o {ARTIST} shot
        echo secret >budget; chmod 600 budget; sync -f ."
    );
    Job::start(shell(&script).current_dir(farm.path(""))).succeeds();
    farm
}

fn names(farm: &Farm) -> Vec<String> {
    let listed = farm.run("snapshot list --json").json();
    listed.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

/// Saves a scene, and runs the schedule as its timer would, until a snapshot has that.
/// Returns the snapshot's folder.
fn save_and_rotate(farm: &Farm, scene: &str, rules: &str) -> String {
    as_artist(farm, &format!("echo {scene} >mnt/0/shot/scene; sync mnt/0/shot/{{scene,}}"))
        .succeeds();
    let mut taken = None;
    eventually("a snapshot is taken", PATIENCE, || {
        let (code, output) = farm.run(&format!("snapshot rotate {rules}")).ends();
        println!("{output}");
        taken = output.split_once("Took the snapshot _").map(|(_, rest)| rest[..18].to_owned());
        assert!(code == Some(0) || output.contains("no snapshot was taken"));
        assert!(code == Some(0) || taken.is_none());
        taken.is_some()
    });
    format!("past/{}", taken.unwrap())
}

fn serve(farm: &Farm, machine: &Config, flags: &str) -> Job {
    let mut server =
        run_on(machine, &format!("snapshot serve {}/ {flags}", farm.path("past").display()));
    eventually("it serves", PATIENCE, || {
        assert!(server.is_running(), "{}", server.output());
        fs::read_dir(farm.path("past")).is_ok_and(|mut folders| folders.next().is_some())
    });
    server
}

fn await_listing(farm: &Farm, folders: &[&str]) {
    let list = || as_artist(farm, "printf '%s\n' past/*").succeeds();
    eventually("the folder is up to date", PATIENCE, || list().lines().eq(folders.iter().copied()));
}

fn scene_in(farm: &Farm, folder: &str) -> String {
    as_artist(farm, &format!("cat {folder}/files/shot/scene")).succeeds()
}

fn count_of_mounted(farm: &Farm) -> usize {
    let depot = farm.path(".past-mounted");
    fs::read_to_string("/proc/self/mounts").unwrap().matches(depot.to_str().unwrap()).count()
}

/// Each snapshot is mounted in a new place, so these would pile up.
fn count_of_records() -> usize {
    let files = fs::read_dir("/run/glockworks").unwrap().flatten();
    files.filter(|file| file.path().extension().is_some_and(|it| it == "volume")).count()
}

/// The processes that serve this farm's snapshots, without their supervisors.
fn daemons(farm: &Farm) -> Vec<Pid> {
    let is_daemon = |words: Vec<String>| {
        words.last().is_some_and(|it| Path::new(it).starts_with(farm.path(".past-mounted")))
    };
    let all = procfs::process::all_processes().unwrap().flatten();
    all.filter(|it| it.cmdline().is_ok_and(is_daemon)).map(|it| Pid::from_raw(it.pid)).collect()
}

fn stop(farm: &Farm, server: Job) {
    server.signal(Signal::SIGTERM);
    server.succeeds();
    assert_eq!(fs::read_dir(farm.path("past")).unwrap().count(), 0);
    assert_eq!(fs::read_dir(farm.path(".past-mounted")).unwrap().count(), 0);
    assert_eq!(daemons(farm), []);
}

/// Node 1 is killed on the way.
fn an_artist_gets_a_file_back(farm: &Farm, machine: &Config) {
    farm.run("snapshot create by-hand").succeeds();
    let first = save_and_rotate(farm, "one", ONCE);
    assert_eq!(farm.run(&format!("snapshot rotate {ONCE}")).succeeds(), "");
    let server = serve(farm, machine, "");

    farm.kill("node-1");
    let second = save_and_rotate(farm, "two", "2x1s");
    as_artist(farm, "rm mnt/0/shot/scene").succeeds();
    await_listing(farm, &[&first, &second]);
    as_artist(farm, "ls -l --color=always past; du past; find past").succeeds();
    assert_eq!(count_of_mounted(farm), 0);

    as_artist(farm, &format!("cp -a {second}/files/shot/scene mnt/0/shot")).succeeds();
    assert_eq!(fs::read_to_string(farm.on(0, "shot/scene")).unwrap(), "two\n");
    assert_eq!(count_of_mounted(farm), 1);
    let crowd = [(); 4].map(|()| as_artist(farm, "cat past/*/files/shot/scene"));
    crowd.into_iter().for_each(|reader| assert_eq!(reader.succeeds(), "one\ntwo\n"));
    assert_eq!(daemons(farm).len(), 2);
    for (script, refusal) in [
        (format!("cat {first}/files/budget"), "Permission denied"),
        (format!("rm -f {first}/files/shot/scene"), "Read-only"),
        (format!("rm -f {first}/files"), "Read-only"),
        ("cat past/by-hand/files/shot/scene".to_owned(), "No such file"),
    ] {
        assert!(as_artist(farm, &script).fails().contains(refusal), "{script}");
    }

    // A forgotten reader does not keep the oldest, and is not shown anything else in its place.
    // Nor is it killed for its lock, which HDF5 takes on every file that it reads.
    let open = || File::open(farm.path(&format!("{first}/files/budget"))).unwrap();
    let mut forgotten = open();
    forgotten.lock_shared().unwrap();
    assert!(matches!(open().try_lock(), Err(fs::TryLockError::WouldBlock)));
    let third = save_and_rotate(farm, "three", "2x1s");
    let scheduled = [&second, &third].map(|folder| folder.replace("past/", "_"));
    assert_eq!(names(farm), ["by-hand", &scheduled[0], &scheduled[1]]);
    forgotten.read(&mut [0]).unwrap_err();
    drop(forgotten);
    await_listing(farm, &[&second, &third]);
    assert_eq!(scene_in(farm, &third), "three\n");

    stop(farm, server);
    farm.up("").succeeds();
    assert!(!farm.log("node-0").contains("incarnation is over"));
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=3 seconds=80 gigabytes=4
fn an_artist_gets_a_file_back_on_any_node_of_ceph() {
    let farm = start("--nodes 2 --size 2G --disk ceph");
    let machine = certify(&farm, "render-07", "seven");
    fs::copy(farm.path("ceph.conf"), machine.folder.join("ceph.conf")).unwrap();
    for order in ["rotate 1x1h", "delete by-hand", "create other"] {
        assert!(
            run_on(&machine, &format!("snapshot {order}")).fails().contains("certify --server")
        );
    }
    an_artist_gets_a_file_back(&farm, &machine);
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn an_artist_gets_a_file_back_on_the_stores_machine() {
    let farm = start("--nodes 2 --size 1G");
    an_artist_gets_a_file_back(&farm, &farm.config());
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn served_snapshots_outlast_killed_processes_and_go_when_idle() {
    let farm = start("--nodes 1 --size 1G");
    let (folder, machine) = (save_and_rotate(&farm, "one", ONCE), farm.config());
    let (records, server) = (count_of_records(), serve(&farm, &machine, ""));
    assert_eq!(scene_in(&farm, &folder), "one\n");
    assert!(count_of_records() > records);

    kill(daemons(&farm)[0], Signal::SIGKILL).unwrap();
    eventually("its mount is cleared away", PATIENCE, || count_of_mounted(&farm) == 0);
    assert_eq!(scene_in(&farm, &folder), "one\n");

    server.signal(Signal::SIGKILL);
    server.ends();
    let server = serve(&farm, &machine, "--idle 2s");
    let mut open = None;
    eventually("a file is open", PATIENCE, || {
        open = File::open(farm.path(&format!("{folder}/files/budget"))).ok();
        open.is_some()
    });
    std::thread::sleep(seconds(7));
    assert_eq!(std::io::read_to_string(open.unwrap()).unwrap(), "secret\n");
    eventually("it is unmounted", PATIENCE, || daemons(&farm).is_empty());
    assert_eq!(count_of_mounted(&farm), 0);
    stop(&farm, server);
    assert_eq!(count_of_records(), records);
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=10
fn a_bad_order_for_a_schedule_changes_nothing() {
    let farm = start("--nodes 1 --size 1G");
    let folder = save_and_rotate(&farm, "one", ONCE);
    let before = names(&farm);
    for rules in ["", "24", "0x1h", "24x0s", "24x1", "hourly", "1x1s x"] {
        assert_eq!(farm.run(&format!("snapshot rotate {rules}")).ends().0, Some(2), "{rules}");
    }
    assert_eq!(farm.run("snapshot create _2027-01-10T110000Z").ends().0, Some(2));
    configure(&farm, "create", "false");
    eventually("one is due", PATIENCE, || farm.run("snapshot rotate 1x1s").ends().0 == Some(1));
    assert_eq!(names(&farm), before);

    let server = serve(&farm, &farm.config(), "");
    fs::create_dir(farm.on(0, "empty")).unwrap();
    for (place, complaint) in [
        ("past", "served already"),
        ("mnt", "an empty folder"),
        ("mnt/0", "own disk"),
        ("mnt/0/empty", "own disk"),
        ("cluster.toml", "not a folder"),
        ("nowhere", "create it first"),
    ] {
        let output = farm.run(&format!("snapshot serve {}", farm.path(place).display())).fails();
        assert!(output.contains(complaint), "{output}");
    }
    assert_eq!(scene_in(&farm, &folder), "one\n");
    stop(&farm, server);
    farm.stop_and_check();
}
