//! Starting etcd's members, including one that has lost its data.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::{Certificate, Client, ConnectOptions, Identity, TlsOptions};
use glockworks_net::Credentials;
use glockworks_runtime::{sleep, timeout};

use super::addresses::Block;
use super::{Folder, Service};
use crate::config::Config;
use crate::roles::etcd as role;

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
        let mut client =
            Client::connect([role::client_url(self.config, through.into())], Some(options)).await?;
        let url = role::peer_url(self.config, member.into());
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

    fn spawn(&self, member: u16, state: &str) -> Result<()> {
        let mut command = role::command(self.config, member.into(), &self.data(member), state)?;
        command.arg("--strict-reconfig-check=false");
        self.folder.start(Service::Etcd(member), command, self.block)
    }
}
