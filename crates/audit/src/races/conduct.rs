//! Carries out one race with real processes, and returns its history.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::call::{Call, Entry, Slot};
use super::hog::Hog;
use super::plan::{NODES, Plan};
use super::racer::{Identity, MOST_RACERS, Order, Script};
use crate::record::Node;
use crate::time::{MILLISECOND, Nanos, now};

/// The promise is 30 s for one call. No script here takes more than a few seconds.
const LONGEST_ORDER: Timespec = Timespec { tv_sec: 45, tv_nsec: 0 };
/// Long enough for every racer to have read its orders.
const COUNTDOWN: Nanos = 2 * MILLISECOND;

struct Racer {
    child: Child,
    answers: BufReader<ChildStdout>,
}

impl Racer {
    fn start(racer: usize, node: Node, arena: PathBuf) -> Result<Self> {
        assert!(racer < MOST_RACERS);
        // Not by its name, so that the program can be rebuilt during a long run.
        let mut command = Command::new("/proc/self/exe");
        command.arg("racer").arg(serde_json::to_string(&Identity { racer, node, arena })?);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(Self { child, answers })
    }

    fn tell(&mut self, order: &Order) -> Result<()> {
        let input = self.child.stdin.as_mut().expect("it is piped");
        Ok(input.write_all((serde_json::to_string(order)? + "\n").as_bytes())?)
    }

    fn hear(&mut self) -> Result<Vec<Entry>> {
        let mut output = [PollFd::new(self.answers.get_ref(), PollFlags::IN)];
        let pid = self.child.id();
        ensure!(poll(&mut output, Some(&LONGEST_ORDER))? > 0, "a call never returned: {}", {
            std::fs::read_to_string(format!("/proc/{pid}/stack")).unwrap_or_default()
        });
        let mut line = String::new();
        ensure!(self.answers.read_line(&mut line)? > 0, "it ended");
        serde_json::from_str::<Result<_, String>>(&line)?.map_err(|error| anyhow!(error))
    }
}

impl Drop for Racer {
    /// One that is stuck in a call cannot be waited for, so that is left to another thread.
    fn drop(&mut self) {
        let _ = self.child.kill();
        let pid = nix::unistd::Pid::from_raw(self.child.id() as i32);
        std::thread::spawn(move || nix::sys::wait::waitpid(pid, None));
    }
}

/// The racers are one keeper on each node, who makes, heats and surveys, and then the plan's parts.
pub struct Race<'a> {
    plan: &'a Plan,
    racers: Vec<Racer>,
    pub history: Vec<Entry>,
    /// When the pair began.
    pub start: Nanos,
}

const KEEPERS: usize = NODES as usize;

pub fn role(plan: &Plan, racer: usize) -> &'static str {
    racer.checked_sub(KEEPERS).map_or("keeper", |part| plan.parts[part].role)
}

impl<'a> Race<'a> {
    /// `mounts` has each node's view of one directory, in which the race makes `arena`.
    pub fn new(plan: &'a Plan, mounts: &[PathBuf], arena: &Path) -> Result<Self> {
        let nodes = (0..NODES).chain(plan.parts.iter().map(|part| part.node)).enumerate();
        let start = |(racer, node)| Racer::start(racer, node, mounts[node as usize].join(arena));
        let racers = nodes.map(start).collect::<Result<_>>()?;
        Ok(Self { plan, racers, history: Vec::new(), start: now() })
    }

    fn hear(&mut self, racer: usize) -> Result<()> {
        let role = role(self.plan, racer);
        let entries = self.racers[racer].hear().with_context(|| format!("the {role}"))?;
        self.history.extend(entries);
        Ok(())
    }

    fn order(&mut self, racer: usize, order: Order) -> Result<()> {
        self.racers[racer].tell(&order)?;
        self.hear(racer)
    }

    fn call(&mut self, racer: usize, calls: &[Call]) -> Result<()> {
        self.order(racer, Order::Play(Script { calls: calls.into(), ..Script::default() }))
    }

    /// The history is in the order in which the calls began, even if this fails.
    pub fn run(&mut self, hog: &Hog) -> Result<()> {
        let outcome = self.prepare().and_then(|()| self.race(hog)).and_then(|()| self.inspect());
        self.history.sort_by_key(|entry| entry.span.from);
        outcome
    }

    fn prepare(&mut self) -> Result<()> {
        let plan = self.plan;
        self.order(plan.maker.into(), Order::MakeArena).context("cannot make the arena")?;
        self.call(plan.maker.into(), &plan.making)?;
        for (node, calls) in &plan.heating {
            self.call((*node).into(), calls)?;
        }
        // The mapper is last, so that nobody else's preparation cleans its page.
        for (place, part) in plan.parts.iter().enumerate().rev() {
            self.call(KEEPERS + place, &part.preparation)?;
        }
        std::thread::sleep(Duration::from_nanos(plan.rest_before));
        Ok(())
    }

    fn race(&mut self, hog: &Hog) -> Result<()> {
        let parts = || (KEEPERS..).zip(&self.plan.parts);
        let mut starved = Vec::new();
        for (racer, part) in parts() {
            if let Some(nice) = part.starved_at {
                starved.push(hog.starve(self.racers[racer].child.id(), nice)?);
            }
        }
        self.start = now() + COUNTDOWN;
        for (racer, part) in parts() {
            // Bystanders are already at work when the pair begins.
            let start = if part.script.follows { 0 } else { self.start + part.script.start };
            self.racers[racer].tell(&Order::Play(Script { start, ..part.script.clone() }))?;
        }
        let (followers, leaders): (Vec<_>, Vec<_>) = parts().partition(|it| it.1.script.follows);
        leaders.iter().try_for_each(|(racer, _)| self.hear(*racer))?;
        followers.iter().try_for_each(|(racer, _)| self.racers[*racer].tell(&Order::Stop))?;
        followers.iter().try_for_each(|(racer, _)| self.hear(*racer))
    }

    fn inspect(&mut self) -> Result<()> {
        let plan = self.plan;
        std::thread::sleep(Duration::from_nanos(plan.rest_after));
        for (place, part) in plan.parts.iter().enumerate().rev() {
            self.call(KEEPERS + place, &part.inspection)?;
        }
        let sync = [Call::Msync(Slot::ReadWrite)];
        if plan.syncs_first {
            self.call(KEEPERS, &sync)?;
        }
        for turn in 0..NODES {
            let keeper = usize::from((plan.first_surveyor + turn) % NODES);
            self.call(keeper, &plan.lookups)?;
            self.order(keeper, Order::Survey)?;
        }
        // The file may have no name by now, and the surveys may have harmed the mapped page.
        self.call(KEEPERS, &sync)?;
        self.call(KEEPERS, &[Call::ReadAll(Slot::ReadWrite)])
    }

    pub fn clean_up(&mut self) -> Result<()> {
        self.order(self.plan.maker.into(), Order::RemoveArena).context("cannot remove the arena")
    }
}
