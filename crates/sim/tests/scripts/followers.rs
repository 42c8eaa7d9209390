//! Programs that follow a growing file, through real mounts on the kernel's model.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join3};
use glockworks_fs::interface::PAGE_BYTES;
use glockworks_fuse::abi::opcode;
use glockworks_lock::HotPolicy;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_WRONLY};
use nix::errno::Errno;

use crate::stage::ROOMY;

const WORD: u64 = 8;
const WORDS: u64 = 200;

pub fn play(seeds: u64, script: impl AsyncFn(&Stage, u64) + Copy + 'static) {
    for seed in 0..seeds {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let policy = [HotPolicy::Defer, HotPolicy::Bounce][seed as usize / 2 % 2];
            let shape = Shape { policy, ..ROOMY };
            let simulation = Simulation::start_under(Upper::RealMount, shape).await;
            let stage = Stage::new(&simulation, String::new());
            script(&stage, seed).await;
            simulation.stop().await;
        });
    }
}

pub async fn open(stage: &Stage, node: usize, flags: i32, temper: Temper) -> Actor {
    let actor = stage.cast(node, 0, temper);
    stage.call(&actor, Call::Open("/log".into(), flags, 0o666)).await.unwrap();
    actor
}

pub async fn pause(longest_milliseconds: u64) {
    let longest = Duration::from_millis(longest_milliseconds);
    world().sleep(world().dice.duration(Duration::ZERO..longest)).await;
}

