//! Every mistake gets one line that says what to do, and a failing exit status.

use std::fs;
use std::path::Path;

use crate::farm::{Farm, Job, shell};

/// Each row is a shell script that makes a mistake, and what the complaint must contain. It runs
/// in a fresh copy of a cluster's configuration and certificates. `g` is the program, and
/// `edit KEY VALUE` changes the first setting of that name.
type Table = &'static [(&'static str, &'static str)];

const FLAGS: Table = &[
    ("g stauts", "did you mean status?"),
    ("g status --jsno", "did you mean --json?"),
    ("g status extra", "see `glockworks status --help`"),
    ("g status --config", "a value is required"),
    ("g status --json --json", "cannot be used multiple times"),
    ("g up", "<DIR>; see `glockworks up --help`"),
    ("g up x --nodes many", "see `glockworks up --help`"),
    ("g up x --nodes 9999", "not in 0..=1750"),
    ("g up x --masters 0", "not in 1..=64"),
    ("g up x --etcd-members 2", "1, 3, 5"),
    ("g up x --size 1,5T", "such as 256M"),
    ("g up x --size 99999999P", "such as 256M"),
    ("g up x --size 1M", "at least 1G"),
    ("g up x --size 16383P", "at most"),
    ("g up x --node-memory 16383P", "at most"),
    ("g up x --hot-policy defr", "did you mean defer?"),
    ("g up x --only nod-1", "such as store"),
    ("g up cluster.toml", "name another folder"),
    ("g up .", "separate machines"),
    ("g down tls", "no cluster is in"),
    ("g init x --store 127.0.0.1", "--masters <MACHINES> --etcd <MACHINES>"),
    ("g init x --store nas.invalid --masters ::1 --etcd ::1", "add it to /etc/hosts"),
    ("g init x --store 127.0.1 --masters ::1 --etcd ::1", "is no address"),
    ("g init x --store 0.0.0.0 --masters 127.0.0.1 --etcd 127.0.0.1", "no one machine"),
    ("g init x --store 127.0.0.1 --masters ::1 --etcd ::1", "only IPv4 or only IPv6"),
    ("g init x --store ::1 --masters ::1,::1 --etcd ::1", "listed twice"),
    ("g init . --store ::1 --masters ::1 --etcd ::1", "exists already; edit it"),
    ("g master --index 7", "count from 0"),
    ("g master --index -1", "see `glockworks master --help`"),
    ("g etcd --index 7", "count from 0"),
    ("PATH=/nowhere; g etcd --data data", "apt install etcd-server"),
    ("g format --slots 0", "slots"),
    ("g format --slots 4000000000", "slots"),
    ("g mount nowhere", "create it first"),
    ("g mount cluster.toml", "not a folder"),
    ("g mount cluster.toml/below", "name a folder"),
    ("g mount mnt --name ''", "such as render-07"),
    ("g mount mnt --name ../../etc/x", "such as render-07"),
    ("g mount mnt --name \"$(printf 'a\\nb')\"", "such as render-07"),
    ("g mount mnt --name \"$(printf '\\377')\"", "UTF-8"),
    ("g mount mnt --address render-07", "not a machine's name"),
    ("g mount mnt --address 192.0.2.1", "`ip address` lists them"),
    ("g mount mnt --address 0.0.0.0", "`ip address` lists them"),
    ("g certify 'two words' x", "such as render-07"),
    ("g certify render-07 .", "name a new folder"),
    ("g fence", "<NODE>; see `glockworks fence --help`"),
    ("g top --interval 0", "from 0.1 to 60"),
    ("g top --sort wait", "did you mean waits?"),
    ("g locks --limit all", "see `glockworks locks --help`"),
    ("g demo --nodes 1", "not in 3..=256"),
    ("g grow --size +1X", "such as 256M"),
    ("g fsck --yes", "--repair"),
    ("g init x --device /dev/sdz --size 1T --masters ::1 --etcd ::1", "cannot be used with"),
    ("g completions csh", "bash"),
    ("g manual cluster.toml", "name another folder"),
    ("g bench locks --seconds 0", "bench locks --help"),
    ("g bench locks --seconds 1e300", "bench locks --help"),
    ("g bench locks --rate nan", "bench locks --help"),
    ("g bench render cluster.toml", "not a directory"),
    ("GLOCKWORKS_CONFIG=/nowhere g status", "pass --config"),
];

