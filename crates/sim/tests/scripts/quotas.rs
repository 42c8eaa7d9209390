//! Quotas that are reached, and trees that are counted while they are in use.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_fs::interface::{Error, InodeId, SpaceChange, WriteAt};
use glockworks_fs::quotas::{Account, Amount, Change, Subject};
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Call, Data, FIRST_OWNERSHIP, Name, Ownership};
use glockworks_sim::files::mount::{Failure, Outcome};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell};

const OVER: Failure = Failure::Refused(Error::OverQuota);
const CROSSES: Outcome = Err(Failure::Refused(Error::CrossesTrees));
const STRANDS: Outcome = Err(Failure::Refused(Error::NotPermitted));
const BLOCK: usize = 4096;
const COUNT_ONLY: Change = Change::Set { blocks: None, files: None };

fn blocks(limit: i64) -> Change {
    Change::Set { blocks: Some(limit), files: None }
}

impl Node {
    async fn folder(&self, parent: InodeId, name: impl ToString) -> InodeId {
        let call = Call::create(Name::new(parent, name.to_string()), libc::S_IFDIR);
        self.does(call).await.status().inode
    }

    async fn show(&self, parent: InodeId, name: &str, change: Change) -> InodeId {
        let top = self.folder(parent, name).await;
        self.mount.change_quota(top, Subject::Tree, change).await;
        top
    }

    /// Returns how many blocks it could append.
    async fn fill_quota(&self, file: InodeId) -> i64 {
        let mut count = 0;
        while self.append(file, bytes(1, BLOCK)).await.map_err(|it| assert_eq!(it, OVER)).is_ok() {
            count += 1;
        }
        count
    }
}

fn crash(simulation: &Rc<Simulation>, node: &Node) {
    simulation.farm.alibis.suspect(node.host);
    simulation.farm.kill(node.host);
    simulation.farm.start(node.host);
}

#[test]
fn nodes_that_race_use_a_quota_to_its_last_block_and_file_and_no_further() {
    tell(ROOMY, async |_, nodes| {
        let a = &nodes[0];
        let show = a.show(a.root, "bytes", blocks(300)).await;
        let log = a.create(show, "log").await;
        heat(log, [a, &nodes[1]]).await;
        let own = nodes[2].create(show, "own").await;
        let fill = nodes.iter().zip([log, log, own]).map(|(node, file)| node.fill_quota(file));
        let appended = join_all(fill).await;
        assert_eq!(a.read(log).await.len(), 1 + (appended[0] + appended[1]) as usize * BLOCK);
        // The last block may have needed another for its tree.
        assert!((299..=300).contains(&a.mount.check_count(show).await.blocks));

        let show = a.show(a.root, "files", Change::Set { blocks: None, files: Some(100) }).await;
        let make = async |node: &Node| {
            for number in 0.. {
                let at = Name::new(show, format!("{}-{number}", node.host));
                if let Err(failure) = node.mount.call(Call::create(at, libc::S_IFREG)).await {
                    return assert_eq!(failure, OVER);
                }
            }
        };
        join_all(nodes.iter().map(make)).await;
        assert_eq!(a.mount.check_count(show).await.files, 100);
    });
}

#[test]
fn over_its_quota_a_tree_keeps_what_it_has_and_deleting_makes_room() {
    tell(ROOMY, async |_, [a, b, c]| {
        let show = a.show(a.root, "show", blocks(1000)).await;
        let (file, other) = (b.create(show, "file").await, c.create(show, "other").await);
        let allocate = SpaceChange::Allocate { keep_size: false };
        b.does(Call::ChangeSpace(file, 0..80 * BLOCK as u64, allocate)).await;
        a.mount.change_quota(show, Subject::Tree, blocks(10)).await;
        assert_eq!(b.fill_quota(file).await, 0, "an allowance has outlived its limit");
        // These split the extent so often that the file's tree needs a block.
        for page in (0..80).step_by(2) {
            b.write(file, page * BLOCK as u64, bytes(2, BLOCK)).await;
        }
        b.rename(Name::new(show, "file"), Name::new(show, "renamed")).await.unwrap();
        b.does(Call::Truncate(file, 4 * BLOCK as u64)).await;
        assert!(c.fill_quota(other).await >= 5);
        c.does(Call::Unlink(Name::new(show, "other"))).await;
        assert!(c.fill_quota(file).await >= 5);
        assert_eq!(a.mount.check_count(show).await.blocks, 10);
    });
}

