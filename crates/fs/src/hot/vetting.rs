//! What a node checks before it acts on another node's message, or believes a host's answer.
//!
//! The sender has checked all this already, and the code behind relies on it. So a failure here
//! means a bug at the sender, which must not become an abort at the receiver.

use std::ops::Range;

use glockworks_format::{FileType, Geometry, NAME_BYTES_MAX, extended_attributes};

use super::claims::Delivery;
use super::data::HOSTED_READ_BYTES_MAX;
use super::loans;
use super::work::Reply;
use super::{Answer, End, Work};
use crate::interface::{Attributes, Error, InodeId, PAGE_BYTES, Result};
use crate::peers::messages::Message;
use crate::peers::shared_cache::is_within_a_chunk;
use crate::setback::Setback;
use crate::volume::claimed::NameChange;
use crate::volume::entries::{Child, check_name};
use crate::volume::file::SIZE_MAX;

fn is_inode(inode: InodeId, geometry: &Geometry) -> bool {
    geometry.group_of_inode(inode.0).is_some()
}

fn is_name(name: &[u8]) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len())
}

fn is_child(child: &Option<Child>, geometry: &Geometry) -> bool {
    child.is_none_or(|child| {
        let (inode, file_type) = child.parts();
        is_inode(inode, geometry) && FileType::of_mode(file_type).is_some()
    })
}

fn is_change(change: &NameChange, geometry: &Geometry) -> bool {
    is_child(&Some(change.child), geometry)
        && FileType::of_mode(change.child.file_type) != Some(FileType::Directory)
        && change.from != change.to
        && change.names().into_iter().flatten().all(|name| check_name(name).is_ok())
}

pub(super) fn is_delivery(delivery: &Delivery, geometry: &Geometry) -> bool {
    delivery.intents.is_sorted_by(|one, next| one.number < next.number)
        && delivery.intents.iter().all(|intent| is_change(&intent.change, geometry))
}

fn describes(attributes: &Attributes, inode: InodeId, geometry: &Geometry) -> bool {
    let times = [attributes.accessed, attributes.modified, attributes.changed];
    attributes.inode == inode
        && attributes.size <= SIZE_MAX
        && FileType::of_mode(attributes.mode).is_some()
        && attributes.parent.is_none_or(|parent| is_inode(parent, geometry))
        && times.iter().all(|time| time.nanoseconds < 1_000_000_000)
}

fn is_run(pages: &Range<u64>) -> bool {
    pages.start <= pages.end && pages.end <= 2 * (SIZE_MAX / PAGE_BYTES)
}

fn is_loan(pages: &Range<u64>) -> bool {
    is_run(pages) && (1..=loans::MOST_PAGES).contains(&(pages.end - pages.start))
}

/// A host keeps its own troubles to itself, so these errors would be taken for the caller's.
fn is_setback_of_a_host(setback: &Setback, geometry: &Geometry) -> bool {
    match *setback {
        Setback::Failed(Error::Fenced | Error::Unavailable(_) | Error::OnePageAtATime) => false,
        Setback::Failed(_) | Setback::Changed | Setback::NotHost | Setback::Busy => true,
        Setback::Unsure(inode) => is_inode(inode, geometry),
        Setback::EndsIn(page) => page <= SIZE_MAX / PAGE_BYTES,
    }
}

