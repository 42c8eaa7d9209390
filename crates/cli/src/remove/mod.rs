//! `remove`: takes a tree's name away at once, and frees its room in the background.
//!
//! All of it is done by ordinary calls on a mount, as the user who asked, so the nodes know nothing of
//! it and it can do nothing that `rm -rf` could not. See journal/removing-whole-trees.md.

mod clearing;
mod records;
mod volume;
mod worker;

use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use rustix::fs::{AtFlags, FileType, RenameFlags, renameat_with, statat};
use rustix::io::Errno;
use serde_json::json;

use self::records::{Order, Progress, Record, Records, hidden_name};
use self::volume::{Handle, Volume, sync_folder};
use crate::inspect::NeedsAttention;
use crate::inspect::text::{printable, table};
use crate::wording::user_name;
use crate::{AlreadyReported, logging, one_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The folders; with --status or --resume, anywhere in their volume [default: every mounted volume]
    #[arg(value_name = "FOLDER", required_unless_present = "other")]
    paths: Vec<PathBuf>,
    /// Show the removals that are not finished; exit with 3 if one has left something behind
    #[arg(long, group = "other")]
    status: bool,
    /// With --status, print one line of JSON
    #[arg(long, requires = "status")]
    json: bool,
    /// Finish the removals that nobody is working on, as the package's timer does
    #[arg(long, group = "other")]
    resume: bool,
    /// Become the user who asked for this removal, and finish only that.
    #[arg(long, hide = true, requires = "resume")]
    record: Option<OsString>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if !arguments.status && !arguments.resume {
        return remove(&arguments.paths);
    }
    let volumes = match &arguments.paths[..] {
        [] => Volume::all()?,
        paths => Volume::distinct(paths.iter().map(|it| Volume::of(it)).collect::<Result<_>>()?),
    };
    if arguments.status {
        return show_status(&volumes, arguments.json);
    }
    for_each(&volumes, |volume| match &arguments.record {
        Some(name) => worker::resume_as_owner(volume, name),
        None => worker::resume(volume),
    })
}

/// One failure does not stop the rest.
fn for_each<T>(
    items: impl IntoIterator<Item = T>,
    work: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let failures = items.into_iter().map(work).filter_map(Result::err);
    let report = |error: &anyhow::Error| {
        if !error.is::<AlreadyReported>() {
            logging::say(&format!("glockworks: {}", printable(&one_line(error))));
        }
    };
    if failures.inspect(report).count() == 0 { Ok(()) } else { Err(AlreadyReported.into()) }
}

fn remove(paths: &[PathBuf]) -> Result<()> {
    worker::require_resumable_rights()?;
    let mut volumes = Vec::new();
    let outcome = for_each(paths, |path| {
        let (volume, confirmed) =
            hide(path).with_context(|| format!("cannot remove {}", path.display()))?;
        volumes.push(volume);
        confirmed.with_context(|| {
            let path = path.display();
            format!("{path} may or may not be removed; `glockworks remove --status` will tell")
        })
    });
    for volume in Volume::distinct(volumes) {
        worker::start(&volume).context("cannot start on it; run `glockworks remove --resume`")?;
    }
    outcome
}

/// Gives the folder a hidden name in the same parent, which crosses no quota's border.
///
/// It fails only if the tree stays. Once a worker may destroy that, a failure is in the inner result.
fn hide(path: &Path) -> Result<(Volume, Result<()>)> {
    let spelling = path.as_os_str().as_encoded_bytes();
    let last = spelling.rsplit(|&it| it == b'/').find(|it| !it.is_empty());
    let Some(name) = path.file_name().filter(|_| last != Some(b".")) else {
        bail!("give the folder by its name");
    };
    let parent_path = Path::new(".").join(path).with_file_name("").canonicalize()?;
    let parent = File::open(&parent_path)?;
    let look_at = |name| statat(&parent, name, AtFlags::SYMLINK_NOFOLLOW);
    let (top, around) = (look_at(name)?, rustix::fs::fstat(&parent)?);
    ensure!(FileType::from_raw_mode(top.st_mode).is_dir(), "it is not a folder; use rm");
    ensure!(top.st_dev == around.st_dev, "it is a mount point; name the folders in it");
    let volume = Volume::of(&parent_path)?;
    let order =
        Order::new(volume.inside(&parent_path)?.join(name), Handle::of(&parent)?, top.st_ino)?;
    let record = Records::add(&volume, order)?;
    let hidden = hidden_name(&record.name);
    let rename = |from, to| renameat_with(&parent, from, &parent, to, RenameFlags::NOREPLACE);
    // If this fails with its outcome unknown, the record must stay. A worker sees which it was.
    if let Err(error) = rename(name, &*hidden) {
        if look_at(&hidden).err() == Some(Errno::NOENT) && record.discard().is_ok() {
            bail!(error);
        }
        return Ok((volume, Err(error.into())));
    }
    if look_at(&hidden).is_ok_and(|it| it.st_ino != top.st_ino) {
        rename(&*hidden, name).with_context(|| format!("it is now {}", hidden.display()))?;
        record.discard()?;
        bail!("something else has just taken its name");
    }
    let confirm = || {
        sync_folder(&parent)?;
        ensure!(look_at(name).map_or(true, |it| it.st_ino != top.st_ino), "its rename was lost");
        Ok(())
    };
    Ok((volume, confirm()))
}

fn show_status(volumes: &[Volume], as_json: bool) -> Result<()> {
    let (mut rows, mut objects, mut needs_attention) = (Vec::new(), Vec::new(), false);
    for volume in volumes {
        let Some(records) = Records::of(volume)? else { continue };
        for record in records.all()? {
            let record: Record = record?;
            let Progress { removed, problem } = record.progress()?;
            let state = match problem {
                _ if record.is_taken()? => "running",
                Some(_) => "failed",
                None => "waiting",
            };
            needs_attention |= state == "failed";
            let path = volume.mount_point.join(record.order.path());
            let now_at = path.with_file_name(hidden_name(&record.name));
            let [path, now_at] = [path, now_at].map(|it| it.to_string_lossy().into_owned());
            objects.push(json!({
                "path": path, "now_at": now_at, "user": record.user, "state": state,
                "removed": removed, "problem": problem,
            }));
            let (user, removed) = (user_name(record.user), HumanCount(removed).to_string());
            rows.push([path, user, state.into(), removed, now_at, problem.unwrap_or_default()]);
        }
    }
    rows.sort();
    match as_json {
        true => println!("{}", json!({ "removals": objects })),
        false if rows.is_empty() => println!("No removal is under way."),
        false => {
            let heading = ["FOLDER", "USER", "STATE", ">REMOVED", "NOW AT", ""];
            println!("{}", table(heading, rows).join("\n"));
        }
    }
    if needs_attention { Err(NeedsAttention.into()) } else { Ok(()) }
}
