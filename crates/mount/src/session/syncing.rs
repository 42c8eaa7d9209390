//! `fsync`, `msync` and `syncfs`. They succeed only if nothing that they answer for was lost.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{
    Committers, Error, InodeId, Loss, LossCounts, LossTally, Operations, PAGE_BYTES,
};
use glockworks_fuse::abi::opcode;
use glockworks_machine::linux::procfs::{Unseen, field_of};
use glockworks_machine::linux::regions::Region;
use glockworks_machine::{Lane, Worker};
use glockworks_runtime::timeout;
use nix::errno::Errno;
use rangemap::RangeSet;

use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::watches::SystemCall;
use crate::durability::at_risk::PUBLISHER;
use crate::names::pairs::Trail;
use crate::pages::WHOLE_FILE;
use crate::session::Session;

const SAVED_AT_ONCE: usize = 64;
/// An `msync` comes with this flag, as an `fdatasync` does.
const ONLY_DATA: u32 = 1;
/// A program can make a look at its mappings block. Its sync then calls all the file's storers.
const LONGEST_LOOK: Duration = Duration::from_secs(2);

/// An outsider stands for itself.
async fn process_of(worker: &dyn Worker, thread: u32) -> Option<u32> {
    match worker.read_about_thread(thread, "status").await {
        Ok(status) => field_of(&status, "Tgid:")?.parse().ok(),
        Err(unseen) => (unseen == Unseen::Ended).then_some(thread),
    }
}

impl<F: Operations> Session<F> {
    pub(crate) async fn sync(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let (handle, flags): (u64, u32) = (call.request.take()?, call.request.take().unwrap_or(0));
        self.files.check_handle(handle).await?;
        self.try_to_acquit_predecessor().await;
        let is_of_a_file = call.request.header.opcode == opcode::FSYNC;
        let may_be_of_a_tile = is_of_a_file
            && flags & ONLY_DATA != 0
            && self.cx.filesystem.can_gather_by_pages(call.inode)
            && self.files.handles.borrow().can_map(handle);
        let tile = match may_be_of_a_tile {
            true => {
                timeout(LONGEST_LOOK, Box::pin(self.own_tile(call, handle))).await.ok().flatten()
            }
            false => None,
        };
        let mut has_stayed = false;
        match tile.clone() {
            Some(pages) => {
                has_stayed =
                    Box::pin(self.cx.filesystem.gather_stores_to(call.inode, pages)).await?;
            }
            None if is_of_a_file => Box::pin(self.cx.filesystem.gather_stores(call.inode)).await?,
            None => {}
        }
        self.data.merge_late_stores(call.inode, WHOLE_FILE).await?;
        let synced = self.data.sync(call.inode, F::sync).await;
        let is_unblemished = has_stayed
            && self.cx.filesystem.losses_at_hand(call.inode) == Some(LossTally::default());
        if is_of_a_file
            && !is_unblemished
            && !self.cx.filesystem.is_snapshot()
            && !matches!(synced, Err(Failure::Filesystem(Error::Unavailable(_) | Error::Fenced)))
        {
            Box::pin(self.read_record_of_losses(call, handle, tile.is_some())).await?;
        }
        // Afterwards, since it may be another call that learns of a loss meanwhile.
        self.collect_losses();
        if self.files.durability.borrow().losses.lacks_storers(call.inode, handle)
            && self.files.handles.borrow().may_have_stored(handle)
        {
            let look = async |worker: &dyn Worker| worker.threads().await;
            let running = in_time(self.gateway.machine.start(look)).await?;
            self.files.durability.borrow_mut().losses.list_storers(call.inode, running);
        }
        self.files.durability.borrow_mut().report_loss(call.inode, handle, call.thread())?;
        synced?;
        call.reply(&())
    }

    async fn read_record_of_losses(&self, call: &Call, handle: u64, is_of_a_tile: bool) -> Outcome {
        let tally = self.cx.filesystem.count_losses(call.inode).await?;
        self.files.pass_over_own_deaths(call.inode, tally);
        let (counts, deaths) = (tally.counts, Loss::DEATHS);
        let mut kinds = vec![Loss::Dropped, Loss::NoSpace];
        if deaths.iter().any(|&death| self.files.is_news(call.inode, counts, death))
            && !is_of_a_tile
            && self.own_tile(call, handle).await.is_none()
        {
            kinds.extend(deaths);
        }
        self.files.note_recorded_losses(call.inode, counts, &kinds);
        let known = self.files.known_losses(call.inode);
        if known.has_more_than(tally.told) {
            self.spare_later_openers(call.inode, known).await;
        }
        Ok(())
    }

