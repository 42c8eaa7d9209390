//! A mode, an owner or a size changes while a thread has yet to take in a reply that has the old one.

use std::rc::Rc;
use std::time::Duration;

use futures::join;
use glockworks_fs::interface::LONG_TIMEOUT;
use glockworks_fuse::abi::opcode;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_CREAT, O_RDONLY, O_RDWR};
use nix::errno::Errno;

use crate::stage::{ROOMY, seconds};

pub const USER: u32 = 1;
pub const MOMENT: Duration = Duration::from_millis(100);

/// The script is given root on the second node, and a user on the first who is inside `/d`. Every timeout has run out.
pub fn play(script: impl AsyncFn(&Rc<Simulation>, &Stage, [Actor; 2]) + Copy + 'static) {
    play_under(Upper::RealMount, script);
}

fn play_under(
    upper: Upper,
    script: impl AsyncFn(&Rc<Simulation>, &Stage, [Actor; 2]) + Copy + 'static,
) {
    for seed in 0..3 {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let simulation = Simulation::start_under(upper, ROOMY).await;
            let stage = Stage::new(&simulation, String::new());
            let [root, user] = [(1, 0), (0, USER)].map(|it| stage.cast(it.0, it.1, Temper::PROMPT));
            stage.call(&root, Call::MakeDirectory("/d".into(), 0o755)).await.unwrap();
            stage.call(&user, Call::ChangeDirectory("/d".into())).await.unwrap();
            seconds(1 + LONG_TIMEOUT.as_secs()).await;
            script(&simulation, &stage, [root, user]).await;
            simulation.stop().await;
        });
    }
}

fn enter() -> Call {
    Call::ChangeDirectory(".".into())
}

async fn touch_late(stage: &Stage, toucher: Actor, delay: u64) {
    toucher.starve_after(opcode::SETATTR, Duration::from_secs(delay));
    stage.call(&toucher, Call::SetTimes("/d".into(), 1)).await.unwrap();
}

#[test]
fn a_late_change_of_times_does_not_open_a_directory_again() {
    play(async move |_, stage, [root, user]| {
        let shut_and_enter = async {
            world().sleep(MOMENT).await;
            stage.call(&root, Call::SetMode("/d".into(), 0o700)).await.unwrap();
            user.starve_after(opcode::GETATTR, Duration::from_secs(3));
            assert_eq!(stage.call(&user, Call::Stat(".".into())).await, Err(Errno::EACCES));
        };
        join!(touch_late(stage, stage.cast(0, 0, Temper::PROMPT), 2), shut_and_enter);
    });
}

/// No notification reaches an inode that the kernel has dropped, and a late lookup brings it back.
#[test]
fn a_late_lookup_of_an_inode_that_was_just_dropped_brings_in_no_old_attributes() {
    play(async |_, stage, [root, user]| {
        stage.call(&root, Call::MakeDirectory("/d/e".into(), 0o755)).await.unwrap();
        stage.call(&user, Call::Stat("e".into())).await.unwrap();
        let enter_late = async {
            world().sleep(MOMENT / 10).await;
            user.starve_after(opcode::LOOKUP, Duration::from_secs(3));
            stage.call(&user, Call::ChangeDirectory("e".into())).await.unwrap();
            stage.call(&user, Call::Stat(".".into())).await
        };
        let change = async {
            world().sleep(2 * MOMENT).await;
            let began = world().now();
            stage.call(&root, Call::MakeDirectory("/d/e/f".into(), 0o755)).await.unwrap();
            assert!(world().now() - began < Duration::from_secs(2), "it waited for the caller");
            stage.call(&root, Call::Stat("/d/e".into())).await
        };
        let ((), seen, changed) = join!(user.drop_inodes_unannounced(MOMENT), enter_late, change);
        assert_eq!(seen, changed);
    });
}

