//! NFS-Ganesha's settings. docs/gateways.md says what they mean for workstations.

use std::fs;
use std::process::Command;

use anyhow::{Result, bail, ensure};
use ipnet::IpNet;

use super::{Arguments, Places, Server, WHOLE_VOLUME};

pub const SERVER: Server = Server {
    program: "ganesha.nfsd",
    package: "NFS-Ganesha",
    version_flag: "-v",
    oldest: [5, 9],
    fault: "ignores access control lists",
    prepare,
};

fn prepare(arguments: &Arguments, places: &Places) -> Result<Command> {
    ensure!(arguments.include.is_none(), "only Samba takes more settings; leave out --include");
    let (state, export) = (places.state.display(), places.export.display());
    let clients = Result::<Vec<_>>::from_iter(arguments.clients.iter().map(entry))?.join(", ");
    // NFS changes a name at once, so the node's refusal reaches the client, and one export is enough.
    let access = if arguments.publish.is_empty() { "RO" } else { "RW" };
    let text = format!(
        r#"# Written by `glockworks gateway` at each start.
NFS_CORE_PARAM {{ Protocols = 3, 4; Enable_RQUOTA = false; Enable_NLM = false; mount_path_pseudo = true; }}
# By 4.2, Linux 6.12 would be given zeros in place of a file's bytes.
NFSV4 {{ RecoveryRoot = "{state}"; Delegations = false; Only_Numeric_Owners = true; Minor_Versions = 0, 1; }}
# Ganesha hears of no other node's changes, so caching is left to the node.
MDCACHE {{ Dir_Chunk = 0; Cache_FDs = false; LRU_Run_Interval = 1; Reaper_Work = 2000; }}
EXPORT {{
    Export_Id = 1;
    Path = "{export}";
    Pseudo = /{WHOLE_VOLUME};
    Filesystem_Id = 1.1;
    Attr_Expiration_Time = 0;
    # With less, Linux 6.1 never finishes listing a busy folder by version 3.
    PrefReaddir = 131072;
    SecType = sys;
    # A request names its own user, so only a workstation's root may send one.
    PrivilegedPort = true;
    FSAL {{ Name = VFS; }}
    CLIENT {{ Clients = {clients}; Access_Type = {access}; }}
}}
"#
    );
    let settings = places.state.join("ganesha.conf");
    fs::write(&settings, text)?;
    let mut command = Command::new(SERVER.program);
    // Without `-x` it drops an export that it cannot read, and goes on.
    command.args(["-F", "-x", "-L", "STDERR", "-f"]).arg(settings);
    command.arg("-p").arg(places.state.join("ganesha.pid"));
    // Each handle has the loop device's UUID, and libblkid's cache may have that of its last user.
    command.env("BLKID_FILE", "/dev/null");
    Ok(command)
}

/// Ganesha reads only prefixes from 1 to 99.
fn entry(network: &IpNet) -> Result<String> {
    Ok(match network.prefix_len() {
        0 => Vec::from_iter(network.subnets(1)?.map(|half| half.to_string())).join(", "),
        bits if bits == network.max_prefix_len() => network.addr().to_string(),
        1..100 => network.to_string(),
        _ => bail!("NFS-Ganesha takes no prefix of over 99 bits; list the addresses of {network}"),
    })
}
