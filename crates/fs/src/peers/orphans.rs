//! Learning every slot's orphans, which a quota's walker finds in no directory.

use std::collections::BTreeSet;
use std::rc::Rc;

use glockworks_format::ORPHANS;
use glockworks_net::LEVEL_OF_0_8;
use serde::{Deserialize, Serialize};

use super::Peers;
use super::allowances::{mounts, read_slots};
use super::messages::Message;
use crate::interface::{Error, InodeId};
use crate::setback::Attempt;
use crate::volume::View;

const LISTED_AT_ONCE: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Orphan {
    pub(crate) inode: InodeId,
    /// Only the node that took its last name knows this.
    pub(crate) last_directory: Option<InodeId>,
}

pub(crate) async fn own_orphans(peers: &Peers, from: u64) -> Attempt<Vec<Orphan>> {
    let node = &peers.node;
    let listed = node
        .inspect(View::Current, |at| ORPHANS.list(at, at.slot_tree(), from, LISTED_AT_ONCE))
        .await?;
    let directories = node.space.reaper.last_directories.borrow();
    let orphan = |inode| Orphan { inode, last_directory: directories.get(&inode).copied() };
    Ok(listed.into_iter().map(InodeId).map(orphan).collect())
}

/// Slots whose nodes cannot be asked are read from the disk.
pub(crate) async fn all_orphans(peers: &Rc<Peers>) -> Attempt<Vec<Orphan>> {
    let (node, mut orphans, mut asked) = (&peers.node, Vec::new(), BTreeSet::new());
    let (view, here) = (node.member.view(), node.member.incarnation());
    for (peer, slot) in mounts(&view).filter(|it| it.0 == here || view.level >= LEVEL_OF_0_8) {
        let mut next = Some(0);
        while let Some(from) = next {
            let listed = if peer == here {
                own_orphans(peers, from).await?
            } else {
                let question = Message::<()>::Orphans { from }.encode();
                let answer = peers.tell_until_heard(peer, question, None).await.ok();
                let listed = answer.and_then(|it| postcard::from_bytes::<Option<_>>(&it).ok()?);
                listed
                    .ok_or_else(|| Error::Unavailable("a node did not list its orphans".into()))?
            };
            next = listed.get(LISTED_AT_ONCE - 1).and_then(|last| last.inode.0.checked_add(1));
            orphans.extend(listed);
        }
        asked.insert(slot);
    }
    let disk = node.member.disk();
    let read =
        async |slot, sector| ORPHANS.read_in_place(&*disk, &node.geometry, slot, sector).await;
    let at_rest =
        read_slots(peers, |slot| !asked.contains(&slot), read).await?.into_values().flatten();
    orphans.extend(at_rest.map(|it| Orphan { inode: InodeId(it), last_directory: None }));
    let is_inode = |it: InodeId| node.geometry.group_of_inode(it.0).is_some();
    orphans.retain(|it| is_inode(it.inode) && it.last_directory.is_none_or(is_inode));
    Ok(orphans)
}