/// Its attributes have a timeout, and the kernel has no inode for a recall or a purge to reach.
#[test]
fn a_late_first_lookup_brings_in_no_old_attributes_even_from_a_daemon_that_has_since_frozen() {
    for pause in [None, Some(Duration::from_secs(18))] {
        play(async move |simulation, stage, [root, user]| {
            stage.call(&root, Call::MakeDirectory("/d/e".into(), 0o755)).await.unwrap();
            // Any eviction would make the kernel distrust the reply, and so hide a fault.
            stage.keep_names(0);
            for _ in 0..2 {
                stage.call(&user, Call::List("/d".into())).await.unwrap();
                seconds(20).await;
            }
            let enter_twice = async {
                user.starve_after(opcode::LOOKUP, Duration::from_secs(15));
                let entered = stage.call(&user, Call::ChangeDirectory("e".into())).await;
                assert_eq!(entered.and(stage.call(&user, enter()).await), Err(Errno::EACCES));
            };
            let freeze = async {
                world().sleep(MOMENT).await;
                if let Some(pause) = pause {
                    simulation.farm.suffer(Fault::Pause(Host::Node(0)), pause).await;
                }
            };
            let shut = async {
                seconds(3).await;
                stage.call(&root, Call::SetMode("/d/e".into(), 0o700)).await.unwrap();
            };
            join!(enter_twice, freeze, shut);
        });
    }
}

/// The walk is already waiting for the name to lapse when its directory comes to be guarded.
#[test]
fn a_walk_that_has_waited_for_a_name_to_lapse_does_not_find_it_brought_in_by_a_straggler() {
    play(async |_, stage, [root, user]| {
        let [walker, locker] = [(); 2].map(|()| stage.cast(0, USER, Temper::PROMPT));
        let old_name = || Call::Stat("file".into());
        stage.call(&root, Call::OpenAndClose("/d/file".into(), O_CREAT, 0o644)).await.unwrap();
        for actor in [&walker, &locker] {
            stage.call(actor, Call::ChangeDirectory("/d".into())).await.unwrap();
        }
        // The name must earn a timeout, in a directory that has been left alone.
        for _ in 0..2 {
            stage.call(&walker, old_name()).await.unwrap();
            user.drop_inodes_unannounced(Duration::from_secs(11)).await;
        }
        stage.keep_names(0);
        // The second keeps the directory locked, and so the first's name from being expired.
        let make_late = async |maker: &Actor, name: &str, after| {
            world().sleep(after).await;
            maker.starve_after(opcode::LOOKUP, Duration::from_secs(4));
            let _is_refused = stage.call(maker, Call::MakeDirectory(name.into(), 0o755)).await;
        };
        let rename_and_look = async {
            world().sleep(MOMENT).await;
            stage.call(&root, Call::Rename("/d/file".into(), "/moved".into(), 0)).await.unwrap();
            walker.starve_after(opcode::GETATTR, Duration::from_secs(2));
            assert_eq!(stage.call(&walker, old_name()).await, Err(Errno::ENOENT));
        };
        let first = make_late(&user, "file", Duration::ZERO);
        join!(first, make_late(&locker, "other", MOMENT / 2), rename_and_look);
    });
}

/// The lookup finds the old name while the rename waits for the file, and is answered after it.
#[test]
fn a_lookup_that_a_rename_has_overtaken_lends_no_timeout_to_the_new_name() {
    play(async move |simulation, stage, [root, _]| {
        let [mover, looker] = [(); 2].map(|()| stage.cast(0, 0, Temper::PROMPT));
        // The file comes before its directory in the order of locks.
        let make = |path: &str| Call::Open(path.into(), O_CREAT | O_RDWR, 0o644);
        let rename = |from: &str, to: &str| Call::Rename(from.into(), to.into(), 0);
        must(stage, &mover, [make("/a"), Call::Sync, Call::MakeDirectory("/e".into(), 0o755)])
            .await;
        must(stage, &mover, [rename("/a", "/e/a")]).await;
        must(stage, &looker, [Call::ChangeDirectory("/e".into()), Call::Stat("a".into())]).await;
        seconds(3).await;
        must(stage, &root, [Call::Stat("/e/a".into())]).await;
        seconds(1 + LONG_TIMEOUT.as_secs()).await;
        must(stage, &mover, [Call::OpenAndClose("/e/other".into(), O_CREAT, 0o644)]).await;
        seconds(3).await;

        let daemon = simulation.farm.process(Host::Node(1)).unwrap();
        world().pause(daemon);
        let look = async {
            seconds(2).await;
            let _either_is_right = stage.call(&looker, Call::Stat("a".into())).await;
        };
        let resume = async {
            seconds(3).await;
            world().resume(daemon);
        };
        join!(must(stage, &mover, [rename("/e/a", "/e/b")]), look, resume);
        must(stage, &root, [Call::Unlink("/e/b".into())]).await;
        let opened = stage.call(&looker, Call::OpenAndClose("b".into(), O_RDONLY, 0)).await;
        assert_eq!(opened, Err(Errno::ENOENT));
        must(stage, &mover, [Call::Close]).await;
    });
}

