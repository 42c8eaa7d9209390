//! Each layer of `mount` and `fs` may use only the layers below it.
//!
//! The uses that still break that rule are in `mount.txt` and `fs.txt`. Those lists may only shrink.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// From the top down. The modules of one layer may use each other.
type Layers = [&'static [&'static str]];

const MOUNT: &Layers = &[
    &[
        "lib",
        "node",
        "mount",
        "publishing",
        "requirements",
        "service",
        "session",
        "cache",
        "leftovers",
        "succession",
        "neighbours",
        "old_kernels",
    ],
    &["names"],
    &["pages"],
    &["handles"],
    &["durability"],
    &["admission"],
    &["metadata"],
    &["barriers"],
    &["callers"],
    &["records"],
];

const FS: &Layers = &[
    &["lib", "filesystem", "serving"],
    &["calls"],
    &["hot"],
    &["peers"],
    &["coherence"],
    &["node"],
    &["volume"],
    &["interface", "access", "quotas", "scrub", "setback", "settings", "signal"],
];

#[test]
fn mount_breaks_its_layers_only_where_listed() {
    check("mount", MOUNT, include_str!("mount.txt"));
}

#[test]
fn fs_breaks_its_layers_only_where_listed() {
    check("fs", FS, include_str!("fs.txt"));
}

fn check(name: &str, layers: &Layers, list: &str) {
    let found = breaches(name, layers);
    let listed: BTreeSet<String> = list.lines().map(String::from).collect();
    let lines = |these: &BTreeSet<String>, without: &BTreeSet<String>| -> String {
        these.difference(without).map(|line| format!("{line}\n")).collect()
    };
    let (new, gone) = (lines(&found, &listed), lines(&listed, &found));
    assert!(new.is_empty(), "These use a higher layer. Move the code, or pass in less:\n{new}");
    assert!(gone.is_empty(), "These have been mended. Delete them from {name}.txt:\n{gone}");
}

/// One line for each file and each higher module that it names.
fn breaches(name: &str, layers: &Layers) -> BTreeSet<String> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let depth_of = |module: &str| layers.iter().position(|layer| layer.contains(&module));
    let mut breaches = BTreeSet::new();
    for path in files_in(&source) {
        let file = path.strip_prefix(&source).unwrap().to_str().unwrap();
        let module = file.split(['/', '.']).next().unwrap();
        let depth = depth_of(module).unwrap_or_else(|| panic!("Give `{module}` a layer."));
        let to_root = "super::".repeat(file.trim_end_matches("/mod.rs").split('/').count());
        let text = std::fs::read_to_string(&path).unwrap();
        for line in text.lines().filter(|line| !line.trim_start().starts_with("//")) {
            let paths = line.split("crate::").skip(1).chain(line.split(&to_root).skip(1));
            // `use crate::{a::X, b::Y}` names several.
            for path in paths
                .flat_map(|it| it.split_terminator(if it.starts_with('{') { ',' } else { '\n' }))
            {
                let path = path.trim_start_matches(['{', ' ']);
                let used =
                    path.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap();
                if depth_of(used).is_some_and(|it| it < depth) {
                    breaches.insert(format!("{file} uses {used}"));
                }
            }
        }
    }
    breaches
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}