    /// Its pages, if it is an `msync` of part of the file, to each page of which this node has stored since
    /// the handle was opened. The record does not say which bytes a dead node had, and to fail such a
    /// call would have one crash end the job of every other tile of a frame.
    async fn own_tile(&self, call: &Call, handle: u64) -> Option<Range<u64>> {
        let addresses = call.addresses_of_msync().await?;
        let (thread, file) = (call.thread(), (self.gateway.device.get(), call.inode));
        let look = async move |worker: &dyn Worker| {
            let regions = match worker.region_around(thread, addresses.clone()).await {
                Some(region) => vec![region],
                None => {
                    let maps = worker.read_about_thread(thread, "maps").await.ok()?;
                    String::from_utf8_lossy(&maps).lines().filter_map(Region::parse).collect()
                }
            };
            let shared = regions.iter().filter(|it| it.is_shared && (it.device, it.inode) == file);
            Some(RangeSet::from_iter(shared.filter_map(|it| it.pages_at(&addresses))))
        };
        let pages = in_time(self.gateway.machine.start_in(Lane::Memory, look)).await.ok()??;
        let whole = 0..self.sizes.size_bounds(call.inode).floor.div_ceil(PAGE_BYTES);
        let span = pages.first()?.start..pages.last()?.end;
        (pages.gaps(&whole).next().is_some()
            && pages.iter().all(|run| self.files.handles.borrow().has_stored_to(handle, run)))
        .then_some(span)
    }

    /// For a truncate to nothing, as by a job that is run again. What was lost before would be gone anyway.
    pub(crate) fn note_emptied(self: &Rc<Self>, inode: InodeId) {
        self.pages.at_risk.tell_publisher(inode);
        let known = self.files.pass_over_earlier_losses(inode);
        if let Some(known) = known {
            let session = Rc::clone(self);
            self.cx.start(None, async move { session.spare_later_openers(inode, known).await });
        }
    }

    async fn spare_later_openers(&self, inode: InodeId, told: LossCounts) {
        let _or_they_are_told_too =
            Box::pin(self.cx.filesystem.note_losses_told(inode, told)).await;
    }

    pub(crate) async fn sync_all(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let synced = self.make_all_durable(call).await;
        self.review_exposure();
        synced?;
        call.reply(&())
    }

    pub(crate) async fn commit_everything(self: &Rc<Self>) -> Outcome<Result<(), Error>> {
        self.try_to_acquit_predecessor().await;
        // A store to a retained page is a change that comes with no request.
        let (changes, may_have_late_stores) = (self.changes.get(), self.data.retains_pages());
        self.data.settle_all_stores().await?;
        let mut synced = self.cx.filesystem.sync_all().await;
        // The `sync` of a machine that has changed nothing here waits for no master.
        if synced.is_ok() && self.changes.get() > self.confirmed_changes.get() {
            synced = Box::pin(self.cx.filesystem.confirm_commits(Committers::Anybody)).await;
            if synced.is_ok() && !may_have_late_stores {
                self.confirmed_changes.update(|confirmed| confirmed.max(changes));
            }
        }
        self.collect_losses();
        Ok(synced)
    }

    /// For a rename or a link, which fail for a file that has lost a write.
    pub(crate) async fn publish(&self, call: &mut Call, trail: Option<Trail>) -> Outcome {
        if self.pages.at_risk.owes_anybody() {
            self.try_to_acquit_predecessor().await;
            self.collect_losses();
        }
        match call.request.header.opcode {
            opcode::LINK => Box::pin(self.names.link(call)).await,
            _ => self.names.rename(call, trail).await,
        }
    }

    /// Whatever the last mount here had listed counts as lost. But if that was only detached, its node
    /// can be made to save it all.
    async fn try_to_acquit_predecessor(&self) {
        let hopeful = self.files.durability.borrow().exposure.hopeful_predecessor();
        let Some((node, inodes)) = hopeful else { return };
        let is_saved = async |inode| {
            self.cx.filesystem.gather_stores(inode).await?;
            self.cx.filesystem.sync(inode).await?;
            self.cx.filesystem.count_losses(inode).await.map(|it| it.told == it.counts)
        };
        let trial = async {
            for some in inodes.chunks(SAVED_AT_ONCE) {
                for outcome in join_all(some.iter().copied().map(&is_saved)).await {
                    if outcome != Err(Error::Stale) && !outcome? {
                        return Ok(false);
                    }
                }
            }
            Outcome::Ok(in_time(self.cx.filesystem.is_answered_by(node)).await?)
        };
        if let Ok(has_lived) = Box::pin(trial).await {
            self.files.durability.borrow_mut().exposure.judge_predecessor(has_lived);
        }
    }

