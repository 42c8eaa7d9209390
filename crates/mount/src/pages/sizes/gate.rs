//! The gate through which every size of a regular file reaches the kernel.
//!
//! The kernel acts on a reply when its caller next runs, which may be long after the file has grown.
//! If the reply changes the size, the kernel cuts its pages down to it, and so destroys whatever has
//! been stored or filled beyond it meanwhile. Three rules prevent that.
//!
//! 1. **No reply makes the kernel's size greater.** A notification does that first, and cuts nothing.
//!    The reply then carries the size that the kernel has, or is made to be dropped.
//! 2. **A reply makes it smaller only while the file's size is held still**, until the cut is over.
//! 3. **A page is handed out only when the kernel's size agrees with it.** The size is at least the
//!    end of the page's data, and no greater if the file ends there.
//!
//! The file system does the rest. It recalls a page in which a file ends before that file grows, and
//! has us raise the size of a file that is open before anybody can see it grow.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{
    Attributes, Cacheable, Error, InodeId, Operations, PAGE_BYTES, SizeHold,
};
use glockworks_fuse::inodes::has_type;
use glockworks_machine::OwnFile;
use glockworks_runtime::{sleep, timeout};
use nix::errno::Errno;

use super::SizeCache;
use super::{Bounds, Effect, Pending};
use crate::admission::context::Context;
use crate::admission::deadlines::in_time;
use crate::barriers::gateway::Gateway;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Outcome;
use crate::handles::OpenFiles;
use crate::handles::table::Access;
use crate::metadata::MetadataCache;
use crate::pages::cache::PageCache;

/// Other nodes wait meanwhile, and would have this one fenced after twice as long. If the cut takes
/// longer, the file may grow under it. Pages that it would spoil are then refused.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_millis(2500);
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A new host tells every watcher afresh, and so may be waiting for the very raise that a seek holds
/// back. The seek then lets that by, and starts again.
const FIRST_PATIENCE_OF_A_SEEK: Duration = Duration::from_millis(50);
const LOOKS_FOR_A_CUT: u32 = 5;
const SHOWN_AT_ONCE: usize = 8;
/// Steady writes can keep the ceiling above the file's size for as long as they go on.
const ROUNDS_TO_FOLLOW: u32 = 3;
/// How often a fill that waits for a cut makes sure that the cut does not wait for the fill.
const DEADLOCK_INTERVAL: Duration = Duration::from_millis(50);

fn is_regular(attributes: &Attributes) -> bool {
    has_type(attributes, libc::S_IFREG)
}

/// Whether it can change the kernel's size while a caller has the kernel's lock on the file.
fn comes_unlocked(pending: &Pending) -> bool {
    matches!(pending.effect, Effect::OwnRaise | Effect::OwnCut | Effect::Create)
}

/// Every size passes through here on its way to the kernel.
pub struct SizeGate<F> {
    pub cx: Rc<Context<F>>,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    pub sizes: Rc<SizeCache>,
    pub files: Rc<OpenFiles<F>>,
}

impl<F: Operations> SizeGate<F> {
    pub fn new(files: Rc<OpenFiles<F>>, sizes: Rc<SizeCache>) -> Rc<Self> {
        Rc::new(Self {
            cx: Rc::clone(&files.cx),
            gateway: Rc::clone(&sizes.gateway),
            metadata: Rc::clone(&sizes.metadata),
            pages: Rc::clone(&sizes.pages),
            sizes,
            files,
        })
    }

    /// Whether the kernel would throw a hot file's pages away for the sake of these attributes. It
    /// does so for each new modification time, though our recalls keep the pages right. A few threads
    /// that keep asking could then take every page away before the fault that it was for has ended.
    pub(crate) fn would_drop_pages(&self, attributes: &Cacheable<Attributes>) -> bool {
        let inode = attributes.value.inode;
        attributes.keep_for.is_zero() && (self.fills_writable(inode) || self.pages.has_pages(inode))
    }

    /// Any page in the kernel can be changed through a mapping, however it was filled.
    pub(crate) fn fills_writable(&self, inode: InodeId) -> bool {
        self.files.handles.borrow().is_mappable(inode)
    }

