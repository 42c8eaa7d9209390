//! A hot log that is followed in every way while nodes fail, through real mounts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::{Fault, Life};
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper, call};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_WRONLY};

use crate::followers::{open, pause};
use crate::stage::{Node, ROOMY};

const WORD: u64 = 8;
const FARM: Shape = Shape { nodes: 4, ..ROOMY };

/// A call, with the log's length in words that it has shown at the least and at the most.
struct Look {
    call: Call,
    life: Rc<Life>,
    began: Duration,
    ended: Duration,
    least: u64,
    most: u64,
    /// The last of the `least` words.
    word: Option<u64>,
}

struct Append {
    life: Rc<Life>,
    words: u64,
    ended: Duration,
    has_succeeded: bool,
}

#[derive(Default)]
struct Record {
    is_over: Cell<bool>,
    /// The words that have been appended, as far as anybody knows. Readers look around there.
    frontier: Cell<u64>,
    last_word: Cell<u64>,
    appends: RefCell<BTreeMap<u64, Append>>,
    looks: RefCell<Vec<Look>>,
}

/// Waits until the host has a mount. `None` if the open fails.
async fn open_on(stage: &Stage, host: Host, flags: i32) -> Option<(Actor, Rc<Life>)> {
    let life = Rc::clone(&Node::on(&stage.simulation, host).await.mount.life);
    let node = (0..).find(|&node| stage.mount(node).life.host == host)?;
    let starved = world().dice.one_in(8).then_some((20, Duration::from_millis(30)));
    let actor = stage.cast(node, 0, Temper { starved, computes: false });
    stage.call(&actor, Call::Open("/log".into(), flags, 0)).await.ok().map(|_| (actor, life))
}

impl Record {
    async fn keep_using(&self, stage: &Stage, host: Host, flags: i32) {
        let dice = &world().dice;
        let (gap, calls) = (dice.pick(&[20, 100, 600]), dice.pick(&[1, 5, 100]));
        while !self.is_over.get() {
            pause(3 * gap).await;
            let Some((actor, life)) = open_on(stage, host, flags).await else { continue };
            let is_mapped = flags == O_RDONLY && stage.call(&actor, Call::Map).await.is_ok();
            for _ in (0..calls).take_while(|_| !self.is_over.get() && !life.is_lost()) {
                match flags {
                    O_RDONLY => self.look((stage, &actor, &life), is_mapped).await,
                    _ => {
                        self.append((stage, &actor, &life), dice.pick(&[1, 1, 1, 1, 60, 600])).await
                    }
                }
                pause(gap).await;
            }
            let _may_be_fenced = stage.call(&actor, Call::Close).await;
        }
    }

    async fn append(&self, (stage, actor, life): (&Stage, &Actor, &Rc<Life>), words: u64) {
        self.last_word.update(|word| word + 1);
        let word = self.last_word.get();
        let has_succeeded = stage.call(actor, Call::WriteWords(0, words, word)).await.is_ok();
        self.frontier.update(|it| it + if has_succeeded { words } else { 0 });
        let append = Append { life: Rc::clone(life), words, ended: world().now(), has_succeeded };
        self.appends.borrow_mut().insert(word, append);
    }

    async fn look(&self, user: (&Stage, &Actor, &Rc<Life>), is_mapped: bool) {
        let dice = &world().dice;
        let index = (self.frontier.get() + dice.pick(&[0, 0, 1, 1, 2, 61])).saturating_sub(1);
        let call = match dice.below(12) {
            0 => Call::StatFile,
            1 => Call::SeekEnd,
            2 => Call::Read(index * WORD),
            3..6 if is_mapped => Call::Load(index * WORD),
            _ => Call::Send(index * WORD),
        };
        self.look_by(user, call, index).await;
    }

    /// `index` is that of the word that `call` reads, if it reads one.
    async fn look_by(
        &self,
        (stage, actor, life): (&Stage, &Actor, &Rc<Life>),
        call: Call,
        index: u64,
    ) {
        let began = world().now();
        let (least, most, word) = match (&call, stage.call(actor, call.clone()).await) {
            (_, Ok(Answer::Status(it))) => (it.size / WORD, it.size / WORD, None),
            (Call::SeekEnd, Ok(Answer::Number(size))) => (size / WORD, size / WORD, None),
            (_, Ok(Answer::End)) | (Call::Load(_), Ok(Answer::Number(0))) => (0, index, None),
            (_, Ok(Answer::Number(word))) => (index + 1, u64::MAX, Some(word)),
            _ => return,
        };
        if least == most {
            self.frontier.set(least);
        }
        let (life, ended) = (Rc::clone(life), world().now());
        self.looks.borrow_mut().push(Look { call, life, began, ended, least, most, word });
    }

