//! Tiles of a sparse hot frame, whose host advances it blocks by the stretch, through real mounts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::observer::Totals;
use glockworks_cluster::{Kind, LockId, Mode};
use glockworks_fs::interface::PAGE_BYTES as PAGE;
use glockworks_fs::quotas::{Change, Subject};
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{FALLOC_FL_KEEP_SIZE, O_CREAT, O_RDWR};
use nix::errno::Errno;

use crate::followers::{open, pause};
use crate::stage::{ROOMY, seconds};

/// As the simulator has it.
const STRETCH: u64 = 128 * PAGE;
const STRETCHES: u64 = 4;
const SPAN_PAGES: u64 = 32;
/// For the frame's tree, and its first page.
const OVERHEAD: u64 = 4 * PAGE;

struct Frame {
    stage: Stage,
    inode: u64,
    free_at_first: u64,
}

fn play(seeds: u64, script: impl AsyncFn(&Frame, u64) + Copy + 'static) {
    for seed in 0..seeds {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_under(Upper::RealMount, ROOMY).await;
            script(&Frame::new(&simulation).await, seed).await;
            simulation.stop().await;
        });
    }
}

impl Frame {
    async fn new(simulation: &Rc<Simulation>) -> Self {
        let free_at_first = simulation.usage().await.free_bytes;
        let stage = Stage::new(simulation, String::new());
        let mut writers = Vec::new();
        for node in 0..3 {
            writers.push(open(&stage, node, O_CREAT | O_RDWR, Temper::PROMPT).await);
        }
        stage.call(&writers[0], Call::Truncate(STRETCHES * STRETCH)).await.unwrap();
        for writer in writers.iter().cycle().take(9) {
            stage.call(writer, Call::Write(0, 1)).await.unwrap();
        }
        let Ok(Answer::Status(status)) = stage.call(&writers[0], Call::StatFile).await else {
            panic!("the frame has no status");
        };
        for writer in &writers {
            stage.call(writer, Call::Close).await.unwrap();
        }
        Self { stage, inode: status.inode, free_at_first }
    }

    async fn does(&self, actor: &Actor, call: Call) -> Answer {
        self.stage.call(actor, call).await.unwrap()
    }

    async fn map(&self, node: usize) -> Actor {
        let actor = open(&self.stage, node, O_RDWR, Temper::PROMPT).await;
        self.does(&actor, Call::Map).await;
        actor
    }

    /// Each stores its own offset.
    async fn paint(&self, node: usize, offset: u64) -> Actor {
        let painter = self.map(node).await;
        self.does(&painter, Call::Store(offset, offset)).await;
        painter
    }

    /// Once every node's count has reached the disk.
    async fn used_bytes(&self) -> u64 {
        seconds(15).await;
        self.free_at_first - self.stage.simulation.usage().await.free_bytes
    }

    async fn limit_pages(&self, limit: i64) {
        let (change, root) =
            (Change::Set { blocks: Some(limit), files: None }, self.stage.simulation.root());
        self.stage.mount(0).change_quota(root, Subject::Tree, change).await;
    }

    async fn charged_pages(&self, node: usize) -> u64 {
        self.stage.mount(node).check_count(self.stage.simulation.root()).await.blocks as u64
    }

    /// The host, and then the others.
    fn roles(&self) -> [usize; 3] {
        let lock = LockId::new(Kind::Host, self.inode, 0);
        let is_host =
            |&node: &usize| self.stage.mount(node).life.member().unwrap().tenure(lock).is_some();
        let host = (0..3).find(is_host).expect("the frame is not hot");
        [0, 1, 2].map(|step| (host + step) % 3)
    }

    fn mode_of_span(&self, node: usize, page: u64) -> Mode {
        let span = LockId::new(Kind::Span, self.inode, page - page % SPAN_PAGES);
        self.stage.mount(node).life.member().unwrap().cached_mode(span)
    }

    fn has_page(&self, node: usize, page: u64) -> bool {
        let page = LockId::new(Kind::Page, self.inode, page);
        self.stage.mount(node).life.member().unwrap().cached_mode(page) == Mode::Exclusive
    }

