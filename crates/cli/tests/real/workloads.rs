//! Unmodified programs on real mounts, each checking what another node wrote.

use std::fs;
use std::process::Command;
use std::thread::sleep;

use serde_json::json;

use crate::farm::{Farm, Job, glockworks, is_small_machine, seconds};

pub fn render(farm: &Farm, nodes: usize, flags: &str) -> Job {
    let procs = if is_small_machine() { nodes * 2 } else { nodes * 4 };
    let mut command = glockworks(&format!("bench render --json --procs {procs} {flags}"));
    Job::start(command.args((0..nodes).map(|node| farm.on(node, ""))))
}

fn sh(script: &str, farm: &Farm, node: usize) -> Job {
    Job::start(Command::new("sh").args(["-ec", script]).current_dir(farm.on(node, "")))
}

#[test]
// needs: cores=8 seconds=25
fn the_main_job_gives_right_answers_under_both_policies() {
    for policy in ["defer", "bounce"] {
        let farm = Farm::start(&format!("--nodes 8 --hot-policy {policy}"));
        render(&farm, 8, "--seconds 8 --textures 512").succeeds();
        farm.stop_and_check();
    }
}

#[test]
// needs: cores=8 seconds=19
fn the_main_job_goes_on_when_a_node_is_killed() {
    let farm = Farm::start("--nodes 4");
    let mut job = render(&farm, 4, "--seconds 12 --textures 128 --rate 50");
    job.wait_for_line("Rendering");
    sleep(seconds(3));
    farm.kill("node-2");

    let report = job.json();
    assert_eq!(report["nodes_with_errors"], json!([2]));
    assert_eq!([&report["wrong"], &report["hung"], &report["missed"]], [0, 0, 0]);
    assert_eq!(report["checked"], true);
    assert!(report["max_ms"].as_f64().unwrap() <= 10_000.0);
    farm.up("").succeeds();
    render(&farm, 4, "--seconds 2 --textures 64").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: seconds=101
fn fsx_with_mappings_while_another_node_keeps_taking_the_file_away() {
    let farm = Farm::start("--nodes 2");
    let weights = "[weights]\nclose_open = 1\nread = 10\nwrite = 10\nmapread = 10\nmapwrite = 10\n\
        invalidate = 1\ntruncate = 2\nfsync = 1\nposix_fallocate = 1\npunch_hole = 2\nsendfile = 2\n";
    fs::write(farm.path("fsx.toml"), weights).unwrap();
    let fsx = |seed: u32, file| {
        let mut command = Command::new("fsx");
        command.args(["-N", "10000", "-S", &seed.to_string(), "-f", "fsx.toml"]);
        Job::start(command.arg(farm.on(0, file)).current_dir(farm.path("")))
    };
    let reader =
        sh("while true; do cat shared >/dev/null 2>&1 || true; sleep 0.01; done", &farm, 1);
    for job in [fsx(1, "alone"), fsx(2, "shared")] {
        job.succeeds();
    }
    drop(reader);
    for file in ["alone", "shared"] {
        assert!(fs::read(farm.on(0, file)).unwrap() == fs::read(farm.on(1, file)).unwrap());
    }
    farm.stop_and_check();
}

#[test]
fn fio_verifies_from_another_node() {
    let farm = Farm::start("--nodes 2");
    for (name, pattern) in [
        ("stream", "--rw=write --bs=1M --size=128M"),
        ("scatter", "--rw=randwrite --bs=4k --size=16M"),
        ("direct", "--rw=randwrite --bs=64k --size=32M --direct=1"),
        ("mapped", "--rw=randwrite --bs=16k --size=16M --ioengine=mmap"),
    ] {
        let fio = format!("fio --name={name} {pattern} --verify=crc32c --verify_state_save=0");
        sh(&format!("{fio} --do_verify=0"), &farm, 0).succeeds();
        sh(&format!("{fio} --verify_only"), &farm, 1).succeeds();
    }
    farm.stop_and_check();
}

#[test]
// needs: seconds=24
fn dbench_on_two_nodes() {
    let farm = Farm::start("--nodes 2");
    let dbench = |node| sh(&format!("mkdir {node}; dbench -D {node} -t 10 4"), &farm, node);
    for job in [dbench(0), dbench(1)] {
        let output = job.succeeds();
        assert!(output.contains("Throughput") && !output.contains("ERROR"), "{output}");
    }
    farm.stop_and_check();
}

/// Each process adds one to the bytes that it locks, so each should see them rise by one a node.
#[test]
fn ping_pong_sees_every_nodes_increments() {
    const NODES: usize = 3;
    let farm = Farm::start(&format!("--nodes {NODES}"));
    for (file, flags) in [("written", "-rwc"), ("mapped", "-rwmc")] {
        let script = format!("exec stdbuf -o0 ping_pong {flags} {file} {}", NODES + 1);
        let jobs: Vec<_> = (0..NODES).map(|node| sh(&script, &farm, node)).collect();
        sleep(seconds(3));
        let settled: Vec<_> = jobs.iter().map(Job::output).collect();
        sleep(seconds(4));
        let outputs: Vec<_> = jobs.iter().map(Job::output).collect();
        for (settled, output) in settled.iter().zip(outputs) {
            let last = settled.rsplit("data increment = ").next().unwrap();
            assert!(last.starts_with(&format!("{NODES}\n")), "{output}");
            let since = &output[settled.len()..];
            assert!(since.contains("locks/sec") && !since.contains("increment"), "{output}");
            assert!(!output.contains("failed"), "{output}");
        }
    }
    farm.stop_and_check();
}

#[test]
// needs: seconds=17
fn sqlite_written_from_four_nodes() {
    const ROUNDS: usize = 50;
    let farm = Farm::start("--nodes 5");
    // Write-ahead mode shares its index through a mapping, which most network file systems forbid.
    for mode in ["delete", "wal"] {
        let sqlite = |node, statements: &str| {
            let mut command = Command::new("sqlite3");
            command.args(["-bail", "-cmd", ".timeout 120000"]).arg(farm.on(node, mode));
            Job::start(command.arg(statements))
        };
        let schema = "create table total(n); insert into total values (0); create table log(n, b);";
        sqlite(0, &format!("pragma journal_mode = {mode}; {schema}")).succeeds();
        let round = "begin immediate; update total set n = n + 1; \
            insert into log select n, randomblob(3000) from total; commit;";
        let writers: Vec<_> = (0..4).map(|node| sqlite(node, &round.repeat(ROUNDS))).collect();
        for writer in writers {
            writer.succeeds();
        }
        let check =
            "pragma integrity_check; select n from total; select count(distinct n) from log";
        assert_eq!(sqlite(4, check).succeeds(), format!("ok\n{0}\n{0}\n", 4 * ROUNDS));
    }
    farm.stop_and_check();
}

#[test]
// needs: seconds=19
fn git_clone_on_one_node_passes_git_fsck_on_another() {
    let farm = Farm::start("--nodes 3");
    let crates = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
    let commit = "git add -A; git -c user.name=Test -c user.email=test@example.com commit -qm";
    sh(&format!("cp -r '{crates}' origin; cd origin; git init -q; {commit} first"), &farm, 0)
        .succeeds();
    let work = format!("cd clone; git mv cli moved; echo more >> fs/Cargo.toml; {commit} second");
    sh(&format!("git clone -q --no-local origin clone; {work}"), &farm, 1).succeeds();
    let check = "cd clone; git fsck --full --strict; git status --short; git rev-list --count HEAD";
    assert_eq!(sh(check, &farm, 2).succeeds(), "2\n");
    sh("rm -rf origin clone", &farm, 2).succeeds();
    assert_eq!(farm.stop_and_check()["files"], 0);
}

#[test]
// needs: seconds=31
fn populate_makes_exactly_the_files_asked_for() {
    let farm = Farm::start("--nodes 2 --node-memory 16M");
    let mut populate = glockworks("bench populate --files 30500 --file-size 0");
    Job::start(populate.arg(farm.on(0, "")).arg(farm.on(1, ""))).succeeds();
    assert_eq!(sh("find . -type f -size 0 | wc -l", &farm, 1).succeeds(), "30500\n");
    assert_eq!(farm.stop_and_check()["files"], 30500);
}

#[test]
fn populate_makes_one_large_directory_and_few_files_that_need_a_block() {
    let farm = Farm::start("--nodes 1");
    let mut populate = glockworks("bench populate --files 5000 --largest-directory 2000");
    Job::start(populate.arg(farm.on(0, ""))).succeeds();
    assert_eq!(sh("ls */thumbnails | wc -l", &farm, 0).succeeds(), "2000\n");
    assert_eq!(sh("find . -type f -size +343c | wc -l", &farm, 0).succeeds(), "15\n");
    assert_eq!(farm.stop_and_check()["files"], 5000);
}

#[test]
// needs: cores=2 seconds=10
fn a_crowd_leaves_every_name_in_a_directory_and_every_line_in_a_log() {
    let farm = Farm::start("--nodes 3");
    for work in ["hotdir", "append"] {
        let mut command = glockworks(&format!("bench {work} --json --seconds 1"));
        let report = Job::start(command.args((0..3).map(|node| farm.on(node, "")))).json();
        assert!(report["right"] == true && report["per_s"].as_f64() > Some(0.0));
    }
    farm.stop_and_check();
}