#[test]
fn a_tree_counts_towards_those_around_it_and_no_name_crosses_its_border() {
    tell(ROOMY, async |_, [a, b, c]| {
        let show = a.folder(a.root, "show").await;
        let shot = a.show(show, "shot", blocks(8)).await;
        let (inner, outer) = (b.create(shot, "inner").await, c.create(show, "outer").await);
        assert_eq!(b.fill_quota(inner).await, 8);
        c.mount.change_quota(show, Subject::Tree, blocks(11)).await;
        assert_eq!(c.fill_quota(outer).await, 3);
        a.mount.change_quota(shot, Subject::Tree, blocks(100)).await;
        assert_eq!(b.fill_quota(inner).await, 0);
        let standings = a.mount.quotas(inner, Subject::Tree).await;
        let shown = Vec::from_iter(standings.iter().map(|it| (&it.path[..], it.used.blocks)));
        assert_eq!(shown, [(&b"/show/shot"[..], 8), (b"/show", 11)]);

        let (from, to) = (Name::new(shot, "inner"), Name::new(show, "moved"));
        assert_eq!(b.rename(from.clone(), to.clone()).await, CROSSES);
        assert_eq!(b.mount.call(Call::Link(inner, to.clone())).await, CROSSES);
        assert_eq!(b.rename(Name::new(show, "shot"), b.name("shot")).await, STRANDS);
        c.mount.change_quota(shot, Subject::Tree, Change::Remove).await;
        b.rename(from, to.clone()).await.unwrap();
        assert_eq!(a.mount.check_count(show).await, Amount { blocks: 11, files: 4 });
        c.mount.change_quota(show, Subject::Tree, Change::Remove).await;
        b.rename(to, b.name("free")).await.unwrap();
        b.append(outer, bytes(1, 100 * BLOCK)).await.unwrap();
        assert_eq!(a.mount.quotas(a.root, Subject::All { from: Account(0) }).await, []);
    });
}

#[test]
fn no_folder_with_a_quota_in_it_is_left_for_mv_to_copy() {
    tell(ROOMY, async |_, [a, b, c]| {
        let (shows, archive) =
            (a.folder(a.root, "shows").await, a.show(a.root, "archive", COUNT_ONLY).await);
        let show = a.show(shows, "show", blocks(8)).await;
        let plain = a.folder(a.root, "plain").await;
        a.show(plain, "gone", COUNT_ONLY).await;
        a.does(Call::RemoveDirectory(Name::new(plain, "gone"))).await;
        let archived = Name::new(archive, "moved");
        assert_eq!(b.rename(Name::new(shows, "show"), archived.clone()).await, STRANDS);
        assert_eq!(b.rename(b.name("shows"), archived.clone()).await, STRANDS);
        assert_eq!(b.rename(b.name("plain"), archived).await, CROSSES);
        b.rename(Name::new(shows, "show"), Name::new(plain, "renamed")).await.unwrap();
        assert_eq!(c.fill_quota(c.create(show, "file").await).await, 8);
    });
}

#[test]
fn a_users_quota_covers_old_files_anywhere_and_follows_their_owner() {
    tell(ROOMY, async |_, [a, b, c]| {
        let user = Subject::User(FIRST_OWNERSHIP.user);
        let old = a.make_file("old", bytes(1, 6 * BLOCK)).await;
        let new = b.create(a.show(a.root, "show", COUNT_ONLY).await, "new").await;
        c.mount.change_quota(c.root, user, blocks(10)).await;
        assert_eq!(b.fill_quota(new).await, 4);
        a.does(Call::SetOwnership(old, Ownership { user: 99, ..FIRST_OWNERSHIP })).await;
        assert_eq!(b.fill_quota(new).await, 6);
        assert_eq!(a.mount.call(Call::SetOwnership(old, FIRST_OWNERSHIP)).await, Err(OVER));
        assert_eq!(c.mount.quotas(c.root, user).await[0].used, Amount { blocks: 10, files: 2 });
        let removal = c.mount.begin_quota(c.root, Subject::Tree, Change::Remove).await;
        assert_eq!(removal, Err(Error::NotEmpty));
    });
}

