//! One run of a fence agent, which must not outlive the wish for it: a late one would cut the power
//! of a machine that is back at work.
//!
//! The agent leads a process group. A shell in that group kills all of it at the time limit, or as
//! soon as a pipe from us closes. So the limit holds while this process is frozen, and the agent
//! ends if this process is killed. Each line on that pipe says how many seconds to wait for the next.

use std::fmt;
use std::fs::File;
use std::io::{self, PipeReader, Read, Seek, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use glockworks_runtime::{BEAT, timeout};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use tokio::sync::{OwnedMutexGuard, oneshot};

use super::Leash;

const GUARD: &str = r#"(sleep "$0"; kill -KILL 0) & slack=$1
while slack=$(timeout --foreground "$slack" /bin/sh -c 'read -r line && echo "$line"'); do :; done
kill -KILL 0"#;
const MOST_BYTES_READ: u64 = 1 << 20;

pub struct Answer {
    pub status: ExitStatus,
    pub output: String,
    errors: String,
    was_too_slow: bool,
}

impl fmt::Display for Answer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.was_too_slow {
            return formatter.write_str("it was killed at its time limit");
        }
        // The standard agents end each complaint with the same advice.
        let is_telling = |line: &&str| !line.trim().is_empty() && !line.contains("use '-h'");
        match self.output.lines().chain(self.errors.lines()).rfind(is_telling) {
            Some(line) => write!(formatter, "{}, \"{:.200}\"", self.status, line.trim()),
            None => self.status.fmt(formatter),
        }
    }
}

/// Dropping the future kills the agent. The `turn` is given back when it has been reaped.
pub async fn run(
    command: Command,
    input: String,
    time_limit: Duration,
    leash: Option<Leash>,
    turn: OwnedMutexGuard<()>,
) -> io::Result<Answer> {
    let ((lifeline, mut held_while_wanted), (finished, mut answer)) =
        (io::pipe()?, oneshot::channel());
    // To `timeout`, zero means no limit.
    let slack = || leash.as_ref().map_or(time_limit, |left| left()).as_secs_f64().max(0.001);
    let first_slack = slack();
    std::thread::Builder::new().name("fence-agent".into()).spawn(move || {
        let answer = run_guarded(command, &input, time_limit, (lifeline, first_slack));
        drop(turn);
        finished.send(answer)
    })?;
    loop {
        match timeout(BEAT / 2, &mut answer).await {
            Ok(answer) => return answer.map_err(io::Error::other)?,
            // It fails only if the run is over, and then the answer is on its way.
            Err(_) => _ = held_while_wanted.write_all(format!("{:.3}\n", slack()).as_bytes()),
        }
    }
}

fn run_guarded(
    mut command: Command,
    input: &str,
    time_limit: Duration,
    (lifeline, slack): (PipeReader, f64),
) -> io::Result<Answer> {
    // Not pipes, which something that the agent has left behind could keep open.
    let file = || io::Result::Ok(File::from(memfd_create("fence-agent", MFdFlags::MFD_CLOEXEC)?));
    let (output, errors, began) = (file()?, file()?, Instant::now());
    command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(errors.try_clone()?);
    let mut agent = command.process_group(0).spawn()?;
    let group = Pid::from_raw(agent.id() as i32);
    let guard = Command::new("/bin/sh")
        .args(["-c", GUARD, &time_limit.as_secs().to_string(), &format!("{slack:.3}")])
        .stdin(lifeline)
        .process_group(group.as_raw())
        .spawn();
    // It hears what to do only once it can be stopped.
    if guard.is_ok() {
        let _need_not_read = agent.stdin.take().expect("it is piped").write_all(input.as_bytes());
        // Until it is reaped, the group's number cannot become another's.
        let ended = || waitid(Id::Pid(group), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT);
        while ended() == Err(nix::Error::EINTR) {}
    }
    let _all_have_ended = killpg(group, Signal::SIGKILL);
    let status = agent.wait()?;
    guard?.wait()?;
    let was_too_slow = status.code().is_none() && began.elapsed() >= time_limit;
    Ok(Answer { status, output: text_of(output)?, errors: text_of(errors)?, was_too_slow })
}

fn text_of(mut file: File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(MOST_BYTES_READ).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
