//! The metrics, the alert rules and the dashboard, against a real Prometheus.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::{Value, json};

use crate::farm::{Farm, Job, eventually, glockworks, seconds};

const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

struct Prometheus {
    url: String,
    _server: Job,
}

impl Prometheus {
    fn start(farm: &Farm, targets: &[String]) -> Self {
        let settings = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [format!("{MONITORING}/alerts.yml")],
            "scrape_configs": [{ "job_name": "glockworks", "static_configs": [{ "targets": targets }] }],
        });
        fs::write(farm.path("prometheus.yml"), settings.to_string()).unwrap();
        let address = format!("{}:7419", farm.ip("store"));
        let mut server = Command::new("prometheus");
        server.current_dir(farm.path("")).arg(format!("--web.listen-address={address}"));
        server.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
        let server = Job::start(&mut server);
        eventually("Prometheus starts", seconds(30), || server.output().contains("is ready"));
        Self { url: format!("http://{address}"), _server: server }
    }

    fn query(&self, expression: &str) -> Vec<Value> {
        let words = ["query", "instant", "-o", "json", &self.url, expression];
        serde_json::from_str(&Job::start(Command::new("promtool").args(words)).succeeds()).unwrap()
    }

    #[track_caller]
    fn finds(&self, expression: &str) {
        eventually(expression, seconds(40), || !self.query(expression).is_empty());
    }
}

