//! The commands, and the mounted volume.

use std::fs;

use nix::sys::signal::Signal;

use super::{as_admin, ceph_alone};
use crate::farm::{Farm, Job, eventually, glockworks, seconds};

/// Runs those of Ceph's commands that `message` quotes.
#[track_caller]
fn follow(farm: &Farm, message: &str) {
    let quoted = message.split('`').skip(1).step_by(2);
    let commands =
        Vec::from_iter(quoted.filter(|it| it.starts_with("ceph ") || it.starts_with("rbd ")));
    assert!(!commands.is_empty(), "no command is named: {message}");
    as_admin(farm, &commands.join("; ")).succeeds();
}

#[test]
// needs: kind=busy cores=2 seconds=70
fn each_refusal_names_the_command_that_mends_it() {
    let farm = ceph_alone();
    let (folder, ip) = (tempfile::tempdir().unwrap(), "127.255.238.1");
    let run = |words: &str| Job::start(glockworks(words).current_dir(&folder));
    let admin = |script: &str| as_admin(&farm, script).succeeds();
    let init = format!(
        "init . --allow-file-leases --fence-agent none --masters {ip} --etcd {ip} --size 1G \
         --ceph-configuration {} --ceph-user studio --ceph",
        farm.path("studio.conf").display()
    );
    assert!(run(&format!("{init} shots/a@b")).fails().contains("is no name"));
    run(&format!("{init} shots/volume")).succeeds();

    assert!(run("format").fails().contains("generate-minimal-conf"));
    admin(
        "ceph config generate-minimal-conf >studio.conf; echo keyring = $PWD/studio.key >>studio.conf",
    );
    let refusal = run("format").fails();
    admin(&format!("{} >studio.key", refusal.split('`').nth(1).unwrap()));
    follow(&farm, &run("format").fails());
    assert!(run("fsck").fails().contains("`glockworks format` makes one"));

    admin("rbd create shots/volume --size 1G");
    for (harm, complaint) in [
        ("true", "one writer at a time"),
        ("ceph osd pool set shots min_size 1", "only one OSD"),
        ("ceph osd pool set shots csum_type none", "no checksums"),
        ("rbd config image set shots/volume rbd_cache true", "the image sets rbd_cache"),
        ("rbd config pool set shots rbd_read_from_replica_policy balance", "the pool sets"),
        ("ceph auth caps client.studio mon 'profile rbd' osd 'profile rbd pool=other'", "refuses"),
    ] {
        admin(harm);
        let refusal = run("format").fails();
        assert!(refusal.contains(complaint), "{harm}: {refusal}");
        follow(&farm, &refusal);
    }
    run("format").succeeds();

    let _servers = [run("etcd"), run("master")];
    fs::create_dir(folder.path().join("mnt")).unwrap();
    for (harm, complaint) in [
        ("ceph osd pool set shots min_size 1", "only one OSD"),
        ("ceph auth caps client.studio mon 'allow r' osd 'profile rbd pool=shots'", "cannot fence"),
    ] {
        admin(harm);
        let refusal = run("mount mnt --name render-01").fails();
        assert!(refusal.contains(complaint), "{harm}: {refusal}");
        follow(&farm, &refusal);
    }
    let node = run("mount mnt --name render-01");
    eventually("it is mounted", seconds(60), || {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(folder.path().to_str().unwrap())
    });
    fs::write(folder.path().join("mnt/frame"), "pixels").unwrap();
    let advice = run("status").needs_attention();
    assert!(advice.contains("frozen OSD"), "{advice}");
    follow(&farm, &advice);
    assert!(run("grow --size 2G").succeeds().contains("to 2.00 GiB"));
    eventually("all is well", seconds(60), || run("status").ends().0 == Some(0));
    farm.kill("osd-1");
    eventually("status misses it", seconds(60), || {
        run("status").ends().1.contains("without osd.1")
    });
    node.signal(Signal::SIGTERM);
    node.succeeds();
    assert!(run("fsck").succeeds().contains("1 files"));
}

