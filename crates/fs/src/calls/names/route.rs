//! Foreseeing which directories a program that walks a tree will list next.
//!
//! One batch for each directory leaves a walk through small ones waiting most of the time, the
//! longer if another node must first put their inodes in place. So the next few are fetched meanwhile.
//! A wrong guess asks other nodes to share for nothing, so this goes no further ahead than the walk has come.

use std::collections::VecDeque;

use crate::interface::{InodeId, Listed};

const MOST_UPCOMING: usize = 4096;

#[derive(Default)]
pub(super) struct Route {
    /// Depth first, each with whether it has been handed out.
    upcoming: VecDeque<(InodeId, bool)>,
    /// The directory that is being listed, and how many of the upcoming lie in it.
    listing: Option<(InodeId, usize)>,
    /// How many in a row were foreseen, and came after a listing that had been followed.
    steps: usize,
}

impl Route {
    /// Call as a listing begins. Returns whether the directory had been handed out.
    pub(super) fn arrive(&mut self, directory: InodeId, was_last_followed: bool) -> bool {
        let place = self.upcoming.iter().position(|it| it.0 == directory);
        let foreseen = place.and_then(|place| self.upcoming.remove(place));
        if foreseen.is_none() {
            self.upcoming.clear();
        }
        self.steps = if foreseen.is_some() && was_last_followed { self.steps + 1 } else { 0 };
        self.listing = Some((directory, 0));
        foreseen.is_some_and(|(_, was_handed_out)| was_handed_out)
    }

    /// Notes a part of a listing, and hands out those of the next `most` that are now worth fetching.
    pub(super) fn go_on(
        &mut self,
        directory: InodeId,
        listed: &[Listed],
        most: usize,
    ) -> Vec<InodeId> {
        let Some((_, inside)) = self.listing.as_mut().filter(|it| it.0 == directory) else {
            return Vec::new();
        };
        let leads_down =
            |it: &&Listed| it.file_type == libc::S_IFDIR && !matches!(&*it.name, b"." | b"..");
        for entry in listed.iter().filter(leads_down).take(MOST_UPCOMING - *inside) {
            self.upcoming.insert(*inside, (entry.inode, false));
            *inside += 1;
        }
        self.upcoming.truncate(MOST_UPCOMING);
        let near = self.upcoming.iter_mut().take(self.steps.min(most));
        near.filter_map(|(it, is_out)| (!std::mem::replace(is_out, true)).then_some(*it)).collect()
    }
}