    /// A node that is fenced may lose its own last appends, and what it has seen of them.
    fn judge(&self, log: &[u64]) {
        let (appends, looks) = (self.appends.borrow(), self.looks.borrow());
        let (mut facts, mut ends, mut end) = (Vec::new(), BTreeMap::new(), 0);
        for run in log.chunk_by(PartialEq::eq) {
            let append = appends.get(&run[0]).expect("the log has a word that nobody wrote");
            end += run.len() as u64;
            assert!(ends.insert(run[0], end).is_none(), "append {} is there twice", run[0]);
            assert_eq!(run.len() as u64, append.words, "append {} is torn", run[0]);
            facts.push((append.ended, end));
        }
        for (word, it) in appends.iter().filter(|(_, it)| it.has_succeeded) {
            assert!(ends.contains_key(word) || it.life.is_lost(), "append {word} is lost");
        }
        for Look { call, life, ended, least, word, .. } in looks.iter() {
            let host = life.host;
            let is_true = match word {
                Some(word) => log.get(*least as usize - 1) == Some(word),
                None => *least == 0 || ends.values().any(|end| end == least),
            };
            let is_own = |word| appends.get(&word).is_some_and(|it| Rc::ptr_eq(&it.life, life));
            if !(life.is_lost() && word.is_none_or(is_own)) {
                assert!(is_true, "{call:?} on {host} showed {word:?} up to {least} at {ended:?}");
                facts.push((*ended, *least));
            }
        }
        for Look { call, life, began, most, .. } in looks.iter() {
            let missed = facts.iter().find(|(time, end)| time < began && end > most);
            assert!(missed.is_none(), "{call:?} on {} at {began:?} missed {missed:?}", life.host);
        }
    }
}

/// A node stands still or cannot be reached, which holds a telling up, and another may die meanwhile.
async fn trouble(simulation: &Simulation) {
    let (farm, dice) = (&simulation.farm, &world().dice);
    let node = || Host::Node(dice.below(FARM.nodes.into()) as u16);
    let (slow, other) = (node(), node());
    let delays = [Fault::Pause(slow), Fault::CutOneWay(other, slow), Fault::StallFlushes];
    let deaths =
        [Fault::Kill(other), Fault::Pause(other), Fault::Remount(other), Fault::Congestion];
    let length = || Duration::from_millis(dice.pick(&[300, 2000, 5000, 8000]));
    let second = async {
        pause(1000).await;
        dice.pick(&deaths).inflict(farm, length()).await;
    };
    let both = join(dice.pick(&delays).inflict(farm, length()), second);
    farm.episode(farm.nodes().collect(), true, both).await;
}

async fn words_of_the_log(simulation: &Simulation) -> Vec<u64> {
    let node = Node::on(simulation, Host::Node(0)).await;
    let found = node.does(call::Call::Lookup(node.name("log"))).await;
    let log = node.read(found.status().inode).await;
    let words = log.chunks(8).map(|it| u64::from_le_bytes(it.try_into().unwrap()));
    words.collect()
}

#[test]
fn whatever_fails_no_reader_misses_an_append_or_sees_what_the_log_never_has() {
    for seed in 0..8 {
        let level = [16, 15, 16, 16][seed as usize % 4];
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_at_level(Upper::RealMount, FARM, level).await;
            let (stage, record) = (&Stage::new(&simulation, String::new()), Record::default());
            let maker = open(stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
            for call in [Call::Sync, Call::Close] {
                stage.call(&maker, call).await.unwrap();
            }
            let readers = simulation.farm.nodes().filter(|_| world().dice.percent(60));
            let writers = simulation.farm.nodes().map(|host| (host, O_WRONLY | O_APPEND));
            let users = writers.chain(readers.map(|host| (host, O_RDONLY)));
            let work = join_all(users.map(|(host, flags)| record.keep_using(stage, host, flags)));
            let torment = async {
                for _ in 0..2 {
                    pause(2000).await;
                    trouble(&simulation).await;
                }
                record.is_over.set(true);
            };
            join(work, torment).await;
            record.judge(&words_of_the_log(&simulation).await);
            simulation.stop().await;
        });
    }
}

