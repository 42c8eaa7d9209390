//! What the scripts are written in.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{Error, InodeId, RenameMode, WriteAt};
use glockworks_lock::HotPolicy;
use glockworks_sim::devices::Host;
use glockworks_sim::files::call::{Answer, Call, Data, Name};
use glockworks_sim::files::mount::{Failure, Mount, Outcome};
use glockworks_sim::files::{Shape, Simulation, Volume};
use glockworks_sim::world::{self, Detail, world};

const SEEDS: u64 = 6;
pub const NO_SPACE: Failure = Failure::Refused(Error::NoSpace);

pub const ROOMY: Shape = Shape {
    nodes: 3,
    policy: HotPolicy::Defer,
    volume: Volume::ROOMY,
    memory_bytes: 256 << 20,
    cached_locks: 100_000,
    creates_in_a_storm: u32::MAX,
    longest_rest: Duration::ZERO,
};
pub const TINY: Shape = Shape { volume: Volume::TINY, ..ROOMY };

/// Runs `script` under both policies.
pub fn tell(shape: Shape, script: impl AsyncFn(&Rc<Simulation>, [Node; 3]) + Copy + 'static) {
    for policy in [HotPolicy::Defer, HotPolicy::Bounce] {
        (0..SEEDS).for_each(|seed| tell_with(seed, Shape { policy, ..shape }, script));
    }
}

/// For a script that is long, and has no race in it.
pub fn tell_once(shape: Shape, script: impl AsyncFn(&Rc<Simulation>, [Node; 3]) + 'static) {
    tell_with(0, shape, script);
}

fn tell_with(seed: u64, shape: Shape, script: impl AsyncFn(&Rc<Simulation>, [Node; 3]) + 'static) {
    let replay = format!("run this test again; it failed with seed {seed} and {:?}", shape.policy);
    world::run(seed, replay, Detail::OnFailure, async move {
        let simulation = Simulation::start(shape).await;
        let empty = simulation.usage().await;
        let node = async |index| Node::on(&simulation, Host::Node(index)).await;
        script(&simulation, [node(0).await, node(1).await, node(2).await]).await;
        simulation.check_space_comes_back(empty).await;
    });
}

pub async fn seconds(count: u64) {
    world().sleep(Duration::from_secs(count)).await;
}

pub fn bytes(value: u8, length: usize) -> Bytes {
    vec![value; length].into()
}

/// Methods that return no [`Outcome`] insist on success.
pub struct Node {
    pub mount: Rc<Mount>,
    pub host: Host,
    pub root: InodeId,
}

impl Node {
    pub async fn on(simulation: &Simulation, host: Host) -> Self {
        let mount = simulation.mount_where(|mount| mount.life.host == host).await;
        Self { mount, host, root: simulation.root() }
    }

    pub async fn does(&self, call: Call) -> Answer {
        self.mount.must(call).await.expect("the call was interrupted")
    }

    pub fn name(&self, name: impl ToString) -> Name {
        Name::new(self.root, name.to_string())
    }

    pub async fn make_directory(&self, name: impl ToString) -> InodeId {
        self.does(Call::create(self.name(name), libc::S_IFDIR)).await.status().inode
    }

    /// An empty file.
    pub async fn create(&self, directory: InodeId, name: impl ToString) -> InodeId {
        let at = Name::new(directory, name.to_string());
        self.does(Call::create(at, libc::S_IFREG)).await.status().inode
    }

    pub async fn make_file(&self, name: impl ToString, contents: Bytes) -> InodeId {
        let file = self.create(self.root, name).await;
        self.write(file, 0, contents).await;
        file
    }

    pub async fn unlink(&self, name: impl ToString) {
        self.does(Call::Unlink(self.name(name))).await;
    }

    pub async fn rename(&self, from: Name, to: Name) -> Outcome {
        self.mount.call(Call::Rename(from, to, RenameMode::NoReplace)).await
    }

    pub async fn write(&self, file: InodeId, offset: u64, data: Bytes) {
        self.does(Call::Write(file, WriteAt::Offset(offset), Data(data))).await;
    }

    pub async fn append(&self, file: InodeId, data: Bytes) -> Outcome {
        self.mount.call(Call::Write(file, WriteAt::End, Data(data))).await
    }

    /// The whole file, through the page cache.
    pub async fn read(&self, inode: InodeId) -> Bytes {
        self.does(Call::Read { inode, bytes: 0..u64::MAX, cached: true }).await.data()
    }

    pub async fn word(&self, inode: InodeId, offset: u64) -> u64 {
        let word = self.does(Call::Read { inode, bytes: offset..offset + 8, cached: true }).await;
        u64::from_le_bytes(word.data()[..].try_into().unwrap())
    }

    /// Appends until not one more block fits.
    pub async fn fill_volume(&self, file: InodeId) {
        for length in [256 << 10, 4096] {
            loop {
                if let Err(failure) = self.append(file, bytes(0xff, length)).await {
                    assert_eq!(failure, NO_SPACE);
                    break;
                }
            }
        }
    }
}

/// Has the nodes write to `file` in turn, which is enough for it to be deferred if the policy is.
pub async fn heat(file: InodeId, nodes: [&Node; 2]) {
    for node in nodes.iter().cycle().take(6) {
        node.write(file, 0, bytes(0, 1)).await;
    }
}

#[test]
#[should_panic(expected = "on purpose")]
fn a_script_that_fails_does_not_abort_the_others() {
    tell_once(ROOMY, async |_, [a, b, _]| {
        heat(a.make_file("file", bytes(1, 100)).await, [&a, &b]).await;
        panic!("on purpose");
    });
}