/// The reader opens the log while it is quiet, so it reads through the page cache.
#[test]
fn a_starved_reader_sees_no_zeros_in_place_of_an_append() {
    play(8, async |stage, seed| {
        let node = seed as usize % 2;
        let writer = open(stage, node, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await;
        stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
        let starved = Temper { starved: Some((2, Duration::from_millis(40))), computes: false };
        let reader = open(stage, 0, O_RDONLY, starved).await;
        let append = async {
            for _ in 0..WORDS {
                pause(100).await;
                stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
                stage.call(&writer, Call::StatFile).await.unwrap();
            }
        };
        let follow = async {
            // Each read starts within the file, and reaches into the next append.
            for offset in (0..WORDS).map(|word| word * WORD + WORD / 2) {
                let answer = loop {
                    match stage.call(&reader, Call::Read(offset)).await {
                        Ok(Answer::End) => pause(5).await,
                        answer => break answer,
                    }
                };
                assert_eq!(answer, Ok(Answer::Number(u64::MAX)), "at {offset}");
            }
        };
        join(append, follow).await;
        for actor in [writer, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// Each append comes while the reader may be standing still between its page and the size.
#[test]
fn a_reader_that_is_starved_for_seconds_sees_no_zeros_either() {
    play(4, async |stage, seed| {
        let flags = O_CREAT | O_WRONLY | O_APPEND;
        let writer = open(stage, seed as usize % 2, flags, Temper::PROMPT).await;
        stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
        let starved = Temper { starved: Some((4, Duration::from_secs(6))), computes: false };
        let reader = open(stage, 0, O_RDONLY, starved).await;
        for offset in (0..WORDS).map(|word| word * WORD + WORD / 2) {
            stage.call(&reader, Call::Read(0)).await.unwrap();
            let append = async {
                world().sleep(Duration::from_millis(10)).await;
                stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
            };
            let (read, ()) = join(stage.call(&reader, Call::Read(offset)), append).await;
            assert!(matches!(read, Ok(Answer::End | Answer::Number(u64::MAX))), "{read:?}");
        }
        for actor in [writer, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

#[test]
fn a_reader_that_is_starved_outside_a_read_does_not_hold_up_an_append() {
    play(4, async |stage, seed| {
        let flags = O_CREAT | O_WRONLY | O_APPEND;
        let writer = open(stage, seed as usize % 2, flags, Temper::PROMPT).await;
        stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        stage.call(&reader, Call::Read(0)).await.unwrap();
        reader.starve_after(opcode::OPEN, Duration::from_secs(20));
        let append = async {
            world().sleep(Duration::from_secs(3)).await;
            let began = world().now();
            stage.call(&writer, Call::Write(0, u64::MAX)).await.unwrap();
            assert!(world().now() - began < Duration::from_secs(2), "it waited for the reader");
        };
        let open_again = stage.call(&reader, Call::OpenAndClose("/log".into(), O_RDONLY, 0));
        join(open_again, append).await.0.unwrap();
        for actor in [writer, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The kernel's size is too great when the call starts, and too small by the time that we look at it.
#[test]
fn seek_end_gives_no_size_from_before_a_truncate() {
    play(4, async |stage, _| {
        let writer = open(stage, 1, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        for size in (1..WORDS).map(|words| words * WORD) {
            stage.call(&reader, Call::StatFile).await.unwrap();
            stage.call(&writer, Call::Truncate(0)).await.unwrap();
            let grow = async {
                pause(2).await;
                stage.call(&writer, Call::Truncate(size)).await.unwrap();
            };
            let (end, ()) = join(stage.call(&reader, Call::SeekEnd), grow).await;
            assert!([0, size].map(|it| Ok(Answer::Number(it))).contains(&end), "{end:?} of {size}");
        }
        for actor in [writer, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The kernel counts an append on from the size that it had when the call began.
#[test]
fn an_append_after_a_truncate_shows_no_size_from_before_it() {
    play(8, async |stage, _| {
        let starved = Temper { starved: Some((2, Duration::from_millis(30))), computes: false };
        let writer = open(stage, 0, O_CREAT | O_WRONLY | O_APPEND, starved).await;
        let cutter = open(stage, 1, O_WRONLY, Temper::PROMPT).await;
        // Its node lowers the size under the exclusive lock, so the append needs no other.
        let reader = open(stage, 0, O_RDWR, Temper::PROMPT).await;
        for _ in 0..WORDS {
            stage.call(&reader, Call::Truncate(10 * WORD)).await.unwrap();
            stage.call(&cutter, Call::Truncate(0)).await.unwrap();
            let watch = async {
                for _ in 0..20 {
                    let answer = stage.call(&reader, Call::StatFile).await;
                    assert!(
                        matches!(answer, Ok(Answer::Status(it)) if it.size <= WORD),
                        "{answer:?}"
                    );
                    pause(4).await;
                }
            };
            join(stage.call(&writer, Call::Write(0, 1)), watch).await.0.unwrap();
        }
        for actor in [writer, cutter, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// Each of these adds a page to the file, which is `size` long.
fn ways_to_grow(size: u64) -> [Call; 3] {
    let end = size + PAGE_BYTES;
    [Call::Write(end - WORD, 0), Call::Truncate(end), Call::Allocate(0, 0, end)]
}

async fn open_mapped(stage: &Stage, node: usize, flags: i32, temper: Temper) -> Actor {
    let actor = open(stage, node, flags, temper).await;
    stage.call(&actor, Call::Map).await.unwrap();
    actor
}

/// Two writers take turns, which makes the file hot. The readers make no call that brings a size.
#[test]
fn what_another_node_has_added_can_be_mapped_and_sent_at_once() {
    play(4, async |stage, seed| {
        let writers = [
            open(stage, 1, O_CREAT | O_WRONLY, Temper::PROMPT).await,
            open(stage, 2, O_WRONLY, Temper::PROMPT).await,
        ];
        let appender = open(stage, 2, O_WRONLY | O_APPEND, Temper::PROMPT).await;
        let (mut readers, mut size) = (Vec::new(), 0);
        for round in 0..24 {
            if round % 8 == 0 {
                let flags = [O_RDONLY, O_RDWR][seed as usize % 2];
                readers.push(open_mapped(stage, round / 8, flags, Temper::PROMPT).await);
            }
            let grow = ways_to_grow(size)[round % 3].clone();
            stage.call(&writers[round % 2], grow).await.unwrap();
            size += PAGE_BYTES;
            for reader in &readers {
                let look = world().dice.pick(&[Call::Load(size - WORD), Call::Send(size - WORD)]);
                assert_eq!(stage.call(reader, look).await, Ok(Answer::Number(0)), "at {size}");
            }
            stage.call(&appender, Call::Write(0, size)).await.unwrap();
            for reader in &readers {
                assert_eq!(stage.call(reader, Call::Send(size)).await, Ok(Answer::Number(size)));
            }
            size += WORD;
        }
        for actor in readers.into_iter().chain(writers).chain([appender]) {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

#[test]
fn a_reader_whose_node_fails_holds_appends_up_for_under_ten_seconds() {
    play(12, async |stage, seed| {
        let fault =
            [Fault::PowerOff, Fault::Pause, Fault::Isolate][seed as usize % 3](Host::Node(0));
        let writers = [
            open(stage, 1, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await,
            open(stage, 2, O_WRONLY | O_APPEND, Temper::PROMPT).await,
        ];
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        let append = async |word: u64| {
            let began = world().now();
            stage.call(&writers[word as usize % 2], Call::Write(0, word)).await.unwrap();
            world().now() - began
        };
        for word in 0..10 {
            append(word).await;
        }
        let meanwhile = async {
            world().sleep(Duration::from_millis(201)).await;
            let waited = append(10).await + append(11).await;
            assert!(waited > Duration::from_secs(1), "the append did not wait for the reader");
            assert!(waited < Duration::from_secs(9), "it took {waited:?}");
            if !matches!(fault, Fault::PowerOff(_)) {
                let sent = stage.call(&reader, Call::Send(11 * WORD)).await;
                assert!(matches!(sent, Ok(Answer::Number(11)) | Err(_)), "{sent:?} while fenced");
            }
        };
        join(stage.simulation.farm.suffer(fault, Duration::from_secs(20)), meanwhile).await;
        if !matches!(fault, Fault::PowerOff(_)) {
            assert_eq!(stage.call(&reader, Call::Send(11 * WORD)).await, Ok(Answer::Number(11)));
            assert_eq!(stage.call(&reader, Call::SeekEnd).await, Ok(Answer::Number(12 * WORD)));
            append(12).await;
            assert_eq!(stage.call(&reader, Call::Send(12 * WORD)).await, Ok(Answer::Number(12)));
            stage.call(&reader, Call::Close).await.unwrap();
        }
        for actor in writers {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The kernel takes the size in a `chmod`'s reply whenever its caller next runs.
#[test]
fn growth_waits_for_a_starved_caller_and_its_reply_brings_no_old_size_back() {
    play(8, async |stage, _| {
        let writer = open(stage, 1, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        let mapper = open_mapped(stage, 0, O_RDWR, Temper::PROMPT).await;
        let (owner, last) = (stage.cast(0, 0, Temper::PROMPT), 9 * PAGE_BYTES);
        let (began, starvation) = (world().now(), Duration::from_secs(15));
        owner.starve_after(opcode::SETATTR, starvation);
        let grow = async {
            world().sleep(Duration::from_secs(1)).await;
            for offset in (0..=last).step_by(PAGE_BYTES as usize) {
                stage.call(&writer, Call::Write(offset, 7)).await.unwrap();
            }
            let waited = world().now() - began;
            assert!(waited < starvation + Duration::from_secs(2), "it took {waited:?}");
            while world().now() - began < starvation + Duration::from_secs(3) {
                assert_eq!(stage.call(&mapper, Call::Send(last)).await, Ok(Answer::Number(7)));
                world().sleep(Duration::from_millis(10)).await;
            }
        };
        join(stage.call(&owner, Call::SetMode("/log".into(), 0o666)), grow).await.0.unwrap();
        world().sleep(Duration::from_millis(100)).await;
        assert_eq!(stage.call(&mapper, Call::Load(last)).await, Ok(Answer::Number(7)));
        for actor in [writer, mapper] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The caller may have a page locked, so it is starved for less than the 5 s that a recall is allowed.
/// What excuses a longer wait is a thread of the real daemon, which the simulator does not run.
#[test]
fn a_caller_that_is_starved_anywhere_causes_no_early_end() {
    play(8, async |stage, _| {
        let writer = open(stage, 1, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        let mapper = open_mapped(stage, 0, O_RDWR, Temper::PROMPT).await;
        let starved = Temper { starved: Some((2, Duration::from_secs(4))), computes: true };
        let (owner, last) = (stage.cast(0, 0, starved), 9 * PAGE_BYTES);
        let change_modes = async {
            for _ in 0..5 {
                stage.call(&owner, Call::SetMode("/log".into(), 0o666)).await.unwrap();
            }
        };
        let grow = async {
            for offset in (0..=last).step_by(PAGE_BYTES as usize) {
                pause(2000).await;
                let began = world().now();
                stage.call(&writer, Call::Write(offset, 7)).await.unwrap();
                let waited = world().now() - began;
                assert!(waited < Duration::from_secs(6), "it took {waited:?}");
                let sent = stage.call(&mapper, Call::Send(offset)).await;
                assert_eq!(sent, Ok(Answer::Number(7)));
            }
        };
        join(change_modes, grow).await;
        world().sleep(Duration::from_millis(100)).await;
        assert_eq!(stage.call(&mapper, Call::Load(last)).await, Ok(Answer::Number(7)));
        for actor in [writer, mapper] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The log is hot, so its host tells the two readers' nodes of each growth, and one hears first.
#[test]
fn a_size_that_one_node_has_shown_can_be_read_up_to_on_another() {
    play(2, async |stage, seed| {
        let flags = O_CREAT | O_WRONLY | O_APPEND;
        let writers = [
            open(stage, 1, flags, Temper::PROMPT).await,
            open(stage, 2, flags, Temper::PROMPT).await,
        ];
        let looker = open(stage, 1, [O_RDONLY, O_RDWR][seed as usize], Temper::PROMPT).await;
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        let is_over = Cell::new(false);
        let append = async |writer| {
            while !is_over.get() {
                stage.call(writer, Call::Write(0, 7)).await.unwrap();
            }
        };
        let links = &stage.simulation.farm.links;
        let routes = [1, 2].map(|node| (Host::Node(node).address(), Host::Node(0).address()));
        let delay_the_readers_node = async || {
            pause(3).await;
            routes.iter().for_each(|&route| links.cut(route));
            world().sleep(Duration::from_millis(20)).await;
            routes.iter().for_each(|&route| links.mend(route));
        };
        let look = async |call| {
            let size = match stage.call(&looker, call).await {
                Ok(Answer::Number(size)) => size,
                Ok(Answer::Status(status)) => status.size,
                other => panic!("{other:?}"),
            };
            assert_eq!(stage.call(&reader, Call::Send(size - WORD)).await, Ok(Answer::Number(7)));
        };
        let follow = async {
            world().sleep(Duration::from_millis(500)).await;
            for round in 0..150 {
                if round % 3 == 2 {
                    looker.starve_after(opcode::GETATTR, Duration::from_millis(15));
                }
                let call = if round % 3 == 0 { Call::StatFile } else { Call::SeekEnd };
                let look_soon = async {
                    pause(3).await;
                    look(call).await;
                };
                join(delay_the_readers_node(), look_soon).await;
            }
            is_over.set(true);
        };
        join3(append(&writers[0]), append(&writers[1]), follow).await;
        for actor in writers.iter().chain([&looker, &reader]) {
            stage.call(actor, Call::Close).await.unwrap();
        }
    });
}

/// Some calls, such as `FIONREAD`, go by the kernel's size alone. So it is kept true, and not hidden.
#[test]
fn an_idle_reader_is_told_of_every_append_and_finds_the_end() {
    play(8, async |stage, seed| {
        let writer = open(stage, 1, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await;
        let starved = Temper { starved: Some((4, Duration::from_millis(300))), computes: true };
        let reader = open_mapped(stage, 0, O_RDONLY, starved).await;
        let mut end = 0;
        for round in 0..4 {
            for _ in 0..800 {
                world().sleep(Duration::from_millis(10)).await;
                stage.call(&writer, Call::Write(0, end)).await.unwrap();
                end += WORD;
            }
            let (links, route) =
                (&stage.simulation.farm.links, (Host::Node(1).address(), Host::Node(0).address()));
            let began = world().now();
            links.cut(route);
            let cut = Duration::from_millis(100);
            let append = async {
                stage.call(&writer, Call::Write(0, end)).await.unwrap();
                assert!(world().now() - began >= cut, "it did not wait for the reader");
            };
            let mend = async {
                world().sleep(cut).await;
                links.mend(route);
            };
            join(append, mend).await;
            let (call, answer) = match (seed + round) % 4 {
                0 => (Call::SeekEnd, Ok(Answer::Number(end + WORD))),
                1 => (Call::Send(end), Ok(Answer::Number(end))),
                2 => (Call::Send(end + WORD), Ok(Answer::End)),
                _ => (Call::Load((end + WORD).next_multiple_of(PAGE_BYTES)), Err(Errno::EFAULT)),
            };
            assert_eq!(stage.call(&reader, call).await, answer);
            end += WORD;
            stage.call(&writer, Call::Write(0, end)).await.unwrap();
            assert_eq!(stage.call(&reader, Call::Send(end)).await, Ok(Answer::Number(end)));
            end += WORD;
        }
        for actor in [writer, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The append extends the kernel's size from the old end, but first waits for the reader's pages.
#[test]
fn an_append_after_a_truncate_shows_no_zeros_past_the_end() {
    play(4, async |stage, _| {
        let writer = open(stage, 0, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await;
        let cutter = open(stage, 1, O_WRONLY, Temper::PROMPT).await;
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        for _ in 0..10 {
            stage.call(&writer, Call::Truncate(2 * PAGE_BYTES + WORD)).await.unwrap();
            stage.call(&cutter, Call::Truncate(0)).await.unwrap();
            writer.starve_after(opcode::WRITE, Duration::from_millis(200));
            let follow = async {
                world().sleep(Duration::from_millis(100)).await;
                for _ in 0..200 {
                    assert_eq!(stage.call(&reader, Call::Send(WORD)).await, Ok(Answer::End));
                    world().sleep(Duration::from_micros(20)).await;
                }
            };
            join(stage.call(&writer, Call::Write(0, 1)), follow).await.0.unwrap();
        }
        for actor in [writer, cutter, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}

/// The kernel takes a new mode only with a size that we are sure it has.
#[test]
fn a_write_from_before_a_truncate_does_not_keep_a_new_mode_out() {
    play(4, async |stage, _| {
        let writer = open(stage, 0, O_CREAT | O_WRONLY | O_APPEND, Temper::PROMPT).await;
        let cutter = open(stage, 1, O_WRONLY, Temper::PROMPT).await;
        let reader = open(stage, 0, O_RDONLY, Temper::PROMPT).await;
        stage.call(&writer, Call::Write(0, 1)).await.unwrap();
        stage.call(&cutter, Call::Truncate(0)).await.unwrap();
        stage.call(&reader, Call::StatFile).await.unwrap();
        stage.call(&cutter, Call::SetMode("/log".into(), 0o600)).await.unwrap();
        let began = world().now();
        let answer = stage.call(&reader, Call::StatFile).await;
        assert!(world().now() - began < Duration::from_secs(1), "the mode did not get in");
        assert!(matches!(answer, Ok(Answer::Status(it)) if it.mode & 0o777 == 0o600), "{answer:?}");
        for actor in [writer, cutter, reader] {
            stage.call(&actor, Call::Close).await.unwrap();
        }
    });
}
