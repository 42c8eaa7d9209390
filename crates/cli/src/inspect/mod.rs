//! `status`, `locks` and `top`: looking at a running cluster from outside.
//!
//! They touch no mount, and every question has a deadline, so none of them waits for what is broken.
//! `asking` puts the questions. A `snapshot` holds the answers about waits, from which `contention`
//! lists what is fought over and `chain` follows each wait to its root.

mod asking;
mod chain;
mod contention;
pub mod locks;
mod snapshot;
mod stalls;
pub mod status;
#[cfg(test)]
mod tests;
pub mod text;
pub mod top;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use glockworks_cluster::StoreError;
use glockworks_net::NetError;

use anyhow::Result;

/// No wait for the cluster is this long unless something has failed or is overloaded.
const STUCK: Duration = Duration::from_secs(3);

/// The command worked, and has shown something that is wrong. It has an exit status of its own.
#[derive(Debug, thiserror::Error)]
#[error("something needs attention")]
pub struct NeedsAttention;

fn verdict(is_well: bool) -> Result<()> {
    if is_well { Ok(()) } else { Err(NeedsAttention.into()) }
}

/// Takes what etcd gave instead of a view, when no master has given one either.
fn why_no_view(error: Option<&StoreError>) -> String {
    match error {
        Some(StoreError::Unavailable(_)) | None => {
            "neither etcd nor any master answers, so the cluster is not running".into()
        }
        Some(undecodable) => undecodable.to_string(),
    }
}

/// A master is there, but will not talk to this machine.
#[derive(Debug, thiserror::Error)]
#[error("the master at {master} is running, but this machine does not fit it: {reason}")]
struct Misfit {
    master: SocketAddr,
    reason: String,
}

impl Misfit {
    fn shown_by(master: SocketAddr, error: &NetError) -> Option<Self> {
        const TLS: &str = "the handshake failed; compare `tls` in cluster.toml with its own, and \
                           check that this machine's certificate is from its `glockworks certify`";
        let reason = match error {
            NetError::WrongCluster { ours, theirs } => format!(
                "its cluster_id is {theirs:032x}, not {ours:032x}; copy its cluster.toml here"
            ),
            NetError::WrongVersion { .. } => error.to_string(),
            NetError::Tls(_) | NetError::Stranger => TLS.into(),
            NetError::Broken(error) if error.kind() != ErrorKind::TimedOut => TLS.into(),
            _ => return None,
        };
        Some(Self { master, reason })
    }
}