/// Nothing would show when its reply had been taken in.
#[test]
fn a_program_outside_the_process_namespace_of_the_daemon_can_change_nothing() {
    play(async |_, stage, [root, _]| {
        let outsider = stage.cast_unseen(0, 0, Temper::PROMPT);
        let before = stage.call(&root, Call::Stat("/d".into())).await;
        for call in [
            Call::SetTimes("/d".into(), 1),
            Call::SetMode("/d".into(), 0o700),
            Call::MakeDirectory("/d/e".into(), 0o755),
        ] {
            assert_eq!(stage.call(&outsider, call).await, Err(Errno::EACCES));
        }
        assert_eq!(stage.call(&root, Call::Stat("/d".into())).await, before);
    });
}

#[test]
fn a_chown_waits_for_a_node_however_long_that_takes_to_get_the_new_owner_in() {
    play(async |_, stage, [root, user]| {
        let give_and_use = async {
            world().sleep(MOMENT).await;
            stage.call(&root, Call::SetOwner("/d".into(), USER)).await.unwrap();
            let changed = stage.call(&user, Call::SetMode("/d".into(), 0o700)).await;
            assert_eq!(changed, Ok(Answer::Done));
        };
        join!(touch_late(stage, stage.cast(0, 0, Temper::PROMPT), 8), give_and_use);
    });
}

/// The other kernel judges `fchmod` by the owner that it has, without asking.
#[test]
fn a_chown_that_fails_in_its_commit_is_announced_all_the_same() {
    play_under(Upper::OldMount, async |simulation, stage, [root, user]| {
        must(stage, &root, [Call::SetMode("/d".into(), 0o777)]).await;
        seconds(10).await;
        let give = async {
            seconds(1).await;
            let given = stage.call(&root, Call::SetOwner("/d".into(), USER)).await;
            assert_eq!(given, Err(Errno::EIO));
        };
        join!(simulation.farm.suffer(Fault::StallFlushes, Duration::from_secs(28)), give);
        let Ok(Answer::Status(status)) = stage.call(&root, Call::Stat("/d".into())).await else {
            panic!()
        };
        assert_eq!(status.user, USER);
        assert_eq!(user.owner_of_working_directory(), USER);
    });
}

/// A timeout starts only when its reply is taken in, which here is long after the lease has ended.
#[test]
fn a_reply_from_a_daemon_that_has_since_frozen_is_not_believed() {
    play(async |simulation, stage, [root, user]| {
        let enter_twice = async {
            user.starve_after(opcode::GETATTR, Duration::from_secs(15));
            let _began_in_time = stage.call(&user, enter()).await;
            assert_eq!(stage.call(&user, enter()).await, Err(Errno::EACCES));
        };
        let freeze = async {
            world().sleep(MOMENT).await;
            simulation.farm.suffer(Fault::Pause(Host::Node(0)), Duration::from_secs(18)).await;
        };
        let shut = async {
            // A fault begins at a random moment, but before this.
            seconds(3).await;
            stage.call(&root, Call::SetMode("/d".into(), 0o700)).await.unwrap();
        };
        join!(enter_twice, freeze, shut);
    });
}

/// The kernel would judge the rename by a first name that has gone, unless it is made to start over.
#[test]
fn a_rename_that_has_lost_a_race_fails_if_its_call_cannot_be_read() {
    play(async |_, stage, [root, _]| {
        let mover = stage.cast(0, 0, Temper::PROMPT);
        for (is_hidden, error) in [(false, Errno::ENOENT), (true, Errno::EIO)] {
            stage.hide_calls(0, is_hidden);
            let frame = format!("/frame-{is_hidden}");
            let create = Call::OpenAndClose(frame.clone(), libc::O_CREAT, 0o644);
            stage.call(&root, create).await.unwrap();
            stage.call(&mover, Call::Stat("/d".into())).await.unwrap();
            mover.starve_after(opcode::LOOKUP, Duration::from_secs(3));
            let remove = async {
                world().sleep(MOMENT).await;
                stage.call(&root, Call::Unlink(frame.clone())).await.unwrap();
            };
            let rename = stage.call(&mover, Call::Rename(frame.clone(), "/d".into(), 0));
            assert_eq!(join!(rename, remove).0, Err(error));
        }
    });
}

