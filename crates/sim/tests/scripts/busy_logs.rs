//! The whole farm's log, on links so slow that nothing counts but the round trips in a row.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::{Kind, LockId};
use glockworks_runtime::timeout;
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::farm::{Farm, Fault};
use glockworks_sim::files::call;
use glockworks_sim::files::races::Stage;
use glockworks_sim::files::{Shape, Simulation, Upper, Volume};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_WRONLY};

use crate::followers::open;
use crate::stage::{Node, ROOMY, bytes, heat, tell};

const NODES: usize = 96;
const PROGRAMS_ON_EACH: usize = 8;
/// Between one program's lines, so that the farm makes 2,000 a second.
const MEAN_GAP: Duration = Duration::from_millis(384);
const LINE_WORDS: u64 = 16;
/// The disk's is twice as long.
const ROUND_TRIP: Duration = Duration::from_millis(10);
const WARM_UP: Duration = Duration::from_secs(1);

fn slow_links_down(farm: &Farm) {
    farm.links.stop_straggling();
    let way = ROUND_TRIP.as_millis() as u64 / 2;
    for node in farm.nodes() {
        let delay = |from: Host, to: Host, way| {
            farm.links.spoil((from.address(), to.address()), Flaw::Delay(way));
        };
        farm.nodes().filter(|&it| it != node).for_each(|other| delay(node, other, way));
        for (server, way) in farm.masters().map(|it| (it, way)).chain([(Host::Disk, 2 * way)]) {
            delay(node, server, way);
            delay(server, node, way);
        }
    }
}

async fn read_the_end(stage: &Stage, node: usize) {
    let reader = open(stage, node, O_RDONLY, Temper::PROMPT).await;
    let Ok(Answer::Status(log)) = stage.call(&reader, Call::StatFile).await else {
        panic!("the log has no status");
    };
    assert_eq!(stage.call(&reader, Call::Read(log.size - 8)).await, Ok(Answer::Number(1)));
    stage.call(&reader, Call::Close).await.unwrap();
}

/// The median append must take less than `most` round trips, with its wait for the kernel's lock.
fn append_at_the_peak(reviews_in_a_hundred: u64, most: f64) {
    world::run(0, "run this test again".into(), Detail::OnFailure, async move {
        let volume = Volume { slots: 128, ..Volume::ROOMY };
        let shape = Shape { nodes: NODES as u16, volume, ..ROOMY };
        let simulation = Simulation::start_under(Upper::RealMount, shape).await;
        let (stage, times) = (&Stage::new(&simulation, String::new()), RefCell::new(Vec::new()));
        slow_links_down(&simulation.farm);
        let maker = open(stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        stage.call(&maker, Call::Close).await.unwrap();
        let start = world().now();
        let work = async |node| {
            let mut due = start;
            while world().now() < start + 4 * WARM_UP {
                due += world().dice.duration(Duration::ZERO..2 * MEAN_GAP);
                world().sleep(due.saturating_sub(world().now())).await;
                let writer = open(stage, node, O_WRONLY | O_APPEND, Temper::PROMPT).await;
                let began = world().now();
                stage.call(&writer, Call::WriteWords(0, LINE_WORDS, 1)).await.unwrap();
                if began > start + WARM_UP {
                    times.borrow_mut().push(world().now() - began);
                }
                stage.call(&writer, Call::Close).await.unwrap();
                if world().dice.percent(reviews_in_a_hundred) {
                    read_the_end(stage, node).await;
                }
            }
        };
        join_all((0..NODES * PROGRAMS_ON_EACH).map(|program| work(program % NODES))).await;
        let mut times = times.take();
        times.sort();
        let [median, slow] =
            [50, 99].map(|it| times[times.len() * it / 100].div_duration_f64(ROUND_TRIP));
        println!("round trips: {median:.2}, and {slow:.2} for the slowest 1%");
        assert!(median < most, "an append takes {median:.1} round trips");
        simulation.stop().await;
    });
}

#[test]
fn an_append_at_the_peak_waits_for_no_commit() {
    append_at_the_peak(0, 2.0);
}

#[test]
fn appends_keep_up_with_the_peak_though_the_log_has_readers() {
    append_at_the_peak(10, 8.0);
}

#[test]
fn a_tail_that_slow_commits_have_made_long_is_put_back_whole() {
    const LINES: u8 = 200;
    const LINE: usize = 250;
    tell(ROOMY, async |simulation, mut nodes| {
        let (log, farm) = (nodes[0].make_file("log", bytes(0, 1)).await, &simulation.farm);
        heat(log, [&nodes[0], &nodes[1]]).await;
        let lock = LockId::new(Kind::Host, log.0, 0);
        let is_host = |it: &Node| it.mount.life.member().unwrap().tenure(lock).is_some();
        nodes.sort_by_key(|it| !is_host(it));
        let [host, one, other] = &nodes;
        if !is_host(host) {
            return;
        }
        farm.links.stop_straggling();
        let become_keepers = async {
            for node in [one, other] {
                node.append(log, bytes(0, 1)).await.unwrap();
            }
        };
        farm.disk.slow_path(host.host, Duration::from_millis(60), become_keepers).await;
        let lines = Vec::from_iter((1..=LINES).map(|line| bytes(line, LINE)));
        let append = async {
            for (line, node) in lines.iter().zip([one, other].iter().cycle()) {
                node.append(log, line.clone()).await.unwrap();
            }
        };
        let crash = async {
            farm.disk.stall();
            timeout(Duration::from_secs(2), append).await.expect("they waited for the disk");
            farm.kill(host.host);
            farm.disk.resume();
            farm.start(host.host);
        };
        farm.episode(vec![host.host], true, crash).await;
        join(one.does(call::Call::Sync(log)), other.does(call::Call::Sync(log))).await;
        assert!(other.read(log).await[3..] == lines.concat(), "a line is lost or has moved");
    });
}

/// The host does such a read only if it ends within its first 64 KiB.
#[test]
fn a_read_with_a_large_buffer_gets_all_of_a_log_whether_or_not_an_appender_has_died() {
    tell(ROOMY, async |simulation, [one, other, reader]| {
        let (log, mut all) = (one.make_file("log", bytes(0, 1)).await, vec![0]);
        heat(log, [&one, &other]).await;
        let check = async |all: &[u8], from: usize| {
            let read = call::Call::Read { inode: log, bytes: from as u64..1 << 20, cached: false };
            assert!(reader.does(read).await.data() == all[from..], "from {from} of {}", all.len());
        };
        for (line, length) in (1..).zip([100, (64 << 10) - 1, 64 << 10, 70_000, 100]) {
            let from = all.len();
            [&one, &other][line as usize % 2].append(log, bytes(line, length)).await.unwrap();
            all.extend(bytes(line, length));
            check(&all, from).await;
        }
        other.does(call::Call::Sync(log)).await;
        one.does(call::Call::Sync(log)).await;
        let crash = simulation.farm.suffer(Fault::Kill(one.host), Duration::ZERO);
        join(crash, async {
            check(&all, all.len() - 100).await;
            check(&all, 0).await;
        })
        .await;
    });
}
