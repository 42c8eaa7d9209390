//! Which members a joining one comes after, so that their machine need not lose its power.
//!
//! A name and an address do not tell, since a machine can have several mounts. Nor does the order
//! of events in the view, since a quick restart is admitted before the death is noticed. But an
//! incarnation listens for as long as it lasts, so one that refuses a connection has ended.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::join_all;
use glockworks_lock::Incarnation;
use glockworks_net::Service;
use glockworks_runtime::timeout;

use super::{Environment, MemberSettings};
use crate::protocol::is_refusal;
use crate::timing::{ATTEMPT, Backoff};
use crate::view::PREDECESSORS_MAX;
use crate::{MemberEntry, View};

/// A process's own incarnations, and those that had ended before it first joined. Any other that
/// ends later was a mount beside it, whose place it has not taken.
#[derive(Default)]
pub struct Lineage {
    members: RefCell<BTreeSet<Incarnation>>,
    has_joined: Cell<bool>,
}

impl Lineage {
    /// Returns those of the `ended` that the `next` incarnation comes after.
    pub(super) fn extend(
        &self,
        mut ended: Vec<Incarnation>,
        next: Incarnation,
    ) -> Vec<Incarnation> {
        let mut members = self.members.borrow_mut();
        ended.retain(|member| !self.has_joined.get() || members.contains(member));
        members.extend(ended.iter().chain([&next]));
        ended
    }

    pub(super) fn note_join(&self) {
        self.has_joined.set(true);
    }
}

/// One that says nothing may only be frozen, and is left out. Without an agent, nobody asks.
pub(super) async fn find(
    environment: &Environment,
    settings: &MemberSettings,
    view: &View,
) -> Vec<Incarnation> {
    if environment.fence_agent.is_none() {
        return Vec::new();
    }
    let is_namesake =
        |entry: &MemberEntry| entry.name == settings.name && entry.address.ip() == settings.ip;
    let if_ended = async |(&member, entry): (&Incarnation, &MemberEntry)| {
        timeout(ATTEMPT, has_ended(environment, entry)).await.unwrap_or(false).then_some(member)
    };
    // A command does not take a mount's place.
    let can_follow = |entry: &MemberEntry| settings.has_mount || !entry.has_mount;
    let namesakes = view.members.iter().filter(|(_, it)| is_namesake(it) && can_follow(it));
    join_all(namesakes.map(if_ended)).await.into_iter().flatten().take(PREDECESSORS_MAX).collect()
}

async fn has_ended(environment: &Environment, entry: &MemberEntry) -> bool {
    let mut backoff = Backoff::new();
    loop {
        match environment.network.connect(entry.address, Service::Calls).await {
            Ok(_) => return false,
            Err(error) if is_refusal(&error) => return true,
            // One that is ending just now breaks the connection, and refuses only the next.
            Err(_) => backoff.wait().await,
        }
    }
}