#[test]
fn a_file_with_names_in_two_trees_stays_under_the_limits_that_it_has() {
    tell(ROOMY, async |_, [a, b, c]| {
        let shows = a.folder(a.root, "shows").await;
        let (show, library) = (a.folder(shows, "show").await, a.folder(shows, "library").await);
        let file = b.create(show, "file").await;
        b.does(Call::Link(file, Name::new(library, "file"))).await;
        a.mount.change_quota(show, Subject::Tree, blocks(8)).await;
        for (top, change) in [
            (library, COUNT_ONLY),
            (shows, COUNT_ONLY),
            (a.root, COUNT_ONLY),
            (library, Change::Remove),
            (shows, Change::Remove),
            (a.root, Change::Remove),
        ] {
            c.mount.change_quota(top, Subject::Tree, change).await;
            assert_eq!(a.mount.quotas(show, Subject::Tree).await[0].used.files, 2);
        }
        assert_eq!(b.fill_quota(file).await, 8);
    });
}

#[test]
fn a_deleted_file_that_is_open_counts_in_the_trees_where_it_was() {
    tell(ROOMY, async |_, [a, b, c]| {
        let show = a.folder(a.root, "show").await;
        let shot = a.folder(show, "shot").await;
        let (inside, outside) = (b.create(shot, "file").await, b.create(a.root, "file").await);
        for (directory, file) in [(shot, inside), (a.root, outside)] {
            b.does(Call::Open(file)).await;
            c.does(Call::Unlink(Name::new(directory, "file"))).await;
        }
        seconds(5).await;
        a.mount.change_quota(shot, Subject::Tree, blocks(4)).await;
        assert_eq!(a.mount.quotas(shot, Subject::Tree).await[0].used.files, 2);
        assert_eq!(b.fill_quota(inside).await, 4);
        a.mount.change_quota(show, Subject::Tree, blocks(6)).await;
        assert_eq!(b.fill_quota(inside).await, 0);
        a.mount.change_quota(shot, Subject::Tree, Change::Remove).await;
        assert_eq!(b.fill_quota(inside).await, 2);
        a.mount.change_quota(a.root, Subject::User(FIRST_OWNERSHIP.user), blocks(9)).await;
        assert_eq!(b.fill_quota(outside).await, 3);
        for file in [inside, outside] {
            b.does(Call::Close(file)).await;
        }
    });
}

/// A file that is open on the second node, and whose name the third took before it died.
async fn orphan_of_the_dead(simulation: &Rc<Simulation>, [a, b, c]: &[Node; 3]) -> [InodeId; 2] {
    let show = a.folder(a.root, "show").await;
    let file = b.create(show, "file").await;
    b.does(Call::Open(file)).await;
    c.does(Call::Unlink(Name::new(show, "file"))).await;
    seconds(10).await;
    simulation.farm.alibis.suspect(c.host);
    simulation.farm.kill(c.host);
    seconds(30).await;
    [show, file]
}

#[test]
fn a_users_quota_covers_the_orphans_of_a_vacant_slot() {
    tell(ROOMY, async |simulation, nodes| {
        let ([_, file], [a, b, c]) = (orphan_of_the_dead(simulation, &nodes).await, &nodes);
        a.mount.change_quota(a.root, Subject::User(FIRST_OWNERSHIP.user), blocks(9)).await;
        assert_eq!(a.mount.quotas(a.root, Subject::Tree).await[0].used.files, 3);
        assert_eq!(b.fill_quota(file).await, 9);
        b.does(Call::Close(file)).await;
        simulation.farm.start(c.host);
    });
}

#[test]
#[should_panic(expected = "the orphan is in no tree")]
fn a_trees_quota_covers_the_orphans_of_a_vacant_slot() {
    tell(ROOMY, async |simulation, nodes| {
        let ([show, file], [a, b, c]) = (orphan_of_the_dead(simulation, &nodes).await, &nodes);
        a.mount.change_quota(show, Subject::Tree, COUNT_ONLY).await;
        let counted = a.mount.quotas(show, Subject::Tree).await[0].used;
        assert_eq!(counted.files, 2, "the orphan is in no tree");
        b.does(Call::Close(file)).await;
        simulation.farm.start(c.host);
    });
}

/// Folders that each have a folder and a few files.
async fn populate(node: &Node, top: InodeId) -> Vec<InodeId> {
    let mut folders = Vec::new();
    for number in 0..40 {
        folders.push(node.folder(top, number).await);
        let inner = node.folder(folders[number], format!("inner-{number}")).await;
        for directory in [folders[number], inner] {
            let file = node.create(directory, format!("file-{number}")).await;
            node.write(file, 0, bytes(1, BLOCK)).await;
        }
    }
    folders
}

