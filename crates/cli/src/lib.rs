//! `glockworks`: every role of a cluster, the operator's commands and the benchmarks.

mod address;
mod bench;
mod certify;
mod claim;
mod config;
mod demo;
mod gateway;
mod grow;
mod helper;
mod init;
mod inspect;
mod local;
mod logging;
mod manual;
mod metrics;
mod orders;
mod ownership;
mod progress;
mod quota;
mod remove;
mod repair;
mod revoke;
mod roles;
mod scan;
mod scrub;
mod size;
mod snapshot;
mod system;
mod timing;
mod upgrade;
mod usage;
mod volume;
mod wiring;
mod wording;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

pub use config::Config;
pub use wiring::Wiring;

/// A cluster file system: many machines mount one shared disk, and agree through cached locks.
#[derive(Parser)]
#[command(name = "glockworks", version, long_version = long_version())]
enum Command {
    /// Start a whole cluster on this machine, or whatever of it is not running
    Up(local::up::Arguments),
    /// Stop a cluster that `up` started, and keep its volume
    Down(local::down::Arguments),
    /// Show who is in the cluster, and whether anything is wrong
    Status(inspect::status::Arguments),
    /// Show the locks that someone is waiting for, and who holds them
    Locks(inspect::locks::Arguments),
    /// Watch the hottest paths and the busiest nodes
    Top(inspect::top::Arguments),
    /// Cut a node off from the disk and free its locks; it loses what it has not synced
    Fence(orders::FenceArguments),
    /// Have a master hand its locks to the others, and stand by
    Drain(orders::DrainArguments),
    /// Check the volume, or repair it; exit with 0 only if it is clean
    Fsck(volume::FsckArguments),
    /// Add up what folders and users have, by age and last use, or list files, straight from the disk
    Scan(scan::Arguments),
    /// Take whole folders away at once, and free their room in the background
    Remove(remove::Arguments),
    /// Check files' data against their checksums while the farm works, and add those that are missing
    #[command(after_long_help = scrub::HELP)]
    Scrub(scrub::Arguments),
    /// Write the configuration and certificates for a cluster of separate machines
    Init(init::Arguments),
    /// Issue a new machine's certificate, and write all that it needs to a folder
    Certify(certify::Arguments),
    /// Shut a node's machine out for good, while the farm runs
    Revoke(revoke::Arguments),
    /// Make an empty volume on the shared disk
    Format(volume::FormatArguments),
    /// Make the volume larger, while it is in use
    Grow(grow::Arguments),
    /// Limit what a directory tree or a user may store, and show how much they have
    #[command(subcommand)]
    Quota(quota::Quota),
    /// Take, list, mount and delete snapshots of the volume, or keep a schedule of them
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    /// Make an earlier release's volume, and its records in etcd, fit for this release
    #[command(after_long_help = upgrade::HELP)]
    Upgrade(upgrade::Arguments),
    /// End a rolling upgrade: have the cluster speak this release's protocol, which shuts earlier ones out
    RaiseLevel(config::ConfigArgument),
    /// Serve the shared disk
    Store(roles::store::Arguments),
    /// Run a member of etcd, with the cluster's addresses and certificates
    Etcd(roles::etcd::Arguments),
    /// Run a lock master
    Master(roles::master::Arguments),
    /// Join the cluster as a node, and serve the volume at a folder
    Mount(roles::node::Arguments),
    /// Serve the volume to workstations by SMB or NFS
    Gateway(gateway::Arguments),
    /// Give a folder to a gateway, or back to the farm, while the volume is not mounted
    HandOver(gateway::hand_over::Arguments),
    #[command(hide = true)]
    Supervise,
    #[command(hide = true)]
    Tend(helper::tend::Arguments),
    #[command(hide = true)]
    AbortIfAbandoned(roles::node::Abandoned),
    /// Render on a throwaway cluster, kill a node and a master meanwhile, and check every answer
    Demo(demo::Arguments),
    /// Measure the cluster, and check its answers
    #[command(subcommand)]
    Bench(bench::Bench),
    /// Print a shell's completions for this program
    Completions(manual::CompletionsArguments),
    /// Write the manual pages to a folder
    Manual(manual::PagesArguments),
}

/// The release comes first, as the second word of `--version`, where scripts look for it.
fn long_version() -> String {
    let glockworks_net::Build { release, levels } = glockworks_net::Build::this();
    let format = glockworks_format::FORMAT_VERSION;
    format!("{release} (disk format {format}, upgrades formats 1 and 3; protocol {levels})")
}

/// A failure that the command has explained in its own output.
#[derive(Debug, thiserror::Error)]
#[error("failed")]
struct AlreadyReported;

pub fn main() -> ExitCode {
    if let Some(status) = helper::run_if_called_as_one() {
        return status;
    }
    let status = match run(&usage::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<AlreadyReported>() => ExitCode::FAILURE,
        Err(error) if error.is::<inspect::NeedsAttention>() => ExitCode::from(3),
        Err(error) => {
            complain(&error);
            ExitCode::FAILURE
        }
    };
    logging::finish();
    status
}

fn run(command: &Command) -> Result<()> {
    system::raise_open_file_limit()?;
    system::end_quietly_when_output_closes();
    match command {
        Command::Up(arguments) => local::up::run(arguments),
        Command::Down(arguments) => local::down::run(arguments),
        Command::Status(arguments) => inspect::status::run(arguments),
        Command::Locks(arguments) => inspect::locks::run(arguments),
        Command::Top(arguments) => inspect::top::run(arguments),
        Command::Fence(arguments) => orders::fence(arguments),
        Command::Drain(arguments) => orders::drain(arguments),
        Command::Fsck(arguments) => volume::fsck(arguments),
        Command::Scan(arguments) => scan::run(arguments),
        Command::Remove(arguments) => remove::run(arguments),
        Command::Scrub(arguments) => scrub::run(arguments),
        Command::Init(arguments) => init::run(arguments),
        Command::Certify(arguments) => certify::run(arguments),
        Command::Revoke(arguments) => revoke::run(arguments),
        Command::Format(arguments) => volume::format(arguments),
        Command::Grow(arguments) => grow::run(arguments),
        Command::Quota(command) => quota::run(command),
        Command::Snapshot(command) => snapshot::run(command),
        Command::Upgrade(arguments) => upgrade::run(arguments),
        Command::RaiseLevel(config) => orders::raise_level(config),
        Command::Store(arguments) => roles::store::run(arguments),
        Command::Etcd(arguments) => roles::etcd::run(arguments),
        Command::Master(arguments) => roles::master::run(arguments),
        Command::Mount(arguments) => roles::node::run(arguments),
        Command::Gateway(arguments) => gateway::run(arguments),
        Command::HandOver(arguments) => gateway::hand_over::run(arguments),
        Command::Supervise => roles::node::supervise(),
        Command::Tend(arguments) => helper::tend::run(arguments),
        Command::AbortIfAbandoned(arguments) => roles::node::abort_if_abandoned(arguments),
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench(bench) => bench::run(bench),
        Command::Completions(arguments) => manual::completions(arguments),
        Command::Manual(arguments) => manual::pages(arguments),
    }
}

fn complain(error: &anyhow::Error) {
    logging::say(&format!("glockworks: {}", one_line(error)));
}

/// The error and its causes, leaving out those that it has already quoted.
fn one_line(error: &anyhow::Error) -> String {
    error
        .chain()
        .skip(1)
        .map(ToString::to_string)
        .fold(error.to_string(), |line, cause| {
            if line.contains(&cause) { line } else { format!("{line}: {cause}") }
        })
        .replace('\n', " ")
}
