//! `scan`, compared with what a walk of the mount finds.

use std::collections::BTreeSet;
use std::fs::{self, File, FileTimes};
use std::os::unix::fs::chown;
use std::time::SystemTime;

use serde_json::json;

use crate::farm::{Farm, eventually, seconds};

const DAY: u64 = 24 * 60 * 60;

fn paths(text: &str, end: char) -> BTreeSet<&str> {
    text.split_terminator(end).collect()
}

#[test]
// needs: kind=waits cores=2 seconds=8
fn a_scan_chooses_files_by_owner_and_age_and_sees_another_nodes_open() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let long_ago = SystemTime::now() - seconds(100 * DAY);
    for name in ["cold", "texture", "new"] {
        fs::write(farm.on(0, name), [1; 5000]).unwrap();
        let times = FileTimes::new().set_accessed(long_ago).set_modified(long_ago);
        let file = File::options().write(true).open(farm.on(0, name)).unwrap();
        file.set_times(if name == "new" { FileTimes::new() } else { times }).unwrap();
        file.sync_all().unwrap();
    }
    chown(farm.on(0, "cold"), Some(4321), None).unwrap();
    fs::metadata(farm.on(1, "cold")).unwrap();
    fs::read(farm.on(1, "texture")).unwrap();
    let list = |words: &str| farm.run(&format!("scan --list {words}")).succeeds();
    assert_eq!(paths(&list("--older-than 90d"), '\n'), ["./cold", "./texture"].into());
    assert_eq!(list("--older-than 101d") + &list("--user 4321"), "./cold\n");
    eventually("the open is recorded", seconds(20), || list("--unused-for 90d") == "./cold\n");
    let sums = farm.run("scan --json").json();
    assert_eq!(sums["modified_days_ago"]["90"], json!({ "bytes": 16384, "files": 2 }));
    assert_eq!(sums["last_used_days_ago"]["90"], json!({ "bytes": 8192, "files": 1 }));
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=8
fn top_adds_many_quiet_files_up_by_their_folder() {
    let farm = Farm::start("--nodes 1");
    let files = Vec::from_iter((0..1000).map(|it| farm.on(0, &format!("show/shot/{it}"))));
    fs::create_dir_all(farm.on(0, "show/shot")).unwrap();
    files.iter().for_each(|file| fs::write(file, "x").unwrap());
    eventually("the folder has most of the calls", seconds(60), || {
        let mut top = farm.run("top --json --interval 1");
        while top.is_running() {
            files.iter().for_each(|file| fs::write(file, "y").unwrap());
        }
        let frame = top.json();
        let calls = |row: &serde_json::Value| row["calls_per_s"].as_u64().unwrap_or(0);
        let folder = &frame["folders"][0];
        folder["path"] == "/show/shot" && calls(folder) * 2 > calls(&frame["total"])
    });
    farm.stop_and_check();
}
