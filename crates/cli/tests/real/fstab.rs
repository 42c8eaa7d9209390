//! The machine's own mount(8) and umount(8), with our helpers installed in a private namespace.

use std::process::Command;

use crate::farm::{Farm, Job};

const PRELUDE: &str = r#"
    set -eux
    # These copies of the mounts outside would keep them from being unmounted.
    awk -v ours="$PWD/" '$3 ~ /^fuse/ && index($2, ours) != 1 { print $2 }' /proc/mounts |
        xargs -r umount --internal-only --no-canonicalize --lazy || true
    for folder in /sbin /run /var/log; do mount -t tmpfs -o mode=755 tmpfs $folder; done
    for helper in {mount,umount}.{,fuse.,fuseblk.}glockworks; do ln -s "$GLOCKWORKS" /sbin/$helper; done
    mkdir 'a b'
    point="$PWD/a b"
    trap 'cat /var/log/glockworks/* || true; umount --force --lazy "$point" || true' EXIT
    refused() { local words=$1; shift; if "$@" 2>said; then exit 1; fi; grep "$words" said; }
    is_member() { "$GLOCKWORKS" status | grep -q ^render-07; }
    soon() { for _ in {1..600}; do "$@" && return; sleep 0.1; done; exit 1; }
    node_pid() { grep -ho 'render-07 is starting.*' /var/log/glockworks/* | tail -1 | grep -o '[0-9]*$'; }
"#;

fn run(farm: &Farm, script: &str) {
    let mut command = Command::new("unshare");
    command.args(["--mount", "bash", "-c", &format!("{PRELUDE}{script}")]);
    command.env("GLOCKWORKS", env!("CARGO_BIN_EXE_glockworks")).current_dir(farm.path(""));
    Job::start(&mut command).succeeds();
}

#[test]
fn a_line_in_fstab_mounts_remounts_outlives_a_crash_and_unmounts() {
    let farm = Farm::start("--nodes 1 --size 4G");
    let script = r#"
        "$GLOCKWORKS" certify render-07 render-07
        test ! -e render-07/authority-key.pem
        echo "$PWD/render-07 $PWD/a\\040b glockworks _netdev,nofail,name=render-07 0 0" >fstab
        mount --all --fstab fstab
        mount --all --fstab fstab
        refused 'mounted already' mount --fstab fstab "$point"
        echo one >"$point/file"
        grep one mnt/0/file

        exec 3>>"$point/file"
        refused 'open for writing' mount -o remount,ro "$point"
        refused 'is busy' umount "$point"
        exec 3>&-
        mount -o remount,ro "$point"
        refused 'Read-only' touch "$point/file"
        echo two >mnt/0/file
        grep two "$point/file"

        first=$(node_pid)
        kill -9 $first
        is_replaced() { [[ $(node_pid) != "$first" ]] && grep two "$point/file"; }
        soon is_replaced
        refused 'Read-only' touch "$point/file"
        mount -o remount,rw "$point"

        # Never synced, so only a node that has been waited for is sure to have written it.
        echo three >"$point/last"
        last=$(node_pid)
        umount "$point"
        test ! -e /proc/$last
        if is_member; then exit 1; fi
        grep three mnt/0/last

        cp /bin/true mnt/0/program
        mount -t glockworks -o ro,noexec,hard,name=render-07 "$PWD" "$point"
        grep -qzx -- --hard /proc/$(node_pid)/cmdline
        refused 'Read-only' mkdir "$point/folder"
        refused 'Permission denied' "$point/program"
        umount "$point"

        refused 'not one of this machine' mount -t glockworks -o address=192.0.2.1 "$PWD" "$point"
        kill -STOP $(cat run/store.pid)
        refused 'does not answer' mount -t glockworks -o timeout=1 "$PWD" "$point"
        kill -CONT $(cat run/store.pid)
        test -z "$(findmnt "$point")"
    "#;
    run(&farm, script);
    farm.stop_and_check();
}

#[test]
fn umount_waits_for_a_node_that_was_mounted_with_no_options() {
    let farm = Farm::start("--nodes 1 --size 4G");
    let script = r#"
        mount -t glockworks -o name=render-07 "$PWD" "$point"
        head -c 20M /dev/urandom | tee copy >"$point/unsynced"
        node=$(node_pid)
        umount "$point"
        test ! -e /proc/$node
        cmp copy mnt/0/unsynced
        test ! -s /run/mount/utab
    "#;
    run(&farm, script);
    farm.stop_and_check();
}
