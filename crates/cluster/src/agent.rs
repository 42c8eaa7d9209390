//! The fence agent, which powers a dead member's machine off or the like.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::{Command, ExitStatus, Stdio};

use futures::future::LocalBoxFuture;
use glockworks_lock::Incarnation;
use tokio::sync::oneshot;

use crate::{MemberEntry, MemberState};

pub trait FenceAgent {
    /// Succeeds only once nothing that ran on `machine` can reach the disk. `member` is what died
    /// there, if the view knows.
    fn fence(
        &self,
        machine: &str,
        member: Option<(Incarnation, &MemberEntry)>,
    ) -> LocalBoxFuture<'static, Result<(), String>>;

    /// Whether the disk cannot be trusted to stop a dead member's writes, so that this must.
    fn stops_writes(&self) -> bool;

    /// The machines that it knows by name. If it stops writes, no other may use the disk.
    fn machines(&self) -> Vec<String>;
}

pub type AgentOptions = BTreeMap<String, String>;

/// Runs a shell command as the programs of the fence-agents project expect to be run: with lines of
/// `name=value` as its input. The member is also described in `GLOCKWORKS_*` variables.
#[derive(Default)]
pub struct CommandAgent {
    pub command: String,
    /// For every machine. They override the defaults, `action=off` and `nodename=MACHINE`.
    pub options: AgentOptions,
    /// For each machine, by its node's name. They override all others.
    pub machines: BTreeMap<String, AgentOptions>,
    /// Whether the disk cannot be trusted to fence.
    pub is_alone: bool,
}

impl CommandAgent {
    pub fn new(command: impl Into<String>) -> Self {
        Self { command: command.into(), ..Self::default() }
    }

    fn input(&self, machine: &str) -> String {
        let mut options = BTreeMap::from([("action", "off"), ("nodename", machine)]);
        let configured =
            self.options.iter().chain(self.machines.get(machine).into_iter().flatten());
        options.extend(configured.map(|(name, value)| (name.as_str(), value.as_str())));
        options.iter().map(|(name, value)| format!("{name}={value}\n")).collect()
    }
}

impl FenceAgent for CommandAgent {
    fn fence(
        &self,
        machine: &str,
        member: Option<(Incarnation, &MemberEntry)>,
    ) -> LocalBoxFuture<'static, Result<(), String>> {
        // With only the common options, an agent might act on the wrong machine and report success.
        if self.is_alone && !self.machines.contains_key(machine) {
            let why = "this node's configuration does not list that machine; restart this node";
            return Box::pin(std::future::ready(Err(why.to_owned())));
        }
        let mut command = Command::new("sh");
        command.args(["-c", &self.command]).stdin(Stdio::piped()).env("GLOCKWORKS_NODE", machine);
        if let Some((incarnation, entry)) = member {
            command.env("GLOCKWORKS_ADDRESS", entry.address.ip().to_string());
            command.env("GLOCKWORKS_INCARNATION", incarnation.to_string());
            if let MemberState::Dead { cause, .. } = &entry.state {
                command.env("GLOCKWORKS_CAUSE", cause.to_string());
            }
        }
        let input = self.input(machine);
        let (finished, status) = oneshot::channel();
        std::thread::spawn(move || finished.send(run(command, &input)));
        Box::pin(async move {
            match status.await.map_err(|error| error.to_string())? {
                Ok(status) if status.success() => Ok(()),
                Ok(status) => Err(status.to_string()),
                Err(error) => Err(format!("cannot run it: {error}")),
            }
        })
    }

    fn stops_writes(&self) -> bool {
        self.is_alone
    }

    fn machines(&self) -> Vec<String> {
        self.machines.keys().cloned().collect()
    }
}

fn run(mut command: Command, input: &str) -> io::Result<ExitStatus> {
    let mut child = command.spawn()?;
    // A command that goes by the variables may end without reading this.
    let _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes());
    child.wait()
}