    fn totals(&self, node: usize) -> Totals {
        self.stage.mount(node).life.member().unwrap().observer().totals()
    }

    async fn crash(&self, victims: &[usize]) {
        let farm = &self.stage.simulation.farm;
        let hosts = Vec::from_iter(victims.iter().map(|&it| self.stage.mount(it).life.host));
        let kill = async {
            hosts.iter().for_each(|&host| farm.kill(host));
            hosts.iter().for_each(|&host| farm.start(host));
        };
        farm.episode(hosts.clone(), true, kill).await;
    }
}

#[test]
fn blocks_that_were_not_stored_to_stay_for_as_long_as_any_node_has_a_page_and_no_longer() {
    play(6, async |frame, seed| {
        let [host, first, second] = frame.roles();
        let early = frame.paint(first, STRETCH + 40 * PAGE).await;
        let late = frame.map(if seed % 2 == 0 { host } else { second }).await;
        assert_eq!(frame.does(&late, Call::Load(2 * STRETCH - 40 * PAGE)).await, Answer::Number(0));
        frame.does(&early, Call::Close).await;
        assert!(frame.used_bytes().await >= STRETCH);
        frame.does(&late, Call::Close).await;
        assert!(frame.used_bytes().await <= PAGE + OVERHEAD);
    });
}

#[test]
fn an_advance_goes_back_when_its_file_stops_being_hot() {
    play(6, async |frame, _| {
        let mut painters = Vec::new();
        for (node, stretch) in frame.roles().into_iter().zip(1..) {
            painters.push(frame.paint(node, stretch * STRETCH + 40 * PAGE).await);
        }
        assert!(frame.used_bytes().await >= 3 * STRETCH);
        frame.does(&painters[1], Call::Truncate(STRETCHES * STRETCH - PAGE)).await;
        assert!(frame.used_bytes().await <= 3 * PAGE + OVERHEAD);
        for painter in &painters {
            frame.does(painter, Call::Close).await;
        }
    });
}

#[test]
fn an_allocation_keeps_its_blocks_beside_an_advance_that_a_crash_has_left() {
    play(4, async |frame, _| {
        let [host, ..] = frame.roles();
        frame.paint(host, STRETCH + 40 * PAGE).await;
        frame.crash(&[0, 1, 2]).await;
        let allocator = frame.map(0).await;
        frame.does(&allocator, Call::Allocate(FALLOC_FL_KEEP_SIZE, STRETCH, 2 * STRETCH)).await;
        frame.does(&allocator, Call::Close).await;
        for node in [1, 2, 1, 2] {
            let painter = frame.paint(node, 2 * STRETCH + 40 * PAGE).await;
            frame.does(&painter, Call::Close).await;
        }
        assert!(frame.used_bytes().await >= 2 * STRETCH);
    });
}

#[test]
fn a_mapper_that_stays_goes_on_with_loans_once_room_is_short() {
    play(4, async |frame, _| {
        let [_, painter, filler] = frame.roles();
        let (first, second) = (STRETCH + 40 * PAGE, STRETCH + 41 * PAGE);
        let painter = frame.paint(painter, first).await;
        let filler = frame.stage.cast(filler, 0, Temper::PROMPT);
        frame.does(&filler, Call::Open("/filler".into(), O_CREAT | O_RDWR, 0o666)).await;
        frame.does(&filler, Call::Allocate(0, 0, frame.free_at_first / 10 * 9)).await;
        seconds(15).await;
        frame.does(&filler, Call::Truncate(0)).await;
        assert!(frame.used_bytes().await < STRETCH);
        frame.does(&painter, Call::Store(second, second)).await;
        frame.does(&painter, Call::Sync).await;
        for offset in [first, second] {
            assert_eq!(frame.does(&painter, Call::Read(offset)).await, Answer::Number(offset));
        }
        frame.does(&painter, Call::Close).await;
        frame.does(&filler, Call::Close).await;
    });
}

