//! Setting quotas, and keeping every node's copy of their table current.
//!
//! The table is changed under the root's lock, committed, and then announced. Nodes also read it now and
//! then, in case its author has died in between.

mod report;
mod room;
mod walk;

use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Mode;
use glockworks_format::counts::Account;
use glockworks_format::quotas::{QUOTAS_MAX, TABLE_NAME, Table, Walk};
use glockworks_format::{Features, extended_attributes};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{beat, random, sleep};

use super::Calls;
use super::names::borders::glance;
use crate::access::Credentials;
use crate::coherence::Locks;
use crate::hot::{Hosts, Work, answer};
use crate::interface::{Error, InodeId, Result};
use crate::node::features::SUPERBLOCK_LOCK;
use crate::node::{Node, patient};
use crate::peers::Peers;
use crate::peers::allowances::{announce_table, call_in_under_lower_limits};
use crate::quotas::{Change, Subject};
use crate::setback::{Attempt, Setback};
use crate::volume::Owner;

const REREAD_EVERY: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Quotas {
    node: Rc<Node>,
    locks: Rc<Locks>,
    peers: Rc<Peers>,
    hosts: Rc<Hosts>,
    calls: Rc<Calls>,
}

/// Returns whether the change is complete. It is not begun while it needs a walk and another is under way.
fn apply(table: &mut Table, account: Account, change: Change, walk: Walk) -> Result<bool> {
    let is_removal = matches!(change, Change::Remove);
    let needs_walk = match is_removal {
        true => account == walk.tree && table.quotas.contains_key(&account),
        false => !table.quotas.contains_key(&walk.tree),
    };
    if needs_walk && table.walk.is_some() {
        return Ok(false);
    }
    table.walk = table.walk.or(needs_walk.then_some(walk));
    match change {
        Change::Remove => drop(table.quotas.remove(&account)),
        Change::Set { blocks: Some(..0), .. } | Change::Set { files: Some(..0), .. } => {
            return Err(Error::Invalid);
        }
        Change::Set { blocks, files } => {
            table.quotas.entry(walk.tree).or_default().top = walk.top;
            let limit = &mut table.quotas.entry(account).or_default().limit;
            limit.blocks = blocks.unwrap_or(limit.blocks);
            limit.files = files.unwrap_or(limit.files);
        }
    }
    if table.quotas.len() > QUOTAS_MAX {
        return Err(Error::TooManyQuotas);
    }
    Ok(table.walk.is_none_or(|it| it.tree != walk.tree))
}

/// Its tag is drawn at random, since inodes may still have that of a quota which has gone.
fn unused_tree(table: &Table) -> Account {
    let mut drawn =
        std::iter::repeat_with(|| NonZeroU32::new(random() as u32)).flatten().map(Account::of_tag);
    let is_unused = |it: &Account| *it != Account::ROOT && !table.quotas.contains_key(it);
    drawn.find(is_unused).expect("the draws never end")
}

impl Quotas {
    pub(crate) fn new(calls: Rc<Calls>) -> Rc<Self> {
        Rc::new(Self {
            node: Rc::clone(&calls.node),
            locks: Rc::clone(&calls.locks),
            peers: Rc::clone(&calls.peers),
            hosts: Rc::clone(&calls.hosts),
            calls,
        })
    }

    fn root(&self) -> InodeId {
        InodeId(self.node.geometry.root_inode())
    }

    pub(crate) async fn change(
        &self,
        caller: &Credentials,
        (inode, subject): (InodeId, Subject),
        value: &[u8],
    ) -> Attempt<()> {
        if !caller.is_root() {
            return Err(Error::NotPermitted.into());
        }
        // An earlier release would not keep the counts up.
        if self.node.member.view().level < LEVEL_OF_0_7 {
            return Err(Error::LevelTooLow.into());
        }
        let change: Change = postcard::from_bytes(value).or(Err(Error::Invalid))?;
        let top = match subject {
            // A user's files may be anywhere, so all of the volume must be counted.
            Subject::User(_) => self.root(),
            Subject::Tree => match glance(&self.calls, inode).await? {
                seen if seen.parent.is_none() => return Err(Error::NotDirectory.into()),
                seen if seen.links == 0 => return Err(Error::NotFound.into()),
                _ => inode,
            },
            Subject::All { .. } => return Err(Error::Invalid.into()),
        };
        let edit = |table: &mut Table| {
            let tree = match top == self.root() {
                true => Account::ROOT,
                false => table.tree_or_walk_at(top.0).unwrap_or_else(|| unused_tree(table)),
            };
            let account =
                if let Subject::User(user) = subject { Account::of_user(user) } else { tree };
            let has_users = table.quotas.keys().any(|it| it.user().is_some());
            if account == Account::ROOT && has_users && matches!(change, Change::Remove) {
                return Err(Error::NotEmpty);
            }
            let walker = self.node.member.incarnation().0;
            apply(table, account, change, Walk { tree, top: top.0, walker })
        };
        let mut stored = self.reread().await?;
        if stored.quotas.len() + 1 >= QUOTAS_MAX && stored.walk.is_none() {
            self.arrange_trees(|_| Ok(())).await?;
            stored = self.reread().await?;
        }
        let mut trial = Table::clone(&stored);
        let mut is_complete = edit(&mut trial)?;
        if trial != *stored {
            self.allow_quotas().await?;
            is_complete = self.update(edit).await?;
        }
        if is_complete || trial != *stored {
            announce_table(&self.peers).await;
            call_in_under_lower_limits(&self.peers, &stored).await;
        }
        if is_complete { Ok(()) } else { Err(Error::Counting.into()) }
    }