fn scrape(target: &str) -> String {
    let mut stream = TcpStream::connect(target).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: farm\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

#[test]
fn every_alert_fires_when_it_should_and_has_a_section_in_the_runbook() {
    for words in [["check", "config", "prometheus.yml"], ["test", "rules", "alerts.test.yml"]] {
        Job::start(Command::new("promtool").args(words).current_dir(MONITORING)).succeeds();
    }
    let read = |name| fs::read_to_string(format!("{MONITORING}/{name}")).unwrap();
    let (rules, tests, runbook) =
        (read("alerts.yml"), read("alerts.test.yml"), read("../docs/runbook.md"));
    for (key, value) in rules.lines().filter_map(|line| line.trim().split_once(": ")) {
        assert!(key != "- alert" || tests.contains(value), "{value} is not tested");
        assert!(key != "runbook" || runbook.contains(&format!("\n## {value}\n")), "{value}");
    }
}

#[test]
fn prometheus_scrapes_every_role_fills_every_panel_and_notices_a_frozen_node() {
    let farm = Farm::start("--nodes 3 --masters 2 --metrics");
    let ports = farm.config().metrics;
    let targets = [
        ("store", ports.store_port),
        ("master-0", ports.master_port),
        ("master-1", ports.master_port),
        ("node-0", ports.node_port),
        ("node-1", ports.node_port),
        ("node-2", ports.node_port),
    ];
    let targets = targets.map(|(name, port)| format!("{}:{port}", farm.ip(name)));
    let prometheus = Prometheus::start(&farm, &targets);
    let mut render = glockworks("bench render --seconds 3 --rate 30 --textures 16");
    Job::start(render.args([0, 1, 2].map(|node| farm.on(node, "")))).succeeds();

    let pages = targets.each_ref().map(|target| scrape(target));
    for page in &pages {
        assert!(!page.contains("render-"), "a metric names a file:\n{page}");
        fs::write(farm.path("page"), page).unwrap();
        let lint = ["-c", "promtool check metrics < page"];
        Job::start(Command::new("sh").args(lint).current_dir(farm.path(""))).succeeds();
    }
    let rules = fs::read_to_string(format!("{MONITORING}/alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for metric in words.filter(|word| word.starts_with("glockworks_")) {
        assert!(pages.concat().contains(&format!("# TYPE {metric} ")), "nothing serves {metric}");
    }

    prometheus.finds("sum(up) == 6 and sum(glockworks_master_shards) == 64");
    prometheus.finds("glockworks_store_written_bytes_total > 16 * 256 * 1024");
    prometheus.finds("glockworks_volume_bytes - glockworks_volume_free_bytes > 16 * 256 * 1024");
    prometheus.finds(
        "sum(glockworks_node_calls_to_hosts_total) == sum(glockworks_node_calls_hosted_total) > 0",
    );
    for awaited in ["host", "read", "write"] {
        prometheus.finds(&format!("sum(glockworks_node_{awaited}_wait_seconds_sum) > 0"));
    }
    let dashboard = fs::read(format!("{MONITORING}/grafana-dashboard.json")).unwrap();
    for panel in serde_json::from_slice::<Value>(&dashboard).unwrap()["panels"].as_array().unwrap()
    {
        for target in panel["targets"].as_array().unwrap() {
            prometheus.finds(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
        }
    }

    let alert = |name| format!("ALERTS{{alertname='{name}', instance='{}'}}", targets[5]);
    assert!(prometheus.query(&alert("GlockworksNodeWasFenced")).is_empty());
    farm.signal("node-2", SIGSTOP);
    prometheus.finds(&alert("GlockworksProcessDown"));
    prometheus.finds("glockworks_view_live_members == 2");
    farm.signal("node-2", SIGCONT);
    prometheus.finds(&alert("GlockworksNodeWasFenced"));
    farm.stop_and_check();
}

#[test]
fn no_port_is_opened_for_metrics_unless_they_are_asked_for() {
    let farm = Farm::start("--nodes 1 --masters 1");
    let ports = farm.config().metrics;
    for (name, port) in
        [("store", ports.store_port), ("master-0", ports.master_port), ("node-0", ports.node_port)]
    {
        assert!(TcpStream::connect((farm.ip(name), port)).is_err(), "{name}");
    }
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=10
fn top_and_the_metrics_name_the_user_and_the_program_behind_the_bytes() {
    let farm = Farm::start("--nodes 0 --size 2G --metrics");
    let config = fs::read_to_string(farm.path("cluster.toml")).unwrap();
    fs::write(farm.path("cluster.toml"), config.replace("programs = false", "programs = true"))
        .unwrap();
    farm.up("--nodes 2").succeeds();
    let start =
        |node, script: &str| Job::start(crate::farm::shell(script).current_dir(farm.on(node, "")));
    start(0, "chmod 777 . && head -c 1M /dev/urandom >frame && chmod 666 frame").succeeds();
    // The kernel writes a mapping's pages back in nobody's name.
    let tile = "import mmap, time\nf = open(\"frame\", \"r+b\"); m = mmap.mmap(f.fileno(), 0)\n\
                while True: m[:65536] = bytes(65536); m.flush(); time.sleep(0.01)";
    let as_user = |user| format!("exec setpriv --reuid {user} --regid {user} --clear-groups");
    start(0, &format!("{} dd if=/dev/zero of=cache bs=64k count=48", as_user(1234))).succeeds();
    let renderer = start(1, &format!("{} /usr/bin/python3 -c '{tile}'", as_user(4321)));

    eventually("top names the renderer", seconds(30), || {
        let frame = farm.run("top --json --sort bytes --interval 0.5").json();
        let (first, node) = (&frame["programs"][0], &frame["nodes"][0]);
        (&first["user"], &first["program"], &first["nodes"][0])
            == (&4321.into(), &"python3".into(), &node["node"])
            && first["written_bytes_per_s"].as_u64() >= Some(65536)
            && first["written_bytes_per_s"] == node["written_bytes_per_s"]
    });
    drop(renderer);
    let page = scrape(&format!("{}:7412", farm.ip("node-0")));
    let line = r#"glockworks_program_written_bytes_total{user="1234",program="dd"} 3145728"#;
    assert!(
        page.contains(line) && page.contains("glockworks_node_written_bytes_total 4194304"),
        "{page}"
    );
    farm.stop_and_check();
}
