//! `down`: stops a local cluster, cleanly if it can, and in bounded time whatever state it is in.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use super::process::State;
use super::{Folder, Service, mounts, wait_until_gone};
use crate::config::FILE_NAME;
use crate::ownership;
use crate::wording::some_of;

/// For a node to write back what it has, and leave.
const UNMOUNT_TIME: Duration = Duration::from_secs(30);
/// For the kernel to free its cache of a mount, which can hold every name on the volume.
const FREEING_TIME: Duration = Duration::from_secs(600);
const EXIT_TIME: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder that was given to `up`
    #[arg(value_name = "DIR")]
    folder: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let path = arguments.folder.canonicalize().ok().filter(|path| path.join(FILE_NAME).exists());
    let path = path.with_context(|| format!("no cluster is in {}", arguments.folder.display()))?;
    let folder = Folder(path);
    // Its records say which processes to kill.
    ownership::require_trusted(&folder.0)?;
    let is_shut = |error: std::io::Error| error.kind() == std::io::ErrorKind::PermissionDenied;
    let refused = folder.0.join("run").read_dir().is_err_and(is_shut);
    ensure!(
        !refused,
        "another user started the cluster in {}; run this as root",
        folder.0.display()
    );
    let all = folder.recorded();
    let (nodes, servers): (Vec<_>, Vec<_>) =
        all.iter().partition(|service| matches!(service, Service::Node(_)));

    folder.processes(&all).iter().for_each(|(_, process)| process.signal(Signal::SIGCONT));
    // A node cannot stop cleanly without these, so there would be nothing to wait for.
    let alive = |role: fn(&Service) -> bool| {
        servers.iter().any(|server| role(server) && folder.is_alive(*server))
    };
    let serving = alive(|server| matches!(server, Service::Store | Service::Ceph(_)))
        && alive(|server| matches!(server, Service::Master(_)));
    let mut unclean = ask_to_stop(&folder, &nodes, if serving { UNMOUNT_TIME } else { EXIT_TIME });
    // These have ended, and only the kernel is still at work for them.
    let mounted = mounts::all()?;
    let is_exiting = |service: &mut Service| {
        matches!(*service, Service::Node(node) if !mounted.contains(&folder.mount(node)))
            && folder.state(*service) == State::Dying
    };
    let exiting: Vec<_> = unclean.extract_if(.., |it| serving && is_exiting(it)).collect();
    if !exiting.is_empty() {
        eprintln!("Waiting for the kernel to free what it has cached for {}.", some_of(&exiting));
        wait_until_gone(&mut folder.processes(&exiting), FREEING_TIME);
    }
    if !unclean.is_empty() {
        eprintln!("Killing {}; the next `up` will replay their journals.", some_of(&unclean));
    }
    let mut stuck = folder.clear(&nodes)?;
    mounts::force_off(&[folder.0.join("mnt")])?;

    ask_to_stop(&folder, &servers, EXIT_TIME);
    stuck.extend(folder.clear(&servers)?);
    ensure!(stuck.is_empty(), "cannot stop {}; try as root, or again later", some_of(&stuck));
    println!("Stopped. The volume is kept in {}.", folder.0.display());
    Ok(())
}

/// Returns those that did not.
fn ask_to_stop(folder: &Folder, services: &[Service], limit: Duration) -> Vec<Service> {
    let daemon = |&service| Some((service, folder.daemon(service)?));
    let mut daemons: Vec<_> = services.iter().filter_map(daemon).collect();
    for (service, daemon) in &daemons {
        // etcd and Ceph sync all that they confirm. Asked politely, they spend seconds looking for heirs.
        let signal = if let Service::Etcd(_) | Service::Ceph(_) = service {
            Signal::SIGKILL
        } else {
            Signal::SIGTERM
        };
        daemon.signal(signal);
    }
    wait_until_gone(&mut daemons, limit)
}
