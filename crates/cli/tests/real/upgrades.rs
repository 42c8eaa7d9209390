//! Every volume that an earlier release made runs again, whole. See `tests/volumes`.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use glockworks_cli::Wiring;
use glockworks_format::read_geometry;
use glockworks_net::{Build, Levels};
use glockworks_runtime::block_on;
use nix::sys::signal::Signal;

use crate::device::LoopDevice;
use crate::farm::{Farm, Job, eventually, glockworks, mock_agent, seconds};
use crate::orders::stop;
use crate::releases::{another_release, run};

fn volumes(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/volumes").join(name)
}

fn unpack(name: &str) -> Farm {
    let farm = Farm::empty();
    let archive = volumes(&format!("{name}.tar.xz"));
    Job::start(Command::new("tar").arg("-xf").arg(archive).current_dir(farm.path(""))).succeeds();
    // As an operator says that a copy of a store is the latest.
    fs::remove_file(farm.path("store/provenance")).ok();
    farm
}

/// Earlier releases showed the size of a directory's tree, and this one shows one block.
fn as_shown_now(line: &str) -> String {
    let mut fields: Vec<_> = line.split(' ').collect();
    if fields[1].starts_with("0o4") {
        fields[6] = "4096";
    }
    fields.join(" ")
}

/// A hot directory is stamped when it takes in a crashed node's names, which is at each recovery.
fn with_times_of_recovery(expected: &str, found: &str) -> String {
    let mut fields: Vec<_> = expected.split(' ').collect();
    if fields[0] == "b'./hot'" {
        for (old, new) in fields.iter_mut().zip(found.split(' ')).skip(8).take(2) {
            *old = new.max(old);
        }
    }
    fields.join(" ")
}

#[track_caller]
fn assert_lists_as_it_did(farm: &Farm, mount: &Path) {
    let found = Job::start(Command::new(volumes("list")).arg(mount)).succeeds();
    let expected = fs::read_to_string(farm.path("contents")).unwrap();
    assert!(expected.lines().count() > 300);
    for (found, expected) in found.lines().zip(expected.lines()) {
        assert_eq!(found, with_times_of_recovery(&as_shown_now(expected), found));
    }
    assert_eq!(found.lines().count(), expected.lines().count());
}

fn runs_again_whole(farm: &Farm) {
    assert_eq!(farm.run("fsck --json").json()["clean"], true);
    farm.up("").succeeds();
    assert_lists_as_it_did(farm, &farm.on(0, ""));

    // Each kind of tree is changed, and on the full volume that takes the room of what is deleted.
    fs::remove_file(farm.on(0, "filler")).ok();
    let frame = vec![7; 5 << 20];
    eventually("there is room", seconds(30), || fs::write(farm.on(0, "big/new"), &frame).is_ok());
    File::options().write(true).open(farm.on(1, "show/comb")).unwrap().set_len(5).unwrap();
    assert!(fs::read(farm.on(2, "big/new")).unwrap() == frame);
    fs::remove_dir_all(farm.on(1, "show")).unwrap();
    farm.stop_and_check();
}

#[test]
fn a_full_volume_of_an_earlier_format_says_what_to_run_and_then_runs_again() {
    for (name, format) in [("49bafaa-full", 1), ("5eb8357-full", 3)] {
        let farm = unpack(name);
        let mut refusals = vec![farm.run("fsck").fails(), farm.run("format").fails()];
        refusals.push(farm.up("").fails());
        refusals.push(farm.run("grow").fails());
        refusals.push(farm.run(&format!("mount {}", farm.path("mnt").display())).fails());
        eventually("the store says so", seconds(10), || farm.log("store").contains("upgrade"));
        refusals.push(farm.log("store"));
        for refusal in refusals {
            let names_format = refusal.contains(&format!("format {format}"));
            assert!(names_format && refusal.contains("`glockworks upgrade"), "{refusal}");
        }
        assert!(farm.run("upgrade").fails().contains("glockworks down"));

        farm.down();
        farm.run("upgrade").succeeds();
        assert!(farm.path(&format!("store.format-{format}")).exists());
        assert!(farm.run("upgrade").succeeds().contains("needs no change"));
        runs_again_whole(&farm);
    }
}

#[test]
fn a_crashed_volume_of_an_earlier_format_keeps_all_that_was_synced() {
    for name in ["49bafaa-crashed", "5eb8357-crashed"] {
        let farm = unpack(name);
        assert!(farm.run("upgrade").fails().contains("mounted on 3 nodes"));
        assert!(farm.run("upgrade --fence-crashed").succeeds().contains("journals of 3 nodes"));
        runs_again_whole(&farm);
    }
}

#[test]
fn a_folder_of_the_first_release_needs_only_up() {
    for name in ["77438c8-full", "77438c8-crashed"] {
        runs_again_whole(&unpack(name));
    }
}

