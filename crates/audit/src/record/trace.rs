//! Reads the product's traces of lock modes and fences, as `docs/internals/trace.md` describes them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::time::Nanos;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Mode {
    #[default]
    Un,
    Sh,
    Df,
    Ex,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Happening {
    Join,
    Mode,
    Leave,
    Over,
    Fence,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub ns: Nanos,
    pub incarnation: u64,
    pub event: Happening,
    #[serde(default)]
    pub lock: String,
    #[serde(default)]
    pub mode: Mode,
}

pub struct Reader {
    path: PathBuf,
    file: BufReader<File>,
    text: String,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = BufReader::with_capacity(1 << 16, File::open(path)?);
        Ok(Self { path: path.into(), file, text: String::new() })
    }

    pub fn next_line(&mut self) -> Result<Option<Line>> {
        self.text.clear();
        // A kill can leave a line cut short, or a blank one.
        while !self.text.ends_with("}\n") {
            self.text.clear();
            if self.file.read_line(&mut self.text)? == 0 {
                return Ok(None);
            }
        }
        let line = serde_json::from_str(&self.text);
        line.map(Some).with_context(|| format!("{}: {}", self.path.display(), self.text))
    }
}

/// The name of the process that wrote this trace.
pub fn name_of(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

pub fn node_named(name: &str) -> Option<Node> {
    name.strip_prefix("node-")?.parse().ok()
}

/// When the store fenced which node.
pub fn fences(paths: &[PathBuf]) -> Result<Vec<(Node, Nanos)>> {
    let (mut nodes, mut fences) = (HashMap::new(), Vec::new());
    for path in paths {
        let (node, mut reader) = (node_named(&name_of(path)), Reader::open(path)?);
        while let Some(line) = reader.next_line()? {
            match (line.event, node) {
                (Happening::Join, Some(node)) => drop(nodes.insert(line.incarnation, node)),
                (Happening::Fence, _) => fences.push(line),
                _ => {}
            }
        }
    }
    Ok(fences.iter().filter_map(|line| Some((*nodes.get(&line.incarnation)?, line.ns))).collect())
}
