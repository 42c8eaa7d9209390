//! Who owns the files that decide what root does. See docs/security.md.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{getegid, geteuid};

/// Refuses a file or folder that anyone could have changed but root and whoever runs this.
pub fn require_trusted(path: &Path) -> Result<()> {
    require_owner_and_mode(path, false)
}

/// Refuses a path that such a user could make lead elsewhere, by renaming a folder on the way.
pub fn require_trusted_ancestors(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    path.ancestors().skip(1).try_for_each(|folder| require_owner_and_mode(folder, true))
}

/// In a sticky folder, such as `/var/tmp`, strangers can add names but not replace those of others.
fn require_owner_and_mode(path: &Path, may_be_sticky: bool) -> Result<()> {
    let name = path.display();
    let found = path.metadata().with_context(|| format!("cannot use {name}"))?;
    let before_sudo = |variable| std::env::var(variable).ok()?.parse().ok();
    let users = [Some(0), Some(geteuid().as_raw()), before_sudo("SUDO_UID")];
    let groups = [Some(0), Some(getegid().as_raw()), before_sudo("SUDO_GID")];
    ensure!(
        users.contains(&Some(found.uid())),
        "{name} belongs to user {}, who could take over the cluster; check it, then `chown` it",
        found.uid()
    );
    let strangers = if groups.contains(&Some(found.gid())) { 0o002 } else { 0o022 };
    ensure!(
        found.mode() & strangers == 0 || (may_be_sticky && found.mode() & 0o1000 != 0),
        "other users can change {name}, and so take over the cluster; use a place of your own, or \
         `chmod go-w` it"
    );
    Ok(())
}

/// With its parents. One that exists already keeps its mode, and must be trusted.
pub fn create_folder(path: &Path, mode: u32) -> Result<()> {
    let name = path.display();
    match DirBuilder::new().recursive(true).mode(mode).create(path) {
        Ok(()) => require_trusted(path),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            bail!("cannot create {name}: {error}; run this as root")
        }
        Err(error) => bail!("cannot use {name} as a folder: {error}; name another folder"),
    }
}

/// Durably. It replaces the file, since one that is there could have a wider mode.
pub fn write_secret(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> io::Result<()> {
    fs::remove_file(path).ok();
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(contents.as_ref())?;
    file.sync_all()
}

/// In one step, since processes may be reading the file.
pub fn replace_secret(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> Result<()> {
    let draft = path.with_extension("new");
    write_secret(&draft, contents)
        .and_then(|()| fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
