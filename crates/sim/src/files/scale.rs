//! One night of a very large farm, in acts that each stress something that could grow with the
//! square of the nodes. Run at two sizes, its figures show what does.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_fs::interface::{InodeId, WriteAt};
use glockworks_lock::{HotPolicy, Kind, LockId};

use super::call::{Call, Data, Name};
use super::mount::Mount;
use super::{Shape, Simulation, Upper, Volume};
use crate::devices::{Host, Traffic};
use crate::world::world;

const LINE_BYTES: usize = 16;
/// Counted as part of each act, for what it leaves to be done in the background.
const AFTERMATH: Duration = Duration::from_secs(1);

pub struct Act {
    pub name: &'static str,
    pub took: Duration,
    pub traffic: Traffic,
    /// What all processes together, and the simulator, made this machine spend.
    pub real_time: Duration,
}

impl Act {
    pub const HEADING: &str = "                                  virtual s   messages   their MB  \
        connections    views   etcd MB   disk MB   real s";
}

impl fmt::Display for Act {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Traffic { frames, connections, views, .. } = self.traffic;
        let [frames_mb, store_mb, disk_mb] =
            [self.traffic.frame_bytes, self.traffic.store_bytes, self.traffic.disk_bytes]
                .map(|bytes| bytes as f64 / 1e6);
        let (name, took, real) = (self.name, self.took.as_secs_f64(), self.real_time.as_secs_f64());
        write!(formatter, "{name:<32} {took:>10.2} {frames:>10} {frames_mb:>10.1} ")?;
        write!(formatter, "{connections:>12} {views:>8} {store_mb:>9.1} {disk_mb:>9.1} {real:>8.1}")
    }
}

struct Night {
    simulation: Rc<Simulation>,
    report: Box<dyn Fn(Act)>,
}

/// Tells `report` of each act as it ends.
pub async fn simulate(nodes: u16, report: impl Fn(Act) + 'static) {
    let slots = u32::from(nodes).next_multiple_of(64);
    let volume = Volume { size_bytes: 1 << 40, slots, ..Volume::ROOMY };
    let simulation = Simulation::prepare(
        Upper::StandIn,
        Shape {
            nodes,
            policy: HotPolicy::Defer,
            volume,
            memory_bytes: 256 << 20,
            cached_locks: 100_000,
            creates_in_a_storm: u32::MAX,
            longest_rest: Duration::ZERO,
        },
    );
    let night = Night { simulation: simulation.await, report: Box::new(report) };
    let (simulation, farm) = (&night.simulation, &night.simulation.farm);
    night.act("all boot at once", simulation.boot()).await;
    night.act("ten idle seconds", world().sleep(Duration::from_secs(10))).await;

    let first = &night.mounts()[0];
    let texture = make(first, simulation.root(), "texture", libc::S_IFREG).await;
    let log = make(first, simulation.root(), "log", libc::S_IFREG).await;
    let frames = make(first, simulation.root(), "frames", libc::S_IFDIR).await;
    let paint = async |colour: u8| {
        let pixels = Bytes::from(vec![colour; 4096]);
        let write = Call::Write(texture, WriteAt::Offset(0), Data(pixels.clone()));
        night.mounts()[0].must(write).await.expect("nothing is wrong with the farm");
        let look = async |mount: &Rc<Mount>| assert_eq!(read(mount, texture).await, pixels);
        join_all(night.mounts().iter().map(look)).await
    };
    night.act("all read a texture", paint(1)).await;
    night.act("it changes; all read it again", paint(2)).await;

    let mut tasks = 0;
    let mut work = async |mounts: &[Rc<Mount>]| {
        let numbers = tasks..;
        tasks += mounts.len();
        join_all(mounts.iter().zip(numbers).map(|(at, number)| render(at, frames, log, number)))
            .await
    };
    night.act("all create, write and append", work(&night.mounts())).await;
    night.act("the same again", work(&night.mounts())).await;

    let lose_master = async {
        farm.kill(Host::Master(0));
        work(&night.mounts()).await;
    };
    night.act("the same, as a master dies", lose_master).await;
    farm.start(Host::Master(0));

    let is_host = |mount: &Rc<Mount>| {
        mount.life.member().and_then(|it| it.tenure(LockId::new(Kind::Host, frames.0, 0))).is_some()
    };
    // Each node is left with a claim, which the next host must recall.
    let claim = async |mount: &Rc<Mount>| {
        let name = Name::new(frames, mount.life.host.to_string());
        for call in [Call::create(name.clone(), libc::S_IFREG), Call::Unlink(name)] {
            mount.must(call).await.expect("nothing is wrong with the farm");
        }
    };
    join_all(night.mounts().iter().map(claim)).await;
    let (hosts, survivors): (Vec<_>, Vec<_>) = night.mounts().into_iter().partition(is_host);
    let (host, witness) = (&hosts[0], survivors[0].life.member().expect("it is up"));
    let lose_host = async {
        farm.kill(host.life.host);
        while witness.view().members.contains_key(&host.who()) {
            world().sleep(Duration::from_millis(1)).await;
        }
        night.act("the same, once a host is fenced", work(&survivors)).await;
        farm.start(host.life.host);
    };
    farm.episode(vec![host.life.host], true, lose_host).await;
    paint(2).await;

    for (name, is_silent) in [("a tenth are killed", false), ("a tenth freeze", true)] {
        let mut survivors = night.mounts();
        let victims: Vec<_> = survivors.drain(..usize::from(nodes / 10)).collect();
        let hosts: Vec<_> = victims.iter().map(|mount| mount.life.host).collect();
        let trouble = async {
            for victim in &victims {
                match is_silent {
                    true => world().pause(victim.life.process),
                    false => farm.kill(victim.life.host),
                }
            }
            // Every victim has the texture cached, so this waits for them all.
            let write = Call::Write(texture, WriteAt::Offset(0), Data(vec![2; 4096].into()));
            let repaint = async { survivors[0].must(write).await.expect("a survivor failed") };
            night.act(name, async { futures::join!(work(&survivors), repaint) }).await;
            hosts.iter().for_each(|&host| farm.kill(host));
            hosts.iter().for_each(|&host| farm.start(host));
        };
        farm.episode(hosts.clone(), true, trouble).await;
        paint(2).await;
    }

    let last = &night.mounts()[0];
    let listing = last.must(Call::List(frames)).await.expect("nothing is wrong").listing();
    assert_eq!(listing.entries.len(), tasks, "frames are missing");
    let log = read(last, log).await;
    let mut lines: Vec<_> = log.chunks(LINE_BYTES).collect();
    lines.sort_unstable();
    assert!(lines.into_iter().eq((0..tasks).map(line)), "the log is wrong");
    night.act("all unmount", farm.shut_down()).await;
    simulation.stop().await;
}

