//! `snapshot extras`: what no program that copies files knows of, as a script that sets it again.

use std::fs::File;
use std::io::{BufWriter, Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use glockworks_format::BLOCK_BYTES;
use glockworks_fs::quotas::NO_LIMIT;
use rustix::fs::{IFlags, ioctl_getflags};
use walkdir::WalkDir;

/// So many of the longest paths fit in one command.
const PATHS_PER_COMMAND: usize = 100;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the snapshot is mounted
    #[arg(value_name = "FOLDER")]
    top: PathBuf,
}

pub fn run(Arguments { top }: &Arguments) -> Result<()> {
    let quotas = crate::quota::list(top)?;
    // A quota's path is from the top of the volume.
    let is_top = top.metadata()?.dev() != top.join("..").metadata()?.dev();
    ensure!(is_top, "{} is not the top of a mount; name that", top.display());
    let mut script = BufWriter::new(stdout().lock());
    writeln!(script, "# Give this the top of the restored volume.\nset -eu\ncd -- \"$1\"")?;
    for quota in quotas {
        let limit = |count: i64, unit: u64| match count {
            NO_LIMIT => "none".to_owned(),
            count => (count as u64).saturating_mul(unit).to_string(),
        };
        let (bytes, files) = (limit(quota.limit.blocks, BLOCK_BYTES), limit(quota.limit.files, 1));
        let user = quota.account.user().map(|user| format!(" --user {user}")).unwrap_or_default();
        let command = format!("glockworks quota set --bytes {bytes} --files {files}{user}");
        script.write_all(&line(&command, [&quota.path[..]]))?;
    }
    let mut frozen = Vec::new();
    for entry in WalkDir::new(top).same_file_system(true) {
        let entry = entry?;
        let (path, kind) = (entry.path(), entry.file_type());
        if (kind.is_file() || kind.is_dir() || entry.depth() == 0) && is_immutable(path)? {
            frozen.push(Path::new("/").join(path.strip_prefix(top)?));
        }
        if frozen.len() == PATHS_PER_COMMAND {
            script.write_all(&freezing(&std::mem::take(&mut frozen)))?;
        }
    }
    if !frozen.is_empty() {
        script.write_all(&freezing(&frozen))?;
    }
    Ok(script.flush()?)
}

fn is_immutable(path: &Path) -> Result<bool> {
    let flags = File::open(path).and_then(|file| Ok(ioctl_getflags(file)?));
    let flags = flags.with_context(|| format!("cannot read the flags of {}", path.display()))?;
    Ok(flags.contains(IFlags::IMMUTABLE))
}

fn freezing(paths: &[PathBuf]) -> Vec<u8> {
    line("chattr +i", paths.iter().map(|path| path.as_os_str().as_bytes()))
}

/// Users choose the names, and root runs the script. Within single quotes only a quote is special.
fn line<'a>(command: &str, paths_from_top: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut line = Vec::from(command);
    for path in paths_from_top {
        let parts = Vec::from_iter(path.split(|&byte| byte == b'\''));
        line.extend([b" '.", &parts.join(&br"'\''"[..])[..], b"'"].concat());
    }
    line.push(b'\n');
    line
}
