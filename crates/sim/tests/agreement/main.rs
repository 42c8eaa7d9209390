//! The model of the kernel and the real kernel run the same random scripts, and must agree on every
//! request that they send and every answer that they give. Needs root.
//!
//! The daemon is a [`puppet`] that contradicts itself all the time, so that a script shows what each
//! kernel believes, keeps and throws away.

mod linux;
mod puppet;
mod script;

use std::cell::RefCell;
use std::rc::Rc;

use glockworks_sim::kernel::{Kernel, Program, RELEASE, Temper};
use glockworks_sim::world::{self, Detail, world};
use libtest_mimic::{Arguments, Failed, Trial};

const SCRIPTS: u64 = 400;
const USERS: [u32; 2] = [0, 1];
/// Linux has choices that a script cannot fix: it may write back or reclaim anything at any time, and
/// a mapping's address decides which neighbours a fault maps. The claim is that the model does
/// something that Linux does, so one run of Linux that is the same throughout proves it.
const MOST_RUNS_ON_LINUX: usize = 5;

fn run_on_the_model(seed: u64) -> Vec<String> {
    let transcript = Rc::new(RefCell::new(Vec::new()));
    let written = Rc::clone(&transcript);
    world::run(seed, format!("script {seed}"), Detail::OnFailure, async move {
        let process = world().current_process();
        let kernel = Kernel::mount("kernel", process, 1, false);
        let programs = USERS.map(|user| Program::new(kernel.new_thread(user, Temper::PROMPT)));
        let call = async |user: usize, call| programs[user].call(call).await;
        written.replace(script::run(seed, kernel.machine_for(process, Temper::PROMPT), call).await);
    });
    transcript.take()
}

fn compare(seed: u64) -> Result<(), String> {
    let (modelled, mut real) = (run_on_the_model(seed), Vec::new());
    for run in 0..MOST_RUNS_ON_LINUX {
        real = linux::run(seed);
        if real == modelled {
            if run > 0 {
                println!("script {seed} agreed after {run} runs in which Linux chose otherwise");
            }
            return Ok(());
        }
    }
    let same = modelled.iter().zip(&real).take_while(|(one, other)| one == other).count();
    let next = |lines: &[String]| lines[same..lines.len().min(same + 4)].join("\n");
    let (before, modelled, real) = (real[..same].join("\n"), next(&modelled), next(&real));
    Err(format!(
        "script {seed}:\n{before}\n-- the model goes on:\n{modelled}\n-- but Linux:\n{real}\n"
    ))
}

fn the_model_asks_and_answers_as_linux_does() -> Result<(), Failed> {
    // `AGREEMENT_SCRIPTS` runs other scripts than the usual 400, to find rare differences: seven of
    // the first 4,000 long went on differing (journal/a-model-of-the-kernel.md). It is off to keep
    // the test short. Set it after changing the model.
    let seeds = match std::env::var("AGREEMENT_SCRIPTS") {
        Ok(range) => {
            let (first, end) = range.split_once("..").ok_or("write a range, such as 0..4000")?;
            Vec::from_iter(first.parse()?..end.parse()?)
        }
        Err(_) => Vec::from_iter(0..SCRIPTS),
    };
    let scripts = seeds.len();
    let differences: Vec<_> = seeds.into_iter().filter_map(|seed| compare(seed).err()).collect();
    match differences.len() {
        0 => Ok(()),
        count => {
            Err(format!("{}\n{count} of {scripts} scripts differ", differences.concat()).into())
        }
    }
}

fn main() {
    if let [_, role, mount_point, user] = &std::env::args().collect::<Vec<_>>()[..]
        && role == linux::PROGRAM
    {
        return linux::be_a_program(mount_point, user.parse().unwrap());
    }
    let name = "the_model_asks_and_answers_as_linux_does";
    let trial = Trial::test(name, the_model_asks_and_answers_as_linux_does);
    // Releases differ in what they ask, and the model can follow only one.
    let system = nix::sys::utsname::uname().unwrap();
    let (major, minor) = RELEASE;
    let is_modelled = system.release().to_string_lossy().starts_with(&format!("{major}.{minor}."));
    if !is_modelled {
        eprintln!(
            "The model follows Linux {major}.{minor}. Pass --ignored to see where this one differs."
        );
    }
    // On another release the test is off, since it would fail for that release's differences.
    // `--ignored` lists them: a model written from about Linux 6.15 and from memory differed from
    // 7.3 in 78 of 80 scripts (journal/a-model-of-the-kernel.md). Pass it to move the model to a
    // new release.
    let trial = trial.with_ignored_flag(!is_modelled);
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit();
}