    /// For a reply whose size nobody is shown: that to a lookup. It must not wait, so it puts in
    /// the kernel's own size.
    pub(crate) fn admit_unseen(&self, attributes: &mut Attributes) {
        let (inode, size) = (attributes.inode, attributes.size);
        if !is_regular(attributes) {
            return;
        }
        if !self.sizes.knows_size(inode) {
            self.sizes.introduce_size(inode, size);
        }
        // The kernel may have dropped the inode just now, and would then take any size.
        attributes.size = self.sizes.size_bounds(inode).floor;
        self.drop_unless_exact(attributes);
    }

    /// Ends when the file may be given another handle. A write through it must not overtake the
    /// file's creation, and a hold that was taken for read-only fills could not serve writable ones.
    /// A handle must find the kernel's size to be the file's, which is `size`.
    pub(crate) async fn admit_open(&self, inode: InodeId, access: Access, size: u64) -> Outcome {
        self.raise_for_a_caller(inode, size).await?;
        let must_lower = match self.sizes.may_hide_end(inode, size) {
            // The kernel would place an append there.
            true => access != Access::Read,
            // Until now this node was no watcher, and so was told of no truncate.
            false => self.may_be_too_great(inode, size),
        };
        if must_lower {
            let attributes = Box::pin(self.cx.filesystem.attributes(inode)).await?.value;
            Box::pin(self.admit_shown(&attributes)).await?;
        }
        let is_in_the_way = |it: &Pending| {
            it.effect == Effect::Create
                || (it.effect.cuts() || it.effect == Effect::Wipe)
                    && access == Access::Both
                    && !self.fills_writable(inode)
        };
        Ok(in_time(self.sizes.see_landed(inode, is_in_the_way)).await?)
    }

    /// Such a caller may see a `fallocate`'s growth before that has recalled the old last page.
    async fn raise_for_a_caller(&self, inode: InodeId, size: u64) -> Result<(), Errno> {
        let floor = self.sizes.size_bounds(inode).floor;
        if floor < size {
            in_time(Box::pin(self.pages.recall_short_catch(inode, floor))).await?;
        }
        self.raise_size(inode, size).await
    }

    /// For the reply to a create that has opened another node's file instead. The kernel installs
    /// its size without any lock on the file. `None` if that could not be made harmless.
    pub(crate) async fn admit_rival(
        &self,
        inode: InodeId,
        thread: u32,
    ) -> Outcome<Option<Attributes>> {
        let mut attributes = self.cx.filesystem.attributes(inode).await?.value;
        if !self.sizes.knows_size(inode) {
            self.admit_new(&attributes, thread);
            return Ok(Some(attributes));
        }
        self.metadata.show(&attributes);
        self.admit_shown(&attributes).await?;
        in_time(self.pages.recall_read_only_pages(inode)).await?;
        in_time(self.sizes.see_landed(inode, |_| true)).await?;
        if !self.sizes.knows_size(inode) {
            self.sizes.introduce_size(inode, attributes.size);
        }
        let Bounds { floor, ceiling } = self.sizes.size_bounds(inode);
        if floor != ceiling || self.files.handles.borrow().is_open(inode) {
            return Ok(None);
        }
        attributes.size = floor;
        self.metadata.take_newest_protection(&mut attributes);
        self.sizes.send_size(inode, thread, floor, Effect::Create);
        Ok(Some(attributes))
    }

    /// For the reply that makes a file, which the kernel cannot have yet.
    pub(crate) fn admit_new(&self, attributes: &Attributes, thread: u32) {
        if is_regular(attributes) {
            self.sizes.introduce_size(attributes.inode, attributes.size);
            self.sizes.send_size(attributes.inode, thread, attributes.size, Effect::Create);
        }
    }

    /// For the reply to a `stat`, whose caller may then count on the size that it was shown. Returns
    /// whether the attributes may be kept.
    pub(crate) async fn admit_shown(&self, attributes: &Attributes) -> Outcome<bool> {
        let (inode, mut size) = (attributes.inode, attributes.size);
        let is_hidden = |size| self.sizes.may_hide_end(inode, size);
        if !is_regular(attributes) || self.may_install(attributes) && !is_hidden(size) {
            return Ok(true);
        }
        // `SEEK_END` goes by the kernel's size, which must follow the file if that changes meanwhile.
        let mut rounds = 0;
        loop {
            if is_hidden(size) {
                in_time(self.gateway.link.caught_up()).await?;
            } else if rounds >= ROUNDS_TO_FOLLOW || !self.may_be_too_great(inode, size) {
                self.raise_for_a_caller(inode, size).await?;
                if !is_hidden(size) {
                    break;
                }
            }
            rounds += 1;
            in_time(Box::pin(self.lower_size(inode, size))).await??;
            size = self.cx.filesystem.attributes(inode).await?.value.size;
        }
        self.drop_unless_exact(attributes);
        Ok(false)
    }

