//! A member that asks a host for things that no file system would. The host may refuse, or do them
//! and spoil the volume, as any member could by writing to the disk. But it must not abort.
//! Nor may a node whose host gives answers that no file system would.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_cluster::{Kind, LockId, Tenure};
use glockworks_fs::Filesystem;
use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{
    AttributeChanges, Expected, InodeId, NewTime, Operations, RenameMode, WriteAt,
};
use glockworks_runtime::timeout;
use glockworks_sim::devices::Host;
use glockworks_sim::files::Simulation;
use glockworks_sim::world::{self, Detail, world};

use crate::stage::{Node, ROOMY, bytes, heat};

const SEEDS: u64 = 300;
const CALLS: u64 = 300;
/// More than there are kinds of work.
const KINDS: u64 = 32;

/// Messages are made of numbers and of strings with their lengths, so these often decode.
fn invent_arguments(inodes: &[u64]) -> Vec<u8> {
    let dice = &world().dice;
    let piece = |_| {
        let edge = dice.pick(&[12, 16, 31, 32, 44, 52, 63, 64]);
        let encoded = match dice.below(12) {
            0..5 => postcard::to_stdvec(&dice.below(3)),
            5 => postcard::to_stdvec(&dice.pick(inodes)),
            6 => postcard::to_stdvec(&dice.magnitude(0..1 << 20)),
            7..10 => postcard::to_stdvec(&((u64::MAX >> (64 - edge)) - dice.below(2))),
            10 => postcard::to_stdvec(dice.pick(&["entry", "new", "..", "a/b", "user.name"])),
            _ => postcard::to_stdvec(&"x".repeat(dice.pick(&[255, 256, 5000, 70_000]))),
        };
        encoded.unwrap()
    };
    (0..dice.below(10)).flat_map(piece).chain([0; 16]).collect()
}

#[test]
fn no_call_from_a_member_aborts_a_host() {
    // A thread each, so that one run shows every place that fails.
    let fails = |&seed: &u64| std::thread::spawn(move || pester_hosts(seed)).join().is_err();
    assert_eq!((0..SEEDS).filter(fails).collect::<Vec<_>>(), [0_u64; 0]);
}

fn pester_hosts(seed: u64) {
    let replay = format!("run this test again; it failed with seed {seed}");
    world::run(seed, replay, Detail::OnFailure, async move {
        let simulation = Simulation::start(ROOMY).await;
        let node = async |index| Node::on(&simulation, Host::Node(index)).await;
        let nodes = [node(0).await, node(1).await, node(2).await];
        let [a, b, hostile] = &nodes;
        let (file, folder) =
            (a.make_file("file", bytes(1, 9000)).await, a.make_directory("folder").await);
        let entry = a.create(folder, "entry").await;
        heat(file, [a, b]).await;
        for (number, node) in [a, b].into_iter().cycle().take(8).enumerate() {
            node.create(folder, number).await;
        }
        nodes.iter().for_each(|node| simulation.farm.alibis.suspect(node.host));

        let (dice, inodes) = (&world().dice, [file.0, folder.0, entry.0, a.root.0]);
        let (sender, mut answers) = (hostile.mount.life.member().unwrap(), 0);
        for _ in 0..CALLS {
            let inode = dice.pick(&inodes[..2]);
            let host = [a, b].into_iter().find_map(|node| {
                let tenure = node.mount.life.member()?.tenure(LockId::new(Kind::Host, inode, 0));
                Some((node.mount.who(), tenure?))
            });
            let Some((host, tenure)) = host else { continue };
            let mut call =
                postcard::to_stdvec(&(0_u8, inode, tenure, u64::MAX, dice.below(KINDS))).unwrap();
            call.extend(invent_arguments(&inodes));
            let reply =
                world().within(hostile.mount.life.process, || sender.call(host, call.into()));
            // An outcome begins with a zero if it is a success.
            let reply = timeout(Duration::from_secs(1), reply).await;
            answers += u32::from(matches!(reply, Ok(Ok(reply)) if reply.first() == Some(&0)));
        }
        assert!(answers > 0, "no made-up call was understood");
        world().sleep(Duration::from_secs(10)).await;
    });
}

/// For each kind of work, the kind of answer that it mostly has.
const USUAL_ANSWERS: [u8; 16] = [1, 1, 1, 2, 3, 4, 5, 0, 0, 6, 6, 0, 8, 2, 9, 10];