const MOUNT_OPTIONS: Table = &[
    ("helper mount . mnt -o readonly", "`man mount.glockworks` lists them"),
    ("helper mount . mnt -o suid", "leave it out"),
    ("helper mount . mnt -o timeout=1m", "whole seconds"),
    ("helper mount . mnt -o address=render-07", "write one such as"),
    ("helper mount . mnt -o name=", "such as render-07"),
    ("helper mount . mnt -o remount,ro", "mount it first"),
    ("helper mount . nowhere", "create it first"),
    ("helper mount /dev/sdz9 mnt", "in place of a device"),
    ("helper mount /dev/zero mnt", "not a configuration"),
    ("helper mount .", "<FOLDER>"),
    ("helper umount mnt", "no volume is on"),
];

const CONFIGURATIONS: Table = &[
    ("g status --config nowhere", "pass --config"),
    ("g status --config /dev/zero", "not a configuration"),
    ("g status --config tls/ca-cert.pem", "line 1"),
    ("mkfifo pipe; g status --config pipe", "not a configuration"),
    (": >cluster.toml; g status", "missing field `cluster_id`; add it"),
    ("printf '\\377' >cluster.toml; g status", "UTF-8"),
    ("echo '[nodes' >>cluster.toml; g status", "man 5 glockworks"),
    ("echo '[store]' >>cluster.toml; g status", "duplicate key"),
    ("edit fence_agent '\"\"'; g mount mnt", "names no fence agent"),
    ("edit fence_agent '\"fence_x -a b\"'; g mount mnt", "with no arguments"),
    ("edit cuts_power false; g status", "take out cuts_power"),
    ("echo 'memroy = 1' >>cluster.toml; g status", "unknown field `memroy`"),
    ("edit cluster_id '\"studio\"'; g status", "32 hexadecimal digits"),
    ("edit cluster_id '\"1\"'; g status", "all of its 32"),
    ("g snapshot restore monday", "glockworks snapshot mount"),
    (
        "g init new --store-folder=~/big --store 127.0.0.1 --masters 127.0.0.1 --etcd 127.0.0.1",
        "not expanded",
    ),
    ("edit tls yes; g status", "line 9"),
    ("edit tls '\"é\"'; g status", "expected a boolean"),
    ("edit size 40; g status", "in quotes"),
    ("edit size '\"40,5 T\"'; g status", "such as 256M"),
    ("edit size '\"1048577K\"'; g status", "whole M"),
    ("edit memory '\"0\"'; g status", "at least 1M"),
    ("edit hot_policy '\"fast\"'; g status", "`defer` or `bounce`"),
    ("edit addresses '[]'; g status", "at least one etcd member"),
    ("edit addresses '\"127.0.0.1:1\"'; g status", "in brackets"),
    ("edit address '\"nas.invalid:7400\"'; g status", "add it to /etc/hosts"),
    ("edit address '\"127.0.0.010\"'; g status", "is no address"),
    ("printf '#\\n# \\351\\n' >cluster.toml; g status", "line 2: this is not UTF-8"),
    ("edit address '\"127.0.0.1:0\"'; g status", "give a fixed one"),
    ("edit address '\"224.0.0.1:7400\"'; g status", "no one machine"),
    ("edit address '\"192.0.2.1:7400\"'; g store", "run this there"),
    ("edit addresses '[\"192.0.2.1:7402\"]'; g etcd", "check their addresses"),
    ("edit addresses '[\"127.0.0.1:1\", \"127.0.0.1:3\"]'; g etcd", "choose one with --index"),
    ("edit folder '\"cluster.toml\"'; g format", "cluster.toml"),
    ("edit node_port 70000; g status", "line "),
    (
        "printf '[device]\npath = \"/dev/sdz\"\nfencing = \"agent\"' >>cluster.toml; g status",
        "either [store] or [device]",
    ),
    (
        "g init x --device /dev/sdz9 --masters ::1 --etcd ::1 >/dev/null; g format --config x",
        "/dev/sdz9",
    ),
    (
        "g init x --device /dev/null --masters ::1 --etcd ::1 >/dev/null; g format --config x",
        "/dev/null",
    ),
    (
        "g init x --device /dev/sdz9 --masters ::1 --etcd ::1 >/dev/null; g store --config x",
        "uses a device",
    ),
    ("g fence render-07", "not running"),
    ("g store", "holds no disk"),
    ("chmod 666 cluster.toml; g status", "chmod go-w"),
    ("chmod 1777 .; g status", "chmod go-w"),
    ("chown 4242 cluster.toml; g status", "belongs to user 4242"),
];

