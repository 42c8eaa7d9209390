//! `scan`: what `du` and `find` would say, from the disk and without a lock.

mod summary;

use std::ffi::OsString;
use std::io::{self, BufWriter, Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use glockworks_disk::Disk;
use glockworks_format::{
    BLOCK_BYTES, FileType, Inode, Scanned, check_cluster, read_geometry, scan,
};
use glockworks_runtime::block_on;
use serde_json::json;

use self::summary::Summary;
use crate::config::ConfigArgument;
use crate::inspect::NeedsAttention;
use crate::inspect::text::{printable, spelled};
use crate::progress::Stages;
use crate::{quota, snapshot, volume};

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 if all was read, 3 if something was changing or is damaged \
    and was left out, 1 on an error."
)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// A path from the volume's root, such as shows/comet [default: the root]
    folder: Option<OsString>,
    /// Scan this snapshot, which gives an exact answer while the farm works
    #[arg(long, value_name = "NAME", value_parser = snapshot::name)]
    snapshot: Option<String>,
    /// Add up the folders down to this level
    #[arg(long, default_value_t = 2)]
    depth: usize,
    /// Only this user's files, by name or number
    #[arg(long, value_parser = quota::parse_user)]
    user: Option<u32>,
    /// Only files that nobody has changed for this long, such as 90d
    #[arg(long, value_name = "TIME", value_parser = age)]
    older_than: Option<Duration>,
    /// Only files that nobody has opened or changed for this long
    #[arg(long, value_name = "TIME", value_parser = age)]
    unused_for: Option<Duration>,
    /// Print each file's path, and no sums
    #[arg(long)]
    list: bool,
    /// As --list, with each path exact and ended by a zero byte, for `xargs -0`
    #[arg(long, conflicts_with_all = ["list", "json"])]
    print0: bool,
    /// Print the sums as one line of JSON, or with --list a line for each file
    #[arg(long)]
    json: bool,
}

/// Opens are recorded once a day. And "6m" would be minutes, to a purge that meant months.
fn age(text: &str) -> Result<Duration, &'static str> {
    let has_minutes = text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "m");
    let age = humantime::parse_duration(text).ok();
    let age = age.filter(|it| !has_minutes && it.as_secs() >= summary::DAY);
    age.ok_or("write a day or more, with its unit, such as 90d, 6months or 1y")
}

/// What is said of an inode. Times are in seconds since 1970.
struct Facts {
    is_directory: bool,
    /// Following a link or opening a special file leaves no trace.
    has_its_uses_recorded: bool,
    user: u32,
    bytes: u64,
    modified: i64,
    last_used: i64,
}

impl Facts {
    fn of(inode: &Inode) -> Self {
        let modified = inode.modified.seconds.get();
        Self {
            is_directory: inode.file_type() == Some(FileType::Directory),
            has_its_uses_recorded: inode.file_type() == Some(FileType::Regular),
            user: inode.user.get(),
            bytes: inode.charged_blocks().saturating_mul(BLOCK_BYTES),
            modified,
            // A copy may set both other times back, but nobody can set this one.
            last_used: inode.changed.seconds.get().max(inode.accessed.seconds.get()).max(modified),
        }
    }
}

impl Arguments {
    fn chooses(&self, file: &Facts, now: i64) -> bool {
        let is_past = |time: i64, age: Option<Duration>| {
            age.is_none_or(|age| time <= now.saturating_sub_unsigned(age.as_secs()))
        };
        self.user.is_none_or(|user| user == file.user)
            && (!file.is_directory || self.older_than.is_none())
            && (file.has_its_uses_recorded || self.unused_for.is_none())
            && is_past(file.modified, self.older_than)
            // For a day after a recorded use, no open is recorded.
            && is_past(file.last_used.saturating_add_unsigned(summary::DAY), self.unused_for)
    }

    /// No path starts with a slash, so none can be taken for a file of this machine's own.
    fn list(&self, out: &mut impl Write, it: &Scanned, file: &Facts) -> io::Result<()> {
        let path = spelled(it.path);
        if self.print0 {
            out.write_all(&[b"./", it.path, b"\0"].concat())
        } else if self.json {
            let Facts { user, bytes, modified, last_used, .. } = file;
            let line = json!({
                "path": path, "size": it.inode.bytes(), "bytes": bytes, "user": user,
                "modified": modified, "last_used": last_used,
            });
            writeln!(out, "{line}")
        } else {
            writeln!(out, "./{}", printable(&path))
        }
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    // In a purge's script it is a variable that was never set.
    ensure!(
        arguments.folder.as_ref().is_none_or(|it| !it.is_empty()),
        "the folder's name is empty; leave it out, or write /, for the whole volume"
    );
    let config = arguments.config.load()?;
    block_on(async {
        if let Some(name) = &arguments.snapshot {
            let snapshot = snapshot::open(&config, name).await?;
            return print(&*snapshot.disk, arguments).await;
        }
        let (disk, _own_store) = volume::open_offline(&config, None).await?;
        check_cluster(&*disk, config.cluster_id).await?;
        print(&*disk, arguments).await
    })
    .map_err(volume::advise_on_failure)
}

async fn print(disk: &dyn Disk, arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.unused_for.is_none() || read_geometry(disk).await?.features().has_checksums(),
        "this volume has recorded no opens, so files in use would be chosen; run `glockworks \
         raise-level`, and wait for as long as --unused-for says"
    );
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_secs() as i64;
    let (mut out, mut written) = (BufWriter::new(stdout().lock()), Ok(()));
    let (mut summary, stages) = (Summary::new(arguments.depth, now), Stages::new());
    let lists = arguments.list || arguments.print0;
    let visit = |it: Scanned<'_>| match Facts::of(it.inode) {
        file if !arguments.chooses(&file, now) => {}
        file if !lists => summary.add(&it, &file),
        file if file.is_directory || written.is_err() => {}
        file => written = arguments.list(&mut out, &it, &file),
    };
    let top = arguments.folder.as_deref().unwrap_or_default().as_bytes();
    let missed = scan(disk, top, |progress| stages.show(progress), visit).await?;
    drop(stages);
    written?;
    match (lists, arguments.json) {
        (true, _) => {}
        (false, true) => writeln!(out, "{}", summary.json(missed))?,
        (false, false) => writeln!(out, "{}", summary.tables().join("\n"))?,
    }
    out.flush()?;
    if missed > 0 {
        eprintln!(
            "{missed} files or parts of folders were changing or are damaged, and were left out. \
             A scan with --snapshot is exact."
        );
        return Err(NeedsAttention.into());
    }
    Ok(())
}
