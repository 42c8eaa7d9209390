//! The table `[snapshots]` of `cluster.toml`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use glockworks_cluster::LONGEST_HOLD;
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotsTable {
    hold_seconds: f64,
    #[serde(deserialize_with = "crate::config::read_folder")]
    pub folder: PathBuf,
    pub(super) create: String,
    pub(super) delete: String,
}

impl Default for SnapshotsTable {
    fn default() -> Self {
        let (create, delete) = Default::default();
        Self { hold_seconds: 2.0, folder: "snapshots".into(), create, delete }
    }
}

impl SnapshotsTable {
    pub fn hold(&self) -> Result<Duration> {
        let length = Duration::try_from_secs_f64(self.hold_seconds).ok();
        length.filter(|length| !length.is_zero() && *length <= LONGEST_HOLD).with_context(|| {
            format!("hold_seconds must be above 0, and at most {}", LONGEST_HOLD.as_secs())
        })
    }

    pub fn commented(&self) -> String {
        format!(
            include_str!("snapshots.toml.template"),
            hold_seconds = self.hold_seconds,
            folder = toml::Value::from(&*self.folder.to_string_lossy()),
            create = toml::Value::from(self.create.as_str()),
            delete = toml::Value::from(self.delete.as_str()),
        )
    }
}
