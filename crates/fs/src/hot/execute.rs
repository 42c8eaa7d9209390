//! Doing a piece of work on the node that has the inode, whether as its host or its only user.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_cluster::{Deadline, Incarnation, Tenure};
use glockworks_format::receipts::{self, Receipt};
use glockworks_format::{FileType, Inode};
use glockworks_runtime::{Instant, now};

use super::appends::Follower;
use super::entries::{insert_once, remove_once, rename_once};
use super::{Answer, Deferred, Hosts, Serial, Work};
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId, Interest};
use crate::peers::watchers::{Watchers, Whom, Word};
use crate::setback::{Attempt, Setback};
use crate::signal::Pass;
use crate::volume::entries::{self, Child};
use crate::volume::{Owner, Step, Transaction, View, attributes};

/// In an outage a call can be failed before its own deadline, but not as soon as this.
const SOONEST_FAILURE: Duration = Duration::from_millis(500);

/// Where work is being done, and for whom.
pub(crate) struct Site<'a> {
    pub(crate) hosts: &'a Rc<Hosts>,
    pub(crate) state: &'a InodeState,
    hosting: Option<(&'a Deferred, Tenure)>,
    pub(super) caller: Incarnation,
    /// When another node gives up waiting. This node's own work is dropped with its call.
    until: Option<Instant>,
    /// Keeps the host lock here between the steps of this node's own work. Nodes that each took
    /// the lock for their work would otherwise take it from each other before any had finished.
    stay: RefCell<Option<Pass>>,
    /// The size at which hosted work last saw a file, and those who must know of it first.
    pub(super) size_shown: Cell<Option<(Rc<Watchers>, u64)>>,
    /// The latest commit that hosted work has read from, or written to.
    pub(super) rests_on: Cell<u64>,
    /// Its transactions change no byte that the file already has.
    pub(super) only_appends: Cell<bool>,
    /// The appends that this one is to write too, and afterwards those that it has written.
    pub(crate) followers: Cell<Vec<Follower>>,
}

impl Serial {
    /// What its receipt says, if the work has been done.
    pub(crate) fn result(
        self,
        reading: &mut Transaction,
        inode: InodeId,
        caller: Incarnation,
    ) -> Step<Option<u64>> {
        let is_its = |it: &Receipt| it.incarnation == caller.0 && it.sequence >= self.sequence;
        let receipt = receipts::get(reading, reading.tree(inode), self.slot)?;
        Ok(receipt.filter(is_its).map(|it| it.result))
    }

    pub(crate) fn leave_receipt(
        self,
        change: &mut Transaction,
        inode: InodeId,
        caller: Incarnation,
        result: u64,
    ) -> Step<()> {
        let receipt = Receipt { incarnation: caller.0, sequence: self.sequence, result };
        receipts::put(change, change.tree(inode), self.slot, receipt)
    }
}

impl<'a> Site<'a> {
    pub(super) fn local(hosts: &'a Rc<Hosts>, state: &'a InodeState) -> Self {
        let caller = hosts.node.member.incarnation();
        let (stay, size_shown, rests_on, only_appends, followers) = Default::default();
        Self {
            hosts,
            state,
            hosting: None,
            caller,
            until: None,
            stay,
            size_shown,
            rests_on,
            only_appends,
            followers,
        }
    }

    pub(super) fn hosted(
        hosts: &'a Rc<Hosts>,
        state: &'a InodeState,
        deferred: &'a Deferred,
        tenure: Tenure,
        (caller, until): (Incarnation, Option<Instant>),
        stay: Option<Pass>,
    ) -> Self {
        let (hosting, stay) = (Some((deferred, tenure)), RefCell::new(stay));
        Self { hosting, caller, until, stay, ..Self::local(hosts, state) }
    }

