//! The calls that wait for record locks on one file.
//!
//! One user can have tens of thousands of them, and end them all at once. So nothing that a single
//! call does here may look through all the others.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use super::accounts::{Accounts, COST_OF_A_WAITER};
use super::holdings::Party;
use super::records::Raise;
use crate::records::{Target, Waiting};
use crate::{Incarnation, RequestId};

/// What processes wait for, on all of a shard's files.
pub(super) type Waits = BTreeMap<(Party, RequestId), (Target, Raise)>;

#[derive(Clone, Debug, Default)]
pub(super) struct Waiters {
    by_place: BTreeMap<u64, Raise>,
    places_by_request: BTreeMap<(Incarnation, RequestId), u64>,
}

/// Only the order of the places matters.
impl Hash for Waiters {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iter().collect::<Vec<_>>().hash(state);
    }
}

impl Waiters {
    pub fn len(&self) -> usize {
        self.by_place.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Raise> {
        self.by_place.values()
    }

    pub fn push(
        &mut self,
        target: Target,
        raise: Raise,
        waits: &mut Waits,
        accounts: &mut Accounts,
    ) {
        self.remove(raise.member, raise.id, waits, accounts);
        accounts.charge(raise.user, COST_OF_A_WAITER);
        let place = self.by_place.last_key_value().map_or(0, |(last, _)| last + 1);
        self.by_place.insert(place, raise);
        self.places_by_request.insert((raise.member, raise.id), place);
        if raise.wait == Waiting::AsProcess {
            waits.insert((raise.party(), raise.id), (target, raise));
        }
    }

    pub fn remove(
        &mut self,
        member: Incarnation,
        id: RequestId,
        waits: &mut Waits,
        accounts: &mut Accounts,
    ) {
        if let Some(place) = self.places_by_request.remove(&(member, id))
            && let Some(raise) = self.by_place.remove(&place)
        {
            waits.remove(&(raise.party(), id));
            accounts.refund(raise.user, COST_OF_A_WAITER);
        }
    }
}
