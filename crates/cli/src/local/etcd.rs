//! Starting etcd's members, including one that has lost its data.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::{Certificate, Client, ConnectOptions, Identity, TlsOptions};
use glockworks_net::Credentials;
use glockworks_runtime::{sleep, timeout};

use super::addresses::Block;
use super::{Folder, Service};
use crate::config::{Config, ETCD_PEER_PORT};

const REPLACE_TIME: Duration = Duration::from_secs(30);

pub struct Members<'a> {
    pub config: &'a Config,
    pub folder: &'a Folder,
    pub block: Block,
}

impl Members<'_> {
    pub fn all(&self) -> impl Iterator<Item = u16> + use<> {
        0..self.config.etcd.addresses.len() as u16
    }

    /// A member that forgot what it voted for must not return under its old identity.
    pub async fn start(&self, wanted: &[u16]) -> Result<()> {
        let lost: Vec<_> = self.all().filter(|&member| self.lost_its_data(member)).collect();
        if lost.iter().any(|member| wanted.contains(member)) && lost.len() * 2 > self.all().count()
        {
            return self.begin_again();
        }
        for &member in wanted.iter().filter(|member| !lost.contains(member)) {
            self.spawn(member, "new")?;
        }
        for &member in wanted.iter().filter(|member| lost.contains(member)) {
            self.replace(member).await?;
        }
        Ok(())
    }

    /// Has the others take `member` in as a newcomer, which then catches up from them.
    pub async fn replace(&self, member: u16) -> Result<()> {
        println!("etcd-{member} has lost its data, or it is out of date. Copying the others'.");
        let enrolled = timeout(REPLACE_TIME, async {
            for other in
                self.all().filter(|&other| other != member).collect::<Vec<_>>().iter().cycle()
            {
                let attempt = timeout(Duration::from_secs(3), self.enrol(member, *other)).await;
                if matches!(attempt, Ok(Ok(()))) {
                    return;
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
        enrolled.await.ok().context("the other etcd members have no quorum; start them too")?;
        self.set_aside(member)?;
        self.spawn(member, "existing")
    }

    /// No quorum can ever form again. An empty etcd is safe: the masters write their view back, or
    /// else a new era begins, which fences everyone of the old one.
    fn begin_again(&self) -> Result<()> {
        println!(
            "etcd has lost its data. Starting it empty. Unless running masters restore the view, \
            every node will be fenced and rejoin."
        );
        self.folder.clear(&self.all().map(Service::Etcd).collect::<Vec<_>>())?;
        self.all().try_for_each(|member| self.set_aside(member))?;
        self.all().try_for_each(|member| self.spawn(member, "new"))
    }

    async fn enrol(&self, member: u16, through: u16) -> Result<()> {
        let mut options = ConnectOptions::new();
        if let Some(credentials) = crate::wiring::credentials(self.config)? {
            let Credentials { authority_pem, certificate_pem, key_pem } = credentials;
            let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(authority_pem));
            options = options.with_tls(tls.identity(Identity::from_pem(certificate_pem, key_pem)));
        }
        let mut client = Client::connect([self.client_url(through)], Some(options)).await?;
        let url = self.peer_url(member);
        for known in client.member_list().await?.members() {
            if known.peer_urls().contains(&url) {
                client.member_remove(known.id()).await?;
            }
        }
        client.member_add([url], None).await?;
        Ok(())
    }

    fn data(&self, member: u16) -> PathBuf {
        self.folder.0.join(Service::Etcd(member).to_string())
    }

    fn lost_its_data(&self, member: u16) -> bool {
        let service = Service::Etcd(member);
        let ran_before = self.folder.run_file(service, "ip").exists();
        ran_before
            && !self.folder.is_alive(service)
            && !self.data(member).join("member/wal").exists()
    }

    fn set_aside(&self, member: u16) -> Result<()> {
        let (data, aside) = (self.data(member), self.data(member).with_extension("old"));
        if data.join("member").exists() {
            fs::remove_dir_all(&aside).ok();
            fs::rename(data, aside)?;
        }
        Ok(())
    }

    fn url(&self, address: SocketAddr) -> String {
        format!("{}://{address}", if self.config.tls { "https" } else { "http" })
    }

    fn client_url(&self, member: u16) -> String {
        self.url(self.config.etcd.addresses[usize::from(member)])
    }

    fn peer_url(&self, member: u16) -> String {
        let ip = self.config.etcd.addresses[usize::from(member)].ip();
        self.url(SocketAddr::new(ip, ETCD_PEER_PORT))
    }

    /// etcd ignores `state`, and the list of peers, if the member has data.
    fn spawn(&self, member: u16, state: &str) -> Result<()> {
        let service = Service::Etcd(member);
        let peers: Vec<_> =
            self.all().map(|peer| format!("etcd-{peer}={}", self.peer_url(peer))).collect();
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(self.data(member)).args([
            format!("--name={service}"),
            format!("--listen-client-urls={}", self.client_url(member)),
            format!("--advertise-client-urls={}", self.client_url(member)),
            format!("--listen-peer-urls={}", self.peer_url(member)),
            format!("--initial-advertise-peer-urls={}", self.peer_url(member)),
            format!("--initial-cluster={}", peers.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--initial-cluster-token={:x}", self.config.cluster_id),
        ]);
        command.args([
            "--auto-compaction-mode=revision",
            "--auto-compaction-retention=1000",
            // Each entry is a whole view, and etcd keeps this many of them in memory.
            "--snapshot-count=2000",
            "--pre-vote",
            "--strict-reconfig-check=false",
            "--enable-grpc-gateway=false",
            "--logger=zap",
        ]);
        if self.config.tls {
            let file = |name| self.config.tls_folder().join(name);
            for side in ["--", "--peer-"] {
                command.arg(format!("{side}client-cert-auth"));
                command
                    .arg(format!("{side}trusted-ca-file"))
                    .arg(file(Credentials::AUTHORITY_FILE));
                command.arg(format!("{side}cert-file")).arg(file(Credentials::CERTIFICATE_FILE));
                command.arg(format!("{side}key-file")).arg(file(Credentials::KEY_FILE));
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
        self.folder.start(service, command, self.block)
    }
}
