//! The optional fence agent, which powers a dead member's machine off or the like.

use std::process::{Command, Stdio};

use futures::future::LocalBoxFuture;
use glockworks_lock::Incarnation;
use tokio::sync::oneshot;

use crate::{MemberEntry, MemberState};

/// Runs after a dead member's key is preempted, unless its node has joined again already. Safety
/// rests on the preempt, so a failure is logged and the fencing goes on.
pub trait FenceAgent {
    fn fence(
        &self,
        member: Incarnation,
        entry: &MemberEntry,
    ) -> LocalBoxFuture<'static, Result<(), String>>;
}

/// Runs a shell command, with the member described in `GLOCKWORKS_*` environment variables.
pub struct CommandAgent {
    command: String,
}

impl CommandAgent {
    pub fn new(command: impl Into<String>) -> Self {
        Self { command: command.into() }
    }
}

impl FenceAgent for CommandAgent {
    fn fence(
        &self,
        member: Incarnation,
        entry: &MemberEntry,
    ) -> LocalBoxFuture<'static, Result<(), String>> {
        let mut command = Command::new("sh");
        command
            .args(["-c", &self.command])
            .stdin(Stdio::null())
            .env("GLOCKWORKS_NODE", &entry.name)
            .env("GLOCKWORKS_ADDRESS", entry.address.ip().to_string())
            .env("GLOCKWORKS_INCARNATION", member.to_string());
        if let MemberState::Dead { cause, .. } = &entry.state {
            command.env("GLOCKWORKS_CAUSE", cause.to_string());
        }
        let (finished, status) = oneshot::channel();
        std::thread::spawn(move || finished.send(command.status()));
        Box::pin(async move {
            match status.await.map_err(|error| error.to_string())? {
                Ok(status) if status.success() => Ok(()),
                Ok(status) => Err(status.to_string()),
                Err(error) => Err(format!("cannot run it: {error}")),
            }
        })
    }
}
