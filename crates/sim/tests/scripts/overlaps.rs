//! Bugs that need a call to outlast the lock that it began under. Random seeds seldom get there.

use std::time::Duration;

use futures::join;
use glockworks_fs::interface::{InodeId, RenameMode, WriteAt};
use glockworks_sim::devices::Host;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Answer, Call, Data, Name};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell};

const MOMENT: Duration = Duration::from_millis(200);
/// A killed node's locks have moved, and a node that is cut off from the disk is not yet fenced.
const PAST_RECOVERY: Duration = Duration::from_millis(4500);
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

#[test]
fn a_truncate_that_overtakes_a_demote_leaves_no_size_cached() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        for round in 0..20 {
            let file = b.make_file(round, bytes(1, 5000)).await;
            // Leaves the last block on the disk, so that making the file longer must wait for it.
            a.write(file, 0, bytes(2, 4096)).await;
            a.does(Call::Open(file)).await;
            seconds(3).await;

            simulation.farm.disk.stall();
            let truncate = async {
                world().sleep(Duration::from_micros(200 * round)).await;
                a.does(Call::Truncate(file, 6000)).await;
            };
            let resume = async {
                world().sleep(MOMENT).await;
                simulation.farm.disk.resume();
            };
            join!(b.write(file, 0, bytes(3, 1)), truncate, resume);

            b.write(file, 6000, bytes(4, 1000)).await;
            assert_eq!(a.does(Call::Stat(file)).await.status().size, 7000);
            a.does(Call::Close(file)).await;
        }
    });
}

/// Each node renames in turn, so that one of them is the host.
#[test]
fn a_rename_that_times_out_before_its_commit_takes_the_old_name_away() {
    tell(ROOMY, async |simulation, nodes| {
        for renamer in &nodes {
            let rename = Rename::prepare(renamer, &nodes).await;
            simulation.farm.disk.stall();
            rename.cut_short(renamer).await;
            rename.look_while(renamer, || simulation.farm.disk.resume()).await;
            rename.check_one_name_is_left(renamer).await;
        }
    });
}

#[test]
fn a_rename_that_reaches_its_host_after_timing_out_takes_the_old_name_away() {
    tell(ROOMY, async |simulation, nodes| {
        for (renamer, observer) in [(0, 1), (1, 2), (2, 0)].map(|(a, b)| (&nodes[a], &nodes[b])) {
            let rename = Rename::prepare(renamer, &nodes).await;
            let links = &simulation.farm.links;
            let routes = nodes.each_ref().map(|node| (renamer.host.address(), node.host.address()));
            let cut = async {
                // Late enough, now and then, for the lookups that come first to have been answered.
                world().sleep(world().dice.duration(Duration::ZERO..MOMENT / 400)).await;
                routes.iter().for_each(|&route| links.cut(route));
            };
            join!(rename.cut_short(renamer), cut);
            let mend = || routes.iter().for_each(|&route| links.mend(route));
            rename.look_while(observer, mend).await;
            rename.check_one_name_is_left(observer).await;
        }
    });
}

/// The host cannot commit until the dead renamer's locks have moved. Every node plays every part,
/// so that the host plays its own.
#[test]
fn a_rename_whose_caller_dies_before_its_commit_takes_the_old_name_away() {
    tell(ROOMY, async |simulation, _| {
        let farm = &simulation.farm;
        for (round, parts) in ORDERS.into_iter().enumerate() {
            let nodes = all_nodes(simulation).await;
            let [renamer, host, observer] = parts.map(|index| &nodes[index]);
            let rename = Rename::prepare_in(round, renamer, &nodes).await;
            let route = (host.host.address(), Host::Disk.address());
            farm.links.cut(route);
            rename.cut_short(renamer).await;
            farm.kill(renamer.host);
            rename.look_for(observer, PAST_RECOVERY, || farm.links.mend(route)).await;
            rename.check_one_name_is_left(observer).await;
            farm.start(renamer.host);
        }
    });
}

/// The reader learns where the page is before the writer sends it to the host, and has the page's
/// lock before the host can commit it.
#[test]
fn a_page_whose_writer_dies_before_its_commit_is_not_cached_as_it_was() {
    tell(ROOMY, async |simulation, _| {
        let farm = &simulation.farm;
        for (round, parts) in ORDERS.into_iter().enumerate() {
            let nodes = all_nodes(simulation).await;
            let [writer, host, reader] = parts.map(|index| &nodes[index]);
            let file = nodes[0].make_file(round, bytes(0, 64 << 10)).await;
            heat(file, [writer, host]).await;
            heat(file, [writer, reader]).await;
            writer.does(Call::Open(file)).await;
            writer.does(Call::Store(file, 0, Data(bytes(7, 1)))).await;
            let route = (host.host.address(), Host::Disk.address());
            farm.links.cut(route);
            let faults = async {
                world().sleep(MOMENT).await;
                farm.kill(writer.host);
                world().sleep(PAST_RECOVERY).await;
                farm.links.mend(route);
            };
            join!(reader.word(file, 0), faults);
            seconds(1).await;
            let cached = reader.word(file, 0).await;
            assert_eq!(cached, u64::from(host.read(file).await[0]));
            farm.start(writer.host);
        }
    });
}