/// The host dies, or a painter, or both. A painter has closed the frame by then, or has not.
#[test]
fn a_sync_fails_after_a_crash_exactly_if_a_dead_node_had_a_page() {
    play(24, async |frame, seed| {
        let [host, victim, survivor] = frame.roles();
        let victims = [&[host][..], &[victim], &[host, victim]][seed as usize % 3].to_vec();
        let is_closed = seed / 3 % 2 == 0;
        let (theirs, own) = (2 * STRETCH - 16 * PAGE, 2 * STRETCH + 80 * PAGE);
        let collector = frame.paint(survivor, own).await;
        // With its stretch advanced, the painter needs a commit only for its entry.
        frame.does(&collector, Call::Load(STRETCH + 16 * PAGE)).await;
        let painter = frame.paint(victim, theirs).await;
        if is_closed {
            frame.does(&painter, Call::Close).await;
            seconds(1).await;
        }
        frame.crash(&victims).await;

        let is_lost = !is_closed && victims.contains(&victim);
        let synced = frame.stage.call(&collector, Call::Sync).await;
        assert_eq!(synced.err(), is_lost.then_some(Errno::EIO));
        assert_eq!(frame.does(&collector, Call::Read(own)).await, Answer::Number(own));
        let found = frame.does(&collector, Call::Read(theirs)).await;
        assert!(found == Answer::Number(theirs) || is_lost && found == Answer::Number(0));
        frame.does(&collector, Call::Close).await;
        if !victims.contains(&victim) && !is_closed {
            frame.does(&painter, Call::Close).await;
        }
        assert!(frame.used_bytes().await <= 2 * PAGE + OVERHEAD);
    });
}

/// Neighbours share pages, so entries, withdrawals, advances and overwrites are all under way.
#[test]
fn painters_outlast_their_hosts_crash_at_any_moment() {
    play(24, async |frame, _| {
        let [host, painters @ ..] = frame.roles();
        let actors = painters.map(|node| frame.stage.cast(node, 0, Temper::PROMPT));
        let offsets = |painter: u64| (1..40).map(move |tile| tile * 12 * PAGE + 8 * painter);
        let paint = async |painter: u64| {
            let actor = &actors[painter as usize];
            for offset in offsets(painter) {
                let open = Call::Open("/log".into(), O_RDWR, 0);
                for call in [open, Call::Map, Call::Store(offset, offset), Call::Close] {
                    frame.does(actor, call).await;
                }
                pause(30).await;
            }
        };
        let crash = async {
            pause(600).await;
            frame.crash(&[host]).await;
        };
        futures::join!(paint(0), paint(1), crash);
        let collector = frame.map(0).await;
        frame.does(&collector, Call::Sync).await;
        for offset in offsets(0).chain(offsets(1)) {
            assert_eq!(frame.does(&collector, Call::Read(offset)).await, Answer::Number(offset));
        }
        frame.does(&collector, Call::Close).await;
    });
}

/// Plays `script` with two nodes that are not the host, and whose kernels read whole spans around a fault.
fn play_neighbours(script: impl AsyncFn(&Frame, [usize; 2]) + Copy + 'static) {
    thread_local!(static PLAYED: Cell<u32> = const { Cell::new(0) });
    play(72, async move |frame, _| {
        let [_, nodes @ ..] = frame.roles();
        for node in nodes {
            let painter = frame.paint(node, 400 * PAGE).await;
            let is_whole = frame.mode_of_span(node, 400) == Mode::Exclusive;
            frame.does(&painter, Call::Close).await;
            if !is_whole {
                return;
            }
            world().sleep(Duration::from_millis(300)).await;
        }
        script(frame, nodes).await;
        PLAYED.set(PLAYED.get() + 1);
    });
    assert!(PLAYED.get() >= 4);
}

#[test]
fn a_neighbour_waits_for_a_tile_to_be_closed_and_gets_its_spans_whole() {
    play_neighbours(async |frame, [first, second]| {
        let (early, late) = (200 * PAGE, 204 * PAGE);
        let neighbour = frame.map(second).await;
        let painter = frame.paint(first, early).await;
        let finish = async {
            world().sleep(Duration::from_millis(15)).await;
            frame.does(&painter, Call::Close).await;
        };
        futures::join!(finish, frame.does(&neighbour, Call::Store(late, late)));
        assert_eq!(frame.mode_of_span(second, 204), Mode::Exclusive);
        assert_eq!(frame.does(&neighbour, Call::Load(early)).await, Answer::Number(early));
        frame.does(&neighbour, Call::Close).await;
    });
}

