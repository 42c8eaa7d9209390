//! What an append to the whole farm's log costs, in round trips one after another.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::files::races::Stage;
use glockworks_sim::files::{Shape, Simulation, Upper, Volume};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_WRONLY};

use crate::followers::{open, pause};
use crate::stage::ROOMY;

const LINE_WORDS: u64 = 16;

fn env(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

#[test]
fn trace() {
    world::run(env("SEED", 0), String::new(), Detail::OnFailure, async {
        let nodes = env("NODES", 96) as u16;
        let shape = Shape { nodes, volume: Volume { slots: 128, ..Volume::ROOMY }, ..ROOMY };
        let simulation = Simulation::start_under(Upper::RealMount, shape).await;
        let (farm, stage) = (&simulation.farm, &Stage::new(&simulation, String::new()));
        farm.links.stop_straggling();
        let (way, disk) = (env("WAY", 5), env("DISK", 10));
        for from in farm.nodes() {
            for to in farm.nodes().chain(farm.masters()).chain([Host::Disk]).filter(|&it| it != from) {
                let flaw = Flaw::Delay(if to == Host::Disk { disk } else { way });
                farm.links.spoil((from.address(), to.address()), flaw);
                if !matches!(to, Host::Node(_)) {
                    farm.links.spoil((to.address(), from.address()), flaw);
                }
            }
        }
        let maker = open(stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        stage.call(&maker, Call::Close).await.unwrap();
        let start = world().now();
        let seconds = env("SECONDS", 4);
        let end = start + Duration::from_secs(seconds);
        let times = RefCell::new(Vec::new());
        let (procs, gap) = (env("PROCS", 8), env("GAP", 48));
        let work = async |node: usize| {
            let mut due = world().now();
            loop {
                due += world().dice.duration(Duration::ZERO..Duration::from_millis(2 * gap * procs));
                world().sleep(due.saturating_sub(world().now())).await;
                if world().now() > end { return }
                let t0 = world().now();
                let writer = open(stage, node, O_WRONLY | O_APPEND, Temper::PROMPT).await;
                let t1 = world().now();
                stage.call(&writer, Call::WriteWords(0, LINE_WORDS, 1)).await.unwrap();
                let t2 = world().now();
                stage.call(&writer, Call::Close).await.unwrap();
                times.borrow_mut().push((t0, "open", t1 - t0));
                times.borrow_mut().push((t0, "write", t2 - t1));
                if world().dice.one_in(env("REVIEW", 10)) {
                    let reader = open(stage, node, O_RDONLY, Temper::PROMPT).await;
                    let Ok(Answer::Status(it)) = stage.call(&reader, Call::StatFile).await else { panic!() };
                    stage.call(&reader, Call::Read(it.size - 8)).await.unwrap();
                    stage.call(&reader, Call::Close).await.unwrap();
                    times.borrow_mut().push((t0, "review", world().now() - t2));
                }
            }
        };
        let _ = pause(1).await;
        farm.links.traffic.take();
        join_all((0..nodes as usize * procs as usize).map(|it| work(it % nodes as usize))).await;
        let traffic = farm.links.traffic.take();
        for s in 0..seconds {
            for kind in ["open", "write", "review"] {
                let mut t = Vec::from_iter(times.borrow().iter().filter(|it| it.1 == kind && (it.0 - start).as_secs() == s).map(|it| it.2));
                t.sort();
                if !t.is_empty() { print!("{kind} n={} p50={:.1?} p99={:.1?} | ", t.len(), t[t.len() / 2], t[t.len() * 99 / 100]); }
            }
            println!();
        }
        let n = times.borrow().iter().filter(|it| it.1 == "write").count() as f64;
        println!("frames {:.2} bytes {:.0} each", traffic.frames as f64 / n, traffic.frame_bytes as f64 / n);
        glockworks_fs::trace::dump();
        simulation.stop().await;
    });
}