    /// Afterwards no earlier program opens the volume, and every node looks for a table.
    async fn allow_quotas(&self) -> Attempt<()> {
        let holder = self.node.member.acquire(SUPERBLOCK_LOCK, patient(Mode::Exclusive)).await?;
        let (disk, (done, outcome)) =
            (self.node.member.disk(), futures::channel::oneshot::channel());
        // The lock must outlast the writes, even if this call is dropped.
        self.node.tasks.spawn(async move {
            _ = done.send(Features::allow_quotas(&*disk).await);
            drop(holder);
        });
        let outcome = outcome.await.or(Err(Error::Fenced))?;
        outcome.map_err(|error| Error::Unavailable(error.to_string()))?;
        if self.node.space.limits.adopt(Table::default()).version == 0 {
            announce_table(&self.peers).await;
        }
        Ok(())
    }

    fn decode(&self, value: Option<&[u8]>) -> Result<Table> {
        let table = value.map_or(Some(Table::default()), Table::decode);
        let damage = || self.node.geometry.inode_place(self.root().0).damage("bad table of quotas");
        Ok(table.filter(|it| it.fits(&self.node.geometry)).ok_or_else(damage)?)
    }

    async fn reread(&self) -> Attempt<Rc<Table>> {
        let held = self.locks.lock(self.root(), Mode::Shared).await?;
        let work = Work::ExtendedAttribute(Bytes::from_static(TABLE_NAME));
        let table = match self.hosts.perform(&held, work).await {
            Err(Setback::Failed(Error::NoSuchAttribute)) => return Ok(Rc::default()),
            found => self.decode(Some(&answer!(Bytes, found?)))?,
        };
        self.adopt_once_durable(table).await
    }

    /// A version that a crash undid would be given out again, for another table.
    async fn adopt_once_durable(&self, table: Table) -> Attempt<Rc<Table>> {
        if self.node.space.limits.table().is_none_or(|known| known.version < table.version) {
            self.node.storage.commit(Owner::Inode(self.root())).await?;
        }
        Ok(self.node.space.limits.adopt(table))
    }

    async fn update<T>(&self, edit: impl Fn(&mut Table) -> Result<T>) -> Attempt<T> {
        let _held = self.locks.lock_exactly(self.root(), Mode::Exclusive).await?;
        let edited = self.node.transact(|change| {
            let tree = change.tree(self.root());
            let old =
                self.decode(extended_attributes::get(change, tree, TABLE_NAME)?.as_deref())?;
            let mut table = old.clone();
            let output = edit(&mut table)?;
            if table != old {
                // A full volume is just when a quota is wanted.
                (change.may_use_reserve, table.version) = (true, old.version + 1);
                extended_attributes::set(change, tree, TABLE_NAME, &table.encode())?
                    .or(Err(Error::NoSpace))?;
            }
            Ok((table, output))
        });
        let (table, output) = edited.await?;
        self.locks.upper.refresh_attributes(self.root());
        self.adopt_once_durable(table).await?;
        // `glockworks status` reads the table in place.
        self.node.storage.publish(Owner::Inode(self.root()));
        Ok(output)
    }

    /// For work that has no caller to give up on it.
    async fn persist<T>(&self, attempt: impl AsyncFn() -> Attempt<T>) -> Result<T> {
        loop {
            match self.node.call_patiently(&attempt).await {
                Err(Error::Unavailable(_) | Error::NoSpace) => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Comes before a node's first call. Damage has been logged, and must not keep the node out.
    pub(crate) async fn load(&self) {
        if self.node.geometry.features().has_quotas() {
            self.node.space.limits.adopt(Table::default());
            let _damaged_or_fenced = self.persist(async || self.reread().await).await;
        }
    }

    /// It never wakes on a volume that has never had a quota.
    pub(crate) async fn keep_current(self: Rc<Self>) {
        let limits = &self.node.space.limits;
        limits.changed.until(|| limits.table().is_some()).await;
        let reread = async {
            loop {
                beat(REREAD_EVERY).await;
                let _until_next_time = self.node.call_patiently(async || self.reread().await).await;
                // A walker may have gone.
                limits.changed.raise();
            }
        };
        futures::future::join(reread, Box::pin(self.walk_when_due())).await;
    }
}