#[test]
fn a_painter_that_stays_shares_its_spans_soon_and_keeps_its_page() {
    play_neighbours(async |frame, [first, second]| {
        let (early, late) = (200 * PAGE, 204 * PAGE);
        let painter = frame.paint(first, early).await;
        let began = world().now();
        let neighbour = frame.paint(second, late).await;
        assert!(world().now() - began < Duration::from_millis(400));
        let page = LockId::new(Kind::Page, frame.inode, 200);
        let member = frame.stage.mount(first).life.member().unwrap();
        assert_eq!(member.cached_mode(page), Mode::Exclusive);
        for (actor, offset) in [(&painter, late), (&neighbour, early)] {
            assert_eq!(frame.does(actor, Call::Load(offset)).await, Answer::Number(offset));
            frame.does(actor, Call::Close).await;
        }
    });
}

#[test]
fn a_page_belongs_to_the_nearest_fault_at_or_before_it() {
    play_neighbours(async |frame, [first, second]| {
        // A window that a shortage of memory has cut down to one page looks like a fault there.
        [first, second].into_iter().for_each(|node| frame.stage.keep_pages(node));
        let painter = frame.paint(first, 200 * PAGE).await;
        let neighbour = frame.paint(second, 208 * PAGE + 8).await;
        world().sleep(Duration::from_millis(100)).await;
        assert!((200..208).all(|page| frame.has_page(first, page)));
        assert!((208..248).all(|page| !frame.has_page(first, page)));

        let store = |page| Call::Store(page * PAGE, page * PAGE);
        for (actor, pages) in [(&neighbour, 209..220), (&painter, 201..209)] {
            for page in pages {
                frame.does(actor, store(page)).await;
            }
        }
        // They share one page, and no other has moved with it.
        let pages_of = |node| Vec::from_iter((200..220).filter(|&it| frame.has_page(node, it)));
        assert_eq!([first, second].map(pages_of), [200..209, 209..220].map(Vec::from_iter));
        for offset in (200..220).map(|page| page * PAGE).chain([208 * PAGE + 8]) {
            assert_eq!(frame.does(&neighbour, Call::Load(offset)).await, Answer::Number(offset));
        }
        for actor in [&painter, &neighbour] {
            frame.does(actor, Call::Close).await;
        }
    });
}

#[test]
fn a_tile_that_is_stored_backwards_takes_no_call_for_each_page() {
    play_neighbours(async |frame, [first, second]| {
        let stayer = frame.paint(first, 200 * PAGE).await;
        let painter = frame.paint(second, 230 * PAGE).await;
        let (before, offsets) = (frame.totals(second), (206..230).rev().map(|page| page * PAGE));
        for offset in offsets.clone() {
            frame.does(&painter, Call::Store(offset, offset)).await;
        }
        let calls = frame.totals(second).calls_to_hosts - before.calls_to_hosts;
        assert!(calls <= 12, "{calls} calls for 24 pages");
        for offset in offsets.chain([200 * PAGE]) {
            assert_eq!(frame.does(&stayer, Call::Load(offset)).await, Answer::Number(offset));
        }
        for actor in [&stayer, &painter] {
            frame.does(actor, Call::Close).await;
        }
    });
}