/// `../other` is another cluster's folder.
const CERTIFICATES: Table = &[
    ("rm -r tls; g status", "`glockworks certify`"),
    ("rm tls/client-key.pem; g mount mnt", "client-key.pem: No such file"),
    (": >tls/ca-cert.pem; g status", "ca-cert.pem holds no certificate"),
    ("truncate -s 300 tls/client-cert.pem; g master", "client-cert.pem holds no certificate"),
    ("sed -i 3d tls/client-cert.pem; g store", "client-cert.pem is damaged"),
    ("sed -i 3d tls/ca-cert.pem; g etcd", "ca-cert.pem is damaged"),
    ("printf '\\377' >tls/client-key.pem; g status", "`glockworks certify`"),
    ("cat tls/client-cert.pem >tls/client-key.pem; g status", "holds no private key"),
    ("cp tls/ca-cert.pem tls/client-cert.pem; g status", "not a machine's certificate"),
    ("cp ../other/tls/client-key.pem tls; g status", "the key of another certificate"),
    ("cp ../other/tls/ca-cert.pem tls; g fsck", "not signed by the authority"),
    ("chmod 644 tls/client-key.pem; g status", "chmod 600"),
    ("chmod 777 tls; g status", "chmod go-w"),
    ("rm authority-key.pem; g certify render-07 x", "where `init` was run"),
    ("cp ../other/authority-key.pem .; g certify render-07 x", "not this cluster's key"),
    ("echo >authority-key.pem; g certify render-07 x", "not this cluster's key"),
    ("edit tls false; g certify render-07 x", "has no certificates; copy"),
];

/// Those that only the rest of the cluster can notice.
const WITH_A_CLUSTER: Table = &[
    ("cp ../other/tls/* tls; g mount mnt", "check its address and the certificates"),
    ("cp ../other/tls/* tls; g fsck", "check its address and the certificates"),
    ("cp ../other/tls/* tls; g format", "check its address and the certificates"),
    ("edit tls false; g mount mnt", "runs with TLS"),
    ("edit cluster_id '\"00000000000000000000000000000001\"'; g mount mnt", "another cluster"),
    ("g store", "is another process using that address?"),
    ("g etcd", "is another process using that address?"),
    ("g fence render-07", "`glockworks status` lists them"),
    ("g drain master-9", "`glockworks status` lists them"),
    ("g grow --size 1G", "cannot shrink"),
    ("g grow --size 1P", "at most"),
    ("g master", "choose one with --index"),
    ("g mount mnt --address ::1", "leave out --address"),
];

const PRELUDE: &str = r#"
    g() { "$GLOCKWORKS" "$@"; }
    edit() { sed -i "0,/^$1 = .*/s||$1 = $2|" cluster.toml; }
    helper() { name=$1.glockworks; shift; (exec -a $name "$GLOCKWORKS" "$@"); }
"#;

fn init(folder: &Path) {
    // Nothing ever listens at these addresses for long.
    let network = format!("127.255.{}", rand::random_range(220..240));
    let flags = format!("--size 4G --store {network}.1 --masters {network}.2 --etcd {network}.3");
    Job::start(
        crate::farm::glockworks(&format!("init --allow-file-leases --fence-agent none {flags}"))
            .arg(folder),
    )
    .succeeds();
}

fn check(table: Table, cluster: Option<&Path>) {
    let folder = tempfile::tempdir().unwrap();
    let ours = folder.path().join("ours");
    init(&ours);
    init(&folder.path().join("other"));
    let mut wrong = Vec::new();
    for (row, (mistake, expected)) in table.iter().enumerate() {
        let place = folder.path().join(row.to_string());
        fs::create_dir_all(place.join("mnt")).unwrap();
        let script = format!("{PRELUDE} cp -a \"$FROM\"/{{*.toml,*.pem,tls}} .; {mistake}");
        let mut command = shell(&script);
        command.env("FROM", cluster.unwrap_or(&ours)).env("GLOCKWORKS_LOG", "warn");
        let (status, output) = Job::start(command.current_dir(&place)).ends();
        println!("{mistake}\n    {output}");
        let is_one_line = output.lines().count() == 1 && output.starts_with("glockworks: ");
        if !(matches!(status, Some(1 | 2 | 32)) && is_one_line && output.contains(expected)) {
            wrong.push(format!("`{mistake}` should say `{expected}`; got {status:?} and {output}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn in_a_flag() {
    check(FLAGS, None);
}

#[test]
fn in_a_mount_option() {
    check(MOUNT_OPTIONS, None);
}

#[test]
fn in_the_configuration() {
    check(CONFIGURATIONS, None);
}

#[test]
fn in_a_certificate() {
    check(CERTIFICATES, None);
}

#[test]
fn in_how_a_machine_fits_its_cluster() {
    let farm = Farm::start("--nodes 0 --size 4G");
    check(WITH_A_CLUSTER, Some(&farm.path("")));
    assert!(farm.is_healthy());
}
