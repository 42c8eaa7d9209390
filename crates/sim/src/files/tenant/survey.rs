//! Reads a tenant's whole tree back, for the model to judge.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId, PAGE_BYTES, Seek};
use libc::{S_IFDIR, S_IFLNK, S_IFREG};

use super::Tenant;
use crate::files::call::{Answer, Call};
use crate::files::model::{Survey, Surveyed, trimmed};
use crate::files::mount::{Failure, Mount, Outcome};
use crate::world::{detail, world};

const MOST_PAGES_PER_READ: u64 = 64;

impl Tenant {
    /// Surveys the tree through some node other than `doubtful`, which makes whatever an
    /// interrupted call did there safe.
    pub async fn take_stock(&mut self, doubtful: Option<Incarnation>) {
        let simulation = Rc::clone(&self.simulation);
        let is_suitable = |mount: &Mount| Some(mount.who()) != doubtful && !mount.life.is_lost();
        loop {
            let surveyor = simulation.mount_where(is_suitable).await;
            self.handles.retain(|(mount, _)| mount.is_up() && !mount.life.is_lost());
            detail(format_args!("{} surveys {:x?}", surveyor.life.host, self.model.top));
            let lost_before = self.lost_among_those_involved(&surveyor);
            let survey = self.survey(&surveyor).await;
            match survey {
                _ if lost_before != self.lost_among_those_involved(&surveyor) => {}
                Err(Failure::Interrupted) => simulation.rest().await,
                Err(Failure::Refused(error)) => panic!("a survey was refused: {error}"),
                Ok(survey) => {
                    self.model.reconcile(surveyor.who(), &survey, &|who| simulation.is_lost(who));
                    let witnesses = survey.values().map(|found| found.surveyor);
                    self.authors = witnesses.filter(|who| self.authors.contains(who)).collect();
                    return world().count("trees compared with the model", 1);
                }
            }
        }
    }

    fn lost_among_those_involved(&self, surveyor: &Mount) -> usize {
        let holders = self.handles.iter().map(|(mount, _)| mount.who());
        let involved = self.authors.iter().copied().chain(holders).chain([surveyor.who()]);
        involved.filter(|&who| self.simulation.is_lost(who)).count()
    }

    async fn survey(&self, surveyor: &Rc<Mount>) -> Outcome<Survey> {
        let (mut survey, mut waiting) = (Survey::new(), vec![self.model.top]);
        while let Some(id) = waiting.pop() {
            if let Entry::Vacant(unseen) = survey.entry(id) {
                let found = self.examine(surveyor, id).await?;
                let entries = found.listing.iter().flat_map(|listing| listing.entries.values());
                waiting.extend(entries.map(|&(id, _)| id));
                unseen.insert(found);
            }
        }
        for (holder, id) in &self.handles {
            if !survey.contains_key(id) {
                survey.insert(*id, self.examine(holder, *id).await?);
            }
        }
        Ok(survey)
    }

    async fn examine(&self, mount: &Rc<Mount>, id: InodeId) -> Outcome<Surveyed> {
        let status = mount.call(Call::Stat(id)).await?.status();
        let (link_target, pages, extended) = Default::default();
        let surveyor = mount.who();
        let mut found = Surveyed { surveyor, status, listing: None, link_target, pages, extended };
        match status.file_type {
            S_IFDIR => found.listing = Some(mount.call(Call::List(id)).await?.listing()),
            S_IFLNK => found.link_target = mount.call(Call::ReadLink(id)).await?.data(),
            S_IFREG => found.pages = self.read_pages(mount, id).await?,
            _ => {}
        }
        for name in mount.call(Call::ListExtended(id)).await?.names() {
            let value = mount.call(Call::GetExtended(id, name.clone())).await?.data();
            found.extended.insert(name, value);
        }
        Ok(found)
    }

    /// Reads every page that either the model or the file system takes for data.
    async fn read_pages(&self, mount: &Rc<Mount>, inode: InodeId) -> Outcome<BTreeMap<u64, Bytes>> {
        let known = self.model.inodes.get(&inode).map(|file| file.contents.pages.keys());
        let mut wanted: BTreeSet<u64> = known.into_iter().flatten().copied().collect();
        let seek = async |offset, to| match mount.call(Call::Seek(inode, offset, to)).await {
            Err(Failure::Refused(Error::PastTheEnd)) => Ok(None),
            found => found.map(Answer::number).map(Some),
        };
        let mut offset = 0;
        while let Some(start) = seek(offset, Seek::Data).await? {
            let Some(end) = seek(start, Seek::Hole).await? else { break };
            wanted.extend(start / PAGE_BYTES..end.div_ceil(PAGE_BYTES));
            offset = end.max(start + 1);
        }
        let mut pages = BTreeMap::new();
        while let Some(first) = wanted.pop_first() {
            let more = (first + 1..first + MOST_PAGES_PER_READ).take_while(|at| wanted.remove(at));
            let bytes = first * PAGE_BYTES..(first + 1 + more.count() as u64) * PAGE_BYTES;
            let data = mount.call(Call::Read { inode, bytes, cached: false }).await?.data();
            let read = data.chunks(PAGE_BYTES as usize).map(|page| trimmed(page.to_vec()));
            pages.extend((first..).zip(read));
        }
        Ok(pages)
    }
}