    /// Whether the kernel's size may need lowering, given that the file's has just been `size`.
    fn may_be_too_great(&self, inode: InodeId, size: u64) -> bool {
        let ceiling = self.sizes.size_bounds(inode).ceiling;
        ceiling > size && ceiling > self.cx.filesystem.expected_size(inode)
    }

    /// Whether the file may have turned hot since it had these attributes, and a `SEEK_END` would show that.
    pub(crate) fn was_told_of_more(&self, &Attributes { inode, size, .. }: &Attributes) -> bool {
        let ceiling = self.sizes.size_bounds(inode).ceiling;
        ceiling > size && self.cx.filesystem.may_have_been_told(inode, ceiling)
    }

    /// Keeps the kernel's size from rising until `thread` has run, since the next writer tells of a size
    /// before it is true. The reply must follow in the same poll.
    pub(crate) fn hold_for_seek(&self, inode: InodeId, thread: u32) {
        self.sizes.send_size(inode, thread, self.sizes.size_bounds(inode).ceiling, Effect::Seek);
    }

    /// Follows [`Self::admit_shown`] for a hot file, whose size this node may have been told before
    /// the others that have it open. The reply must follow in the same poll.
    ///
    /// A `stat` returns the size in the reply. A call through a handle may be a `SEEK_END`, which
    /// returns the kernel's, so that is kept from rising until its `seeker` has run.
    pub(crate) async fn admit_hot(&self, attributes: &Attributes, seeker: Option<u32>) -> Outcome {
        let (inode, mut patience) = (attributes.inode, FIRST_PATIENCE_OF_A_SEEK);
        let Some(thread) = seeker else {
            if !self.cx.filesystem.is_size_everywhere(inode, attributes.size) {
                Box::pin(self.cx.filesystem.await_watchers(inode, attributes.size)).await?;
                self.drop_unless_exact(attributes);
            }
            return Ok(());
        };
        let mut rounds = 0;
        loop {
            let size = self.sizes.size_bounds(inode).ceiling;
            if !self.cx.filesystem.is_size_everywhere(inode, size) {
                let held = self.enter_for_a_while(inode, size, Effect::Seek);
                let told =
                    timeout(patience, Box::pin(self.cx.filesystem.await_watchers(inode, size)));
                let Ok(told) = told.await else {
                    patience *= 2;
                    drop(held);
                    sleep(LOOK_INTERVAL).await;
                    continue;
                };
                // A size that was told and has not come true is never returned, however many follow.
                let has_failed = self.cx.filesystem.may_have_been_told(inode, size);
                if !told? && (has_failed || rounds < ROUNDS_TO_FOLLOW) {
                    rounds += u32::from(!has_failed);
                    drop(held);
                    in_time(sleep(LOOK_INTERVAL)).await?;
                    Box::pin(self.show_end(inode)).await?;
                    continue;
                }
            }
            self.drop_unless_exact(attributes);
            self.sizes.send_size(inode, thread, size, Effect::Seek);
            return Ok(());
        }
    }

    /// For a reply that the kernel installs however old it is, under its lock on the file. Puts in
    /// the size to give. The reply must follow in the same poll.
    pub(crate) async fn admit_imposed(&self, attributes: &mut Attributes, thread: u32) -> Outcome {
        if is_regular(attributes) {
            self.metadata.show(attributes);
            self.impose_size(attributes, thread).await?;
            self.metadata.take_newest_protection(attributes);
        }
        Ok(())
    }

    async fn impose_size(&self, attributes: &mut Attributes, thread: u32) -> Outcome {
        let inode = attributes.inode;
        if self.may_be_too_great(inode, attributes.size) {
            let hold = self.hold_size(inode).await?;
            attributes.size = hold.attributes.size;
            in_time(self.sizes.see_landed(inode, comes_unlocked)).await?;
            if self.sizes.size_bounds(inode).ceiling > attributes.size {
                let cut = self.sizes.send_size(inode, thread, attributes.size, Effect::Cut);
                self.keep_through_cut(inode, hold, cut);
                return Ok(());
            }
        }
        attributes.size = self.keep_size(inode, attributes.size, thread).await?;
        Ok(())
    }

