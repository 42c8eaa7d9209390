//! Sizes that a host tells a log's readers before the log has them, through real mounts.

use std::time::Duration;

use futures::future::{join, join3};
use glockworks_cluster::{Kind, LockId};
use glockworks_runtime::timeout;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::eventually;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use nix::errno::Errno;

use crate::followers::{open, pause, play};
use crate::stage::ROOMY;

const WORD: u64 = 8;
const MOMENT: Duration = Duration::from_millis(200);
/// Longer than a host goes on with a call.
const STARVATION: Duration = Duration::from_secs(6);
/// Longer than a call may take.
const LONG_STARVATION: Duration = Duration::from_secs(28);

/// Each of its words is its own offset.
struct Log<'a> {
    stage: &'a Stage,
    end: u64,
    /// The host, and then the others.
    nodes: [usize; 3],
    writers: [Actor; 3],
    readers: [Actor; 3],
}

impl<'a> Log<'a> {
    /// `None` under the policy that gives no file a host.
    async fn hot(stage: &'a Stage) -> Option<Self> {
        let on_all = async |flags| {
            let on = |node| open(stage, node, flags, Temper::PROMPT);
            [on(0).await, on(1).await, on(2).await]
        };
        let (writers, readers) =
            (on_all(O_CREAT | O_WRONLY | O_APPEND).await, on_all(O_RDONLY).await);
        let Ok(Answer::Status(status)) = stage.call(&readers[0], Call::StatFile).await else {
            panic!("the log has no status");
        };
        let mut log = Self { stage, end: 0, nodes: [0, 1, 2], writers, readers };
        for turn in 0..15 {
            log.append(turn % 3).await;
        }
        let lock = LockId::new(Kind::Host, status.inode, 0);
        let is_host = |node| stage.mount(node).life.member().unwrap().tenure(lock).is_some();
        log.nodes.sort_by_key(|&node| !is_host(node));
        if is_host(log.nodes[0]) {
            return Some(log);
        }
        log.close(&[0, 1, 2]).await;
        None
    }

    async fn append(&mut self, node: usize) {
        self.stage.call(&self.writers[node], Call::Write(0, self.end)).await.unwrap();
        self.end += WORD;
    }

    async fn read(&self, node: usize, call: Call) -> Answer {
        self.stage.call(&self.readers[node], call).await.unwrap()
    }

    /// A reader of the last node stands still with the old last page, so that its kernel cannot be
    /// told. Meanwhile `sender` appends, and dies.
    async fn die_appending(&self, sender: usize, meanwhile: impl Future) {
        let (farm, dead) = (&self.stage.simulation.farm, Host::Node(sender as u16));
        self.readers[self.nodes[2]].starve_with_a_page(STARVATION);
        let starve = self.read(self.nodes[2], Call::Send(self.end - WORD));
        let append = async {
            world().sleep(MOMENT).await;
            let write = self.stage.call(&self.writers[sender], Call::Write(0, self.end));
            assert!(!matches!(timeout(MOMENT, write).await, Ok(Ok(_))), "it told nobody");
            let kill = async {
                farm.kill(dead);
                farm.start(dead);
            };
            join(farm.episode(vec![dead], true, kill), meanwhile).await;
        };
        join(starve, append).await;
    }

    /// As [`Self::die_appending`], but the append runs out of time. `then` begins as it fails.
    async fn fail_appending(&self, sender: usize, then: impl Future) {
        self.readers[self.nodes[2]].starve_with_a_page(LONG_STARVATION);
        let starve = self.read(self.nodes[2], Call::Send(self.end - WORD));
        let append = async {
            world().sleep(MOMENT).await;
            let write = self.stage.call(&self.writers[sender], Call::Write(0, u64::MAX));
            assert_eq!(write.await, Err(Errno::EIO));
            then.await;
        };
        self.stage.simulation.farm.episode(vec![], true, join(starve, append)).await;
    }

    async fn close(self, nodes: &[usize]) {
        for &node in nodes {
            for actor in [&self.writers[node], &self.readers[node]] {
                self.stage.call(actor, Call::Close).await.unwrap();
            }
        }
    }
}

