//! Who holds one lock. A master keeps millions of these, so the common case owns no memory.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::{Incarnation, Mode, Tenure};

/// Never empty. Compatible holders all have the same mode, so it is kept once, and no question
/// about conflicts has to look at each of them.
#[derive(Clone, Debug, Hash)]
pub(super) struct Holders {
    pub mode: Mode,
    members: Members,
}

#[derive(Clone, Debug, Hash)]
enum Members {
    One(Incarnation, Tenure),
    Many(BTreeMap<Incarnation, Tenure>),
}

pub(super) enum Removal {
    NotAHolder,
    OthersRemain,
    /// The caller must drop the whole record.
    WasLast,
}

impl Holders {
    pub fn new(mode: Mode, member: Incarnation, tenure: Tenure) -> Self {
        Self { mode, members: Members::One(member, tenure) }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, Tenure)> {
        let (one, many) = match &self.members {
            Members::One(member, tenure) => (Some((*member, *tenure)), None),
            Members::Many(all) => (None, Some(all)),
        };
        one.into_iter().chain(many.into_iter().flatten().map(|(&member, &tenure)| (member, tenure)))
    }

    pub fn contains(&self, member: Incarnation) -> bool {
        match &self.members {
            Members::One(holder, _) => *holder == member,
            Members::Many(all) => all.contains_key(&member),
        }
    }

    /// Goes through the smaller of the two sets.
    pub fn for_each_of(&self, members: &FxHashSet<Incarnation>, act: impl FnMut(Incarnation)) {
        match &self.members {
            Members::Many(all) if all.len() > members.len() => {
                members.iter().copied().filter(|member| all.contains_key(member)).for_each(act);
            }
            _ => self.iter().map(|(it, _)| it).filter(|it| members.contains(it)).for_each(act),
        }
    }

    pub fn is_only(&self, member: Incarnation) -> bool {
        matches!(self.members, Members::One(holder, _) if holder == member)
    }

    /// Whether `member` can be given `wanted` as things stand. Its own holding is in the way
    /// unless `wanted` covers it: rights are lost only by a demote, never by a grant.
    pub fn allow(&self, member: Incarnation, wanted: Mode) -> bool {
        self.mode.is_compatible_with(wanted) || (self.is_only(member) && wanted.covers(self.mode))
    }

    /// Returns whether the member is a new holder.
    pub fn insert(&mut self, member: Incarnation, tenure: Tenure) -> bool {
        match &mut self.members {
            Members::One(holder, old) if *holder == member => {
                *old = tenure;
                false
            }
            Members::One(holder, its) => {
                self.members = Members::Many(BTreeMap::from([(*holder, *its), (member, tenure)]));
                true
            }
            Members::Many(all) => all.insert(member, tenure).is_none(),
        }
    }

    pub fn remove(&mut self, member: Incarnation) -> Removal {
        match &mut self.members {
            Members::One(holder, _) if *holder == member => Removal::WasLast,
            Members::One(..) => Removal::NotAHolder,
            Members::Many(all) => {
                if all.remove(&member).is_none() {
                    return Removal::NotAHolder;
                }
                if all.len() == 1
                    && let Some((holder, tenure)) = all.pop_first()
                {
                    self.members = Members::One(holder, tenure);
                }
                Removal::OthersRemain
            }
        }
    }
}