impl Message<Work> {
    /// Most calls are left to [`Work::vet`], which says what is wrong with them.
    pub(crate) fn is_well_formed(&self, geometry: &Geometry) -> bool {
        match self {
            Self::Call(call) => match &call.work {
                Work::Claim(claim) => is_change(&claim.change, geometry),
                Work::Reserve(reservation) => reservation.is_well_formed(),
                Work::Deliver(delivery) => is_delivery(delivery, geometry) && !delivery.is_last(),
                _ => true,
            },
            Self::Recall(recall) => {
                is_inode(recall.directory, geometry) && recall.claimant.slot < geometry.slots()
            }
            Self::Count(orphans) | Self::CountAll(orphans) => {
                orphans.iter().all(|&it| is_inode(it, geometry))
            }
            Self::ReadChunk(inode, bytes) => is_inode(*inode, geometry) && is_within_a_chunk(bytes),
            Self::CountAndKeepStill | Self::Stirred => true,
            Self::Deputise(..) | Self::Reserve(..) => true,
            Self::Quotas(table) => table.fits(geometry),
            Self::Draw(_) | Self::Recount(_) | Self::CallInPromises(_) | Self::Orphans { .. } => {
                true
            }
            Self::Grown(growth) => growth.is_well_formed(),
            Self::Moving { from, to } => {
                [from.0, to.directory, to.parent].iter().all(|&it| is_inode(it, geometry))
                    && is_name(&from.1)
                    && is_name(&to.name)
            }
            Self::ProtectionChanged(inode)
            | Self::HeardInTime { directory: inode, .. }
            | Self::Unwatched { inode, .. }
            | Self::ReportTail(inode)
            | Self::Durable { inode, .. }
            | Self::Shrunk(inode)
            | Self::TakenBack(inode)
            | Self::Unwalked(_, inode)
            | Self::SendStores(inode)
            | Self::ReportStores(inode)
            | Self::Removing(inode)
            | Self::Removed(inode) => is_inode(*inode, geometry),
            Self::ReportCloses(target) => is_inode(InodeId(target.file), geometry),
        }
    }
}

impl Work {
    pub(super) fn vet(&self) -> Result<()> {
        let require = |condition: bool| if condition { Ok(()) } else { Err(Error::Invalid) };
        match self {
            Self::Insert { name, .. } | Self::Remove { name, .. } => check_name(name),
            Self::Rename { from, to, .. } => check_name(from).and(check_name(to)),
            Self::Move(work) => check_name(&work.from.1).and(check_name(&work.to.1)),
            Self::Locate(pages)
            | Self::MayStore(pages)
            | Self::Prepare { pages, .. }
            | Self::Weigh(pages) => require(is_run(pages)),
            Self::Lend(pages) => require(is_loan(pages)),
            Self::Repay(runs) => {
                require(runs.len() <= loans::MOST_RUNS && runs.iter().all(is_loan))
            }
            Self::Read { length, .. } | Self::Reread { length, .. } => {
                require(*length <= HOSTED_READ_BYTES_MAX)
            }
            _ => Ok(()),
        }
    }

