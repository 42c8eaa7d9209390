//! Samba's settings. docs/gateways.md says what they mean for workstations.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{Arguments, Places, Server, WHOLE_VOLUME};

pub const SERVER: Server = Server {
    program: "smbd",
    package: "Samba",
    version_flag: "-V",
    oldest: [4, 23],
    fault: "gives an open file's old time",
    prepare,
};

/// For every share, where they override what an included file has made the default.
const SHARE: &str = "\
# Samba hears of no other node's changes, and so could break no promise to a client's cache.
oplocks = no
level2 oplocks = no
# So that the farm's readers wait for a workstation's exclusive lock.
posix locking = yes
# Or a lock on the farm would refuse a read, or the writes of a save that has emptied its file.
strict locking = no
";

const PUBLISHED: &str = "\
read only = no
# Or removing a folder would empty the folders that it links to.
follow symlinks = no
# Or saving `take` would overwrite `Take`.
case sensitive = yes
";

/// Samba takes two names of shares for the same if they differ only in case or in spaces.
pub fn share_key(name: &str) -> String {
    name.to_lowercase().replace(' ', "")
}

fn prepare(arguments: &Arguments, places: &Places) -> Result<Command> {
    let mut text = String::from("# Written by `glockworks gateway` at each start.\n[global]\n");
    if let Some(file) = &arguments.include {
        // Samba would skip it in silence.
        File::open(file).with_context(|| format!("cannot read {}", file.display()))?;
        text += &format!("include = {}\n[global]\n", std::path::absolute(file)?.display());
    }
    let clients = Vec::from_iter(arguments.clients.iter().map(ToString::to_string)).join(" ");
    let export = places.export.display();
    text += &format!("hosts allow = {clients}\nhosts deny = ALL\nsmb2 leases = no\n");
    text += &format!("\n[{WHOLE_VOLUME}]\npath = {export}\nread only = yes\n{SHARE}");
    let mut shares = BTreeSet::new();
    for name in &arguments.publish {
        ensure!(
            shares.insert(share_key(name)),
            "two shares would be called `{name}`; leave one out"
        );
        text += &format!("\n[{name}]\npath = {export}/{name}\n{PUBLISHED}{SHARE}");
    }
    let settings = places.state.join("smb.conf");
    fs::write(&settings, text)?;
    let mut command = Command::new(SERVER.program);
    command.args(["--foreground", "--no-process-group", "--debug-stdout", "-s"]).arg(settings);
    Ok(command)
}
