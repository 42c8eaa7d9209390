//! The fence agent, which powers a dead member's machine off.

mod process;
mod trial;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use glockworks_lock::Incarnation;
use glockworks_runtime::timeout;
use tokio::sync::{Mutex, oneshot};

use self::process::Answer;
pub use self::trial::AgentRefusal;
use crate::{MemberEntry, MemberState};

/// Says for how much longer a run may go on, should this process stop now.
pub type Leash = Box<dyn Fn() -> Duration>;

pub trait FenceAgent {
    /// Succeeds only once nothing that ran on `machine` can reach the disk, and fails if that takes
    /// too long. `member` is what died there, if the view knows. Dropping the future begins to end
    /// the run, and so does the end of the `leash`.
    fn fence(
        &self,
        machine: &str,
        member: Option<(Incarnation, &MemberEntry)>,
        leash: Option<Leash>,
    ) -> LocalBoxFuture<'static, Result<(), String>>;

    /// Ends when the runs so far can do nothing more to `machine`, or else to any machine.
    fn outwait_runs(&self, machine: Option<&str>) -> LocalBoxFuture<'static, ()>;

    /// Finds out, without touching its power, whether `machine` could be fenced.
    fn try_out<'a>(&'a self, machine: &'a str) -> LocalBoxFuture<'a, Result<(), AgentRefusal>>;

    /// Whether the disk cannot be trusted to stop a dead member's writes, so that this must.
    fn stops_writes(&self) -> bool;

    /// Otherwise it only cuts a machine off from the disk, which leaves it its old pages.
    fn cuts_power(&self) -> bool;

    /// The machines that it knows by name. If there are any, no other may mount.
    fn machines(&self) -> Vec<String>;

    /// Learns of the machines that have been listed since. If it fails, it keeps those that it knew.
    fn reread(&self) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(std::future::ready(Ok(())))
    }
}

/// Reads the list of machines from where the operator keeps it. It may block.
pub type ListReader = Arc<dyn Fn() -> Result<BTreeMap<String, AgentOptions>, String> + Send + Sync>;

/// A reader looks up the servers' names too, and a fencing must not wait for a name server.
const READING_PATIENCE: Duration = Duration::from_secs(1);

pub type AgentOptions = BTreeMap<String, String>;

#[derive(Clone)]
pub struct AgentSettings {
    /// It is given no argument, since a standard agent would then ignore its input.
    pub program: String,
    /// For every machine. They override the defaults: `action=off`, and its name as `nodename` and `plug`.
    pub options: AgentOptions,
    /// For each machine, by its node's name. They override all others.
    pub machines: BTreeMap<String, AgentOptions>,
    /// Whether the disk cannot be trusted to fence.
    pub is_alone: bool,
    /// False if the operator has accepted an agent that only cuts a machine off from the disk.
    pub cuts_power: bool,
    /// A run that lasts longer is killed.
    pub time_limit: Duration,
}

impl AgentSettings {
    pub fn new(program: impl Into<String>) -> Self {
        Self {
            program: program.into(),
            options: AgentOptions::new(),
            machines: BTreeMap::new(),
            is_alone: false,
            cuts_power: true,
            time_limit: Duration::from_secs(120),
        }
    }

    fn options_for(&self, machine: &str) -> BTreeMap<&str, String> {
        let configured =
            self.options.iter().chain(self.machines.get(machine).into_iter().flatten());
        let mut options: BTreeMap<_, _> =
            configured.map(|(name, value)| (name.as_str(), value.clone())).collect();
        // The other method can report success while the machine still has its power.
        if options.entry("action").or_insert("off".into()) == "reboot" {
            options.entry("method").or_insert("onoff".into());
        }
        options.entry("nodename").or_insert(machine.into());
        // That is the older name of the same option.
        if !options.contains_key("port") {
            options.entry("plug").or_insert(machine.into());
        }
        options
    }
}

/// Runs a program as those of the fence-agents project expect to be run: with lines of
/// `name=value` as its input. The member is also described in `GLOCKWORKS_*` variables.
pub struct CommandAgent {
    settings: RefCell<AgentSettings>,
    read_list: Option<ListReader>,
    /// For each machine. A run holds it until its last process has been reaped.
    turns: RefCell<BTreeMap<String, Arc<Mutex<()>>>>,
}