/// Six programs each take the next tile, and share its first and last page. Meanwhile the host dies,
/// with a run of its own among theirs or with none.
#[test]
fn a_crowd_keeps_every_synced_tile_through_a_crash_at_any_moment() {
    const TILES: u64 = 36;
    play(36, async |frame, seed| {
        let [host, nodes @ ..] = frame.roles();
        let (hosts_page, has_a_run) = (100 * PAGE + 16, seed % 2 == 0);
        let offsets = |tile: u64| {
            let pages = 20 + tile * 11..=31 + tile * 11;
            let mut offsets = Vec::from_iter(pages.map(|page| page * PAGE + tile % 2 * 8));
            if (tile + seed).is_multiple_of(5) {
                offsets.reverse();
            }
            offsets
        };
        if has_a_run {
            let painter = frame.paint(host, hosts_page).await;
            frame.does(&painter, Call::Sync).await;
        }
        let next = Cell::new(0);
        let paint = async |node| {
            let actor = frame.stage.cast(node, 0, Temper::PROMPT);
            while next.get() < TILES {
                let tile = next.replace(next.get() + 1);
                for call in [Call::Open("/log".into(), O_RDWR, 0), Call::Map] {
                    frame.does(&actor, call).await;
                }
                for offset in offsets(tile) {
                    frame.does(&actor, Call::Store(offset, offset)).await;
                }
                for call in [Call::Sync, Call::Close] {
                    let answer = frame.stage.call(&actor, call).await;
                    assert!(answer.is_ok() || has_a_run && answer == Err(Errno::EIO), "{answer:?}");
                }
            }
        };
        let crash = async {
            pause(600).await;
            frame.crash(&[host]).await;
        };
        futures::join!(join_all(nodes.repeat(3).into_iter().map(paint)), crash);
        let collector = frame.map(host).await;
        for offset in (0..TILES).flat_map(offsets).chain(has_a_run.then_some(hosts_page)) {
            assert_eq!(frame.does(&collector, Call::Read(offset)).await, Answer::Number(offset));
        }
        let _may_report_the_death = frame.stage.call(&collector, Call::Close).await;
    });
}

/// Its rival asks for the page again at once, and would otherwise have it back first nearly every time.
#[test]
fn a_page_stays_until_the_thread_that_it_was_fetched_for_has_run() {
    const STORES: u64 = 20;
    play(12, async |frame, _| {
        let [_, late, prompt] = frame.roles();
        let temper = Temper { starved: Some((1, Duration::from_millis(40))), computes: false };
        let starved = open(&frame.stage, late, O_RDWR, temper).await;
        frame.does(&starved, Call::Map).await;
        let (rival, is_over) = (frame.map(prompt).await, Cell::new(false));
        frame.does(&starved, Call::Store(0, 0)).await;
        let before = frame.totals(late).calls_to_hosts;
        let store = async {
            for number in 1..=STORES {
                world().sleep(Duration::from_millis(100)).await;
                frame.does(&starved, Call::Store(0, number)).await;
            }
            is_over.set(true);
        };
        let compete = async {
            while !is_over.get() {
                frame.does(&rival, Call::Store(8, 1)).await;
                world().sleep(Duration::from_millis(1)).await;
            }
        };
        futures::join!(store, compete);
        let calls = frame.totals(late).calls_to_hosts - before;
        assert!(calls <= 4 * STORES, "{calls} calls");
        assert_eq!(frame.does(&rival, Call::Load(0)).await, Answer::Number(STORES));
        for actor in [&starved, &rival] {
            frame.does(actor, Call::Close).await;
        }
    });
}

/// The dead node's last span is the first of the window, but the page lies in the next.
#[test]
fn a_dead_painters_spans_hold_up_only_faults_on_their_own_pages() {
    play_neighbours(async |frame, [first, second]| {
        let (beside, within) = (260 * PAGE, 240 * PAGE);
        let neighbour = frame.map(second).await;
        frame.paint(first, 200 * PAGE).await;
        assert_eq!(frame.mode_of_span(first, 255), Mode::Exclusive);
        assert_eq!(frame.mode_of_span(first, 256), Mode::Unlocked);
        let host = frame.stage.mount(first).life.host;
        let farm = &frame.stage.simulation.farm;
        let pause_and_kill = async {
            world().pause(frame.stage.mount(first).life.process);
            let began = world().now();
            frame.does(&neighbour, Call::Store(beside, beside)).await;
            assert!(world().now() - began < Duration::from_secs(1));
            farm.kill(host);
            farm.start(host);
            frame.does(&neighbour, Call::Store(within, within)).await;
        };
        farm.episode(vec![host], true, pause_and_kill).await;
        for offset in [beside, within] {
            assert_eq!(frame.does(&neighbour, Call::Read(offset)).await, Answer::Number(offset));
        }
        let _may_report_the_death = frame.stage.call(&neighbour, Call::Close).await;
    });
}