#[test]
fn a_folder_of_release_0_5_needs_only_up() {
    for name in ["1b0ceb9c-full", "1b0ceb9c-crashed"] {
        runs_again_whole(&unpack(name));
    }
}

#[test]
// needs: kind=waits
fn a_folder_of_release_0_7_needs_only_up() {
    for name in ["4adbc974-full", "4adbc974-crashed"] {
        runs_again_whole(&unpack(name));
    }
}

#[test]
fn a_volume_of_the_first_release_gains_features_in_place() {
    let farm = unpack("77438c8-full");
    assert!(farm.run("upgrade").succeeds().contains("now has this release's features"));
    assert!(farm.run("upgrade").succeeds().contains("needs no change"));
    runs_again_whole(&farm);
    drop(farm);
    assert!(unpack("77438c8-crashed").run("upgrade").fails().contains("--fence-crashed"));
}

fn has_checksums(farm: &Farm) -> bool {
    let wiring = Wiring::new(&farm.config(), None).unwrap();
    let read = async { read_geometry(&*wiring.reach_disk().await.unwrap()).await.unwrap() };
    block_on(read).features().has_checksums()
}

/// `up` raises the level only if it has started every process.
fn start_at_the_old_level(farm: &Farm) -> Job {
    farm.up("--only store,etcd-0").succeeds();
    farm.up("")
}

#[test]
// needs: kind=waits
fn a_volume_of_release_0_6_is_whole_before_and_after_it_gains_features_while_mounted() {
    for name in ["16e49e38-full", "16e49e38-crashed"] {
        let farm = unpack(name);
        start_at_the_old_level(&farm).succeeds();
        assert_lists_as_it_did(&farm, &farm.on(0, ""));
        assert!(!has_checksums(&farm));

        let raise = || farm.run("raise-level").ends().0 == Some(0);
        eventually("the crashed nodes have left the view", seconds(60), raise);
        for node in ["node-0", "node-1", "node-2"] {
            let has_heard = || farm.log(node).contains("has this release's features");
            eventually("each node knows", seconds(30), has_heard);
        }
        assert!(has_checksums(&farm));
        assert_lists_as_it_did(&farm, &farm.on(1, ""));
        farm.down();
        runs_again_whole(&farm);
    }
}

#[test]
// needs: kind=waits
fn a_full_volume_of_release_0_6_takes_a_quota_only_once_the_level_is_raised() {
    let farm = unpack("16e49e38-full");
    start_at_the_old_level(&farm).succeeds();
    let quota = |words: &str| Job::start(crate::farm::glockworks(words).arg(farm.on(0, "show")));
    assert!(quota("quota set --bytes 1T").fails().contains("glockworks raise-level"));
    assert!(quota("quota get").succeeds().contains("No quota"));
    farm.run("raise-level").succeeds();
    quota("quota set --bytes 1T").succeeds();
    let inodes = Job::start(Command::new("du").args(["-s", "--inodes"]).arg(farm.on(1, "show")));
    let counted = quota("quota get --json").json()["quotas"][0]["files"].to_string();
    assert_eq!(inodes.succeeds().split_whitespace().next(), Some(&*counted));
    assert_lists_as_it_did(&farm, &farm.on(1, ""));
    farm.stop_and_check();
}

#[test]
// needs: kind=waits
fn a_volume_without_lists_is_not_mounted_beside_older_nodes_and_an_upgrade_gives_it_them() {
    let farm = unpack("16e49e38-listless");
    let refusal = start_at_the_old_level(&farm).fails();
    assert!(refusal.contains("run `glockworks upgrade`"), "{refusal}");
    farm.down();
    farm.run("upgrade --fence-crashed").succeeds();
    farm.up("").succeeds();
    assert_lists_as_it_did(&farm, &farm.on(0, ""));

    fs::write(farm.on(0, "plate"), "secret").unwrap();
    Job::start(Command::new("setfacl").args(["-m", "u:1001:-"]).arg(farm.on(0, "plate")))
        .succeeds();
    Job::start(Command::new("cat").arg(farm.on(1, "plate")).uid(1002)).succeeds();
    Job::start(Command::new("cat").arg(farm.on(1, "plate")).uid(1001)).fails();
    farm.stop_and_check();
}

#[test]
fn up_replaces_no_view_while_a_process_that_may_be_the_earlier_releases_runs() {
    let farm = unpack("77438c8-full");
    farm.up("--only store,etcd-0").succeeds();
    assert!(farm.up("").fails().contains("glockworks down"));
    assert!(farm.run("status").fails().contains("an earlier version"));
}