/// The follower opens the log while it is quiet, so it reads through the page cache, and must rest.
#[test]
fn an_eager_follower_lets_appends_go_first_and_misses_none_though_an_appender_dies() {
    const APPENDS: usize = 600;
    for seed in 0..6 {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_under(Upper::RealMount, FARM).await;
            let (stage, record) = (&Stage::new(&simulation, String::new()), &Record::default());
            let maker = open(stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
            for call in [Call::Write(0, 0), Call::Truncate(0), Call::Sync, Call::Close] {
                stage.call(&maker, call).await.unwrap();
            }
            simulation.farm.links.stop_straggling();
            let life = Rc::clone(&stage.mount(0).life);
            let (follower, reads) = (open(stage, 0, O_RDONLY, Temper::PROMPT).await, Cell::new(0));
            let append = async |node, count| {
                let (actor, life) = open_on(stage, Host::Node(node), O_WRONLY | O_APPEND).await?;
                for _ in (0..count).take_while(|_| !life.is_lost()) {
                    record.append((stage, &actor, &life), 1).await;
                }
                stage.call(&actor, Call::Close).await.ok()
            };
            let append_on_all = |count| join_all((1..FARM.nodes).map(move |it| append(it, count)));
            let follow = async {
                while !record.is_over.get() {
                    let index = record.frontier.get().saturating_sub(1);
                    record
                        .look_by((stage, &follower, &life), Call::Read(index * WORD), index)
                        .await;
                    reads.update(|it| it + 1);
                    pause(1).await;
                }
            };
            let work = async {
                append_on_all(APPENDS / 3).await;
                assert!(
                    reads.get() < APPENDS / 2,
                    "{} reads beside {APPENDS} appends",
                    reads.get()
                );
                let crash = async {
                    pause(50).await;
                    let victim = Host::Node(1 + seed as u16 % 3);
                    Fault::Kill(victim).inflict(&simulation.farm, Duration::ZERO).await;
                };
                let both = async {
                    join(append_on_all(APPENDS / 3), crash).await;
                    record.is_over.set(true);
                };
                simulation.farm.episode(simulation.farm.nodes().collect(), true, both).await;
            };
            join(follow, work).await;
            stage.call(&follower, Call::Close).await.unwrap();
            record.judge(&words_of_the_log(&simulation).await);
            simulation.stop().await;
        });
    }
}

/// A seek would rest under the kernel's lock of the file, and so hold up its own node's appends.
#[test]
fn neither_a_followers_seek_nor_a_reader_of_old_lines_rests() {
    for seed in 0..4 {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_under(Upper::RealMount, FARM).await;
            let (stage, is_over) = (&Stage::new(&simulation, String::new()), &Cell::new(false));
            let maker = open(stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
            for call in [Call::WriteWords(0, 2048, 1), Call::Sync, Call::Close] {
                stage.call(&maker, call).await.unwrap();
            }
            simulation.farm.links.stop_straggling();
            let follower = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
            let historian = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
            stage.call(&historian, Call::Read(0)).await.unwrap();
            let append = async |node| {
                let writer = open(stage, node, O_WRONLY | O_APPEND, Temper::PROMPT).await;
                for _ in 0..400 {
                    stage.call(&writer, Call::WriteWords(0, 1, 1)).await.unwrap();
                }
                is_over.set(true);
                stage.call(&writer, Call::Close).await.unwrap();
            };
            let follow = async {
                let (mut seeking, mut reading) = (Duration::ZERO, Duration::ZERO);
                while !is_over.get() {
                    let began = world().now();
                    let Ok(Answer::Number(size)) = stage.call(&follower, Call::SeekEnd).await
                    else {
                        panic!("the log has no end");
                    };
                    let found = world().now();
                    stage.call(&follower, Call::Read(size - WORD)).await.unwrap();
                    seeking += found - began;
                    reading += world().now() - found;
                    pause(1).await;
                }
                (seeking, reading)
            };
            let read_old_lines = async {
                let began = world().now();
                let mut reads = 0;
                while !is_over.get() {
                    assert_eq!(stage.call(&historian, Call::Read(0)).await, Ok(Answer::Number(1)));
                    reads += 1;
                    pause(1).await;
                }
                (world().now() - began) / reads
            };
            let ((seeking, reading), old_read, _) = futures::join!(
                follow,
                read_old_lines,
                join_all((1..FARM.nodes.into()).map(append))
            );
            assert!(2 * seeking < reading, "seeks took {seeking:?}, and reads {reading:?}");
            assert!(old_read < Duration::from_millis(5), "an old line took {old_read:?}");
            for reader in [follower, historian] {
                stage.call(&reader, Call::Close).await.unwrap();
            }
            simulation.stop().await;
        });
    }
}