    /// Whether a sound host of `inode` could have given `reply` to this work.
    pub(super) fn admits(&self, reply: &Reply, inode: InodeId, geometry: &Geometry) -> bool {
        let answer = match reply {
            Ok(answer) => answer,
            Err(setback) => return is_setback_of_a_host(setback, geometry),
        };
        match (self, answer) {
            (
                Self::Describe | Self::Outline | Self::SetAttributes { .. },
                Answer::Description(it),
            ) => describes(it, inode, geometry),
            (Self::Meet(_) | Self::Watch(_), Answer::Met((it, _))) => {
                describes(it, inode, geometry)
            }
            (Self::Meet(_) | Self::Watch(_), Answer::EarlyMet(it, tail)) => {
                describes(it, inode, geometry) && tail.is_well_formed()
            }
            (Self::Meet(_) | Self::Watch(_), Answer::Joined(_, it, _, size)) => {
                describes(it, inode, geometry) && *size <= SIZE_MAX
            }
            (_, Answer::EarlyOffset(_, tail)) if !tail.is_well_formed() => false,
            (Self::Commit | Self::Repay(_) | Self::Withdraw, Answer::Done) => true,
            (Self::Lend(pages), Answer::Lent(runs)) => {
                runs.iter().all(|it| is_loan(it) && pages.start <= it.start && it.end <= pages.end)
            }
            (Self::Weigh(pages), Answer::Unwritten((runs, _))) => {
                runs.iter()
                    .all(|it| pages.start <= it.start && it.start < it.end && it.end <= pages.end)
                    && runs.is_sorted_by(|one, next| one.end <= next.start)
            }
            (Self::Scrub { from, .. }, Answer::Scrubbed(found)) => {
                found.next.is_none_or(|next| next / PAGE_BYTES > *from)
            }
            (Self::Declare(_) | Self::CountLosses, Answer::Losses(_)) => true,
            (Self::ExtendedAttribute(_), Answer::Bytes(value)) => {
                value.len() <= extended_attributes::VALUE_BYTES_MAX
            }
            (Self::ExtendedAttributeNames { position }, Answer::Names((names, next))) => {
                names.iter().all(|name| is_name(name)) && next.is_none_or(|next| next > *position)
            }
            (Self::Find(_) | Self::Reserve(_), Answer::Found(child))
            | (Self::Rename { .. } | Self::Move(_) | Self::Claim(_), Answer::Occupied(child)) => {
                is_child(child, geometry)
            }
            (Self::Find(_) | Self::Reserve(_), Answer::FoundWithTips(child, tips)) => tips
                .names
                .iter()
                .map(|tip| &tip.1)
                .chain([child])
                .all(|&it| is_child(&Some(it), geometry)),
            // Names that share a hash all come at once, past any limit, and only the last moves on.
            (Self::List { position, .. }, Answer::Listed(entries)) => {
                entries.last().is_none_or(|last| last.next_position > *position)
                    && entries.iter().all(|it| {
                        is_name(&it.name)
                            && is_inode(it.inode, geometry)
                            && it.next_position >= *position
                    })
            }
            (Self::Reserve(_), Answer::Referred(referral)) => referral.is_well_formed(),
            (Self::Insert { .. } | Self::Remove { .. } | Self::Rename { .. }, Answer::Done)
            | (Self::Reserve(_), Answer::Granted(_))
            | (Self::Claim(_), Answer::Granted(_) | Answer::Declined)
            | (Self::Deliver(_) | Self::Collect, Answer::Done)
            | (Self::Move(_) | Self::AwaitWatchers(_), Answer::Done | Answer::Declined)
            | (Self::Attract(_) | Self::Gather, Answer::Done) => true,
            (Self::Locate(pages) | Self::MayStore(pages), Answer::Layout(layout)) => {
                layout.fits(pages, geometry)
            }
            (Self::Prepare { pages, .. }, Answer::Prepared((layout, _, with_blocks))) => {
                layout.fits(pages, geometry) && *with_blocks <= pages.end - pages.start
            }
            (Self::Read { length, .. } | Self::Reread { length, .. }, Answer::Bytes(data)) => {
                data.len() <= *length as usize
            }
            (
                Self::Append { end: End::At(end), .. },
                Answer::Offset(offset) | Answer::EarlyOffset(offset, _),
            ) if offset != end => false,
            (
                Self::Append { data, .. },
                Answer::Offset(offset) | Answer::EarlyOffset(offset, _),
            ) => *offset <= SIZE_MAX - data.len() as u64,
            (Self::Write(segments), Answer::Written(outcomes, _)) => {
                let mut setbacks = outcomes.iter().filter_map(|it| it.as_ref().err());
                outcomes.len() == segments.len()
                    && setbacks.all(|setback| is_setback_of_a_host(setback, geometry))
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use glockworks_format::Layout;

    use super::*;
    use crate::interface::Listed;

    #[test]
    fn a_tail_may_hold_no_empty_append() {
        let geometry = Geometry::plan(1, 1 << 30, 512, Layout::default()).unwrap();
        let admits = |piece: &[u8]| {
            let tail =
                postcard::to_stdvec(&(1_u64, vec![(0_u64, piece, 1_u64, (0_u32, 1_u64))])).unwrap();
            let answer = Answer::EarlyOffset(0, postcard::from_bytes(&tail).unwrap());
            let append = Work::Append {
                data: "a".into(),
                end: End::Anywhere,
                drop_privileges: false,
                serial: None,
            };
            append.admits(&Ok(answer), InodeId(geometry.root_inode()), &geometry)
        };
        assert!(admits(b"a"));
        assert!(!admits(b""));
    }

    #[test]
    fn a_listing_may_hold_names_that_share_a_hash_but_must_move_on() {
        let geometry = Geometry::plan(1, 1 << 30, 512, Layout::default()).unwrap();
        let (inode, file_type) = (InodeId(geometry.root_inode()), libc::S_IFDIR);
        let admits = |positions: &[u64]| {
            let entry =
                |&next_position| Listed { name: "a".into(), inode, file_type, next_position };
            let answer = Answer::Listed(positions.iter().map(entry).collect());
            Work::List { position: 7, limit: 1 }.admits(&Ok(answer), inode, &geometry)
        };
        assert!(admits(&[7, 8]));
        assert!(!admits(&[7, 7]));
    }
}