/// As on separate machines. The farm is at this release's oldest level, which the next one lacks.
#[test]
// needs: kind=waits cores=2 seconds=10
fn upgrade_replaces_the_view_of_a_dropped_level_only_once_its_masters_have_stopped() {
    let (farm, level) = (unpack("16e49e38-full"), Build::this().levels.newest);
    let next = another_release(&farm, Levels { oldest: level, newest: level + 1 });
    farm.start_store();
    farm.up("--only etcd-0,master-0").succeeds();
    let master = farm.config().masters.addresses[0];
    eventually("the master listens", seconds(60), || TcpStream::connect(master).is_ok());
    let upgrade = || {
        let (local, mut separate) = (farm.config(), farm.config());
        separate.local = None;
        separate.save().unwrap();
        let ended = run(&next, "upgrade --config", &farm).ends();
        local.save().unwrap();
        ended
    };
    let (status, said) = upgrade();
    assert!(status != Some(0) && said.contains("a master is running"), "{said}");
    stop(&farm, "master-0");
    let (status, said) = upgrade();
    assert!(status == Some(0) && said.contains("is replaced"), "{said}");
    run(&next, "up", &farm).succeeds();
    assert_lists_as_it_did(&farm, &farm.on(0, ""));
    farm.stop_and_check();
}

#[test]
fn a_copy_in_another_folder_is_made_again_only_until_it_has_been_used() {
    let farm = unpack("5eb8357-crashed");
    let (earlier, mut later) = (farm.config(), farm.config());
    later.store.as_mut().unwrap().folder = farm.path("elsewhere");
    let upgrade = format!("upgrade --fence-crashed --to {}", farm.path("elsewhere").display());
    for _ in 0..2 {
        assert!(farm.run(&upgrade).succeeds().contains("Now set folder"));
    }
    later.save().unwrap();
    runs_again_whole(&farm);
    earlier.save().unwrap();
    assert!(farm.run(&upgrade).fails().contains("holds something already"));
}

/// Copies the block store's disk to a file.
fn take_image(farm: &Farm, image: &Path) {
    const PIECE: usize = 1 << 20;
    farm.start_store();
    let wiring = Wiring::new(&farm.config(), None).unwrap();
    block_on(async {
        let (disk, file) = (wiring.reach_disk().await.unwrap(), File::create(image).unwrap());
        file.set_len(disk.size_bytes()).unwrap();
        for start in (0..disk.size_bytes()).step_by(PIECE) {
            let piece = disk.read(start, PIECE).await.unwrap();
            if piece != vec![0; PIECE] {
                file.write_all_at(&piece, start).unwrap();
            }
        }
    });
    farm.down();
}

/// As on separate machines, so `upgrade` must also see to etcd.
#[test]
fn a_crashed_volume_on_a_device_is_copied_to_another() {
    let farm = unpack("49bafaa-crashed");
    take_image(&farm, &farm.path("old"));
    File::create(farm.path("new")).unwrap().set_len(2 << 30).unwrap();
    let [old, new] = ["old", "new"].map(|name| LoopDevice::on(&farm.path(name), 512));
    let name_device = |device: &LoopDevice| {
        let mut config = farm.config();
        let table = format!("path = \"{}\"\nfencing = \"agent\"", device.0);
        (config.store, config.local) = (None, None);
        config.device = Some(toml::from_str(&table).unwrap());
        config.nodes.allow_file_leases = Some(true);
        config.nodes.fence_agent = mock_agent(&farm.path(""), "true");
        config.fence_agent.machines.insert("render-01".into(), Default::default());
        config.save().unwrap();
    };
    name_device(&old);
    let upgrade = |to: &LoopDevice| farm.run(&format!("upgrade --fence-crashed --to {}", to.0));
    assert!(farm.run("upgrade").fails().contains("--to"));
    assert!(farm.run("format --force").fails().contains("3 nodes"));
    assert!(upgrade(&old).fails().contains("holds something already"));
    let said = upgrade(&new).fails();
    assert!(said.contains(&format!("path = \"{}\"", new.0)) && said.contains("etcd"), "{said}");

    name_device(&new);
    let _etcd = farm.run(&format!("etcd --data {}", farm.path("etcd-0").display()));
    let _master = farm.run("master");
    let status = || farm.run("status").ends().1;
    eventually("status names the cure", seconds(30), || status().contains("glockworks upgrade"));
    assert!(farm.run("upgrade").succeeds().contains("is replaced"));
    fs::create_dir(farm.path("here")).unwrap();
    let node =
        Job::start(glockworks("mount here --name render-01 --config .").current_dir(farm.path("")));
    eventually("it is mounted", seconds(60), || farm.has_mounts());
    assert_lists_as_it_did(&farm, &farm.path("here"));
    assert!(farm.run("upgrade --fence-crashed").fails().contains("in use"));
    node.signal(Signal::SIGTERM);
    node.succeeds();
    assert_eq!(farm.run("fsck --json").json()["clean"], true);
}