#[test]
fn nothing_slips_past_a_walk_by_being_made_or_moved_meanwhile() {
    tell(ROOMY, async |_, [a, b, c]| {
        let (show, is_over) = (a.folder(a.root, "show").await, Cell::new(false));
        let folders = populate(&b, show).await;
        let shuffle = async |number: usize| {
            let (node, kind) = [(&b, "inner"), (&c, "file")][number % 2];
            let (name, mut at) = (format!("{kind}-{number}"), folders[number]);
            while !is_over.get() {
                let from = std::mem::replace(&mut at, world().dice.pick(&folders));
                if from != at {
                    let names = [from, at].map(|it| Name::new(it, name.clone()));
                    node.rename(names[0].clone(), names[1].clone()).await.unwrap();
                } else {
                    node.create(at, world().dice.roll()).await;
                }
            }
        };
        let count = async {
            a.mount.change_quota(show, Subject::Tree, COUNT_ONLY).await;
            is_over.set(true);
        };
        join(join_all((0..16).map(shuffle)), count).await;
        a.mount.check_count(show).await;
    });
}

#[test]
fn a_walk_whose_node_dies_is_finished_by_another() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let show = a.folder(a.root, "show").await;
        populate(&b, show).await;
        let begun = a.mount.begin_quota(show, Subject::Tree, COUNT_ONLY).await;
        assert_eq!(begun, Err(Error::Counting));
        while b.mount.quotas(show, Subject::Tree).await[0].used.files == 0 {}
        crash(simulation, &a);
        assert!(b.mount.quotas(show, Subject::Tree).await[0].is_partial);
        assert_eq!(b.mount.check_count(show).await.files, 161);
        seconds(1).await;
        assert!(!b.mount.quotas(show, Subject::Tree).await[0].is_partial);
    });
}

#[test]
fn a_limit_holds_to_the_block_when_each_node_dies_in_turn() {
    tell(ROOMY, async |simulation, nodes| {
        let show = nodes[0].show(nodes[0].root, "show", blocks(12)).await;
        let file = nodes[0].create(show, "file").await;
        for node in &nodes {
            node.append(file, bytes(1, 3 * BLOCK)).await.unwrap();
            node.does(Call::Sync(file)).await;
            crash(simulation, node);
            Node::on(simulation, node.host).await.read(file).await;
        }
        assert_eq!(Node::on(simulation, nodes[0].host).await.fill_quota(file).await, 3);
    });
}

#[test]
fn under_any_faults_a_tree_at_its_limit_keeps_what_was_synced_and_a_true_count() {
    const LIMIT: i64 = 200;
    tell(ROOMY, async |simulation, nodes| {
        let show = nodes[0].show(nodes[0].root, "show", blocks(LIMIT)).await;
        let (is_over, refusals) = (Cell::new(false), Cell::new(0));
        let hoard = async |first: &Node| {
            let (file, mut synced) = (first.create(show, first.host).await, 0);
            first.does(Call::Sync(file)).await;
            while !is_over.get() {
                let node = Node::on(simulation, first.host).await;
                let write = Call::Write(file, WriteAt::Offset(synced), Data(bytes(1, 8 * BLOCK)));
                match node.mount.call(write).await {
                    Ok(_) if node.mount.call(Call::Sync(file)).await.is_ok() => {
                        synced += 8 * BLOCK as u64;
                    }
                    Ok(_) | Err(Failure::Interrupted) => {}
                    Err(failure) => {
                        assert_eq!(failure, OVER);
                        refusals.update(|count| count + 1);
                        synced /= 2;
                        _ = node.mount.must(Call::Truncate(file, synced)).await;
                    }
                }
                world().sleep(world().dice.delay(Duration::from_millis(400))).await;
            }
            (file, synced as usize)
        };
        let torment = async {
            while refusals.get() == 0 {
                seconds(1).await;
            }
            simulation.farm.torment(4).await;
            is_over.set(true);
        };
        let (hoards, ()) = join(join_all(nodes.iter().map(hoard)), torment).await;
        let node = Node::on(simulation, nodes[0].host).await;
        node.mount.check_count(show).await;
        for &(file, synced) in &hoards {
            assert!(node.read(file).await.starts_with(&bytes(1, synced)));
            node.does(Call::Truncate(file, 0)).await;
        }
        node.fill_quota(hoards[0].0).await;
        assert!((LIMIT - 1..=LIMIT).contains(&node.mount.check_count(show).await.blocks));
    });
}
