//! An ordinary user of a machine that runs every role: see docs/security.md.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;

use crate::farm::{Farm, Job, glockworks, shell};

const USER: u32 = 54321;

fn as_user(farm: &Farm, script: &str) -> (Option<i32>, String) {
    let mut command = shell(script);
    command.uid(USER).gid(USER).current_dir(farm.path("")).env("LC_ALL", "C");
    Job::start(command.env("GLOCKWORKS", farm.path("glockworks"))).ends()
}

#[track_caller]
fn assert_refused(farm: &Farm, script: &str, expected: &str) {
    let (status, output) = as_user(farm, script);
    assert!(status != Some(0) && output.contains(expected), "{script}: {status:?} {output}");
}

#[track_caller]
fn assert_allowed(farm: &Farm, script: &str) -> String {
    let (status, output) = as_user(farm, script);
    assert_eq!(status, Some(0), "{script}: {output}");
    output
}

fn as_root(farm: &Farm, script: &str) {
    Job::start(shell(&format!("set -e; {script}")).current_dir(farm.path(""))).succeeds();
}

#[test]
fn a_user_gets_what_permissions_allow_and_nothing_else() {
    let farm = Farm::start("--nodes 2 --size 4G --trace");
    fs::set_permissions(farm.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    // The build's folder may be out of the user's reach.
    fs::copy(env!("CARGO_BIN_EXE_glockworks"), farm.path("glockworks")).unwrap();
    permissions_hold_across_nodes(&farm);
    set_id_bits_are_kept_only_with_the_capability(&farm);
    the_clusters_files_and_processes_are_shut(&farm);
    the_commands_and_services_refuse(&farm);
    assert!(farm.is_healthy());
    farm.stop_and_check();
}

/// Root works on node 0, and the user on node 1.
fn permissions_hold_across_nodes(farm: &Farm) {
    as_root(
        farm,
        "cd mnt/0; echo plot >secret; chmod 600 secret; echo news >notice; chmod 644 notice
         mkdir -m 700 vault; echo gold >vault/open; mkdir -m 1777 drop; echo x >drop/roots
         chmod 644 drop/roots; install -m 4755 /usr/bin/id id; mknod -m 666 zero c 1 5",
    );
    let denied = "Permission denied";
    for (script, expected) in [
        ("cat secret", denied),
        ("cat vault/open", denied),
        ("ls vault", denied),
        ("echo x >>notice", denied),
        ("truncate -s 0 notice", denied),
        ("touch new", denied),
        ("rm -f notice", denied),
        ("mv secret drop", denied),
        ("head -c 1 zero", denied),
        ("chmod 666 secret", "not permitted"),
        ("chown $UID secret", "not permitted"),
        ("touch -d yesterday drop/roots", "touch: "),
        ("rm -f drop/roots", "not permitted"),
        ("mknod drop/disk b 8 0", "not permitted"),
    ] {
        assert_refused(farm, &format!("cd mnt/1; {script}"), expected);
    }
    assert_eq!(assert_allowed(farm, "mnt/1/id -u").trim(), USER.to_string());
    let owner = assert_allowed(farm, "echo mine >mnt/1/drop/own; stat -c %u:%g mnt/0/drop/own");
    assert_eq!(owner.trim(), format!("{USER}:{USER}"));

    // What the user's node has cached must not outlast a permission that another takes away.
    for (give, take, script) in [
        ("chmod 644 secret", "chmod 600 secret", "cat mnt/1/secret"),
        ("chmod 711 vault", "chmod 700 vault", "cat mnt/1/vault/open"),
        ("chown 54321 secret", "chown 0 secret", "echo x >>mnt/1/secret"),
        ("chmod 777 .", "chmod 755 .", "touch mnt/1/new$RANDOM$RANDOM"),
    ] {
        for _ in 0..5 {
            as_root(farm, &format!("cd mnt/0; {give}"));
            assert_allowed(farm, &format!("{script}; {script}"));
            as_root(farm, &format!("cd mnt/0; {take}"));
            assert_refused(farm, script, denied);
        }
    }

    for change in ["echo x >>", "echo x >", "truncate -s 1 ", "fallocate -l 9999 "] {
        as_root(farm, "cd mnt/0; echo program >tool; chmod 6777 tool");
        let mode = assert_allowed(farm, &format!("{change}mnt/1/tool; stat -c %a mnt/0/tool"));
        assert_eq!(mode.trim(), "777", "{change} kept the set-user-id bit");
    }
}

/// It is the capability that counts, and not who has it.
fn set_id_bits_are_kept_only_with_the_capability(farm: &Farm) {
    let user = format!("setpriv --reuid {USER} --regid {USER} --clear-groups");
    let capable_user = format!("{user} --inh-caps +fsetid --ambient-caps +fsetid");
    for (caller, expected) in
        [("", 6777), ("setpriv --bounding-set -fsetid", 777), (&capable_user, 6777)]
    {
        for change in ["echo x >>", "echo x >", "truncate -s 1 ", "fallocate -l 9999 "] {
            as_root(
                farm,
                &format!(
                    "echo program >mnt/0/tool; chmod 6777 mnt/0/tool
                     {caller} sh -c '{change}mnt/1/tool'
                     set -x; test $(stat -c %a mnt/0/tool) = {expected}"
                ),
            );
        }
    }
    as_root(farm, "chown 1 mnt/1/tool; set -x; test $(stat -c %a mnt/0/tool) = 777");
}

fn the_clusters_files_and_processes_are_shut(farm: &Farm) {
    let find = |test| {
        let script = format!("find . -path './mnt/*' -prune -o {test} -print 2>&- | sort");
        assert_allowed(farm, &script).split_whitespace().collect::<Vec<_>>().join(" ")
    };
    assert_eq!(find("-writable"), "");
    assert_eq!(find("! -type d -readable"), "./glockworks");
    // A folder that can be opened can be locked, which would keep the store from starting.
    assert_eq!(find("-type d -readable"), ". ./mnt");
    for name in ["store", "etcd-0", "master-0", "node-1"] {
        let pid = farm.pid(name);
        assert_refused(farm, &format!("ls /proc/{pid}/fd"), "Permission denied");
        assert_refused(farm, &format!("kill -STOP {pid}"), "not permitted");
    }
    assert_refused(farm, "umount mnt/1", "umount: ");
}

fn the_commands_and_services_refuse(farm: &Farm) {
    let help = assert_allowed(farm, "$GLOCKWORKS --help");
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands: Vec<_> = listed.map_while(|line| line.split_whitespace().next()).collect();
    assert!(commands.contains(&"fence"), "{help}");
    for command in commands {
        let arguments = match command {
            // These touch no cluster.
            "init" | "completions" | "manual" | "help" => continue,
            // It only reads through a mount, with its user's rights.
            "scrub" => continue,
            // It too works through a mount, and root can open it to users.
            "remove" => {
                assert_refused(farm, "$GLOCKWORKS remove mnt/1/vault", "only root may do this");
                continue;
            }
            "up" | "down" => ".",
            "format" => "--force",
            "mount" => "mnt/0",
            "certify" => "me /var/tmp/me",
            "fence" | "revoke" => "node-0",
            "snapshot" => "create mine",
            "quota" => "set mnt/1",
            "drain" => "master-0",
            "bench" => "locks",
            "gateway" => "smb --name mine --clients 127.0.0.1",
            "hand-over" => "mine --to-farm",
            _ => "",
        };
        assert_refused(farm, &format!("$GLOCKWORKS {command} {arguments}"), "run this as root");
    }

    // Suppose that the user has learnt the configuration, and tries certificates of their own.
    let own = farm.path("own");
    fs::create_dir(&own).and_then(|()| chown(&own, Some(USER), Some(USER))).unwrap();
    let init = "../glockworks init . --store ::1 --masters ::1 --etcd ::1";
    assert_allowed(farm, &format!("cd own; {init}"));
    as_root(farm, "install -m 644 tls/ca-cert.pem own");
    as_root(farm, "cat cluster.toml >own/cluster.toml");
    let config = farm.config();
    let etcd = format!(
        "etcdctl --dial-timeout 1s --command-timeout 1s --endpoints https://{} --cacert ca-cert.pem \
         --cert tls/client-cert.pem --key tls/client-key.pem get --prefix glockworks",
        config.etcd.addresses[0]
    );
    for (script, expected) in [
        // Trusting both authorities, so that it is the other side that says no.
        ("cat ca-cert.pem >>tls/ca-cert.pem; $GLOCKWORKS fsck", "received fatal alert"),
        ("$GLOCKWORKS status", "down"),
        ("$GLOCKWORKS fence node-0", "glockworks: "),
        (&etcd, "Error"),
        ("sed -i 's/^tls = true/tls = false/' cluster.toml; $GLOCKWORKS fsck", "runs with TLS"),
        ("$GLOCKWORKS status", "down"),
    ] {
        assert_refused(farm, &format!("cd own; {script}"), expected);
    }

    // Nor can they lie in wait, with a folder that root will use for a cluster.
    let output = Job::start(glockworks("up").arg(&own).env_remove("SUDO_UID")).fails();
    assert!(output.contains("belongs to user"), "{output}");
}