    /// Waits for something that may itself need a host. Work that was keeping the host lock lets
    /// it go meanwhile, and then takes it back, so what it has read of the inode may be out of date.
    pub(crate) async fn step_aside_for<T>(&self, wait: impl Future<Output = T>) -> Attempt<T> {
        let mut wait = pin!(wait);
        if let Some(output) = wait.as_mut().now_or_never() {
            return Ok(output);
        }
        let was_staying = self.stay.take().is_some();
        let output = wait.await;
        if let Some(deferred) = self.deferred().filter(|_| was_staying) {
            let pass = Box::pin(self.hosts.become_host(self.inode(), deferred)).await?;
            self.stay.replace(Some(pass));
        }
        Ok(output)
    }

    pub(crate) fn deferred(&self) -> Option<&Deferred> {
        self.hosting.map(|(deferred, _)| deferred)
    }

    pub(super) async fn execute(&self, work: &Work) -> Attempt<Answer> {
        self.catch_up_for(work).await?;
        let shows_size = match work {
            Work::Describe | Work::Outline | Work::AwaitWatchers(_) => true,
            Work::Watch(word) => {
                word.interest == Interest::Everything && !self.hosts.sizes.tells_first()
            }
            _ => false,
        };
        if shows_size {
            let size = if let Work::AwaitWatchers(size) = work { *size } else { u64::MAX };
            self.outwait_proposals(size).await;
        }
        // The durable view lacks the appends that have been answered early, and those that have failed.
        let is_current = self.hosting.is_none()
            || shows_size
                && (self.has_answered_early()
                    || self.has_told_ahead()
                    || self.may_have_a_failed_change());
        let view = if is_current { View::Current } else { View::Durable };
        match work {
            Work::Claim(claim) => self.grant(claim).await,
            Work::Reserve(reservation) => self.reserve(reservation).await,
            Work::Deliver(delivery) => Box::pin(self.receive(delivery)).await,
            Work::Collect => Box::pin(self.collect()).await,
            Work::Read { offset, length } => self.read(*offset, *length).await.map(Answer::Bytes),
            Work::Append { data, end, drop_privileges, serial } => {
                self.append(data, *end, *drop_privileges, *serial).await.map(Answer::Offset)
            }
            Work::Reread { offset, length } => {
                Box::pin(self.read_exactly(*offset, (*length).into())).await.map(Answer::Bytes)
            }
            Work::Scrub { from, may_fill } => {
                Box::pin(self.scrub(*from, *may_fill)).await.map(Answer::Scrubbed)
            }
            Work::Write(segments) => self.write(segments).await,
            Work::Locate(pages) => self.locate(pages).await.map(Answer::Layout),
            Work::MayStore(pages) => {
                self.note_storer()?;
                self.locate(pages).await.map(Answer::Layout)
            }
            Work::Prepare { pages, enters } => Box::pin(self.prepare(pages, *enters)).await,
            Work::Withdraw => Box::pin(self.take_withdrawal()).await,
            Work::Move(work) => Box::pin(self.move_name(work)).await,
            Work::Attract(directory) => Box::pin(self.attract(*directory)).await,
            Work::Declare(it) => Box::pin(self.take_statement(*it)).await.map(Answer::Losses),
            Work::CountLosses => Box::pin(self.count_losses()).await.map(Answer::Losses),
            Work::Lend(pages) => Box::pin(self.lend(pages)).await,
            Work::Weigh(pages) => Box::pin(self.weigh(pages)).await,
            Work::Repay(runs) => Box::pin(self.take_back(runs)).await,
            Work::Commit => {
                self.rest_on_all_changes();
                Ok(Answer::Done)
            }
            Work::Gather => {
                let watchers = self.enter().map(|_pass| self.hosts.sizes.watchers(self.state))?;
                self.stay.take();
                Box::pin(self.hosts.call_storers(self.inode(), &watchers)).await;
                Ok(Answer::Done)
            }
            Work::AwaitWatchers(size) => {
                let is_true =
                    self.inspect(view, |at| at.inode(self.inode())).await?.size.get() >= *size;
                self.show_at_most(*size);
                Ok(if is_true || !self.hosts.sizes.tells_first() {
                    Answer::Done
                } else {
                    Answer::Declined
                })
            }
            Work::Find(name) if self.hosting.is_some() => self.find_settled(name).await,
            _ if work.changes_inode() => self.transact(|change| self.step(change, work)).await,
            _ => self.inspect(view, |reading| self.step(reading, work)).await,
        }
    }

