//! `gateway`: mounts the volume where only a file server can reach it, and runs that server.
//!
//! Workstations read the whole volume, and write only in the folders that the gateway publishes. Those
//! are its alone, so there the server can keep its own locks and recover as it usually does.

mod children;
mod ganesha;
pub mod hand_over;
mod samba;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::ErrorKind;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use nix::sys::stat::{Mode, umask};

use self::children::Children;
use crate::config::ConfigArgument;

const STATES: &str = "/var/lib/glockworks-gateways";
/// The name under which workstations find the whole volume.
const WHOLE_VOLUME: &str = "farm";
/// As /tmp has it: everybody can add files, and nobody can remove another's.
const NEW_FOLDER_MODE: u32 = 0o1777;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// With Samba
    Smb,
    /// With NFS-Ganesha
    Nfs,
}

impl From<Protocol> for glockworks_mount::Protocol {
    fn from(protocol: Protocol) -> Self {
        match protocol {
            Protocol::Smb => Self::Smb,
            Protocol::Nfs => Self::Nfs,
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// How workstations connect
    protocol: Protocol,
    #[command(flatten)]
    config: ConfigArgument,
    /// The gateway's name, to which its folders belong. Keep it when it moves to another machine
    #[arg(long, value_parser = gateway_name)]
    name: String,
    /// A folder at the top of the volume, which workstations write and the farm only reads. It is
    /// made if it is missing. Can be given several times
    #[arg(long, value_name = "FOLDER", value_parser = folder_name)]
    publish: Vec<String>,
    /// The workstations' networks or addresses, with commas between
    #[arg(long, required = true, value_name = "NETWORKS", value_delimiter = ',', value_parser = network)]
    clients: Vec<IpNet>,
    /// More of Samba's global settings, as for users and domains
    #[arg(long, value_name = "FILE")]
    include: Option<PathBuf>,
    /// What `status` and the fence agent call its node [default: the machine's name]
    #[arg(long, value_name = "NAME")]
    node_name: Option<String>,
    /// Where its node connects from, and other nodes reach it [default: as for `mount`]
    #[arg(long, value_name = "IP", value_parser = crate::config::ip_address)]
    address: Option<IpAddr>,
    /// For its mount, its settings, and what must outlast a restart [default: /var/lib/glockworks-gateways/NAME]
    #[arg(long, value_name = "FOLDER")]
    state: Option<PathBuf>,
}

/// What must be known of a server's program.
struct Server {
    program: &'static str,
    package: &'static str,
    version_flag: &'static str,
    oldest: [u32; 2],
    /// What is wrong with earlier versions.
    fault: &'static str,
    /// Writes its settings, and returns its command.
    prepare: fn(&Arguments, &Places) -> Result<Command>,
}

struct Places {
    state: PathBuf,
    /// In a folder that only root can enter.
    mount: PathBuf,
    /// Where the server finds the mount. For every other process this is an empty folder.
    export: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    ensure!(nix::unistd::geteuid().is_root(), "only root can run a gateway; run this as root");
    let server = match arguments.protocol {
        Protocol::Smb => samba::SERVER,
        Protocol::Nfs => ganesha::SERVER,
    };
    server.check_version()?;
    let config = arguments.config.load()?;
    umask(Mode::from_bits_truncate(0o022));
    let places = Places::make(arguments)?;
    let folder = File::open(&places.state)?;
    ensure!(folder.try_lock().is_ok(), "a gateway is using {} already", places.state.display());
    let command = (server.prepare)(arguments, &places)?;

    let mut children = Children::new(&places.state)?;
    let outcome = (|| {
        if children.start_node(node(arguments, &config.path(), &places)?, &places.state)? {
            for folder in &arguments.publish {
                publish(&places.mount, folder, &arguments.name)?;
            }
            children.run_server(command, &places.mount, &places.export)?;
        }
        Ok(())
    })();
    let stopped = children.stop();
    outcome.and(stopped)
}

impl Server {
    fn check_version(&self) -> Result<()> {
        let Self { program, package, oldest: [major, minor], fault, .. } = self;
        let advice = format!("install {package} {major}.{minor} or later");
        let said = Command::new(program).arg(self.version_flag).output();
        let said = said.with_context(|| format!("cannot run {program}; {advice}"))?.stdout;
        let said = String::from_utf8_lossy(&said);
        let line = said.lines().next().unwrap_or_default();
        ensure!(
            version_in(line).is_some_and(|version| version >= self.oldest),
            "{program} says `{line}`, and such a version {fault}; {advice}"
        );
        Ok(())
    }
}

fn version_in(line: &str) -> Option<[u32; 2]> {
    let mut numbers = line.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok());
    Some([numbers.next()?, numbers.next()?])
}

impl Places {
    fn make(arguments: &Arguments) -> Result<Self> {
        let usual = || Path::new(STATES).join(&arguments.name);
        let state = std::path::absolute(arguments.state.clone().unwrap_or_else(usual))?;
        let (private, export) = (state.join("private"), state.join(WHOLE_VOLUME));
        let mount = private.join(WHOLE_VOLUME);
        let make = || {
            fs::create_dir_all(&export)?;
            DirBuilder::new().recursive(true).mode(0o700).create(&private)?;
            fs::set_permissions(&private, Permissions::from_mode(0o700))?;
            // This asks nothing of a predecessor's dead mount.
            make_if_missing(&mount)
        };
        make().with_context(|| format!("cannot make the folders of {}", state.display()))?;
        Ok(Self { state, mount, export })
    }
}

fn make_if_missing(folder: &Path) -> std::io::Result<()> {
    // In one step with its mode, so that a crash cannot leave a folder in which nobody may write.
    let usual = umask(Mode::empty());
    let made = DirBuilder::new().mode(NEW_FOLDER_MODE).create(folder);
    umask(usual);
    made.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
}

fn node(arguments: &Arguments, config: &Path, places: &Places) -> Result<Command> {
    let protocol = clap::ValueEnum::to_possible_value(&arguments.protocol).expect("none is hidden");
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("mount").arg("--config").arg(config).arg(&places.mount);
    command.arg(format!("--gateway={}", arguments.name)).args(["--protocol", protocol.get_name()]);
    command.args(arguments.publish.iter().map(|folder| format!("--publish={folder}")));
    // A workstation waits for a server that is slow, and takes an error for final.
    command.arg("--hard");
    command.args(arguments.node_name.iter().map(|name| format!("--name={name}")));
    command.args(arguments.address.map(|address| format!("--address={address}")));
    Ok(command)
}

fn publish(mount: &Path, name: &str, gateway: &str) -> Result<()> {
    let folder = mount.join(name);
    make_if_missing(&folder).with_context(|| format!("cannot make the folder `{name}`"))?;
    // Only the folder's own side may make a file there. Without a name, it leaves no trace.
    let flags = libc::O_TMPFILE | libc::O_NOFOLLOW;
    match File::options().write(true).custom_flags(flags).open(&folder) {
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => bail!(
            "`{name}` belongs to the farm, or to another gateway; publish a new folder, or run \
             `glockworks hand-over '{name}' --to-gateway {gateway}`"
        ),
        // The side is judged first. Workstations must be able to use a full or frozen folder.
        Err(error)
            if matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT | libc::EPERM)) =>
        {
            Ok(())
        }
        opened => opened.map(drop).with_context(|| format!("cannot publish `{name}`")),
    }
}

