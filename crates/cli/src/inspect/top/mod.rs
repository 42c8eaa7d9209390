//! `top`: the hottest paths and the busiest nodes, live.
//!
//! The nodes count by inode only while a question from here is open, so nothing is left running
//! when this command ends, however it ends.

mod folders;
mod frame;
mod screen;

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use glockworks_runtime::block_on;

use self::frame::{Frame, Order};
use super::asking::Asker;
use crate::config::ConfigArgument;

#[derive(clap::Args)]
#[command(after_help = "Without a terminal it prints one sample, and its exit status is 0 if \
    nothing is stuck, 3 if something is, 1 on an error.")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// How long each sample lasts
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = interval)]
    interval: Duration,
    /// What comes first. On a terminal, each one's first letter chooses it
    #[arg(long, value_enum, default_value = "waits")]
    sort: Order,
    /// Print one sample as a line of JSON
    #[arg(long)]
    json: bool,
}

fn interval(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.1..=60.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds from 0.1 to 60")
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (config, interval) = (arguments.config.load()?, arguments.interval);
    if !arguments.json && std::io::stdout().is_terminal() {
        // A mistake in the certificates gets its usual line, before the screen is taken over.
        crate::wiring::credentials(&config)?;
        return screen::run(config, interval, arguments.sort);
    }
    let mut frame = block_on(async { Frame::take(&Asker::new(&config)?, interval).await })?;
    frame.sort(arguments.sort);
    if arguments.json {
        println!("{}", serde_json::to_string(&frame)?);
    } else {
        screen::lay_out(&frame, 50).iter().for_each(|(_, line)| println!("{line}"));
    }
    super::verdict(frame.stuck.is_empty())
}
