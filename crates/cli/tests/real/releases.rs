//! A farm goes from one release to the next while it works.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use glockworks_net::{Build, Levels};
use serde_json::Value;

use crate::farm::{Farm, Job};
use crate::orders::stop;
use crate::workloads::render;

/// A copy of the program that calls itself release 99.0.0, and speaks `levels`.
pub fn another_release(farm: &Farm, levels: Levels) -> PathBuf {
    let labelled = |release: [u16; 3], Levels { oldest, newest }| {
        let numbers = release.into_iter().chain([oldest, newest]).flat_map(u16::to_ne_bytes);
        Vec::from_iter(b"glockworks build".iter().copied().chain(numbers))
    };
    let this = labelled(Build::this().release.0, Build::this().levels);
    let mut program = fs::read(env!("CARGO_BIN_EXE_glockworks")).unwrap();
    let place = program.windows(this.len()).position(|it| it == this).expect("it has the label");
    program[place..][..this.len()].copy_from_slice(&labelled([99, 0, 0], levels));
    let path = farm.path(&format!("from-{}/glockworks", levels.oldest));
    fs::write(farm.path("draft"), program).unwrap();
    // Another test's child could keep a file that this process writes open, and so from being run.
    Job::start(Command::new("install").arg("-D").arg(farm.path("draft")).arg(&path)).succeeds();
    fs::remove_file(farm.path("draft")).unwrap();
    path
}

pub fn run(program: &Path, words: &str, farm: &Farm) -> Job {
    Job::start(Command::new(program).args(words.split(' ')).arg(farm.path("")))
}

fn releases(status: &Value) -> Vec<&str> {
    let members = ["masters", "nodes"].iter().flat_map(|role| status[role].as_array().unwrap());
    members.chain([&status["store"]]).map(|it| it["release"].as_str().unwrap()).collect()
}

/// `NEXT_RELEASE` may name a real build, which speaks this one's level and the next.
#[test]
// needs: cores=4 seconds=30
fn every_process_is_replaced_under_load_and_then_the_level_rises() {
    let farm = Farm::start("--nodes 4");
    let level = Build::this().levels.newest;
    farm.run("raise-level").succeeds();
    let next = std::env::var_os("NEXT_RELEASE").map_or_else(
        || another_release(&farm, Levels { oldest: level, newest: level + 1 }),
        PathBuf::from,
    );
    let replace = |name: &str| {
        assert!(run(&next, "raise-level --config", &farm).fails().contains(name));
        stop(&farm, name);
        run(&next, "up", &farm).succeeds();
    };
    let under_load = |change: &dyn Fn()| {
        let mut job = render(&farm, 2, "--seconds 8 --textures 128 --rate 30");
        job.wait_for_line("Rendering");
        change();
        let report = job.json();
        assert_eq!([&report["errors"], &report["wrong"], &report["hung"]], [0, 0, 0]);
    };
    stop(&farm, "node-0");
    run(&next, "up", &farm).succeeds();
    let masters = ["master-0", "master-1", "master-2"];
    under_load(&|| {
        replace("store");
        masters.into_iter().for_each(replace);
        replace("node-2");
        let shown = farm.run("status").succeeds();
        assert!(shown.contains("node-1, node-3") && shown.contains("99.0.0"), "{shown}");
    });
    replace("node-1");
    under_load(&|| {
        replace("node-3");
        let status = farm.run("status --json").json();
        assert_eq!((releases(&status), &status["level"]), (vec!["99.0.0"; 8], &level.into()));
        assert!(farm.run("status").succeeds().contains("glockworks raise-level"));
        run(&next, "raise-level --config", &farm).succeeds();
    });
    assert_eq!(run(&next, "status --json --config", &farm).json()["level"], level + 1);
    let logs = masters.map(|name| farm.log(name)).concat();
    assert!(!logs.contains("marked dead"), "{logs}");

    stop(&farm, "master-2");
    let mount = format!("mount {}", farm.path("log").display());
    for words in ["status", "master --index 2", &mount] {
        let refusal = farm.run(words).fails();
        assert!(refusal.contains("install the cluster's release"), "{words}: {refusal}");
    }
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=8
fn a_release_that_is_too_new_is_refused_and_changes_nothing() {
    let farm = Farm::start("--nodes 1");
    let level = Build::this().levels.newest + 1;
    let too_new = another_release(&farm, Levels { oldest: level, newest: level });
    stop(&farm, "master-2");
    let mount = format!("mount {}", farm.path("log").display());
    for words in ["status", "raise-level", "master --index 2", &mount] {
        let refusal = run(&too_new, &format!("{words} --config"), &farm).fails();
        assert!(refusal.contains("skip no release"), "{words}: {refusal}");
    }
    farm.up("").succeeds();
    assert!(farm.is_healthy());
    farm.stop_and_check();
}
