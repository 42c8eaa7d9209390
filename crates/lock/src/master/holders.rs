//! Who holds one lock. A master keeps millions of these, so the common case owns no memory.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::{Incarnation, Mode, Tenure};

/// Never empty. Compatible holders all have the same mode, so it is kept once, and no question
/// about conflicts has to look at each of them.
#[derive(Clone, Debug, Hash)]
pub(super) struct Holders(Members);

/// The mode is beside the tag and the map is boxed, which makes this three words and not five.
#[derive(Clone, Debug, Hash)]
enum Members {
    One(Mode, Incarnation, Tenure),
    #[expect(clippy::box_collection, reason = "see above")]
    Many(Mode, Box<BTreeMap<Incarnation, Tenure>>),
}

pub(super) enum Removal {
    NotAHolder,
    OthersRemain,
    /// The caller must drop the whole record.
    WasLast,
}

impl Holders {
    pub fn new(mode: Mode, member: Incarnation, tenure: Tenure) -> Self {
        Self(Members::One(mode, member, tenure))
    }

    pub fn mode(&self) -> Mode {
        let (Members::One(mode, ..) | Members::Many(mode, _)) = self.0;
        mode
    }

    pub fn set_mode(&mut self, to: Mode) {
        let (Members::One(mode, ..) | Members::Many(mode, _)) = &mut self.0;
        *mode = to;
    }

    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, Tenure)> {
        let (one, many) = match &self.0 {
            Members::One(_, member, tenure) => (Some((*member, *tenure)), None),
            Members::Many(_, all) => (None, Some(&**all)),
        };
        one.into_iter().chain(many.into_iter().flatten().map(|(&member, &tenure)| (member, tenure)))
    }

    pub fn contains(&self, member: Incarnation) -> bool {
        match &self.0 {
            Members::One(_, holder, _) => *holder == member,
            Members::Many(_, all) => all.contains_key(&member),
        }
    }

    /// Goes through the smaller of the two sets.
    pub fn for_each_of(&self, members: &FxHashSet<Incarnation>, act: impl FnMut(Incarnation)) {
        match &self.0 {
            Members::Many(_, all) if all.len() > members.len() => {
                members.iter().copied().filter(|member| all.contains_key(member)).for_each(act);
            }
            _ => self.iter().map(|(it, _)| it).filter(|it| members.contains(it)).for_each(act),
        }
    }

    pub fn is_only(&self, member: Incarnation) -> bool {
        matches!(self.0, Members::One(_, holder, _) if holder == member)
    }

    /// Whether `member` can be given `wanted` as things stand. Its own holding is in the way
    /// unless `wanted` covers it: rights are lost only by a demote, never by a grant.
    pub fn allow(&self, member: Incarnation, wanted: Mode) -> bool {
        self.mode().is_compatible_with(wanted)
            || (self.is_only(member) && wanted.covers(self.mode()))
    }

    /// Returns whether the member is a new holder.
    pub fn insert(&mut self, member: Incarnation, tenure: Tenure) -> bool {
        match &mut self.0 {
            Members::One(_, holder, old) if *holder == member => {
                *old = tenure;
                false
            }
            Members::One(mode, holder, its) => {
                let both = BTreeMap::from([(*holder, *its), (member, tenure)]);
                self.0 = Members::Many(*mode, Box::new(both));
                true
            }
            Members::Many(_, all) => all.insert(member, tenure).is_none(),
        }
    }

    pub fn remove(&mut self, member: Incarnation) -> Removal {
        match &mut self.0 {
            Members::One(_, holder, _) if *holder == member => Removal::WasLast,
            Members::One(..) => Removal::NotAHolder,
            Members::Many(_, all) => {
                if all.remove(&member).is_none() {
                    return Removal::NotAHolder;
                }
                if all.len() == 1
                    && let Some((holder, tenure)) = all.pop_first()
                {
                    self.0 = Members::One(self.mode(), holder, tenure);
                }
                Removal::OthersRemain
            }
        }
    }
}
