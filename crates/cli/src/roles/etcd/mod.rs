//! `etcd`: becomes that program, with the flags that follow from the configuration.

mod founding;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use glockworks_net::Credentials;
use glockworks_runtime::block_on;

pub use self::founding::greet;
use crate::config::{Config, ConfigArgument};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Which of the configured members this is, counting from 0 [default: this machine's]
    #[arg(long)]
    index: Option<usize>,
    /// Where it keeps its data
    #[arg(long, value_name = "FOLDER", default_value = "/var/lib/glockworks-etcd")]
    data: PathBuf,
    /// More flags for etcd, such as --initial-cluster-state=existing
    #[arg(last = true, value_name = "FLAGS")]
    more: Vec<String>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    let member = super::own_index("etcd members", &config.etcd.addresses, arguments.index)?;
    let wiring = crate::wiring::Wiring::new(&config, None)?;
    super::check_free(config.etcd.addresses[member])?;
    ensure!(
        config.etcd.addresses.iter().all(crate::address::is_known)
            || arguments.data.join("member").exists(),
        "a new member of etcd must know where the others are; add their names to /etc/hosts"
    );
    crate::system::keep_new_files_private();
    crate::system::raise_priority();
    let is_newcomer = arguments.more.iter().any(|flag| flag.ends_with("existing"));
    if !is_newcomer && !arguments.data.join("member/wal").exists() {
        block_on(founding::meet_the_others(&config, wiring.transport, member))?;
    }
    let error = command(&config, member, &arguments.data, "new")?.args(&arguments.more).exec();
    bail!("cannot run etcd: {error}; install version 3.4 or newer (`apt install etcd-server`)")
}

fn url(config: &Config, address: SocketAddr) -> String {
    format!("{}://{address}", if config.tls { "https" } else { "http" })
}

pub fn client_url(config: &Config, member: usize) -> String {
    url(config, config.etcd.addresses[member])
}

pub fn peer_address(config: &Config, member: usize) -> SocketAddr {
    let clients = config.etcd.addresses[member];
    SocketAddr::new(clients.ip(), clients.port().wrapping_add(1))
}

pub fn peer_url(config: &Config, member: usize) -> String {
    url(config, peer_address(config, member))
}

/// A copy, since etcd reads the file at each handshake but keeps its old connections. So a member
/// that refuses a server has started since that was revoked, and has no connection with it.
fn copy_revoked_servers(config: &Config, data: &Path) -> Result<Option<PathBuf>> {
    let [list, copy] = [&config.tls_folder(), data].map(|it| it.join(Credentials::REVOKED_FILE));
    if list.exists() {
        crate::ownership::create_folder(data, 0o700)?;
        let bytes =
            std::fs::read(&list).with_context(|| format!("cannot read {}", list.display()))?;
        crate::ownership::replace_secret(&copy, &bytes)?;
    }
    Ok(copy.exists().then_some(copy))
}

/// etcd ignores `state`, and the list of peers, if the member has data.
pub fn command(config: &Config, member: usize, data: &Path, state: &str) -> Result<Command> {
    let peers = 0..config.etcd.addresses.len();
    let peers: Vec<_> =
        peers.map(|peer| format!("etcd-{peer}={}", peer_url(config, peer))).collect();
    let mut command = Command::new("etcd");
    command.arg("--data-dir").arg(data).args([
        format!("--name=etcd-{member}"),
        format!("--listen-client-urls={}", client_url(config, member)),
        format!("--advertise-client-urls={}", client_url(config, member)),
        format!("--listen-peer-urls={}", peer_url(config, member)),
        format!("--initial-advertise-peer-urls={}", peer_url(config, member)),
        format!("--initial-cluster={}", peers.join(",")),
        format!("--initial-cluster-state={state}"),
        format!("--initial-cluster-token={:x}", config.cluster_id),
    ]);
    command.args([
        "--auto-compaction-mode=revision",
        "--auto-compaction-retention=1000",
        // Each entry is a whole view, and etcd keeps this many of them in memory.
        "--snapshot-count=2000",
        "--pre-vote",
        "--enable-grpc-gateway=false",
        "--logger=zap",
    ]);
    if config.tls {
        let file = |name| config.tls_folder().join(name);
        for side in ["--", "--peer-"] {
            command.arg(format!("{side}client-cert-auth"));
            command.arg(format!("{side}trusted-ca-file")).arg(file(Credentials::AUTHORITY_FILE));
            command.arg(format!("{side}cert-file")).arg(file(Credentials::CERTIFICATE_FILE));
            command.arg(format!("{side}key-file")).arg(file(Credentials::KEY_FILE));
        }
        if let Some(revoked) = copy_revoked_servers(config, data)? {
            command.arg("--client-crl-file").arg(&revoked).arg("--peer-crl-file").arg(&revoked);
        }
    }
    // etcd refuses to start if a variable of its own repeats a flag.
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"ETCD_") {
            command.env_remove(name);
        }
    }
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    Ok(command)
}
