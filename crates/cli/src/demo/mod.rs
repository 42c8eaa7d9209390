//! `demo`: a short farm night on a throwaway cluster, with two failures in it, and a verdict.

mod faults;
mod plot;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use glockworks_runtime::block_on;
use indicatif::HumanCount;

use self::faults::{Fault, VICTIM};
use crate::bench::render::{self, Job, Report};
use crate::config::Config;

/// Of what the machine can carry, so that a stall stands out and its backlog clears.
const OFFERED_SHARE: f64 = 0.3;
/// The least that is offered, or the load would follow the cluster's own speed and any would pass.
const LEAST_TASKS_PER_CORE_S: f64 = 12.0;
/// Each task leaves 64 KiB behind.
const MOST_TASKS_PER_S: f64 = 400.0;
const PROCESSES_PER_NODE: u64 = 8;
const PROMISED_WAIT_MS: f64 = 30_000.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many nodes [default: 8, or 4 with fewer than 8 cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=256))]
    nodes: Option<u16>,
    /// How long it renders
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(10..=3600))]
    seconds: u16,
    /// Also save the plot, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    ensure!(nix::unistd::geteuid().is_root(), "only root can mount; run this as root");
    let cores = std::thread::available_parallelism()?.get();
    let nodes = arguments.nodes.unwrap_or(if cores >= 8 { 8 } else { 4 });
    // Not /tmp, which is often in memory.
    let parent = std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
    let folder = tempfile::Builder::new().prefix("glockworks-demo-").tempdir_in(parent)?.keep();
    let least_rate = cores.min(8) as f64 * LEAST_TASKS_PER_CORE_S;
    let night = night(&folder, nodes, arguments.seconds.into(), least_rate);
    heading("Stopping, and checking the volume");
    let stopped = glockworks(&["down"], &folder)?;
    let (report, faults, is_whole) = night?;
    let is_clean = stopped && glockworks(&["fsck", "--config"], &folder)?;

    heading("How long each task took, from when it was due");
    let seconds = arguments.seconds.into();
    let plot = plot::Plot { waits_ns: &report.timeline_ns, seconds, faults: &faults };
    print!("{}", plot.as_text());
    if let Some(path) = &arguments.plot {
        let title = format!(
            "{nodes} nodes on one machine, {} render tasks, {} wrong answers",
            HumanCount(report.tasks),
            report.wrong
        );
        std::fs::write(path, plot.as_svg(&title))
            .with_context(|| format!("cannot write {}", path.display()))?;
        println!("The same as a picture: {}", path.display());
    }

    heading("Verdict");
    if !judge(&report, is_whole, is_clean) {
        println!("\nFAILED. The volume and the logs are in {}", folder.display());
        return Err(crate::AlreadyReported.into());
    }
    std::fs::remove_dir_all(&folder)?;
    println!("\nPASSED. The volume has been deleted; `glockworks up DIR` makes one to keep.");
    Ok(())
}

/// Also returns whether the cluster was whole again at the end.
fn night(
    folder: &Path,
    nodes: u16,
    seconds: f64,
    least_rate: f64,
) -> Result<(Report, Vec<Fault>, bool)> {
    heading(&format!("Starting etcd, the store, 3 masters and {nodes} nodes"));
    ensure!(
        glockworks(&["up", "--nodes", &nodes.to_string()], folder)?,
        "the cluster did not start"
    );
    let config = Config::load(folder)?;

    let job = |seconds, rate| Job {
        seed: rand::random(),
        mounts: (0..nodes).map(|node| folder.join(format!("mnt/{node}"))).collect(),
        workers: u64::from(nodes) * PROCESSES_PER_NODE,
        seconds,
        rate,
        textures: 256,
        in_turn: false,
        trace: None,
    };
    heading("Finding out how much this machine can carry");
    let trial = render::perform(&job(3.0, None), |_| ())?;
    if !trial.is_faultless() {
        trial.print();
        bail!("the cluster failed with nothing killed; see {}/log", folder.display());
    }
    println!("Flat out, it does {:.0} tasks a second.", trial.per_s);

    let rate = (trial.per_s * OFFERED_SHARE).clamp(least_rate, MOST_TASKS_PER_S).ceil();
    heading(&format!("Offering {rate} tasks a second, and killing a node and a master meanwhile"));
    println!(
        "That is {:.0}% of what it carried, but at least {least_rate} and at most {MOST_TASKS_PER_S}.",
        OFFERED_SHARE * 100.0
    );
    println!("A slower cluster is given less work, so a pass is no evidence for any promise.");
    let mut faults = Ok(Vec::new());
    let report = render::perform(&job(seconds, Some(rate)), |start_ns| {
        faults = block_on(faults::inflict(&config, start_ns, seconds));
    })?;
    let faults = faults?;
    report.print();

    heading("The cluster afterwards");
    let is_whole = glockworks(&["status", "--config"], folder)?;
    Ok((report, faults, is_whole))
}

fn judge(report: &Report, is_whole: bool, is_clean: bool) -> bool {
    let Report { tasks, max_ms, wrong, hung, missed, checked, .. } = *report;
    let only_the_victim = report.nodes_with_errors.iter().all(|&node| node == usize::from(VICTIM));
    let findings = [
        (
            checked && tasks > 0 && wrong == 0,
            format!("every answer of {} tasks was right", HumanCount(tasks)),
        ),
        (only_the_victim, "no call failed, except on the node that was killed".to_owned()),
        (
            hung == 0 && max_ms < PROMISED_WAIT_MS,
            format!("nothing hung: the longest wait was {:.1} s", max_ms / 1e3),
        ),
        (missed == 0, "it kept up with the work offered".to_owned()),
        (is_whole, "the node and the master came back".to_owned()),
        (is_clean, "fsck finds the volume clean".to_owned()),
    ];
    for (holds, finding) in &findings {
        println!("  {}  {finding}", if *holds { "yes" } else { "NO " });
    }
    findings.iter().all(|(holds, _)| *holds)
}

fn heading(text: &str) {
    println!("\n== {text}");
}

/// Runs the same commands as an operator would. Returns whether it succeeded.
fn glockworks(words: &[&str], folder: &Path) -> Result<bool> {
    Ok(Command::new(std::env::current_exe()?).args(words).arg(folder).status()?.success())
}
