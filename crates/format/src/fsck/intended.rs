//! What the intents in all slots make of each directory's names.

use std::collections::BTreeMap;

use crate::claimants::Claimant;
use crate::directory::Target;
use crate::intents::Intent;

/// By directory and slot, in the order of their numbers.
#[derive(Default)]
pub(crate) struct Intended(BTreeMap<(u64, u32), Vec<Intent>>);

/// What a name stands for once one slot's intents have been applied.
pub(crate) struct Outcome {
    pub(crate) target: Option<Target>,
    /// Another slot has live intents for the name too, so their order is unknown.
    pub(crate) is_contested: bool,
    slot: u32,
}

impl Intended {
    pub(crate) fn add(&mut self, slot: u32, intent: Intent) {
        self.0.entry((intent.directory, slot)).or_default().push(intent);
    }

    /// The names that live intents change.
    pub(crate) fn names(&self, directory: u64, claimants: &[Claimant]) -> BTreeMap<&[u8], Outcome> {
        let mut names = BTreeMap::<_, Outcome>::new();
        for &Claimant { slot, term, applied, .. } in claimants {
            let intents = self.0.get(&(directory, slot)).into_iter().flatten();
            for intent in intents.filter(|it| it.term == term && it.number > applied) {
                for (name, target) in [(&intent.from, None), (&intent.to, Some(intent.target))] {
                    let Some(name) = name.as_deref() else { continue };
                    let is_contested =
                        names.get(name).is_some_and(|it| it.is_contested || it.slot != slot);
                    names.insert(name, Outcome { target, is_contested, slot });
                }
            }
        }
        names
    }
}
