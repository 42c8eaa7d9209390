//! The long-running processes. Each stays in the foreground, and logs to standard error.

pub mod master;
pub mod node;
pub mod store;

use crate::system;

fn become_daemon(name: &str) {
    system::start_logging("info");
    system::raise_priority();
    let (version, pid) = (env!("CARGO_PKG_VERSION"), std::process::id());
    tracing::info!(version, pid, "{name} is starting");
}

/// Starting a role twice is a common slip. It gets one line, before the log has begun.
fn check_free(address: std::net::SocketAddr) -> Result<(), glockworks_net::NetError> {
    glockworks_net::Transport::bind(address).map(drop)
}
