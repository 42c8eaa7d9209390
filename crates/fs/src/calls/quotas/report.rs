//! Saying how quotas stand. It costs a question to each node, however many files there are.

use std::collections::BTreeMap;

use bytes::Bytes;
use glockworks_cluster::Mode;
use glockworks_format::counts::{Account, Totals};
use glockworks_format::extended_attributes::VALUE_BYTES_MAX;

use super::Quotas;
use crate::access::Credentials;
use crate::calls::names::borders::{glance, nearest_top};
use crate::hot::{Work, answer};
use crate::interface::{Error, InodeId};
use crate::peers::allowances::exact_counts;
use crate::quotas::{Standing, Subject};
use crate::setback::{Attempt, Setback};
use crate::volume::Owner;

/// More than a [`Standing`] takes without its path.
const STANDING_BYTES: usize = 64;
/// The start of a longer path is left out.
const PATH_BYTES_MAX: usize = 4096;

/// The parent and the name of each directory that has been come across.
type KnownNames = BTreeMap<(InodeId, InodeId), Bytes>;

impl Quotas {
    pub(crate) async fn report(
        &self,
        caller: &Credentials,
        (inode, subject): (InodeId, Subject),
    ) -> Attempt<Bytes> {
        if !caller.is_root() && ![Subject::Tree, Subject::User(caller.user)].contains(&subject) {
            return Err(Error::NotPermitted.into());
        }
        let table = self.reread().await?;
        let has_quota = |it| table.quotas.contains_key(&it);
        let accounts: Vec<Account> = match subject {
            Subject::All { from } => table.quotas.range(from..).map(|(&it, _)| it).collect(),
            Subject::User(user) => {
                Vec::from_iter(has_quota(Account::ROOT).then_some(Account::of_user(user)))
            }
            Subject::Tree => {
                let inner = match glance(&self.calls, inode).await? {
                    seen if seen.parent.is_some() => {
                        nearest_top(&self.calls, inode, |it| table.tree_at(it)).await?
                    }
                    file => file.quota_tree,
                };
                let trees = inner.into_iter().flat_map(|it| table.outward(it));
                trees.filter(|&it| has_quota(it)).collect()
            }
        };
        let mut totals = Totals::default();
        if !accounts.is_empty() {
            // What this node has deleted counts until it has been taken apart.
            self.node.space.reaper.await_round().await;
            totals.add(exact_counts(&self.peers).await?.into_values().flatten());
        }
        let counts = Vec::from_iter(totals.0);
        let (mut standings, mut names, mut bytes) = (Vec::new(), KnownNames::new(), 0);
        for account in accounts {
            let path = match account.user() {
                Some(_) => Bytes::new(),
                None => match self.path_of(InodeId(table.quotas[&account].top), &mut names).await {
                    Err(Setback::Failed(Error::Stale)) => continue,
                    path => path?,
                },
            };
            bytes += STANDING_BYTES + path.len();
            if bytes > VALUE_BYTES_MAX {
                break;
            }
            standings.push(Standing {
                account,
                path,
                used: table.total(&counts, account),
                limit: table.quotas.get(&account).copied().unwrap_or_default().limit,
                is_subjects_own: has_quota(account)
                    && (table.quotas[&account].top == inode.0
                        || matches!(subject, Subject::User(_))),
                is_partial: table.walk.is_some_and(|walk| {
                    let tree = if account.user().is_some() { Account::ROOT } else { account };
                    walk.tree == tree || !has_quota(walk.tree) && tree != Account::ROOT
                }),
            });
        }
        Ok(postcard::to_stdvec(&standings).expect("a report can always be encoded").into())
    }

    /// Fails with [`Error::Stale`] if the directory has been removed.
    async fn path_of(&self, mut directory: InodeId, names: &mut KnownNames) -> Attempt<Bytes> {
        let mut path = Vec::new();
        while directory != self.root() {
            if path.len() > PATH_BYTES_MAX {
                return Ok([b"...", &path[..]].concat().into());
            }
            let parent = match glance(&self.calls, directory).await {
                Ok(seen) if seen.links > 0 => seen.parent.ok_or(Error::NotDirectory)?,
                Ok(_) | Err(Setback::Failed(Error::Stale)) if path.is_empty() => {
                    return Err(Error::Stale.into());
                }
                Ok(_) | Err(Setback::Failed(Error::Stale)) => return Err(Setback::Changed),
                Err(setback) => return Err(setback),
            };
            // `glockworks status` looks for the same path in place.
            [directory, parent]
                .map(Owner::Inode)
                .into_iter()
                .for_each(|it| self.node.storage.publish(it));
            let mut position = 0;
            while !names.contains_key(&(parent, directory)) {
                let held = self.locks.lock(parent, Mode::Shared).await?;
                let work = Work::List { position, limit: 1024 };
                let listed = answer!(Listed, self.hosts.perform(&held, work).await?);
                position = listed.last().ok_or(Setback::Changed)?.next_position;
                let directories = listed.into_iter().filter(|it| it.file_type == libc::S_IFDIR);
                names.extend(directories.map(|it| ((parent, it.inode), it.name)));
            }
            path = [b"/", &names[&(parent, directory)][..], &path].concat();
            directory = parent;
        }
        Ok(if path.is_empty() { Bytes::from_static(b"/") } else { path.into() })
    }
}