impl Night {
    fn mounts(&self) -> Vec<Rc<Mount>> {
        self.simulation.mounts.borrow().values().filter(|mount| mount.is_up()).cloned().collect()
    }

    async fn act(&self, name: &'static str, action: impl Future) {
        let (world, links) = (world(), &self.simulation.farm.links);
        let (began, really_began) = (world.now(), std::time::Instant::now());
        links.traffic.take();
        action.await;
        let took = world.now() - began;
        world.sleep(AFTERMATH).await;
        let (traffic, real_time) = (links.traffic.take(), really_began.elapsed());
        (self.report)(Act { name, took, traffic, real_time });
    }
}

fn line(task: usize) -> Vec<u8> {
    format!("{task:0width$}\n", width = LINE_BYTES - 1).into_bytes()
}

async fn make(mount: &Rc<Mount>, directory: InodeId, name: &str, file_type: u32) -> InodeId {
    let made = mount.must(Call::create(Name::new(directory, name.to_owned()), file_type)).await;
    made.expect("a survivor failed").status().inode
}

async fn read(mount: &Rc<Mount>, inode: InodeId) -> Bytes {
    let read = mount.must(Call::Read { inode, bytes: 0..u64::MAX, cached: true }).await;
    read.expect("a survivor failed").data()
}

async fn render(mount: &Rc<Mount>, frames: InodeId, log: InodeId, task: usize) {
    let frame = make(mount, frames, &task.to_string(), libc::S_IFREG).await;
    for call in [
        Call::Write(frame, WriteAt::Offset(0), Data(vec![1; 4096].into())),
        Call::Sync(frame),
        Call::Write(log, WriteAt::End, Data(line(task).into())),
        Call::Sync(log),
    ] {
        mount.must(call).await.expect("a survivor failed");
    }
}