#[test]
fn an_append_beside_readers_waits_for_no_commit_and_each_of_them_can_send_it() {
    play(2, async |stage, _| {
        let Some(mut log) = Log::hot(stage).await else { return };
        let [_, one, other] = log.nodes;
        // A node's first open of a hot file may ask for its losses, which does wait.
        stage.call(&open(stage, one, O_RDONLY, Temper::PROMPT).await, Call::Close).await.unwrap();
        for node in [one, one, one, other] {
            log.append(node).await;
        }
        stage.simulation.farm.disk.stall();
        let (began, first) = (world().now(), log.end);
        for node in [one, other, one] {
            log.append(node).await;
        }
        let late = open(stage, one, O_RDONLY, Temper::PROMPT).await;
        assert!(world().now() - began < Duration::from_millis(300), "they waited for the disk");
        stage.simulation.farm.disk.resume();
        for offset in [first + 2 * WORD, first] {
            for node in log.nodes {
                assert_eq!(log.read(node, Call::Send(offset)).await, Answer::Number(offset));
            }
        }
        stage.call(&late, Call::Close).await.unwrap();
        log.close(&[0, 1, 2]).await;
    });
}

/// The sender is the host in half of the seeds. The reader that has been told looks before the outcome, or after it.
#[test]
fn an_append_that_could_not_be_told_to_every_reader_is_never_seen() {
    play(32, async |stage, seed| {
        let Some(mut log) = Log::hot(stage).await else { return };
        let ([host, other, starved], end) = (log.nodes, log.end);
        let (sender, told) = if seed % 2 == 0 { (host, other) } else { (other, host) };
        let look = async {
            let (call, answer) = match seed / 4 % 4 {
                0 => (Call::Send(end), Answer::End),
                1 => (Call::SeekEnd, Answer::Number(end)),
                2 => (Call::Read(end), Answer::End),
                _ => return,
            };
            assert_eq!(log.read(told, call).await, answer);
        };
        log.die_appending(sender, look).await;
        for node in [starved, told] {
            assert_eq!(log.read(node, Call::Send(end)).await, Answer::End);
        }
        log.append(told).await;
        for node in [starved, told] {
            assert_eq!(log.read(node, Call::Send(end)).await, Answer::Number(end));
            assert_eq!(log.read(node, Call::SeekEnd).await, Answer::Number(end + WORD));
        }
        log.close(&[starved, told]).await;
    });
}

/// The append waits with the failed one's telling, or begins just as that size is being taken back.
#[test]
fn an_append_after_a_failed_one_has_the_right_position_or_writes_nothing() {
    play(32, async |stage, seed| {
        let Some(mut log) = Log::hot(stage).await else { return };
        let ([host, other, _], end) = (log.nodes, log.end);
        let (sender, told) = if seed % 2 == 0 { (host, other) } else { (other, host) };
        let (writer, began) = (log.writers[told].clone(), world().now());
        let append_alone = async {
            assert_eq!(writer.kernels_size(), end + WORD, "it was not told");
            if seed / 4 % 4 > 0 {
                world().sleep(began + LONG_STARVATION - world().now()).await;
                pause(150).await;
            }
            if let Err(error) = stage.call(&writer, Call::Write(0, end)).await {
                assert_eq!(error, Errno::EIO);
                stage.call(&writer, Call::Write(0, end)).await.unwrap();
            }
            assert_eq!(writer.position(), end + WORD);
        };
        log.fail_appending(sender, append_alone).await;
        log.end += WORD;
        log.append(sender).await;
        assert_eq!(log.writers[sender].position(), log.end);
        for node in log.nodes {
            assert_eq!(log.read(node, Call::Send(end)).await, Answer::Number(end));
            assert_eq!(log.read(node, Call::SeekEnd).await, Answer::Number(log.end));
        }
        log.close(&[0, 1, 2]).await;
    });
}