pub async fn must(stage: &Stage, actor: &Actor, calls: impl IntoIterator<Item = Call>) {
    for call in calls {
        stage.call(actor, call).await.unwrap();
    }
}

#[test]
fn a_new_sticky_bit_is_not_judged_together_with_the_owner_of_a_file_that_has_gone() {
    let calls: [fn() -> Call; 2] =
        [|| Call::Unlink("name".into()), || Call::Rename("name".into(), "new".into(), 0)];
    for call in calls {
        play(async move |_, stage, [root, user]| {
            let make = |path: &str| Call::OpenAndClose(path.into(), O_CREAT | O_RDWR, 0o644);
            let give = Call::SetOwner("/d/own".into(), USER);
            must(stage, &root, [make("/d/name"), make("/d/own"), give]).await;
            must(stage, &root, [Call::SetMode("/d".into(), 0o777)]).await;
            seconds(3).await;
            let replace_and_protect = async {
                world().sleep(MOMENT).await;
                let replace = Call::Rename("/d/own".into(), "/d/name".into(), 0);
                must(stage, &root, [replace, Call::SetMode("/d".into(), 0o1777)]).await;
            };
            user.starve_after(opcode::LOOKUP, Duration::from_secs(8));
            assert_eq!(join!(stage.call(&user, call()), replace_and_protect).0, Ok(Answer::Done));
        });
    }
}

/// The kernel takes the file in under another name, is given a greater size, and drops it again.
#[test]
fn a_late_lookup_may_bring_a_file_back_with_an_old_size() {
    play(async |_, stage, [root, user]| {
        let (make, other) = (Call::Open("/d/file".into(), O_CREAT | O_RDWR, 0o644), "/other");
        must(stage, &root, [make, Call::Link("/d/file".into(), other.into())]).await;
        seconds(3).await;
        let grow_and_shrink = async {
            world().sleep(MOMENT).await;
            must(stage, &root, [Call::Truncate(8192)]).await;
            let neighbour = stage.cast(0, 0, Temper::PROMPT);
            must(stage, &neighbour, [Call::Stat(other.into()), Call::Unlink(other.into())]).await;
            must(stage, &root, [Call::Truncate(4096)]).await;
        };
        user.starve_after(opcode::LOOKUP, Duration::from_secs(12));
        let (answer, ()) = join!(stage.call(&user, Call::Stat("file".into())), grow_and_shrink);
        assert!(matches!(answer, Ok(Answer::Status(status)) if status.size <= 4096), "{answer:?}");
        must(stage, &root, [Call::Truncate(6000)]).await;
        must(stage, &user, [Call::Open("file".into(), O_RDONLY, 0)]).await;
        assert_eq!(stage.call(&user, Call::SeekEnd).await, Ok(Answer::Number(6000)));
        must(stage, &user, [Call::Close]).await;
        must(stage, &root, [Call::Close]).await;
    });
}

/// The reply cuts the file down from its hidden end, and so waits for the page that is being read.
#[test]
fn a_reply_from_before_a_lapse_fails_no_read_of_the_last_page() {
    play(async |simulation, stage, [root, user]| {
        let owner = stage.cast(0, 0, Temper::PROMPT);
        let make = Call::Open("/d/file".into(), O_CREAT | O_RDWR, 0o644);
        must(stage, &root, [make, Call::Write(0, 7), Call::Close]).await;
        must(stage, &user, [Call::Open("file".into(), O_RDONLY, 0)]).await;
        owner.starve_after(opcode::SETATTR, Duration::from_secs(8));
        let lapse_and_read = async {
            world().sleep(MOMENT).await;
            let daemon = simulation.farm.process(Host::Node(0)).unwrap();
            world().pause(daemon);
            seconds(3).await;
            world().resume(daemon);
            seconds(1).await;
            assert_eq!(stage.call(&user, Call::Send(0)).await, Ok(Answer::Number(7)));
            assert_eq!(stage.call(&user, Call::SeekEnd).await, Ok(Answer::Number(8)));
        };
        join!(must(stage, &owner, [Call::SetTimes("/d/file".into(), 1)]), lapse_and_read);
        must(stage, &user, [Call::Close]).await;
    });
}
