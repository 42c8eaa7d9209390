//! Names that many nodes are asking a host for, which ride on its answers to the others.
//!
//! A *tip* says only that a name once stood for a file. That is enough if the file proves never to
//! have lost a name, and nobody has died or left since: a host completes a dead sender's rename
//! without the file's knowing.

use std::collections::VecDeque;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::volume::entries::Child;

/// A name becomes a tip when so many nodes in turn have asked for it.
const ASKERS: u32 = 3;
const NAMES_FOLLOWED: usize = 32;
const TIPS_SENT_MAX: usize = 16;
const TIPS_KEPT_MAX: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Tips {
    roster_epoch: u64,
    pub(super) names: Vec<(Bytes, Child)>,
}

struct Asked {
    name: Bytes,
    child: Child,
    last_asker: Incarnation,
    askers: u32,
}

/// A host's side.
#[derive(Default)]
pub(super) struct Tipster {
    roster_epoch: u64,
    asked: VecDeque<Asked>,
    /// The latest come first.
    tips: VecDeque<(Bytes, Child)>,
    count: usize,
    /// The count at each node's last answer.
    sent: FxHashMap<Incarnation, usize>,
}

impl Tipster {
    /// Notes a lookup that began under `roster_epoch`. Returns the tips that its asker has not had.
    pub(super) fn note(
        &mut self,
        asker: Incarnation,
        roster_epoch: u64,
        name: &Bytes,
        child: Child,
    ) -> Option<Tips> {
        if roster_epoch != self.roster_epoch {
            *self = Self { roster_epoch, ..Self::default() };
        }
        match self.asked.iter_mut().find(|it| it.child == child && it.name == name) {
            Some(asked) if asked.last_asker == asker => {}
            Some(asked) => {
                (asked.last_asker, asked.askers) = (asker, asked.askers.saturating_add(1));
                if asked.askers == ASKERS {
                    self.tips.truncate(TIPS_SENT_MAX - 1);
                    self.tips.push_front((name.clone(), child));
                    self.count += 1;
                }
            }
            None => {
                self.asked.truncate(NAMES_FOLLOWED - 1);
                self.asked.push_front(Asked {
                    name: name.clone(),
                    child,
                    last_asker: asker,
                    askers: 1,
                });
            }
        }
        let new = self.count - self.sent.insert(asker, self.count).unwrap_or(0);
        (new > 0 && !glockworks_runtime::x('s'))
            .then(|| Tips { roster_epoch, names: self.tips.iter().take(new).cloned().collect() })
    }
}

/// The tips that a node has been sent, each with its roster's epoch.
#[derive(Default)]
pub(crate) struct KeptTips(FxHashMap<Bytes, (Child, u64)>);

impl KeptTips {
    pub(super) fn keep(&mut self, Tips { roster_epoch, names }: Tips) {
        if self.0.len() >= TIPS_KEPT_MAX {
            self.0.clear();
        }
        self.0.extend(names.into_iter().map(|(name, child)| (name, (child, roster_epoch))));
    }

    /// Each is good for one try.
    pub(crate) fn take(&mut self, name: &[u8], roster_epoch: u64) -> Option<Child> {
        self.0.remove(name).filter(|it| it.1 == roster_epoch).map(|it| it.0)
    }
}