    /// What `name` durably stands for, once any change to it that has been made is durable too.
    ///
    /// The asker may hold the named inode's lock, and then takes the answer to be final. But a
    /// rename outlives that lock's last holder, if that died or ran out of time.
    async fn find_settled(&self, name: &Bytes) -> Attempt<Answer> {
        let current =
            self.inspect(View::Current, |at| entries::find(at, self.inode(), name)).await?;
        self.settle_name(name, current).await
    }

    /// Answers that `name` stands for `current`, as has just been read, once that is durable.
    pub(super) async fn settle_name(
        &self,
        name: &Bytes,
        current: Option<Child>,
    ) -> Attempt<Answer> {
        let (inode, roster_epoch) = (self.state.id, self.hosts.node.member.view().roster_epoch);
        let durable =
            self.inspect(View::Durable, |at| entries::find_stored(at, inode, name)).await?;
        if current != durable {
            self.hosts.node.storage.commit(Owner::Inode(inode)).await?;
        }
        if let (Some(deferred), Some(child)) = (self.deferred(), current)
            && child.file_type == libc::S_IFREG
            && let Some(tips) =
                deferred.tipster.borrow_mut().note(self.caller, roster_epoch, name, child)
        {
            return Ok(Answer::FoundWithTips(child, tips));
        }
        Ok(Answer::Found(current))
    }

    /// The kinds of work that are one transaction.
    fn step(&self, at: &mut Transaction, work: &Work) -> Step<Answer> {
        let inode = self.state.id;
        Ok(match work {
            Work::Describe | Work::Outline => {
                self.state.has_unseen_version.update(|it| it && self.hosting.is_none());
                Answer::Description(attributes::describe(at, inode)?)
            }
            Work::Meet(number) => {
                let is_a_log = self.hosts.sizes.watchers(self.state).is_of_a_log();
                let interest = if is_a_log { Interest::Appends } else { Interest::Everything };
                self.watch(at, Word { interest, number: *number })?
            }
            Work::Watch(word) => self.watch(at, *word)?,
            Work::SetAttributes { changes, last_page, serial } => {
                self.once(at, *serial, |at| {
                    attributes::change_hosted(at, inode, changes, *last_page).map(|()| 0)
                })?;
                Answer::Description(attributes::attributes_of(&at.inode(inode)?))
            }
            Work::ExtendedAttribute(name) => Answer::Bytes(attributes::extended(at, inode, name)?),
            Work::ExtendedAttributeNames { position } => {
                Answer::Names(attributes::extended_names(at, inode, *position)?)
            }
            Work::Find(name) => {
                self.state.note_hints(&at.inode(inode)?);
                Answer::Found(entries::find(at, inode, name)?)
            }
            Work::List { position, limit } => {
                Answer::Listed(entries::list(at, inode, *position, *limit)?)
            }
            Work::Insert { name, child } => insert_once(at, inode, name, *child)?,
            Work::Remove { name, child } => remove_once(at, inode, name, *child)?,
            Work::Rename { from, to, child, replaced } => {
                rename_once(at, (inode, from), (inode, to), *child, *replaced)?
            }
            Work::Locate(_)
            | Work::MayStore(_)
            | Work::Read { .. }
            | Work::Reread { .. }
            | Work::Scrub { .. }
            | Work::Append { .. }
            | Work::Write(_)
            | Work::Move(_)
            | Work::Claim(_)
            | Work::Reserve(_)
            | Work::Deliver(_)
            | Work::Collect
            | Work::Gather
            | Work::Declare(_)
            | Work::CountLosses
            | Work::Lend(_)
            | Work::Weigh(_)
            | Work::Repay(_)
            | Work::Prepare { .. }
            | Work::Withdraw
            | Work::Commit
            | Work::AwaitWatchers(_)
            | Work::Attract(_) => {
                unreachable!("this is not one transaction")
            }
        })
    }