    async fn make_all_durable(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let synced = self.commit_everything().await?;
        // A record that came after this call's report would fail the next `syncfs` too.
        self.await_superblock().await?;
        if call.is_from_outside() {
            self.files.durability.borrow().losses.latest()?;
        }
        // It would use up the error, and `sync; umount` would report nothing.
        if self.files.durability.borrow().losses.has_any()
            && call.system_call().await? == SystemCall::Sync
        {
            return Ok(());
        }
        let (thread, mut owed_to_process) = (call.thread(), Ok(()));
        if self.files.durability.borrow().losses.has_any() {
            let look = async move |worker: &dyn Worker| {
                process_of(worker, thread).await.zip(worker.processes().await.ok())
            };
            // Without a look there is no telling whether this process is owed the error.
            let (process, running) =
                in_time(self.gateway.machine.start(look)).await?.ok_or(Errno::EIO)?;
            owed_to_process =
                self.files.durability.borrow_mut().losses.tell_process(process, running);
        }
        self.files.durability.borrow_mut().report_any_loss(thread).and(owed_to_process)?;
        Ok(synced?)
    }

    pub(crate) async fn await_superblock(&self) -> Outcome {
        let recording = self.files.durability.borrow().superblock.recording();
        if let Some(recording) = recording {
            in_time(recording).await?;
        }
        Ok(())
    }

    /// No sooner, since a change that was never answered is no loss.
    pub(crate) fn list_before_reply(self: &Rc<Self>, call: &mut Call, changed: [Option<u64>; 2]) {
        if changed == [None; 2] {
            return;
        }
        let (session, thread) = (Rc::clone(self), call.thread());
        let changes_bytes = call.request.is_truncate()
            || matches!(call.request.header.opcode, opcode::WRITE | opcode::FALLOCATE);
        let publisher = changes_bytes.then_some(PUBLISHER);
        call.before_reply = Some(Box::new(move || {
            for inode in changed.into_iter().flatten().map(|node| session.gateway.inode_of(node)) {
                if !session.cx.filesystem.is_durable(inode) {
                    for author in [thread].into_iter().chain(publisher) {
                        session.pages.at_risk.add_author(inode, author).or(Err(Errno::EIO))?;
                    }
                    if let Some(made_at) = session.files.handles.borrow().origin_of(inode) {
                        session.pages.at_risk.note_origin(inode, Some(made_at));
                    }
                }
            }
            Ok(())
        }));
    }

    pub fn review_exposure(&self) {
        // First, since an inode whose pages were refused counts as durable.
        self.collect_losses();
        self.data.review_mapped_files();
        self.files.durability.borrow_mut().review(|inode| self.cx.filesystem.is_durable(inode));
    }

    /// Call when a request has succeeded, with the nodes that it was to change.
    pub(crate) fn note_author(&self, changed: [Option<u64>; 2], thread: u32) {
        for node in changed.into_iter().flatten() {
            self.files
                .durability
                .borrow_mut()
                .risks
                .note_author(self.gateway.inode_of(node), thread);
        }
    }

    /// Call when such a request has ended, since a touch may have come while it waited.
    pub(crate) fn note_more_than_a_touch(&self, changed: [Option<u64>; 2]) {
        for node in changed.into_iter().flatten() {
            self.files
                .durability
                .borrow_mut()
                .risks
                .note_more_than_a_touch(self.gateway.inode_of(node));
        }
    }

    /// Takes over what the file system knows to be lost, which must outlive this incarnation.
    /// It also drops what a detached predecessor has saved after all.
    pub fn collect_losses(&self) {
        self.files.durability.borrow_mut().review_inheritance();
        for (inode, error) in self.cx.filesystem.take_losses() {
            self.files.durability.borrow_mut().note_loss(inode, Errno::from_raw(error.errno()));
            if error == Error::Fenced {
                self.files.note_fenced_with_changes(inode);
            }
        }
    }
}