impl CommandAgent {
    pub fn new(settings: AgentSettings) -> Self {
        Self { settings: settings.into(), read_list: None, turns: RefCell::default() }
    }

    /// So that a machine can be added to the farm without restarting the others.
    #[must_use]
    pub fn following(self, read_list: ListReader) -> Self {
        Self { read_list: Some(read_list), ..self }
    }

    fn command_about(&self, machine: &str) -> Command {
        let mut command = Command::new(&self.settings.borrow().program);
        command.env("GLOCKWORKS_NODE", machine);
        command
    }

    fn run(
        &self,
        machine: &str,
        command: Command,
        options: &BTreeMap<&str, String>,
        leash: Option<Leash>,
    ) -> impl Future<Output = std::io::Result<Answer>> + use<> {
        let input = options.iter().map(|(name, value)| format!("{name}={value}\n")).collect();
        let turn = Arc::clone(self.turns.borrow_mut().entry(machine.to_owned()).or_default());
        let time_limit = self.settings.borrow().time_limit;
        async move { process::run(command, input, time_limit, leash, turn.lock_owned().await).await }
    }
}

impl FenceAgent for CommandAgent {
    fn fence(
        &self,
        machine: &str,
        member: Option<(Incarnation, &MemberEntry)>,
        leash: Option<Leash>,
    ) -> LocalBoxFuture<'static, Result<(), String>> {
        let settings = self.settings.borrow();
        // With only the common options, an agent might act on the wrong machine and report success.
        if settings.is_alone && !settings.machines.contains_key(machine) {
            let why = "this node's configuration does not list that machine; add it there";
            return Box::pin(std::future::ready(Err(why.to_owned())));
        }
        let mut command = self.command_about(machine);
        if let Some((incarnation, entry)) = member {
            command.env("GLOCKWORKS_ADDRESS", entry.address.ip().to_string());
            command.env("GLOCKWORKS_INCARNATION", incarnation.to_string());
            if let MemberState::Dead { cause, .. } = &entry.state {
                command.env("GLOCKWORKS_CAUSE", cause.to_string());
            }
        }
        let run = self.run(machine, command, &settings.options_for(machine), leash);
        Box::pin(async move {
            match run.await {
                Ok(answer) if answer.status.success() => Ok(()),
                Ok(answer) => Err(answer.to_string()),
                Err(error) => Err(format!("cannot run it: {error}")),
            }
        })
    }

    fn outwait_runs(&self, machine: Option<&str>) -> LocalBoxFuture<'static, ()> {
        let turns = self.turns.borrow();
        let awaited = turns.iter().filter(|(name, _)| machine.is_none_or(|it| it == *name));
        let take = async |turn: Arc<Mutex<()>>| drop(turn.lock().await);
        let all = join_all(awaited.map(|(_, turn)| take(Arc::clone(turn))));
        Box::pin(async { drop(all.await) })
    }

    fn try_out<'a>(&'a self, machine: &'a str) -> LocalBoxFuture<'a, Result<(), AgentRefusal>> {
        Box::pin(self.stand_trial(machine))
    }

    fn stops_writes(&self) -> bool {
        self.settings.borrow().is_alone
    }

    fn cuts_power(&self) -> bool {
        self.settings.borrow().cuts_power
    }

    fn machines(&self) -> Vec<String> {
        self.settings.borrow().machines.keys().cloned().collect()
    }

    fn reread(&self) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            let Some(read) = self.read_list.clone() else { return Ok(()) };
            let (finished, answer) = oneshot::channel();
            let reader = std::thread::Builder::new().name("fence-list".into());
            reader.spawn(move || finished.send(read())).map_err(|error| error.to_string())?;
            let Ok(Ok(list)) = timeout(READING_PATIENCE, answer).await else {
                return Err("reading it takes too long; put its servers in /etc/hosts".into());
            };
            self.settings.borrow_mut().machines = list?;
            Ok(())
        })
    }
}
