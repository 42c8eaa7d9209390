//! NFS-Ganesha's settings. docs/gateways.md says what they mean for workstations.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};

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
    let clients = Vec::from_iter(arguments.clients.iter().map(ToString::to_string)).join(", ");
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
    FSAL {{ Name = VFS; }}
    CLIENT {{ Clients = {clients}; Access_Type = {access}; }}
}}
"#
    );
    let settings = places.state.join("ganesha.conf");
    fs::write(&settings, text)?;
    let mut command = Command::new(SERVER.program);
    command.args(["-F", "-L", "STDERR", "-f"]).arg(settings);
    command.arg("-p").arg(places.state.join("ganesha.pid"));
    Ok(command)
}
