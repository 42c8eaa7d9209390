//! The cluster's authority, `certify`, and loading what that issues.

use std::fs;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use glockworks_net::{Authority, CertificateError, Credentials, Role, Serial};
use glockworks_runtime::block_on;

use crate::config::{Config, ConfigArgument};
use crate::ownership;
use crate::revoke::ceph::CephAdmin;
use crate::revoke::list;
use crate::revoke::register::Register;
use crate::wiring::Wiring;

/// Beside the configuration, and only on the machine where the cluster was made.
const AUTHORITY_KEY_FILE: &str = "authority-key.pem";
const GET_NEW: &str = "get new ones from `glockworks certify`, where `init` was run";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The new machine's name, which is written in its certificate
    name: String,
    /// A new folder for its cluster.toml and tls; move it to that machine as /etc/glockworks
    folder: PathBuf,
    // This is off so that a render node cannot give orders or change etcd. See
    // journal/a-certificate-for-a-node.md.
    /// Let it also run a master, etcd or the store, and give orders
    #[arg(long)]
    server: bool,
    // This is off because `revoke` can then not take the disk from the machine. Turn it on only if
    // Ceph's administrative key cannot be had here. See journal/bugs/revoked-node-keeps-disk.md.
    /// On Ceph, make it no user of its own; it then needs the configured user's keyring
    #[arg(long)]
    no_ceph_user: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { config, name, folder, server, no_ceph_user } = arguments;
    let config = config.load()?;
    check_name(name)?;
    ensure!(config.tls, "this cluster has no certificates; copy {}", config.path().display());
    let theirs = Config {
        file_name: crate::config::FILE_NAME.into(),
        folder: folder.clone(),
        ..config.clone()
    };
    let is_new = !theirs.path().exists() && !theirs.tls_folder().exists();
    ensure!(is_new, "{} holds a configuration already; name a new folder", folder.display());
    ensure!(
        !server || config.etcd.addresses.iter().all(crate::address::is_known),
        "a server's certificate holds the address of each member of etcd; add their names to /etc/hosts"
    );

    let (authority, serial) = (authority(&config)?, Serial(rand::random()));
    let credentials = issue(&authority, &config, name, Some(serial), *server)?;
    let ceph = CephAdmin::of(&config).filter(|_| !no_ceph_user);
    let ceph_user = ceph.map(|ceph| ceph.add_user(name, serial)).transpose()?;
    let mut register = Register::open(&config)?;
    register.add(name, serial, *server, ceph_user.as_ref().map(|user| user.name.clone()));
    if *server {
        // It may run a member of etcd, and the file may lack revocations. But etcd may not run yet.
        _ = block_on(async { list::exchange(&Wiring::new(&config, None)?, &mut register).await });
    }
    register.save()?;

    ownership::create_folder(folder, 0o755)?;
    save(&credentials, &theirs)?;
    if let Some(user) = ceph_user {
        create(theirs.own_ceph_keyring(), &user.keyring)?;
    }
    register.save_revoked_servers(&authority, &theirs)?;
    // As it stands, with the operator's own comments.
    let original = if config.path().exists() {
        fs::read_to_string(config.path())?
    } else {
        config.commented()
    };
    create(theirs.path(), &original)?;
    println!("Wrote {}. Move it to {name} as /etc/glockworks, and keep no copy.", folder.display());
    Ok(())
}

pub fn key_path(config: &Config) -> PathBuf {
    config.folder.join(AUTHORITY_KEY_FILE)
}

pub fn authority(config: &Config) -> Result<Authority> {
    let (authority_pem, path) = (load(config)?.authority_pem, key_path(config));
    let key = fs::read_to_string(&path).with_context(|| {
        format!("run this as root where `init` was run; it needs {}", path.display())
    })?;
    Authority::restore(authority_pem, &key)
        .and_then(|authority| authority.issue("trial", &[])?.verify().map(|()| authority))
        .map_err(|_| anyhow!("{} is not this cluster's key; restore it", path.display()))
}

/// Makes a new cluster's authority, and the certificate of the machine that keeps it. That has no
/// serial: whoever has the machine can issue another.
pub fn found_authority(config: &Config) -> Result<()> {
    let authority = Authority::generate()?;
    save(&issue(&authority, config, "glockworks", None, true)?, config)?;
    create(key_path(config), &authority.key_pem())
}

/// A server's certificate is good for every role, so that a role can move
/// to another machine together with its address.
pub fn issue(
    authority: &Authority,
    config: &Config,
    name: &str,
    serial: Option<Serial>,
    is_server: bool,
) -> Result<Credentials, CertificateError> {
    if let Some(serial) = serial.filter(|_| !is_server) {
        return authority.issue_for(name, Role::Node(serial));
    }
    let servers =
        config.etcd.addresses.iter().chain(config.store.iter().map(|store| &store.address));
    // etcd checks where its peers connect from, which on one machine is 127.0.0.1.
    let ips: Vec<_> = servers.map(SocketAddr::ip).chain([Ipv4Addr::LOCALHOST.into()]).collect();
    authority.issue_for(name, Role::Server(&ips, serial))
}

fn save(credentials: &Credentials, config: &Config) -> Result<()> {
    ownership::create_folder(
        &config.tls_folder(),
        if config.local.is_some() { 0o700 } else { 0o755 },
    )?;
    Ok(credentials.save(&config.tls_folder())?)
}

fn create(path: PathBuf, text: &str) -> Result<()> {
    ownership::write_secret(&path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// This machine's credentials, if they will work and its other users cannot have them.
pub fn load(config: &Config) -> Result<Credentials> {
    let folder = config.tls_folder();
    let credentials = Credentials::load(&folder).map_err(|error| match &error {
        CertificateError::File { source, .. } if source.kind() == ErrorKind::PermissionDenied => {
            anyhow!("{error}; run this as root")
        }
        _ => anyhow!("{error}; the cluster's certificates are needed: {GET_NEW}"),
    })?;
    credentials.verify().map_err(|error| anyhow!("in {}, {error}; {GET_NEW}", folder.display()))?;
    let key = folder.join(Credentials::KEY_FILE);
    for path in [&folder, &folder.join(Credentials::AUTHORITY_FILE), &key] {
        ownership::require_trusted(path)?;
    }
    ensure!(
        key.metadata()?.mode() & 0o004 == 0,
        "every user can read {}, which opens the whole volume; `chmod 600` it",
        key.display()
    );
    Ok(credentials)
}

/// A machine's name ends up in file names, logs, tables and the fence agent's environment.
pub fn check_name(name: &str) -> Result<()> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    ensure!(
        name.len() <= 64 && name.starts_with(char::is_alphanumeric) && name.chars().all(is_plain),
        "{name:?} cannot be a name; use up to 64 letters, digits, dashes and dots, such as render-07"
    );
    Ok(())
}