    fn watch(&self, reading: &mut Transaction, word: Word) -> Step<Answer> {
        let file = attributes::describe(reading, self.inode())?;
        let deferred = self.deferred().ok_or(Setback::Changed)?;
        let watchers = self.hosts.sizes.watchers(self.state);
        self.state.has_unseen_version.set(false);
        if self.hosts.sizes.tells_first() {
            let size = watchers.size_for_a_joiner(file.size);
            watchers.join(self.caller, word, size);
            return Ok(Answer::Joined(None, file, word.interest, size));
        }
        let mut uncommitted = deferred.tails.uncommitted.borrow_mut();
        let tail = match word.interest {
            Interest::Appends => {
                let end = uncommitted.answered_end();
                uncommitted.lend(self.caller, end, file.size)
            }
            // An append has been answered early since the view was chosen.
            _ if uncommitted.answered_end() > file.size => return Err(Setback::Changed.into()),
            _ => None,
        };
        let size = tail.as_ref().and_then(|it| it.end()).unwrap_or(file.size);
        watchers.join(self.caller, word, size);
        Ok(tail.map_or(Answer::Met((file, word.interest)), |it| Answer::EarlyMet(file, it)))
    }

    /// Lets the host lock go, for work that has only its answer left to give, or that is about to
    /// wait for another inode. True if the work was keeping it.
    pub(super) fn leave(&self) -> bool {
        self.stay.take().is_some()
    }

    /// Keeps the host lock here until [`Self::leave`], even if it is called back meanwhile.
    pub(super) fn stay(&self) -> Attempt<()> {
        if let Some(pass) = self.enter()? {
            self.stay.replace(Some(pass));
        }
        Ok(())
    }

    /// Keeps the host lock here, if this work depends on it.
    pub(crate) fn enter(&self) -> Attempt<Option<Pass>> {
        if self.stay.borrow().is_some() {
            return Ok(None);
        }
        let enter =
            |(deferred, tenure): (&Deferred, _)| deferred.enter(tenure).ok_or(Setback::NotHost);
        self.hosting.map(enter).transpose()
    }

    pub(crate) async fn inspect<T>(
        &self,
        view: View,
        mut body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        let _pass = self.enter()?;
        let done = self.hosts.node.inspect(view, |at| Ok((body(at)?, self.hosted_size(at)?))).await;
        if view == View::Current {
            self.rest_on_all_changes();
        }
        Ok(self.note_size(done?))
    }

    pub(crate) async fn transact<T>(
        &self,
        mut body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        if self.hosting.is_none() {
            return self.hosts.transact_resizing(self.state, body).await;
        }
        let _pass = self.enter()?;
        let untold = Cell::new(None);
        let mut checked = |change: &mut Transaction| {
            // The locks that a dead caller relied on may be another node's by now.
            if !self.hosts.node.member.is_member(self.caller) {
                return Err(Error::Fenced.into());
            }
            if self.until.is_some_and(|until| now() >= until) {
                return Err(Setback::NotHost.into());
            }
            let view = self.hosts.node.member.view();
            change.author = view.members.get(&self.caller).and_then(|it| it.slot);
            let before = self.hosted_size(change)?;
            let (output, size) = (body(change)?, self.hosted_size(change)?);
            if let Some(size) = size.filter(|_| size > before && self.hosts.sizes.tells_first())
                && self.hosts.sizes.watchers(self.state).are_behind(size, Whom::Readers)
            {
                change.enter_charges()?;
                untold.set(Some(size));
                return Err(Setback::Changed.into());
            }
            Ok((output, size))
        };
        let mut _proposal = None;
        let done = loop {
            let done = self.hosts.node.transact(&mut checked).await;
            let Some(size) = untold.take() else { break done };
            Box::pin(_proposal.insert(self.propose(size)).tell_readers()).await;
        };
        self.rest_on_all_changes();
        if let Some(deferred) = self.deferred().filter(|_| !self.only_appends.get()) {
            deferred.last_rewrite.set(self.rests_on.get());
        }
        self.note_doubt();
        Ok(self.note_size(done?))
    }