/// The failed one is too long for an early answer, and its node only appends, so is not told of it.
#[test]
fn an_append_after_a_failed_one_that_lands_has_the_right_position_or_writes_nothing() {
    const WORDS: u64 = 600;
    play(8, async |stage, _| {
        let Some(mut log) = Log::hot(stage).await else { return };
        let ([host, sender, _], farm) = (log.nodes, &stage.simulation.farm);
        stage.call(&log.readers[sender], Call::Close).await.unwrap();
        for node in [host, sender, host, sender] {
            world().sleep(MOMENT).await;
            log.append(node).await;
        }
        let (writer, end) = (&log.writers[sender], log.end + WORDS * WORD);
        let append = async {
            assert_eq!(stage.call(writer, Call::WriteWords(0, WORDS, 0)).await, Err(Errno::EIO));
            let resume = async {
                world().sleep(Duration::from_millis(1)).await;
                farm.disk.resume();
            };
            let append = async { while stage.call(writer, Call::Write(0, end)).await.is_err() {} };
            join(timeout(LONG_STARVATION, append), resume).await.0.expect("no append succeeded");
        };
        farm.disk.stall();
        farm.episode(vec![], true, append).await;
        assert_eq!(log.read(host, Call::Send(end)).await, Answer::Number(end));
        assert_eq!(writer.position(), end + WORD);
        stage.call(writer, Call::Close).await.unwrap();
        let bystander = log.nodes[2];
        log.close(&[host, bystander]).await;
    });
}

/// The dead node is the host in half of the seeds.
#[test]
fn an_append_that_overlaps_a_dead_nodes_does_not_fail() {
    play(16, async |stage, seed| {
        let Some(mut log) = Log::hot(stage).await else { return };
        let ([host, other, starved], end) = (log.nodes, log.end);
        let (sender, told) = if seed % 2 == 0 { (host, other) } else { (other, host) };
        let append = async {
            assert_eq!(log.writers[told].kernels_size(), end + WORD, "it was not told");
            stage.call(&log.writers[told], Call::Write(0, end)).await.unwrap();
        };
        log.die_appending(sender, append).await;
        log.end += WORD;
        log.append(told).await;
        assert_eq!(log.writers[told].position(), log.end);
        assert_eq!(log.read(starved, Call::Send(end)).await, Answer::Number(end));
        log.close(&[starved, told]).await;
    });
}

/// The survivor's kernel still has the dead node's size. In half of the seeds it opens the log anew.
#[test]
fn an_append_just_after_a_dead_nodes_recovery_does_not_fail() {
    play(64, async |stage, seed| {
        let Some(log) = Log::hot(stage).await else { return };
        let ([host, other, starved], end) = (log.nodes, log.end);
        let (sender, told) = if seed % 2 == 0 { (host, other) } else { (other, host) };
        let member = stage.mount(told).life.member().unwrap();
        let append = async {
            let writer = &log.writers[told];
            assert_eq!(writer.kernels_size(), end + WORD, "it was not told");
            if seed / 4 % 2 == 0 {
                member.next_recovery().await;
            } else {
                for actor in [writer, &log.readers[told]] {
                    stage.call(actor, Call::Close).await.unwrap();
                }
                for (actor, flags) in
                    [(writer, O_WRONLY | O_APPEND), (&log.readers[told], O_RDONLY)]
                {
                    stage.call(actor, Call::Open("/log".into(), flags, 0)).await.unwrap();
                }
            }
            stage.call(writer, Call::Write(0, end)).await.unwrap();
        };
        log.die_appending(sender, append).await;
        assert_eq!(log.read(starved, Call::Send(end)).await, Answer::Number(end));
        log.close(&[starved, told]).await;
    });
}