    /// Gives the kernel a size of at least `least`, and keeps it so until `thread`, which has the
    /// kernel's lock on the file, is done. Returns that size. The reply must follow in the same poll.
    async fn keep_size(&self, inode: InodeId, least: u64, thread: u32) -> Outcome<u64> {
        loop {
            self.raise_size(inode, least.max(self.sizes.size_bounds(inode).ceiling)).await?;
            in_time(self.sizes.see_landed(inode, comes_unlocked)).await?;
            let Bounds { floor, ceiling } = self.sizes.size_bounds(inode);
            if floor == ceiling && floor >= least {
                self.sizes.send_size(inode, thread, floor, Effect::Keep);
                return Ok(floor);
            }
        }
    }

    /// For the reply to an allocation that makes the file at least `end` long. The kernel clears its
    /// pages from its own size up to that, whatever they hold by then. So it is given the size first.
    pub(crate) async fn admit_allocation(&self, inode: InodeId, end: u64, thread: u32) -> Outcome {
        self.keep_size(inode, end, thread).await.map(drop)
    }

    /// For the reply to a write, after which the kernel's size is at least `end`.
    pub(crate) fn admit_extension(&self, inode: InodeId, end: u64, thread: u32) {
        self.sizes.send_size(inode, thread, end, Effect::Extend);
    }

    /// Stands in for [`Self::admit_extension`] while a write that is done waits to be answered.
    pub(crate) fn announce_extension(&self, inode: InodeId, end: u64) -> impl Drop {
        self.enter_for_a_while(inode, end, Effect::Announced)
    }

    fn enter_for_a_while(&self, inode: InodeId, size: u64, effect: Effect) -> impl Drop {
        let number = self.sizes.send_size(inode, 0, size, effect);
        scopeguard::guard((), move |()| self.sizes.land(inode, |it| it.number == number))
    }

    /// For an append that has made the file end at `end`, and that the kernel takes to go further.
    /// It counts on from its own size, so steady appends would keep that too great. Only a call that
    /// gets between them for its lock can put it right.
    pub(crate) async fn correct_append(&self, inode: InodeId, end: u64) -> Result<(), Errno> {
        if !self.gateway.own_calls.is_refreshing(inode) {
            let touch = async |file: &dyn OwnFile| file.touch().await;
            drop(self.gateway.through_own_mount(inode, Purpose::Refresh, touch));
        }
        in_time(self.pages.recall_pages(inode, end / PAGE_BYTES..u64::MAX, false)).await
    }

    /// For a fill that has found the file to end short of the kernel's size. The pages must be read
    /// again afterwards.
    ///
    /// A write may have to drop one of those very pages before it extends the kernel's size. The fill
    /// cannot wait for such a one, so it is added to `passed`. No other page may be handed out with
    /// that one, since it would stay cached under too great a size.
    pub(crate) async fn lower_for_fill(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
        passed: &mut Vec<u64>,
    ) -> Outcome {
        let size = self.cx.filesystem.attributes(inode).await?.value.size;
        if self.sizes.ceiling_without(inode, passed)
            <= size.max(self.cx.filesystem.expected_size(inode))
        {
            return Ok(());
        }
        let is_raising =
            |it: &Pending| it.effect.raises() && !it.effect.extends() && it.size > size;
        self.await_raise(inode, self.sizes.see_landed(inode, is_raising)).await?;
        while let Some(write) = self.sizes.find_pending(inode, |it| {
            it.effect.extends() && it.size > size && !passed.contains(&it.number)
        }) {
            if !in_time(self.lands_by_itself(inode, pages, write)).await? {
                if pages.end - pages.start > 1 {
                    return Err(Error::OnePageAtATime.into());
                }
                passed.push(write.number);
                let cache = Rc::clone(&self.sizes);
                self.cx.parked.spawn(async move {
                    cache.see_landed(inode, |it| it.number == write.number).await;
                    cache.pages.recall_pages(inode, size / PAGE_BYTES..u64::MAX, false).await;
                });
            }
        }
        in_time(self.lower_size(inode, size)).await?
    }