fn gateway_name(text: &str) -> Result<String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
    ensure!(!text.is_empty() && text.chars().all(is_plain), "use letters, digits, `-` and `_`");
    Ok(text.into())
}

fn name_at_the_top(text: &str) -> Result<String> {
    let name = text.trim_matches('/');
    ensure!(!name.contains('/'), "give only the name of a folder at the top of the volume");
    Ok(name.into())
}

/// It is a share's name too, and goes into the server's settings.
fn folder_name(text: &str) -> Result<String> {
    let name = &*name_at_the_top(text)?;
    let is_plain = |it: char| it.is_alphanumeric() || "-_. ".contains(it);
    ensure!(
        name.chars().all(is_plain) && !name.is_empty() && name == name.trim_matches(['.', ' ']),
        "use letters, digits, `-` and `_`, with dots or spaces only between them"
    );
    let is_taken = [WHOLE_VOLUME, "global", "globals", "homes", "printers"];
    ensure!(
        !is_taken.contains(&&*samba::share_key(name)),
        "a share cannot have that name; rename the folder"
    );
    Ok(name.into())
}

fn network(text: &str) -> Result<IpNet> {
    let network = text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
    Ok(network.ok().context("give a network such as 192.0.2.0/24, or one address")?.trunc())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_versions_that_servers_print() {
        assert_eq!(version_in("Version 4.17.12-Debian"), Some([4, 17]));
        assert_eq!(version_in("NFS-Ganesha Release = V5.9"), Some([5, 9]));
        assert_eq!(version_in("no such option"), None);
    }

    #[test]
    fn a_folders_name_cannot_change_the_servers_settings() {
        for good in ["textures", "/Show 2/", "prévis.v2"] {
            assert_eq!(folder_name(good).unwrap(), good.trim_matches('/'));
        }
        for bad in ["", "..", "a/b", "a]\n[b", "%U", "a ", "Farm", "GLOBAL", "ho mes"] {
            assert!(folder_name(bad).is_err(), "{bad}");
        }
    }
}
