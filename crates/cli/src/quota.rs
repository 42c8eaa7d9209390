//! `quota`: limits on what a directory tree or a user may store. It works through any mount.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use glockworks_format::BLOCK_BYTES;
use glockworks_fs::quotas::{Account, Change, NO_LIMIT, QUOTAS_MAX, Standing, Subject};
use indicatif::{HumanBytes, HumanCount};
use nix::errno::Errno;
use nix::unistd::User;
use serde_json::json;

use crate::inspect::text::table;
use crate::size::Size;
use crate::wording::user_name;

const POLL: Duration = Duration::from_millis(100);
const QUIET_FOR: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Quota {
    /// Limit a directory and all beneath it, or a user; with no limit, only keep count
    Set {
        #[command(flatten)]
        target: Target,
        /// Such as 500G or 1.5T; 0 allows nothing more, and "none" anything [default: as it is]
        #[arg(long, value_name = "SIZE", value_parser = parse_bytes, allow_hyphen_values = true)]
        bytes: Option<i64>,
        /// How many files, directories and links, or "none" [default: as it is]
        #[arg(long, value_name = "COUNT", value_parser = parse_files, allow_hyphen_values = true)]
        files: Option<i64>,
    },
    /// Show the quotas of the trees that a path is in, or a user's, and how much is used
    Get {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        format: Format,
    },
    /// Show all of a volume's quotas, and how much is used
    List {
        /// Anywhere in the mounted volume
        path: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Take a quota away
    Remove(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The directory, or with --user anywhere in the mounted volume
    path: PathBuf,
    /// A name or a number; the quota covers all that this user owns in the volume
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
}

#[derive(clap::Args)]
pub struct Format {
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

/// Gives blocks.
fn parse_bytes(text: &str) -> Result<i64> {
    if text == "none" {
        return Ok(NO_LIMIT);
    }
    let Size(bytes) = text.parse()?;
    ensure!(
        !(1..BLOCK_BYTES).contains(&bytes),
        "that is less than one block; add a unit, as in 500G"
    );
    Ok((bytes / BLOCK_BYTES) as i64)
}

fn parse_files(text: &str) -> Result<i64> {
    let count = if text == "none" { Some(NO_LIMIT) } else { text.parse().ok() };
    count.filter(|&it| it >= 0).context("write a whole number, such as 2000000, or none")
}

pub fn parse_user(text: &str) -> Result<u32> {
    if let Ok(number) = text.parse() {
        return Ok(number);
    }
    let user = User::from_name(text)?;
    Ok(user.context("this machine knows no such user; give the user's number")?.uid.as_raw())
}

pub fn run(command: &Quota) -> Result<()> {
    match command {
        &Quota::Set { ref target, bytes: blocks, files } => {
            target.change(Change::Set { blocks, files })?;
            show(&target.ask(target.subject())?, &Format { json: false });
        }
        Quota::Get { target, format } => show(&target.ask(target.subject())?, format),
        Quota::List { path, format } => show(&list(path)?, format),
        Quota::Remove(target) => {
            let has_one = target.ask(target.subject())?.iter().any(|it| it.is_subjects_own);
            ensure!(has_one, "there is no such quota; `glockworks quota list` shows them all");
            target.change(Change::Remove)?;
            println!("Removed the quota.");
        }
    }
    Ok(())
}

/// The trees first, each before those inside it, and then the users.
pub fn list(path: &Path) -> Result<Vec<Standing>> {
    let (volume, mut all) = (Target { path: path.to_owned(), user: None }, Vec::new());
    let mut next = Some(Account(0));
    while let Some(from) = next {
        let more = volume.ask(Subject::All { from })?;
        next = more.last().map(|last| Account(last.account.0 + 1));
        all.extend(more);
    }
    all.sort_by_key(|it| (it.account.user(), it.path.clone()));
    Ok(all)
}

impl Target {
    fn subject(&self) -> Subject {
        self.user.map_or(Subject::Tree, Subject::User)
    }

    fn ask(&self, subject: Subject) -> Result<Vec<Standing>> {
        let value =
            xattr::get_deref(&self.path, subject.to_string()).map_err(|it| self.explain(it));
        let standings = value?.and_then(|value| Standing::decode_all(&value));
        standings.ok_or_else(|| self.explain(Errno::EOPNOTSUPP.into()))
    }

    fn change(&self, change: Change) -> Result<()> {
        // Another file system might store the attribute. Only root gets an answer to this.
        self.ask(Subject::All { from: Account(u64::MAX) })?;
        let (name, mut quiet_since) = (self.subject().to_string(), Some(Instant::now()));
        while let Err(error) = xattr::set_deref(&self.path, &name, &change.encode()) {
            if error.raw_os_error() != Some(libc::EINPROGRESS) {
                bail!(self.explain(error));
            }
            if quiet_since.take_if(|since| since.elapsed() > QUIET_FOR).is_some() {
                eprintln!("Counting files. If you interrupt this, run the same command again.");
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    fn explain(&self, error: std::io::Error) -> anyhow::Error {
        let path = self.path.display();
        match Errno::from_raw(error.raw_os_error().unwrap_or_default()) {
            Errno::EOPNOTSUPP => anyhow!(
                "{path} is not in a volume that this release of Glockworks has mounted; give a path \
                 under a mount point"
            ),
            Errno::EPERM => anyhow!(
                "only root may change or list quotas, or see another user's; run this as root"
            ),
            Errno::ENOTDIR => anyhow!("{path} is not a directory; name the top of a tree"),
            Errno::ENOTEMPTY => anyhow!(
                "users' quotas need the whole volume counted; remove those first, or lift the \
                 root's limits with `--bytes none --files none`"
            ),
            Errno::E2BIG => anyhow!("a volume can have {QUOTAS_MAX} quotas; remove one first"),
            Errno::EPROTO => anyhow!(
                "the farm may still have nodes of release 0.6.0, which cannot keep quotas; upgrade \
                 every node and master, and then run `glockworks raise-level`"
            ),
            Errno::EIO => anyhow!("the cluster does not answer; see `glockworks status`"),
            _ => anyhow!("cannot use {path}: {error}"),
        }
    }
}

fn show(standings: &[Standing], format: &Format) {
    // A sum can be below zero for a moment, if one node has not answered.
    let count = |count: i64| (count != NO_LIMIT).then_some(count.max(0) as u64);
    let bytes = |blocks| count(blocks).map(|it| it.saturating_mul(BLOCK_BYTES));
    let path = |it: &Standing| String::from_utf8_lossy(&it.path).into_owned();
    if format.json {
        let describe = |it: &Standing| {
            json!({
                "tree": it.account.user().is_none().then(|| path(it)),
                "user": it.account.user(),
                "bytes": bytes(it.used.blocks),
                "bytes_limit": bytes(it.limit.blocks),
                "files": count(it.used.files),
                "files_limit": count(it.limit.files),
                "counting": it.is_partial,
            })
        };
        return println!("{}", json!({ "quotas": Vec::from_iter(standings.iter().map(describe)) }));
    }
    if standings.is_empty() {
        return println!("No quota. `glockworks quota set` makes one.");
    }
    let row = |it: &Standing| {
        let name = it.account.user().map_or(path(it), |user| format!("user {}", user_name(user)));
        let size = |blocks| bytes(blocks).map_or("none".into(), |it| HumanBytes(it).to_string());
        let files = |files| count(files).map_or("none".into(), |it| HumanCount(it).to_string());
        let (used, limit) = (it.used, it.limit);
        let note = match it.is_partial {
            true => "counting",
            false if used.blocks >= limit.blocks || used.files >= limit.files => "full",
            false => "",
        };
        let note = note.into();
        [name, size(used.blocks), size(limit.blocks), files(used.files), files(limit.files), note]
    };
    let heading = ["QUOTA", ">BYTES", ">LIMIT", ">FILES", ">LIMIT", ""];
    println!("{}", table(heading, standings.iter().map(row)).join("\n"));
}