    /// False as soon as its caller seems to be waiting for one of `pages`. It certainly drops the page
    /// in which it ends, but we do not know where it began.
    async fn lands_by_itself(&self, inode: InodeId, pages: &Range<u64>, write: Pending) -> bool {
        let is_in_its_way = pages.contains(&((write.size - 1) / PAGE_BYTES));
        let interval = if is_in_its_way { LOOK_INTERVAL } else { DEADLOCK_INTERVAL };
        let landed = || self.sizes.see_landed(inode, |it| it.number == write.number);
        while timeout(interval, landed()).await.is_err() {
            if self.sizes.is_blocked_on_a_page(write.thread).await {
                return false;
            }
        }
        true
    }

    /// For a fill of whole pages that reach past the kernel's size, and so do not show how far the
    /// file goes. The pages must be read again afterwards.
    pub(crate) async fn raise_for_fill(&self, inode: InodeId) -> Outcome {
        let size = self.cx.filesystem.attributes(inode).await?.value.size;
        self.await_raise(inode, self.raise_size(inode, size)).await
    }

    /// For a fill whose raise of the size has had to wait. Fails rather than wait for a cut that has
    /// outlived its hold, and may be waiting for this very fill.
    pub(crate) async fn await_raise(&self, inode: InodeId, raise: impl Future) -> Outcome {
        let deadlock = async {
            loop {
                sleep(DEADLOCK_INTERVAL).await;
                let holds_back = |cut: &Pending, it: &Pending| {
                    it.effect == Effect::OwnRaise && it.size > cut.size
                };
                let is_in_the_way = |cut: &Pending| {
                    cut.effect.cuts() && self.sizes.is_pending(inode, |it| holds_back(cut, it))
                };
                if let Some(cut) = self.sizes.find_pending(inode, is_in_the_way)
                    && (cut.thread == 0 || self.sizes.is_blocked_on_a_page(cut.thread).await)
                {
                    tracing::warn!(
                        inode = inode.0,
                        "refused a page that a late truncate would spoil"
                    );
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            raised = in_time(raise) => Ok(raised.map(drop)?),
            () = deadlock => Err(Errno::EIO.into()),
        }
    }

    /// Call when the supervisor has handed the mount back, before any call goes on.
    pub fn note_hidden_ends(self: &Rc<Self>) {
        let mut only_read = Vec::new();
        for (node, size) in self.gateway.link.take_hidden() {
            let inode = self.gateway.inode_of(node);
            self.sizes.note_hidden_end(inode, size);
            if self.files.handles.borrow().is_writable(inode) {
                let session = Rc::clone(self);
                self.cx.start(None, async move { _ = session.show_end(inode).await });
            } else {
                only_read.push(inode);
            }
        }
        // We hear of no growth behind a hidden end, and `FIONREAD` would miss it. Only that call
        // is misled, so these take turns.
        let cache = Rc::clone(&self.sizes);
        self.cx.parked.spawn(async move {
            for some in only_read.chunks(SHOWN_AT_ONCE) {
                join_all(some.iter().map(|&inode| cache.have_size_reviewed(inode))).await;
            }
        });
    }

    /// Lets the file system have a watched file's size put right, as after another node's truncate.
    pub fn take_size_reviews(self: &Rc<Self>) {
        let session = Rc::downgrade(self);
        self.sizes.set_size_reviewer(Box::new(move |inode, done| {
            if let Some(session) = session.upgrade().filter(|it| !it.cx.closing.get()) {
                Rc::clone(&session).cx.start(None, async move {
                    let _the_next_stat_tries_again = session.review_size(inode).await;
                    session.sizes.retire_old_ends(inode).await;
                    drop(done);
                });
            }
        }));
    }

    async fn review_size(&self, inode: InodeId) -> Outcome<u64> {
        // A write that has been answered would bring the old size back when its caller runs.
        if let Some(write) = self.sizes.find_pending(inode, |it| it.effect.extends()) {
            in_time(self.sizes.see_landed(inode, |it| it.number == write.number)).await?;
        }
        self.show_end(inode).await
    }

    /// Gives the kernel the file's true size, and returns that. The kernel places appends by its
    /// own size, and judges them by it against `RLIMIT_FSIZE`, without a request.
    pub(crate) async fn show_end(&self, inode: InodeId) -> Outcome<u64> {
        in_time(self.gateway.link.caught_up()).await?;
        let attributes = Box::pin(self.cx.filesystem.attributes(inode)).await?.value;
        Box::pin(self.admit_shown(&attributes)).await?;
        Ok(attributes.size)
    }

    /// For a direct read that has shown the file to reach `end`. A write on this node may have put
    /// those bytes there, and the kernel takes in its size only when the writer next runs.
    pub(crate) async fn admit_read(&self, inode: InodeId, end: u64) -> Outcome {
        if end > self.sizes.size_bounds(inode).floor {
            let size = Box::pin(self.cx.filesystem.attributes(inode)).await?.value.size;
            self.raise_size(inode, size).await?;
        }
        Ok(())
    }

    async fn raise_size(&self, inode: InodeId, size: u64) -> Result<(), Errno> {
        if self.sizes.size_bounds(inode).floor < size {
            in_time(self.sizes.raise_size(inode, size)).await?;
        }
        Ok(())
    }

    /// Ends when the kernel has had a size no greater than the file's, which had shrunk to `size`.
    /// It waits for no page, though the cut that it starts may.
    async fn lower_size(&self, inode: InodeId, mut size: u64) -> Outcome {
        let is_in_the_way = |it: &Pending| {
            it.effect.sets_size() && !it.effect.cuts() || it.effect == Effect::OwnRaise
        };
        let (mut awaited, mut looks) = (None, 0);
        loop {
            let kept = self.sizes.read_size(inode).await.map_err(|error| {
                tracing::warn!(inode = inode.0, %error, "cannot read the kernel's size of a file");
                Errno::EIO
            })?;
            let is_over = |cut| !self.sizes.is_pending(inode, |it| it.number == cut);
            if kept <= size || awaited.is_some_and(is_over) {
                // A writer that has fallen silent would keep the ceiling up, and every reply dropped.
                self.sizes.chase(inode, |it| it.effect.extends() && it.size > size);
                return Ok(());
            }
            // An earlier write can raise the size again, while our cut waits for our caller's page.
            looks += 1;
            let is_enough = |it: &Pending| {
                it.effect == Effect::Cut && !it.may_be_undone
                    || it.effect.cuts() && looks < LOOKS_FOR_A_CUT
            };
            if let Some(cut) = self.sizes.find_pending(inode, is_enough) {
                (size, awaited) = (size.max(cut.size), Some(cut.number));
                let landed = self.sizes.see_landed(inode, |it| it.number == cut.number);
                let _look_again = timeout(LOOK_INTERVAL, landed).await;
                continue;
            }
            self.sizes.see_landed(inode, is_in_the_way).await;
            // The cut must not wait for fills that the notice of a truncate is holding back.
            let _turn = self.sizes.turn_to_fill(inode).await;
            let hold = self.hold_size(inode).await?;
            size = size.max(hold.attributes.size);
            if self.sizes.size_bounds(inode).ceiling <= size {
                return Ok(());
            }
            if !self.sizes.is_pending(inode, |it| is_in_the_way(it) || is_enough(it)) {
                let cut = self.sizes.start_lowering(hold.attributes);
                self.keep_through_cut(inode, hold, cut);
                (awaited, looks) = (Some(cut), 0);
            }
        }
    }

    async fn hold_size(&self, inode: InodeId) -> Outcome<SizeHold> {
        loop {
            let writable = self.fills_writable(inode);
            let hold = self.cx.filesystem.hold_size(inode, writable).await?;
            if writable || !self.fills_writable(inode) {
                return Ok(hold);
            }
        }
    }

    fn keep_through_cut(&self, inode: InodeId, hold: SizeHold, cut: u64) {
        let cache = Rc::clone(&self.sizes);
        self.cx.parked.spawn(async move {
            let _in_time =
                timeout(LONGEST_HOLD, cache.see_landed(inode, |it| it.number == cut)).await;
            drop(hold);
        });
    }

    /// Whether the kernel has this very size.
    fn may_install(&self, &Attributes { inode, size, .. }: &Attributes) -> bool {
        self.sizes.size_bounds(inode) == Bounds::exactly(size)
    }

    /// Makes the kernel drop the reply, unless it has that size already.
    fn drop_unless_exact(&self, attributes: &Attributes) {
        if !self.may_install(attributes) {
            let node = self.gateway.node_of(attributes.inode);
            let _not_cached = self.gateway.machine.invalidate_attributes(node);
        }
    }
}