fn invent_reply(request: &[u8], inodes: &[u64]) -> Bytes {
    let dice = &world().dice;
    let Ok(((0, _, _, _, work), _)) =
        postcard::take_from_bytes::<(u8, u64, Tenure, u64, u8)>(request)
    else {
        return vec![0].into();
    };
    let opening = match dice.below(8) {
        0 => [1, dice.below(5) as u8],
        1 => [0, dice.pick(&USUAL_ANSWERS)],
        _ => [0, USUAL_ANSWERS.get(usize::from(work)).copied().unwrap_or(0)],
    };
    // Lists and options then have one item, or a layout one run.
    let lead = dice.pick::<&[u8]>(&[&[], &[1], &[0xff, 0xff, 3, 0, 1]]);
    [&opening[..], lead, &invent_arguments(inodes)].concat().into()
}

#[test]
fn no_answer_from_a_host_aborts_a_member() {
    let fails = |&seed: &u64| std::thread::spawn(move || mislead_callers(seed)).join().is_err();
    assert_eq!((0..SEEDS / 3).filter(fails).collect::<Vec<_>>(), [0_u64; 0]);
}

fn mislead_callers(seed: u64) {
    let replay = format!("run this test again; it failed with seed {seed}");
    world::run(seed, replay, Detail::OnFailure, async move {
        let simulation = Simulation::start(ROOMY).await;
        let node = async |index| Node::on(&simulation, Host::Node(index)).await;
        let nodes = [node(0).await, node(1).await, node(2).await];
        let [a, b, caller] = &nodes;
        let (file, folder) =
            (a.make_file("file", bytes(1, 200_000)).await, a.make_directory("folder").await);
        let entry = a.create(folder, "entry").await;
        heat(file, [a, b]).await;
        for (number, node) in [a, b].into_iter().cycle().take(8).enumerate() {
            node.create(folder, number).await;
        }
        nodes.iter().for_each(|node| simulation.farm.alibis.suspect(node.host));

        let inodes = [file.0, folder.0, entry.0, a.root.0];
        let told = Rc::new(std::cell::Cell::new(0));
        for liar in [a, b] {
            let (life, told) = (&liar.mount.life, Rc::clone(&told));
            let lie = Rc::new(move |_, request: Bytes| {
                told.update(|count| count + 1);
                std::future::ready(invent_reply(&request, &inodes)).boxed_local()
            });
            world().within(life.process, || life.member().unwrap().serve(lie));
        }
        for _ in 0..CALLS / 3 {
            let call = async move |files: &Filesystem| {
                _ = timeout(Duration::from_millis(15), any_call(files, file, folder)).await;
            };
            caller.mount.beneath_kernel(call).await;
        }
        assert!(told.get() > 0, "no host was asked anything");
        world().sleep(Duration::from_secs(10)).await;
    });
}

async fn any_call(files: &Filesystem, file: InodeId, folder: InodeId) {
    let (dice, root) = (&world().dice, Credentials::ROOT);
    let changes = AttributeChanges { accessed: Some(NewTime::Now), ..Default::default() };
    let (from, to) = ((folder, &b"entry"[..]), (folder, &b"0"[..]));
    match dice.below(13) {
        0 => drop(files.attributes(dice.pick(&[file, folder])).await),
        1 => drop(files.set_attributes(root, file, changes).await),
        2 => drop(files.extended_attribute(root, file, b"user.name").await),
        3 => drop(files.extended_attribute_names(file).await),
        4 => drop(files.lookup(root, folder, b"entry").await),
        5 => drop(files.list(folder, 0, 10).await),
        6 => drop(files.unlink(root, folder, b"1").await),
        7 => drop(files.rename(root, from, to, RenameMode::Replace, Expected::default()).await),
        8 => drop(files.read(file, 0, dice.pick(&[100, 100_000])).await),
        9 => drop(files.fill(file, 0..dice.pick(&[1, 4]), false).await),
        10 => drop(files.write(file, WriteAt::End, bytes(2, 10), false).await),
        11 => drop(files.write(file, WriteAt::Offset(150_000), bytes(2, 10), false).await),
        _ => drop(files.open(root, file, Rights::READ).await),
    }
}