#[test]
fn an_append_does_not_fail_while_the_notice_of_a_truncate_is_held_up() {
    play(8, async |stage, _| {
        let farm = &stage.simulation.farm;
        let writer = open(stage, 0, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await;
        let appender = open(stage, 1, O_RDWR | O_APPEND, Temper::PROMPT).await;
        stage.call(&writer, Call::Write(0, 0)).await.unwrap();
        stage.call(&writer, Call::Close).await.unwrap();
        let [one, other] = [Host::Node(0), Host::Node(1)];
        let routes = [(one.address(), other.address()), (other.address(), one.address())];
        let truncate = async {
            routes.iter().for_each(|&route| farm.links.cut(route));
            let truncater = open(stage, 0, O_WRONLY | O_TRUNC, Temper::PROMPT).await;
            routes.iter().for_each(|&route| farm.links.mend(route));
            stage.call(&truncater, Call::Close).await.unwrap();
        };
        let append = async {
            world().sleep(MOMENT).await;
            assert_eq!(appender.kernels_size(), WORD, "the notice has come");
            stage.call(&appender, Call::Write(0, 0)).await.unwrap();
        };
        farm.episode(vec![], true, join(truncate, append)).await;
        assert_eq!(stage.call(&appender, Call::SeekEnd).await, Ok(Answer::Number(WORD)));
        stage.call(&appender, Call::Close).await.unwrap();
    });
}

#[test]
fn an_append_that_races_a_truncate_does_not_fail() {
    play(32, async |stage, _| {
        let Some(mut log) = Log::hot(stage).await else { return };
        for _ in 0..20 {
            let [grower, appender] = world().dice.pick(&[[0, 1], [1, 2], [2, 0]]);
            let truncater = world().dice.pick(&[grower, 3 - grower - appender]);
            log.append(grower).await;
            let call = async |node: usize, call| {
                pause(3).await;
                stage.call(&log.writers[node], call).await.unwrap();
            };
            join(call(truncater, Call::Truncate(0)), call(appender, Call::Write(0, 0))).await;
        }
        log.close(&[0, 1, 2]).await;
    });
}

#[test]
fn a_host_takes_a_failed_size_back_before_it_leaves() {
    play(16, async |stage, _| {
        let Some(log) = Log::hot(stage).await else { return };
        let ([host, told, starved], began) = (log.nodes, world().now());
        let leave = async {
            for actor in [&log.writers[host], &log.readers[host]] {
                stage.call(actor, Call::Close).await.unwrap();
            }
            world().sleep(began + LONG_STARVATION - world().now()).await;
            assert_eq!(log.readers[told].kernels_size(), log.end + WORD, "it was not told");
            stage.mount(host).life.ask_to_leave();
        };
        log.fail_appending(host, leave).await;
        let is_true =
            || [told, starved].iter().all(|&it| log.readers[it].kernels_size() == log.end);
        eventually("the size to be taken back", STARVATION, is_true).await;
        log.close(&[told, starved]).await;
    });
}

/// The next append relieves it, so it is not the last of a race, who would tell everybody.
#[test]
fn a_reader_that_opens_during_an_appends_commit_can_send_it_at_either_level() {
    for (seed, level) in (0..8).zip([15, 16].into_iter().cycle()) {
        let replay = format!("run this test again; it failed with seed {seed} at level {level}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_at_level(Upper::RealMount, ROOMY, level).await;
            let stage = &Stage::new(&simulation, String::new());
            assert_eq!(stage.mount(0).life.member().unwrap().view().level, level);
            let mut log = Log::hot(stage).await.unwrap();
            let [host, other, late] = log.nodes;
            for reader in &log.readers {
                stage.call(reader, Call::Close).await.unwrap();
            }
            for node in [late, other, host, other, host] {
                world().sleep(MOMENT).await;
                log.append(node).await;
            }
            let write = |node: usize, word| stage.call(&log.writers[node], Call::Write(0, word));
            let open = Call::Open("/log".into(), O_RDONLY, 0);
            simulation.farm.disk.stall();
            let first = async {
                write(host, log.end).await.unwrap();
                assert_eq!(log.read(late, Call::Send(log.end)).await, Answer::Number(log.end));
            };
            let next = async {
                world().sleep(MOMENT / 10).await;
                log.read(late, open).await;
                write(other, log.end + WORD).await.unwrap();
            };
            let resume = async {
                world().sleep(MOMENT / 2).await;
                simulation.farm.disk.resume();
            };
            join3(first, next, resume).await;
            for actor in log.writers.iter().chain([&log.readers[late]]) {
                stage.call(actor, Call::Close).await.unwrap();
            }
            simulation.stop().await;
        });
    }
}
