//! Running and trying a fence agent. Every agent here is a mock that only writes files.

use std::fs;
use std::time::Duration;

use glockworks_cluster::*;
use glockworks_runtime::{block_on, sleep};

use crate::rig::{agent_in, write_agent};

const POWER: &str =
    r#"<resource-agent><actions><action name="on" automatic="0"/></actions></resource-agent>"#;
const FABRIC: &str = r#"<resource-agent><actions><action name="on" on_target="1" automatic="1"/></actions></resource-agent>"#;

/// Returns the verdict, and each input that the agent was given, after the node's name.
fn try_out(
    metadata: &str,
    status: &str,
    change: impl FnOnce(&mut AgentSettings),
) -> (Result<(), AgentRefusal>, Vec<String>) {
    let folder = tempfile::tempdir().unwrap();
    let script = format!(
        "input=$(cat); echo $GLOCKWORKS_NODE $input >>calls\n\
         case $input in *=metadata*) echo '{metadata}';; *) {status};; esac"
    );
    write_agent(folder.path(), &script);
    let mut settings = agent_in(folder.path());
    change(&mut settings);
    let verdict = block_on(CommandAgent::new(settings).try_out("b"));
    let calls = fs::read_to_string(folder.path().join("calls")).unwrap_or_default();
    (verdict, calls.lines().map(str::to_owned).collect())
}

#[test]
fn a_trial_asks_for_the_metadata_and_then_the_status_whatever_the_action() {
    let reboot = |it: &mut AgentSettings| _ = it.options.insert("action".into(), "reboot".into());
    let (verdict, calls) = try_out(POWER, "true", reboot);
    verdict.unwrap();
    assert_eq!(calls, ["action=metadata", "b action=status method=onoff nodename=b plug=b"]);
}

#[test]
fn a_program_that_ignores_its_input_is_never_given_a_machines_name() {
    let (verdict, calls) = try_out("powered off", "true", |_| ());
    assert!(matches!(verdict, Err(AgentRefusal::NoMetadata { .. })));
    assert_eq!(calls, ["action=metadata"]);
}

#[test]
fn an_agent_that_cannot_see_the_machine_running_is_refused() {
    let (verdict, _) = try_out(POWER, "echo 'Failed: no address' >&2; exit 1", |_| ());
    assert!(verdict.unwrap_err().to_string().contains("\"Failed: no address\""));
    assert!(matches!(try_out(POWER, "exit 2", |_| ()).0, Err(AgentRefusal::WrongMachine { .. })));
    let (verdict, _) = try_out(POWER, "true", |it| it.program.push('x'));
    assert!(matches!(verdict, Err(AgentRefusal::CannotRun { .. })));
}

#[test]
fn an_agent_that_cuts_no_power_must_be_accepted_by_name() {
    assert!(matches!(try_out(FABRIC, "true", |_| ()).0, Err(AgentRefusal::CutsNoPower { .. })));
    try_out(FABRIC, "true", |it| it.cuts_power = false).0.unwrap();
}

#[test]
fn a_run_is_killed_with_its_children_at_the_time_limit() {
    let folder = tempfile::tempdir().unwrap();
    write_agent(folder.path(), "(sleep 3; touch fired) & wait");
    let settings = AgentSettings { time_limit: Duration::from_secs(1), ..agent_in(folder.path()) };
    block_on(async {
        let error = CommandAgent::new(settings).fence("b", None, None).await.unwrap_err();
        assert!(error.contains("time limit"), "{error}");
        sleep(Duration::from_secs(3)).await;
    });
    assert!(!folder.path().join("fired").exists());
}
