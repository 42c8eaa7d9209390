//! Trying the fence agent before a machine mounts. One that could not be fenced would keep its locks
//! for good when it died.

use std::collections::BTreeMap;
use std::io;
use std::process::Command;

use super::CommandAgent;

/// The exit status by which an agent says that the machine has no power.
const IS_OFF: i32 = 2;

#[derive(Debug, thiserror::Error)]
pub enum AgentRefusal {
    #[error(
        "cannot run the fence agent {program}: {error}; install it on every node, or correct \
         fence_agent under [nodes]"
    )]
    CannotRun { program: String, error: io::Error },
    #[error(
        "{program} is not a fence agent: given action=metadata on its input, it printed no \
         <resource-agent> ({answer}); name one of the package fence-agents, or see docs/fencing.md \
         for how to write one"
    )]
    NoMetadata { program: String, answer: String },
    #[error(
        "the fence agent {program} cuts a machine off from the disk, but leaves its power on, so \
         its programs could go on reading old data; name one that cuts the power. To accept that \
         risk, set {opt_out}"
    )]
    CutsNoPower { program: String, opt_out: &'static str },
    #[error(
        "{machine} could not be fenced: with action=status, {program} gave {answer}; check its \
         power controller, and its options under [fence_agent.machines]"
    )]
    NoStatus { machine: String, program: String, answer: String },
    #[error(
        "{machine} could not be fenced: {program} says that its power is off, and so must be \
         looking at another machine; correct its options under [fence_agent.machines]"
    )]
    WrongMachine { machine: String, program: String },
    #[error(
        "{0} could not be fenced if etcd lost its data; list it under [fence_agent.machines], as \
         the others are"
    )]
    Unlisted(String),
}

impl CommandAgent {
    pub(super) async fn stand_trial(&self, machine: &str) -> Result<(), AgentRefusal> {
        let settings = self.settings.borrow().clone();
        let program = settings.program.clone();
        let cannot_run = |error| AgentRefusal::CannotRun { program: program.clone(), error };

        // No machine is named yet: a program that ignores its input would power it off.
        let question = BTreeMap::from([("action", "metadata".to_owned())]);
        let answer =
            self.run(machine, Command::new(&program), &question, None).await.map_err(cannot_run)?;
        let Some(cuts_power) = cuts_power(&answer.output) else {
            return Err(AgentRefusal::NoMetadata { program, answer: answer.to_string() });
        };
        if settings.cuts_power && !cuts_power {
            let opt_out = match settings.is_alone {
                true => "cuts_power = false under [fence_agent]",
                false => "fence_agent = \"none\", since this disk fences by itself",
            };
            return Err(AgentRefusal::CutsNoPower { program, opt_out });
        }

        let mut question = settings.options_for(machine);
        question.insert("action", "status".into());
        let answer = self.run(machine, self.command_about(machine), &question, None);
        let (answer, machine) = (answer.await.map_err(cannot_run)?, machine.to_owned());
        let listed = &settings.machines;
        match answer.status.code() {
            Some(0) if !listed.is_empty() && !listed.contains_key(&machine) => {
                Err(AgentRefusal::Unlisted(machine))
            }
            Some(0) => Ok(()),
            Some(IS_OFF) if cuts_power => Err(AgentRefusal::WrongMachine { machine, program }),
            _ => Err(AgentRefusal::NoStatus { machine, program, answer: answer.to_string() }),
        }
    }
}

/// An agent for a switch or an array asks to be run with `on` whenever a machine comes back, since
/// no boot undoes what it does. `None` if this is no agent's metadata.
fn cuts_power(metadata: &str) -> Option<bool> {
    let options = roxmltree::ParsingOptions { allow_dtd: true, ..Default::default() };
    let document = roxmltree::Document::parse_with_options(metadata, options).ok()?;
    let agent = Some(document.root_element()).filter(|it| it.has_tag_name("resource-agent"))?;
    let mut actions = agent.descendants().filter(|it| it.has_tag_name("action"));
    Some(!actions.any(|action| {
        action.attribute("name") == Some("on") && action.attribute("automatic") == Some("1")
    }))
}
