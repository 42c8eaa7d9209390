//! The table `[timing]` of `cluster.toml`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use glockworks_cluster::Timing;
use glockworks_cluster::timing::{DEVICE_SILENCE, LONGEST_DISK_OUTAGE};
use serde::Deserialize;

/// In seconds. One that is left out follows the release's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimingTable {
    lease: Option<f64>,
    disk_outage: Option<f64>,
    master_silence: Option<f64>,
    node_silence: Option<f64>,
    disk_silence: Option<f64>,
    boot: Option<f64>,
}

struct Setting<'a> {
    key: &'static str,
    given: Option<f64>,
    value: &'a mut Duration,
    comment: &'static str,
}

fn defaults(has_device: bool) -> Timing {
    let usual = Timing::default();
    if has_device { Timing { disk_silence: DEVICE_SILENCE, ..usual } } else { usual }
}

impl TimingTable {
    pub fn resolve(&self, has_device: bool) -> Result<Timing> {
        let mut timing = defaults(has_device);
        for Setting { key, given, value, .. } in self.settings(&mut timing) {
            if let Some(seconds) = given {
                *value = Duration::try_from_secs_f64(seconds)
                    .map_err(|_| anyhow!("{key} cannot be {seconds}; give a number of seconds"))?;
            }
        }
        Ok(timing.check()?)
    }

    /// For a hard mount. The long bridge keeps its caches, and under a watchdog its holders of locks.
    pub fn harden(&self, timing: Timing) -> Timing {
        let disk_outage = self.disk_outage.map_or(LONGEST_DISK_OUTAGE, |_| timing.disk_outage);
        Timing { disk_outage, is_hard: true, ..timing }
    }

    pub fn commented(&self, has_device: bool) -> String {
        let mut text = "\n# In seconds. Shorter times end a failure sooner, and take more hiccups for one.\n[timing]\n".to_owned();
        for Setting { key, given, value, comment } in self.settings(&mut defaults(has_device)) {
            text += &match given {
                Some(seconds) => format!("# {comment}\n{key} = {seconds}\n"),
                None => format!("# {comment}\n# {key} = {}\n", value.as_secs_f64()),
            };
        }
        text
    }

    fn settings<'a>(&self, timing: &'a mut Timing) -> [Setting<'a>; 6] {
        [
            Setting {
                key: "lease",
                given: self.lease,
                value: &mut timing.lease,
                comment: "A node that hears from nobody answers from its caches for this long.",
            },
            Setting {
                key: "disk_outage",
                given: self.disk_outage,
                value: &mut timing.disk_outage,
                comment: "While the disk is away, the masters keep the nodes' caches valid for this long. On a hard mount the default is 900.",
            },
            Setting {
                key: "master_silence",
                given: self.master_silence,
                value: &mut timing.master_silence,
                comment: "A master that is silent for this long loses its share of the locks.",
            },
            Setting {
                key: "node_silence",
                given: self.node_silence,
                value: &mut timing.node_silence,
                comment: "A node that is silent for this long is fenced.",
            },
            Setting {
                key: "disk_silence",
                given: self.disk_silence,
                value: &mut timing.disk_silence,
                comment: "So is one that alone is without the disk for this long. Allow 3 s more than a path takes to fail over. On a SAN the default is 18.",
            },
            Setting {
                key: "boot",
                given: self.boot,
                value: &mut timing.boot,
                comment: "After a power cut of the whole farm, a machine that mounts this long after the first is switched off. Its locks wait until then.",
            },
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve(text: &str) -> Result<Timing> {
        toml::from_str::<TimingTable>(text)?.resolve(false)
    }

    #[test]
    fn settings_that_do_not_fit_together_are_refused_by_name() {
        for (text, complaint) in [
            ("lease = 0.5", "lease must be at least"),
            ("lease = -1", "lease cannot be -1"),
            ("lease = nan", "lease cannot be NaN"),
            ("lease = 1e19", "disk_silence must be"),
            ("lease = 5", "disk_silence must be"),
            ("disk_outage = 901", "disk_outage must be"),
            ("master_silence = 1", "master_silence must be"),
            ("node_silence = 2.4", "node_silence must be"),
            ("node_silence = 21", "node_silence and lease"),
            ("disk_silence = 21", "disk_silence and lease"),
        ] {
            let error = resolve(text).unwrap_err().to_string();
            assert!(error.starts_with(complaint), "{text}: {error}");
        }
    }

    #[test]
    fn given_settings_are_saved_and_the_others_follow_the_disk() {
        let table: TimingTable = toml::from_str("lease = 1.5\nnode_silence = 8").unwrap();
        let saved = table.commented(true).replace("[timing]", "");
        assert_eq!(toml::from_str::<TimingTable>(&saved).unwrap(), table);
        let timing = table.resolve(true).unwrap();
        assert_eq!((timing.lease.as_millis(), timing.disk_silence), (1500, DEVICE_SILENCE));
    }
}