/// Each gives the lock back with its loans, so none is ever called back.
#[test]
fn a_frame_turns_hot_though_its_painters_never_meet() {
    play(6, async |frame, _| {
        let (stage, path) = (&frame.stage, || "/frames/new".to_string());
        let actors = [0, 1, 2].map(|node| stage.cast(node, 0, Temper::PROMPT));
        frame.does(&actors[0], Call::MakeDirectory("/frames".into(), 0o777)).await;
        for (name, actor) in actors.iter().cycle().take(9).enumerate() {
            let create = Call::OpenAndClose(format!("/frames/{name}"), O_CREAT | O_RDWR, 0o666);
            frame.does(actor, create).await;
        }
        let mut inode = 0;
        for (node, tile) in [0, 1, 2].into_iter().zip(1..) {
            let painter = stage.cast(node, 0, Temper::PROMPT);
            frame.does(&painter, Call::Open(path(), O_CREAT | O_RDWR, 0o666)).await;
            if node == 0 {
                frame.does(&painter, Call::Truncate(STRETCHES * STRETCH)).await;
            }
            if let Answer::Status(status) = frame.does(&painter, Call::StatFile).await {
                inode = status.inode;
            }
            // The page that is only read keeps its loan until the close.
            let (stored, read) = (tile * STRETCH, tile * STRETCH + 64 * PAGE);
            for call in [Call::Map, Call::Store(stored, 1), Call::Load(read), Call::Close] {
                frame.does(&painter, call).await;
            }
            world().sleep(Duration::from_millis(300)).await;
        }
        let member = stage.mount(2).life.member().unwrap();
        assert_eq!(member.cached_mode(LockId::new(Kind::Inode, inode, 0)), Mode::Deferred);
    });
}

/// A `stat` of the directory would stop its reservations, and a create would then take two calls.
#[test]
fn a_first_walk_through_a_directory_that_has_turned_hot_slows_no_create() {
    play(6, async |frame, _| {
        let actors = [0, 1, 2].map(|node| frame.stage.cast(node, 0, Temper::PROMPT));
        let create = async |node: usize, name: u32| {
            let create = Call::OpenAndClose(format!("/shot/{name}"), O_CREAT | O_RDWR, 0o666);
            frame.does(&actors[node], create).await;
        };
        let walk = || frame.stage.call(&actors[2], Call::OpenAndClose("x".into(), 0, 0));
        frame.does(&actors[2], Call::MakeDirectory("/shot".into(), 0o777)).await;
        let Answer::Status(shot) = frame.does(&actors[2], Call::Stat("/shot".into())).await else {
            panic!("the directory has no status");
        };
        // A lookup of the directory would bring its outline.
        frame.does(&actors[2], Call::ChangeDirectory("/shot".into())).await;
        for name in 0..8 {
            create(name as usize % 2, name).await;
        }
        let member = |node| frame.stage.mount(node).life.member().unwrap();
        let host_lock = LockId::new(Kind::Host, shot.inode, 0);
        let maker = usize::from(member(0).tenure(host_lock).is_some());
        seconds(1).await;
        create(maker, 8).await;

        assert_eq!(walk().await, Err(Errno::ENOENT));
        let calls = || member(maker).observer().totals().calls_to_hosts;
        let before = calls();
        for name in 10..20 {
            create(maker, name).await;
        }
        assert!(calls() - before < 15, "{} calls", calls() - before);
    });
}

#[test]
fn mappers_are_charged_to_a_quota_only_for_the_pages_that_they_store_to() {
    play(4, async |frame, _| {
        frame.limit_pages(20).await;
        let mappers = [frame.map(0).await, frame.map(1).await, frame.map(2).await];
        let pages = (STRETCH..STRETCHES * STRETCH).step_by(16 * PAGE as usize);
        for (mapper, offset) in mappers.iter().cycle().zip(pages.clone()) {
            assert_eq!(frame.does(mapper, Call::Load(offset)).await, Answer::Number(0));
        }
        assert!(frame.charged_pages(0).await * PAGE <= OVERHEAD);

        for (mapper, offset) in mappers.iter().cycle().zip(pages).take(15) {
            frame.does(mapper, Call::Store(offset, offset)).await;
            frame.does(mapper, Call::Sync).await;
        }
        assert!((15..=15 + OVERHEAD / PAGE).contains(&frame.charged_pages(1).await));
        for mapper in &mappers {
            frame.does(mapper, Call::Close).await;
        }
    });
}