    fn note_doubt(&self) {
        let Some(deferred) = self.deferred() else { return };
        let (commit, mut in_doubt) = (self.rests_on.get(), deferred.in_doubt.borrow_mut());
        let from = self.until.unwrap_or(Deadline::current().end()).min(now() + SOONEST_FAILURE);
        in_doubt.retain(|it| !self.hosts.node.storage.is_durable(it.0));
        match in_doubt.last_mut().filter(|it| it.0 == commit) {
            Some(same) => same.1 = same.1.min(from),
            None => in_doubt.push((commit, from)),
        }
    }

    /// Whoever looks after a call has failed must see its change, or never see it.
    fn may_have_a_failed_change(&self) -> bool {
        let is_overdue =
            |it: &(u64, Instant)| now() >= it.1 && !self.hosts.node.storage.is_durable(it.0);
        self.deferred().is_some_and(|it| it.in_doubt.borrow().iter().any(is_overdue))
    }

    /// The durable size, if a read up to `wanted_end` may take the file to end there. It need then wait
    /// for no append, of which a busy log always has some on their way to the disk.
    pub(super) fn settled_size(&self, wanted_end: u64) -> Option<u64> {
        let (storage, deferred) = (&self.hosts.node.storage, self.deferred()?);
        let size = Inode::view(&storage.durable_inode(self.inode())?).size.get();
        // The other appends have not been answered, and so need not have happened yet.
        let is_the_end = || !self.has_answered_early() && !self.may_have_a_failed_change();
        (storage.is_durable(deferred.last_rewrite.get()) && (wanted_end <= size || is_the_end()))
            .then_some(size)
    }

    /// For work that shows nothing past `size`, which is durable.
    pub(super) fn rest_on_rewrites(&self, size: u64) {
        self.deferred().inspect(|deferred| self.rests_on.set(deferred.last_rewrite.get()));
        self.show_at_most(size);
    }

    fn show_at_most(&self, size: u64) {
        let shown = self.size_shown.take();
        self.size_shown.set(shown.map(|(watchers, latest)| (watchers, latest.min(size))));
    }

    fn rest_on_all_changes(&self) {
        if self.hosting.is_some() {
            self.rests_on.set(self.hosts.node.storage.last_commit(Owner::Inode(self.inode())));
        }
    }

    /// `None` unless the inode is a regular file, and hosted.
    fn hosted_size(&self, at: &mut Transaction) -> Step<Option<u64>> {
        let stored = self.hosting.map(|_| at.inode(self.inode())).transpose()?;
        Ok(stored.filter(|it| it.file_type() == Some(FileType::Regular)).map(|it| it.size.get()))
    }

    fn note_size<T>(&self, (output, size): (T, Option<u64>)) -> T {
        if let Some(size) = size {
            let watchers = self.hosts.sizes.watchers(self.state);
            watchers.note_size(size);
            self.size_shown.set(Some((watchers, size)));
        }
        output
    }

    /// Runs `body` unless its receipt is there already.
    pub(crate) fn once(
        &self,
        change: &mut Transaction,
        serial: Option<Serial>,
        body: impl FnOnce(&mut Transaction) -> Step<u64>,
    ) -> Step<u64> {
        let Some(serial) = serial else { return body(change) };
        if let Some(result) = serial.result(change, self.inode(), self.caller)? {
            return Ok(result);
        }
        let result = body(change)?;
        serial.leave_receipt(change, self.inode(), self.caller, result)?;
        Ok(result)
    }

    pub(super) fn caller(&self) -> Incarnation {
        self.caller
    }

    pub(crate) fn inode(&self) -> InodeId {
        self.state.id
    }
}