/// The first copy of a write is held up on its link, and the writer cannot take the host's place
/// while the masters are away. When they are back, they could relay a second copy.
#[test]
fn a_write_in_doubt_cannot_land_after_a_newer_one() {
    tell(ROOMY, async |simulation, _| {
        let farm = &simulation.farm;
        for (round, [writer, host]) in [[0, 1], [1, 0]].into_iter().enumerate() {
            let nodes = all_nodes(simulation).await;
            let file = nodes[0].make_file(round, bytes(0, 1)).await;
            heat(file, [&nodes[1], &nodes[0]]).await;
            let (writer, host) = (&nodes[writer], &nodes[host]);
            writer.write(file, 0, bytes(1, 1)).await;

            let write = |value| Call::Write(file, WriteAt::Offset(0), Data(bytes(value, 1)));
            let route = (writer.host.address(), host.host.address());
            farm.links.cut(route);
            farm.masters().for_each(|master| farm.kill(master));
            writer.mount.cut_short(write(2), MOMENT).await;
            seconds(35).await;
            farm.masters().for_each(|master| farm.start(master));
            writer.does(write(3)).await;
            farm.links.mend(route);
            seconds(2).await;
            assert_eq!(nodes[2].read(file).await, bytes(3, 1));
        }
    });
}

async fn all_nodes(simulation: &Simulation) -> [Node; 3] {
    let node = async |index| Node::on(simulation, Host::Node(index)).await;
    [node(0).await, node(1).await, node(2).await]
}

/// The lookup finds a link in doubt, and queues to settle it. The reaper gets there first.
#[test]
fn a_lookup_does_not_fail_when_the_inode_that_it_would_settle_is_freed() {
    tell(ROOMY, async |_, nodes| {
        let [a, b, _] = &nodes;
        let directory = hot_directory("hot", a, &nodes).await;
        let within = |limit| world().dice.duration(Duration::ZERO..Duration::from_millis(limit));
        for round in 0..200 {
            let name = Name::new(directory, format!("doomed-{round}"));
            seconds(1).await;
            // This sets the reaper going, for half a second from now.
            let reaping = world().now() + Duration::from_millis(500);
            a.does(Call::create(name.clone(), libc::S_IFREG)).await;
            a.mount.cut_short(Call::Unlink(name.clone()), Duration::from_micros(20)).await;
            world().sleep((reaping - within(40)).saturating_sub(world().now())).await;
            let unlink = async {
                world().sleep(within(10)).await;
                _ = a.mount.call(Call::Unlink(name.clone())).await;
            };
            join!(b.does(Call::Lookup(name.clone())), unlink);
        }
    });
}

struct Rename {
    from: Name,
    to: Name,
}

impl Rename {
    async fn prepare(renamer: &Node, nodes: &[Node; 3]) -> Self {
        Self::prepare_in(renamer.host, renamer, nodes).await
    }

    async fn prepare_in(directory: impl ToString, renamer: &Node, nodes: &[Node; 3]) -> Self {
        let directory = hot_directory(directory, renamer, nodes).await;
        let (from, to) = (Name::new(directory, "from"), Name::new(directory, "to"));
        let file = renamer.does(Call::create(from.clone(), libc::S_IFREG)).await.status().inode;
        renamer.does(Call::Sync(file)).await;
        Self { from, to }
    }

    async fn cut_short(&self, renamer: &Node) {
        let call = Call::Rename(self.from.clone(), self.to.clone(), RenameMode::Replace);
        renamer.mount.cut_short(call, MOMENT).await;
    }

    /// A second lookup finds the inode's lock cached, and so may remember the name under it.
    async fn look_while(&self, observer: &Node, mend: impl FnOnce()) {
        self.look_for(observer, MOMENT, mend).await;
    }

    async fn look_for(&self, observer: &Node, duration: Duration, mend: impl FnOnce()) {
        let look = async {
            for _ in 0..2 {
                observer.does(Call::Lookup(self.from.clone())).await;
            }
        };
        let mend = async {
            world().sleep(duration).await;
            mend();
        };
        join!(look, mend);
        seconds(2).await;
    }

    async fn check_one_name_is_left(&self, observer: &Node) {
        let is_missing = async |name: &Name| {
            matches!(observer.does(Call::Lookup(name.clone())).await, Answer::Missing)
        };
        assert_ne!(is_missing(&self.from).await, is_missing(&self.to).await);
    }
}

async fn hot_directory(name: impl ToString, maker: &Node, nodes: &[Node; 3]) -> InodeId {
    let directory = maker.make_directory(name).await;
    for (number, node) in nodes.iter().cycle().take(9).enumerate() {
        node.does(Call::create(Name::new(directory, number.to_string()), libc::S_IFREG)).await;
    }
    directory
}
