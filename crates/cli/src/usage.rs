//! Reading the command line, so that a mistake in it gets one line like any other.

use clap::error::{ContextKind, ErrorKind};
use clap::{Error, Parser};

/// What shells' own commands exit with when they are misused.
const MISUSE: i32 = 2;

pub fn parse<T: Parser>() -> T {
    T::try_parse().unwrap_or_else(|error| {
        if !error.use_stderr()
            || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
        {
            error.exit();
        }
        eprintln!("glockworks: {}", one_line::<T>(&error));
        std::process::exit(MISUSE)
    })
}

fn one_line<T: Parser>(error: &Error) -> String {
    let text = error.render().to_string();
    let complaint = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
    let complaint = complaint.split_whitespace().collect::<Vec<_>>().join(" ");
    let guesses =
        [ContextKind::SuggestedArg, ContextKind::SuggestedSubcommand, ContextKind::SuggestedValue];
    match guesses.into_iter().find_map(|kind| error.get(kind)) {
        Some(guess) => format!("{complaint}; did you mean {guess}?"),
        None => format!("{complaint}; see `{} --help`", command_so_far::<T>()),
    }
}

/// "glockworks bench locks"
fn command_so_far<T: Parser>() -> String {
    let root = T::command();
    let (mut command, mut words) = (&root, root.get_name().to_owned());
    for word in std::env::args_os().skip(1) {
        let Some(deeper) = command.find_subcommand(word) else { break };
        command = deeper;
        words = format!("{words} {}", deeper.get_name());
    }
    words
}
