//! Shell completions and manual pages. They come from the definitions that the program itself runs
//! on, so they cannot fall behind.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_mangen::Man;
use clap_mangen::roff::{Roff, bold, roman};
use glockworks_disk::Fencing;

use crate::config::{Ceph, Config, Device, ETCD_PORT, MASTER_PORT, STORE_PORT, Store};
use crate::size::Size;
use crate::{Command, helper};

#[derive(clap::Args)]
pub struct CompletionsArguments {
    /// Which shell
    shell: clap_complete::Shell,
}

#[derive(clap::Args)]
pub struct PagesArguments {
    /// Gets a folder for each section, as /usr/share/man has
    #[arg(value_name = "DIR")]
    folder: PathBuf,
}

pub fn completions(arguments: &CompletionsArguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut visible(), "glockworks", &mut script);
    print!("{}", String::from_utf8_lossy(&script));
    Ok(())
}

/// The generator would offer the commands that only the program itself runs.
fn visible() -> clap::Command {
    fn prune(command: &clap::Command) -> clap::Command {
        let shown = command.get_subcommands().filter(|command| !command.is_hide_set());
        clap::Command::new(command.get_name().to_owned())
            .about(command.get_about().cloned().unwrap_or_default())
            .args(command.get_arguments().filter(|argument| !argument.is_hide_set()))
            .subcommands(shown.map(prune))
    }
    prune(&Command::command()).version(env!("CARGO_PKG_VERSION"))
}

pub fn pages(arguments: &PagesArguments) -> Result<()> {
    let folder = &arguments.folder;
    let see_also = "glockworks(5) describes the configuration, and mount.glockworks(8) /etc/fstab. \
        The guides are in /usr/share/doc/glockworks/docs.";
    let mut root = Command::command().disable_help_subcommand(true).after_long_help(see_also);
    root.build();
    command_pages(folder, &root)?;
    command_pages(folder, &helper::MountArguments::command())?;
    command_pages(folder, &helper::UnmountArguments::command())?;
    write(folder, "glockworks", 5, configuration_page().as_bytes())
}

fn command_pages(folder: &Path, command: &clap::Command) -> Result<()> {
    let name = command.get_display_name().unwrap_or(command.get_name());
    let mut page = Vec::new();
    let man = Man::new(command.clone()).section("8").source(SOURCE).manual(MANUAL).date(DATE);
    man.render(&mut page)?;
    write(folder, name, 8, &page)?;
    let mut shown = command.get_subcommands().filter(|command| !command.is_hide_set());
    shown.try_for_each(|command| command_pages(folder, command))
}

const SOURCE: &str = concat!("Glockworks ", env!("CARGO_PKG_VERSION"));
const MANUAL: &str = "Glockworks Manual";
/// Left blank, so that the same source always gives the same pages.
const DATE: &str = "\"\"";

/// The file's own comments are its manual.
fn commented_example() -> String {
    let at = |host, port| SocketAddr::from(([192, 0, 2, host], port));
    let three = |port| [2, 3, 4].map(|host| at(host, port)).to_vec();
    let example = Config::new(Path::new(""), three(ETCD_PORT), three(MASTER_PORT));
    let example = Config {
        cluster_id: 0x0123_4567_89ab_cdef_0123_4567_89ab_cdef,
        store: Some(Store::at(at(1, STORE_PORT))),
        device: Some(Device { path: "/dev/mapper/farm".into(), fencing: Fencing::Reservations }),
        ceph: Some(Ceph {
            pool: "farm".into(),
            image: "volume".into(),
            size: Size(1 << 40),
            configuration: "/etc/ceph/ceph.conf".into(),
            user: "glockworks".into(),
        }),
        ..example
    };
    example.commented()
}

fn configuration_page() -> String {
    let mut page = Roff::new();
    page.control("TH", ["glockworks", "5", DATE, SOURCE, MANUAL]).control("SH", ["NAME"]);
    page.text([roman("cluster.toml - the configuration of a Glockworks cluster")]);
    page.control("SH", ["DESCRIPTION"]).text([roman(
        "glockworks init writes /etc/glockworks/cluster.toml. These are its settings, with their \
         defaults. The addresses and the identifier are examples.",
    )]);
    let text = commented_example();
    let mut comment = Vec::new();
    for line in text.lines() {
        match line.strip_prefix("# ") {
            Some(words) if toml::from_str::<toml::Table>(words).is_err() => {
                comment.push(words);
                continue;
            }
            _ if line.is_empty() => page.control("PP", []),
            _ if line.starts_with('[') => page.control("SS", [line]),
            _ => page.control("TP", []).text([bold(line)]),
        };
        comment.drain(..).for_each(|words| _ = page.text([roman(words)]));
    }
    page.control("SH", ["SEE ALSO"]).text([roman("glockworks(8), mount.glockworks(8)")]);
    page.render()
}

fn write(folder: &Path, name: &str, section: u8, page: &[u8]) -> Result<()> {
    let folder = folder.join(format!("man{section}"));
    // The library takes every command for one of section 1.
    let page = String::from_utf8_lossy(page).replace("(1)\n", "(8)\n");
    fs::create_dir_all(&folder)
        .and_then(|()| fs::write(folder.join(format!("{name}.{section}")), page))
        .with_context(|| format!("cannot write to {}; name another folder", folder.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe(command: &clap::Command, page: &mut String) {
        let name = command.get_bin_name().unwrap_or(command.get_name());
        let help = command
            .clone()
            .mut_args(|it| it.hide_env_values(true))
            .term_width(0)
            .render_help()
            .to_string();
        let lines = help.lines().filter(|line| !line.trim_start().starts_with("-h, --help"));
        let help = lines.map(str::trim_end).collect::<Vec<_>>().join("\n");
        *page +=
            &format!("### {name}\n\n```\n{}\n```\n\n", help.trim_end_matches("Options:").trim());
        let shown = command.get_subcommands().filter(|command| !command.is_hide_set());
        shown.for_each(|command| describe(command, page));
    }

    /// `make reference` sets the variable.
    #[test]
    fn the_reference_is_what_the_program_says() {
        let mut page = "<!-- `make reference` writes this from the program's own help. -->\n\
            # Commands and settings\n\n## Commands\n\n"
            .to_owned();
        let mut root = Command::command().disable_help_subcommand(true);
        root.build();
        describe(&root, &mut page);
        page += &format!(
            "## Settings\n\nThis is `cluster.toml` with its defaults. A real one has only one of \
             `[store]`, `[device]` and `[ceph]`.\n\n```toml\n{}```\n",
            commented_example()
        );
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference.md");
        if std::env::var_os("WRITE_REFERENCE").is_some() {
            fs::write(path, &page).unwrap();
        }
        assert!(fs::read_to_string(path).unwrap() == page, "out of date: run `make reference`");
    }

    #[test]
    fn every_command_and_flag_has_words_for_its_page() {
        fn unexplained(command: &clap::Command) -> Vec<String> {
            let name = command.get_name();
            let silent = command.get_arguments().filter(|argument| argument.get_help().is_none());
            let mut found: Vec<_> = silent.map(|it| format!("{name} {}", it.get_id())).collect();
            let is_silent = command.get_about().is_none_or(|about| about.to_string().is_empty());
            found.extend(is_silent.then(|| name.to_owned()));
            found.extend(command.get_subcommands().flat_map(unexplained));
            found
        }
        assert_eq!(unexplained(&visible()), [""; 0]);
    }
}