fn fill_and_free(farm: &Farm) {
    let admin = |script: &str| as_admin(farm, script);
    admin("head -c 8M /dev/urandom | tee wanted >mnt/0/kept; sync mnt/0/kept").succeeds();
    let filling = admin("LC_ALL=C dd if=/dev/urandom of=mnt/0/filler bs=1M").fails();
    assert!(filling.contains("No space left"), "{filling}");
    admin("sync mnt/0/filler").succeeds();
    assert!(fs::metadata(farm.on(1, "filler")).unwrap().len() > 64 << 20);
    assert!(farm.run("status").needs_attention().contains("Ceph's pool has room for only"));
    assert!(!farm.log("node-1").contains("fencing done"), "a full pool got a node fenced");

    // A fencing, a replay and a delete must need no room.
    farm.kill("node-0");
    admin("cmp wanted mnt/1/kept; rm mnt/1/filler").succeeds();
    eventually("there is room again", seconds(90), || {
        admin("dd if=/dev/urandom of=mnt/1/next bs=1M count=32 conv=fsync").ends().0 == Some(0)
    });
    farm.up("").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=4 seconds=80 gigabytes=4
fn full_osds_give_enospc_until_something_is_deleted() {
    let farm = Farm::start("--disk ceph --size 2G --nodes 2");
    // So that there is less to write.
    as_admin(&farm, "ceph osd set-full-ratio 0.2").succeeds();
    fill_and_free(&farm);
}

#[test]
// needs: kind=busy cores=2 seconds=80 gigabytes=4
fn a_quota_gives_enospc_until_something_is_deleted() {
    let farm = Farm::start("--disk ceph --size 2G --nodes 2");
    as_admin(&farm, "ceph osd pool set-quota glockworks max_bytes 900M").succeeds();
    fill_and_free(&farm);
}

/// Ceph's own way is to hold up every write then, which would end every lease.
#[test]
// needs: kind=busy cores=2 seconds=50
fn a_pool_that_others_fill_to_the_brim_is_still_read_and_fences_nobody() {
    let farm = Farm::start("--disk ceph --size 2G --nodes 2");
    let admin = |script: &str| as_admin(&farm, script);
    admin("head -c 8M /dev/urandom | tee wanted >mnt/0/kept; sync -f mnt/0").succeeds();
    admin("ceph osd pool set-quota glockworks max_bytes 1M").succeeds();
    eventually("Ceph calls it full", seconds(60), || {
        admin("ceph osd pool ls detail").succeeds().contains("full_quota")
    });
    std::thread::sleep(seconds(5));
    admin("cmp wanted mnt/1/kept").succeeds();
    let writing = admin("LC_ALL=C dd if=/dev/urandom of=mnt/0/more bs=1M count=200").fails();
    assert!(writing.contains("No space left"), "{writing}");
    for log in ["node-0", "node-1"].map(|node| farm.log(node)) {
        let troubles = ["fencing done", "cannot renew", "could not discard"];
        assert!(!troubles.iter().any(|it| log.contains(it)), "{log}");
    }
    farm.kill("node-1");
    farm.up("--nodes 3").succeeds();
    admin("cmp wanted mnt/1/kept; cmp wanted mnt/2/kept").succeeds();
    admin("ceph osd pool set-quota glockworks max_bytes 0").succeeds();
    eventually("there is room again", seconds(60), || {
        admin("cp wanted mnt/0/more").ends().0 == Some(0)
    });
    admin("cmp wanted mnt/1/more").succeeds();
    farm.stop_and_check();
}

/// The second file's witness lies past the first's, which is the end of their object.
#[test]
// needs: kind=busy cores=2 seconds=50
fn an_inode_without_a_witness_changes_nodes_on_a_full_pool() {
    let farm = Farm::start("--disk ceph --size 2G --nodes 2");
    let admin = |script: &str| as_admin(&farm, script);
    admin("head -c 8M /dev/urandom >mnt/0/filler; sync -f mnt/0").succeeds();
    admin("mkdir mnt/1/shot; touch mnt/1/shot/first; stat mnt/0/shot/first").succeeds();
    admin("touch mnt/1/shot/second mnt/1/shot/third; sync -f mnt/1").succeeds();
    admin("ceph osd pool set-quota glockworks max_bytes 1M").succeeds();
    eventually("Ceph calls it full", seconds(60), || {
        admin("ceph osd pool ls detail").succeeds().contains("full_quota")
    });
    std::thread::sleep(seconds(5));
    admin("stat mnt/0/shot/second").succeeds();
    // The third is put in place by a replay.
    farm.kill("node-1");
    admin("stat mnt/0/shot/third").succeeds();
    admin("ceph osd pool set-quota glockworks max_bytes 0").succeeds();
    farm.up("").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=40
fn nodes_refuse_an_image_that_is_rolled_back_under_them() {
    let farm = Farm::start("--disk ceph --size 1G --nodes 2");
    let admin = |script: &str| as_admin(&farm, script);
    admin("echo old >mnt/0/shot; sync -f mnt/0; rbd snap create glockworks/volume@old").succeeds();
    admin("echo new >mnt/0/shot; sync -f mnt/0; sleep 2").succeeds();
    admin("rbd snap rollback glockworks/volume@old").succeeds();
    for node in 0..2 {
        eventually("the node gives up", seconds(60), || {
            let found = fs::read_to_string(farm.on(node, "shot"));
            found.inspect(|text| assert_eq!(text, "new\n")).is_err()
        });
    }
}
