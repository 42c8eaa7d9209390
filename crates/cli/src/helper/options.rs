//! The fourth column of /etc/fstab.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use glockworks_mount::Restrictions;

pub const HELP: &str = "\
Separated by commas. Mounts are always nosuid and nodev. nodiratime, lazytime, user_xattr and acl are accepted, and change nothing.

ro, rw, noexec, exec, noatime, relatime: as for any file system. remount changes them.

hard, soft: while the disk is away, calls wait until it is back, or fail after 25 s. The default is soft. remount does not change it.

name=NAME: what `glockworks status` calls this node. The default is the machine's name.

address=IP: where other nodes reach it. The default is the address that reaches the store, or else the masters.

timeout=SECONDS: how long to wait for the cluster. The default is 60, and 0 waits for good, for the machine's power controller too.

log=FILE: where the node logs. The default for /mnt/farm is /var/log/glockworks/mnt-farm.log.";

#[derive(Debug)]
pub struct Options {
    // `ro` and `noexec` keep this machine's programs from changing the volume, and from being run
    // from it. No gain in speed was measured. They are off, as on any file system. Give them where
    // a machine should only read, or find only data there. See journal/mounting-from-fstab.md.
    pub restrictions: Restrictions,
    // This changes `ro` and `noexec` without stopping the node. The time that saves was not
    // measured. It is off because it needs a mount that is already there. Give it to change such a
    // mount. See journal/mounting-from-fstab.md.
    pub remount: bool,
    // `Timing` says what this gains, and why it is off. See journal/waiting-for-the-disk.md.
    pub is_hard: bool,
    pub name: Option<String>,
    pub address: Option<IpAddr>,
    pub timeout: Option<Duration>,
    pub log: Option<PathBuf>,
}

impl Options {
    pub fn parse(words: &[String], sloppy: bool) -> Result<Self> {
        let mut options = Self {
            restrictions: Restrictions::default(),
            remount: false,
            is_hard: false,
            name: None,
            address: None,
            timeout: Some(Duration::from_secs(60)),
            log: None,
        };
        for word in words {
            match word.split_once('=').unwrap_or((word, "")) {
                ("ro" | "rw", "") => options.restrictions.read_only = word == "ro",
                ("noexec" | "exec", "") => options.restrictions.no_exec = word == "noexec",
                ("noatime" | "relatime", "") => options.restrictions.no_atime = word == "noatime",
                ("hard" | "soft", "") => options.is_hard = word == "hard",
                ("remount", "") => options.remount = true,
                ("name", name) => {
                    crate::certify::check_name(name)?;
                    options.name = Some(name.to_owned());
                }
                ("address", address) => {
                    let advice = || format!("{word} is no address; write one such as 192.0.2.7");
                    options.address = Some(address.parse().ok().with_context(advice)?);
                }
                ("timeout", seconds) => {
                    let advice = || format!("{word} is no time; write whole seconds, such as 60");
                    let seconds: u64 = seconds.parse().ok().with_context(advice)?;
                    options.timeout = (seconds > 0).then(|| Duration::from_secs(seconds));
                }
                ("log", path) => options.log = Some(path.into()),
                // True of every mount already.
                ("" | "defaults" | "async" | "nosuid" | "nodev" | "nodiratime", "") => {}
                // These come with lines that were written for other file systems.
                ("norelatime" | "lazytime" | "user_xattr" | "acl", "") => {}
                // For mount(8) and systemd.
                ("_netdev" | "nofail" | "auto" | "noauto" | "nouser" | "comment", _) => {}
                _ if word.starts_with(['x', 'X']) && word[1..].starts_with('-') => {}
                // A remount is given back what the mount table shows.
                ("user_id" | "group_id" | "blksize", _) => {}
                ("default_permissions" | "allow_other", _) => {}
                _ if sloppy => {}
                ("suid" | "dev" | "atime" | "strictatime" | "sync" | "dirsync", "") => {
                    bail!("a volume cannot be mounted with `{word}`; leave it out")
                }
                _ => bail!("`{word}` is not a mount option; `man mount.glockworks` lists them"),
            }
        }
        Ok(options)
    }
}
