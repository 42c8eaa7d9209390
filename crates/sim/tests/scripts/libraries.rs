//! What it costs a node to read files that another has made, and that it never reads old ones.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_disk::Disk;
use glockworks_format::read_superblock;
use glockworks_fs::interface::InodeId;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::files::{Shape, Simulation, Volume};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell, tell_once};

const FILES: usize = 64;

/// A directory, and its files, which are named by their numbers.
async fn make_library(writer: &Node, name: impl ToString) -> (InodeId, Vec<InodeId>) {
    let (directory, mut files) = (writer.make_directory(name).await, Vec::new());
    for number in 0..FILES {
        files.push(writer.create(directory, number).await);
    }
    writer.does(Call::Sync(directory)).await;
    seconds(3).await;
    (directory, files)
}

/// Enough misses for a batch, and for another after the writer has been asked to share.
async fn browse(reader: &Node, directory: InodeId) {
    for number in 0..10 {
        reader.does(Call::Lookup(Name::new(directory, number.to_string()))).await;
        seconds(1).await;
    }
}

async fn size(node: &Node, file: InodeId) -> u64 {
    node.does(Call::Stat(file)).await.status().size
}

async fn restart(simulation: &Rc<Simulation>) -> Node {
    simulation.stop().await;
    simulation.boot().await;
    Node::on(simulation, Host::Node(0)).await
}

#[test]
fn files_that_grow_side_by_side_keep_their_sums_in_their_inodes() {
    const PIECE: usize = 64 << 10;
    let volume = Volume { size_bytes: 64 << 30, ..Volume::ROOMY };
    tell_once(Shape { volume, ..ROOMY }, async |simulation, [a, b, _]| {
        let mut files = Vec::new();
        for round in 0..4 {
            let mut open = Vec::new();
            for writer in 0..8 {
                let file = a.create(a.root, format!("{round}.{writer}")).await;
                a.does(Call::Open(file)).await;
                open.push(file);
            }
            for &file in open.iter().cycle().take(4 * open.len()) {
                a.append(file, bytes(7, PIECE)).await.unwrap();
            }
            for &file in &open {
                a.does(Call::Close(file)).await;
            }
            files.extend(open);
        }
        join_all(files.iter().map(|&file| size(&b, file))).await;
        let before = simulation.farm.disk.reads();
        for &file in &files {
            let read = Call::Read { inode: file, bytes: 0..u64::MAX, cached: false };
            assert!(b.does(read).await.data() == bytes(7, 4 * PIECE));
        }
        // Each took five: one for its leaf, and one for each piece.
        let reads = simulation.farm.disk.reads() - before;
        assert!(reads < 2 * files.len() as u64, "{reads} reads");
    });
}

#[test]
fn neighbouring_inodes_that_no_master_has_are_read_together() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        let (directory, files) = make_library(&a, "library").await;
        let a = restart(simulation).await;
        let before = simulation.farm.disk.reads();
        for (number, &file) in files.iter().enumerate() {
            let found = a.does(Call::Lookup(Name::new(directory, number.to_string()))).await;
            assert_eq!(found.status().inode, file);
        }
        // Each took two: one for itself, and one for its witness.
        let reads = simulation.farm.disk.reads() - before;
        assert!(reads < FILES as u64 / 2, "{reads} reads");
    });
}

#[test]
fn a_walk_that_follows_its_listings_has_each_fetched_whole_and_one_that_only_lists_has_not() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        let mut directories = Vec::new();
        for name in 0..4 {
            directories.push(make_library(&a, name).await.0);
        }
        let a = restart(simulation).await;
        let look_up_all = async |directory| {
            let before = simulation.farm.disk.reads();
            for number in 0..FILES {
                a.does(Call::Lookup(Name::new(directory, number.to_string()))).await;
            }
            simulation.farm.disk.reads() - before
        };
        let mut reads = Vec::new();
        a.does(Call::List(directories[0])).await;
        look_up_all(directories[0]).await;
        for &directory in &directories[1..] {
            a.does(Call::Stat(directory)).await;
            let before = simulation.farm.disk.reads();
            a.does(Call::List(directory)).await;
            world().sleep(Duration::from_millis(50)).await;
            reads.push(simulation.farm.disk.reads() - before);
            if directory == directories[1] {
                assert_eq!(look_up_all(directory).await, 0, "the listing was not fetched");
            }
        }
        assert!(reads[0] <= 10, "{reads:?}");
        assert!(look_up_all(directories[3]).await > 0, "nobody had followed the last listing");
    });
}

#[test]
fn a_guess_that_was_never_used_shows_nothing_old() {
    tell(ROOMY, async |_, [a, b, c]| {
        let (directory, files) = make_library(&a, "library").await;
        for reader in [&b, &c] {
            browse(reader, directory).await;
        }
        for (writer, length) in [(&a, 5), (&b, 7)] {
            for &file in &files {
                writer.does(Call::Truncate(file, length)).await;
            }
            for &file in &files {
                assert_eq!(size(&c, file).await, length);
            }
        }
    });
}

#[test]
fn nor_does_one_that_is_on_its_way_when_its_writer_its_master_or_a_reader_fails() {
    tell(ROOMY, async |simulation, _| {
        let node = async |index| Node::on(simulation, Host::Node(index)).await;
        let (writer, reader, master) = (Host::Node(0), Host::Node(1), Host::Master(0));
        let faults = [writer, reader, master].map(Fault::Kill);
        for (round, fault) in
            faults.into_iter().chain([Fault::ResetConnections(master)]).enumerate()
        {
            let (a, b, c) = (node(0).await, node(1).await, node(2).await);
            let (directory, files) = make_library(&a, round).await;
            let look = async |reader: &Node| {
                for number in 0..FILES / 2 {
                    let name = Name::new(directory, number.to_string());
                    let _may_be_cut_short = reader.mount.call(Call::Lookup(name)).await;
                }
            };
            let trouble = async {
                world().sleep(world().dice.delay(Duration::from_millis(20))).await;
                simulation.farm.suffer(fault, Duration::from_secs(2)).await;
            };
            join!(look(&b), look(&c), trouble);
            let (a, b, c) = (node(0).await, node(1).await, node(2).await);
            for &file in &files {
                a.does(Call::Truncate(file, 5)).await;
                assert_eq!((size(&b, file).await, size(&c, file).await), (5, 5));
            }
        }
    });
}

#[test]
fn a_writer_that_has_finished_places_its_inodes_before_anybody_asks() {
    let volume = Volume { journal_bytes: 4 << 20, ..Volume::ROOMY };
    tell_once(Shape { volume, ..ROOMY }, async |simulation, [a, _, _]| {
        let (directory, mut files) = (a.make_directory("library").await, Vec::new());
        for number in 0..5 * FILES {
            files.push(a.create(directory, number).await);
        }
        a.does(Call::Sync(directory)).await;
        seconds(7).await;
        let disk = simulation.farm.disk.medium().open();
        let geometry = read_superblock(&*disk).await.unwrap().unwrap();
        for file in files {
            let place = geometry.inode_place(file.0);
            let sector = disk.read(place.address, geometry.sector_bytes()).await.unwrap();
            assert_eq!(geometry.verify(&sector, place), Ok(()));
        }
    });
}
