//! The long-running processes. Each stays in the foreground, and logs to standard error.

pub mod etcd;
pub mod master;
pub mod node;
mod precedence;
pub mod store;

use std::net::{SocketAddr, UdpSocket};

use anyhow::{Result, bail, ensure};

use crate::{logging, system};

fn become_daemon(name: &str) {
    logging::start("info");
    system::keep_new_files_private();
    glockworks_runtime::run_from_huge_pages();
    system::raise_priority();
    let (version, pid) = (env!("CARGO_PKG_VERSION"), std::process::id());
    tracing::info!(version, pid, "{name} is starting");
}

/// Call on the loop's thread, with the daemon's whole budget.
fn use_huge_pages_of(memory_bytes: u64) {
    glockworks_runtime::allocate_from_huge_pages((memory_bytes / 16).min(32 << 20) as usize);
}

/// Starting a role twice is a common slip. It gets one line, before the log has begun.
pub fn check_free(address: SocketAddr) -> Result<()> {
    ensure!(
        is_here(address),
        "{} is not one of this machine's addresses; run this there, or correct the configuration",
        address.ip()
    );
    Ok(glockworks_net::Transport::bind(address).map(drop)?)
}

pub fn is_here(address: SocketAddr) -> bool {
    crate::address::is_known(&address) && UdpSocket::bind((address.ip(), 0)).is_ok()
}

/// Which of the `addresses` of a role this process is: the one asked for, or else this machine's.
fn own_index(role: &str, addresses: &[SocketAddr], asked: Option<usize>) -> Result<usize> {
    let count = addresses.len();
    let here: Vec<_> = (0..count).filter(|&index| is_here(addresses[index])).collect();
    match (asked, &here[..]) {
        (Some(index), _) if index < count => Ok(index),
        (Some(_), _) => bail!("the configuration lists only {count} {role}; count from 0"),
        (None, &[index]) => Ok(index),
        (None, []) => {
            bail!("none of the configured {role} is on this machine; check their addresses")
        }
        (None, _) => bail!("several {role} are on this machine; choose one with --index"),
    }
}