#[test]
fn a_crash_under_mappers_leaves_a_quota_charged_for_the_stores_alone() {
    play(6, async |frame, seed| {
        frame.limit_pages(1000).await;
        let mut painters = Vec::new();
        for (node, stretch) in (0..3).zip(1..) {
            painters.push(frame.paint(node, stretch * STRETCH + 40 * PAGE).await);
        }
        frame.does(&painters[0], Call::Sync).await;
        let [host, painter, survivor] = frame.roles();
        frame.crash([&[host][..], &[painter], &[host, painter]][seed as usize % 3]).await;
        let _may_tell_of_the_death = frame.stage.call(&painters[survivor], Call::Close).await;
        assert!((3..=3 + OVERHEAD / PAGE).contains(&frame.charged_pages(survivor).await));
        let other = [painter, host].get(seed as usize % 3).map(|&node| &painters[node]);
        if let Some(other) = other {
            let _may_tell_of_the_death = frame.stage.call(other, Call::Close).await;
        }
    });
}

#[test]
fn painters_that_run_into_a_quota_use_all_of_it_and_lose_no_store() {
    const LIMIT: u64 = 60;
    play(6, async |frame, seed| {
        frame.limit_pages(LIMIT as i64).await;
        let painters = [frame.map(0).await, frame.map(1).await, frame.map(2).await];
        let [host, other, survivor] = frame.roles();
        // Its promises must die with it, or be called in.
        let reader = [host, other][seed as usize % 2];
        frame.does(&painters[reader], Call::Load(3 * STRETCH + 64 * PAGE)).await;
        let mut living = vec![survivor, host + other - reader];
        match seed % 3 {
            0 => living.push(reader),
            _ => frame.crash(&[reader]).await,
        }
        let mut stored = Vec::new();
        for (&node, offset) in
            living.iter().cycle().zip((STRETCH..3 * STRETCH).step_by(3 * PAGE as usize))
        {
            match frame.stage.call(&painters[node], Call::Store(offset, offset)).await {
                Ok(_) => stored.push(offset),
                Err(error) => assert_eq!(error, Errno::EFAULT),
            }
        }
        let count = stored.len() as u64;
        assert!((LIMIT - OVERHEAD / PAGE..=LIMIT).contains(&count), "{count} pages found room");
        for offset in stored {
            let read = frame.does(&painters[survivor], Call::Read(offset)).await;
            assert_eq!(read, Answer::Number(offset));
        }
        for node in living {
            let _may_tell_of_the_death = frame.stage.call(&painters[node], Call::Close).await;
        }
        assert!(frame.charged_pages(survivor).await <= LIMIT + OVERHEAD / PAGE);
    });
}

#[test]
fn a_store_to_what_fallocate_has_set_aside_is_not_refused_by_a_quota() {
    play(4, async |frame, seed| {
        let (painter, is_counted_first) = (frame.map(0).await, seed % 2 == 0);
        if is_counted_first {
            frame.limit_pages(1000).await;
        }
        frame.does(&painter, Call::Allocate(0, STRETCH, 4 * PAGE)).await;
        frame.limit_pages(if is_counted_first { 1000 } else { 0 }).await;
        let far = frame.stage.call(&painter, Call::Load(3 * STRETCH)).await;
        assert_eq!(far, if is_counted_first { Ok(Answer::Number(0)) } else { Err(Errno::EFAULT) });
        frame.limit_pages(0).await;
        let unless_it_has_a_block = frame.stage.call(&painter, Call::Load(2 * STRETCH)).await;
        assert!(matches!(unless_it_has_a_block, Ok(Answer::Number(0)) | Err(Errno::EFAULT)));
        frame.does(&painter, Call::Store(STRETCH, 7)).await;
        frame.does(&painter, Call::Sync).await;
        assert_eq!(frame.does(&painter, Call::Read(STRETCH)).await, Answer::Number(7));
        frame.does(&painter, Call::Close).await;
    });
}
