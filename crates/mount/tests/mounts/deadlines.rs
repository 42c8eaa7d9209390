//! Calls that run out of time, and their neighbours. Each case takes half a minute and has a node
//! of its own, so they run side by side.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::fcntl::{SpliceFFlags, splice};
use nix::sys::signal::Signal;

use crate::double::{CONTESTED_WRITE, UNREACHABLE};
use crate::farm::Farm;
use crate::tools::{PAGE, eventually, together};

const LONGEST_CALL: Duration = Duration::from_secs(30);

// needs: kind=waits seconds=32
pub fn each_call_ends_in_time_and_fails_only_what_it_waited_behind() {
    let cases = [
        a_call_that_runs_out_of_time_spares_its_neighbours,
        an_old_call_ends_in_time_behind_a_young_one,
        a_thread_that_poses_as_an_old_call_fails_nobody,
        a_poser_fails_no_call_of_another_user_who_is_in_a_jam,
        a_fault_ends_in_time_though_the_kernel_reads_again,
        the_time_for_which_the_supervisor_held_a_call_counts,
        a_write_that_the_supervisor_has_failed_does_not_land_later,
    ];
    let farms = cases.map(|_| Farm::start(1));
    together(cases.len(), |index| cases[index](&farms[index]));
}

/// Each holds the folder's kernel lock for one slow lookup, so no user's own requests are slow for long.
// needs: kind=waits seconds=26
pub fn a_call_ends_in_time_behind_the_calls_of_other_users() {
    let farm = Farm::start(1);
    nix::sys::stat::umask(nix::sys::stat::Mode::empty());
    fs::create_dir(farm.path(0, "folder")).unwrap();
    let began = Instant::now();
    let outcomes = together(5, |index| {
        nix::unistd::setfsuid((54321 + index as u32).into());
        fs::create_dir(farm.path(0, &format!("folder/contested-{index}")))
    });
    assert!(began.elapsed() < LONGEST_CALL, "it took {:?}", began.elapsed());
    assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 3, "{outcomes:?}");
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[track_caller]
fn fails_in_time<T>(call: impl FnOnce() -> io::Result<T>) {
    let started = Instant::now();
    assert!(call().is_err());
    assert!(started.elapsed() < LONGEST_CALL, "it took {:?}", started.elapsed());
}

/// A path that takes eight seconds for each of its `count` turns, and ends at the root.
fn winding_path(farm: &Farm, count: usize) -> String {
    let names = (0..count).map(|index| format!("contested-{index}"));
    names.clone().for_each(|name| fs::create_dir(farm.path(0, &name)).unwrap());
    names.map(|name| name + "/../").collect()
}

fn a_call_that_runs_out_of_time_spares_its_neighbours(farm: &Farm) {
    fs::create_dir(farm.path(0, "folder")).unwrap();
    let path = winding_path(farm, 4);
    together(2, |index| match index {
        0 => fails_in_time(|| fs::metadata(farm.path(0, &path))),
        _ => {
            sleep(seconds(21));
            fs::create_dir(farm.path(0, "folder/contested")).unwrap();
        }
    });
}

fn an_old_call_ends_in_time_behind_a_young_one(farm: &Farm) {
    fs::create_dir(farm.path(0, "folder")).unwrap();
    let path = winding_path(farm, 3) + "folder/contested-old";
    together(2, |index| match index {
        0 => fails_in_time(|| fs::create_dir(farm.path(0, &path))),
        _ => {
            // It has the directory's kernel lock from just before the old call wants it.
            sleep(seconds(23));
            let _in_the_way = fs::create_dir(farm.path(0, "folder/contested-young"));
        }
    });
}

/// One user's calls are slow throughout, as any user's can be. A thread asks about a folder now and
/// then, and is otherwise blocked for reasons of its own, so it looks queued there and out of time.
fn a_thread_that_poses_as_an_old_call_fails_nobody(farm: &Farm) {
    const SLOW_USER: u32 = 54321;
    let (folder, slow) = (farm.path(0, "folder"), farm.path(0, "contested"));
    fs::write(&slow, "").unwrap();
    fs::create_dir(&folder).unwrap();
    together(3, |index| match index {
        0 => {
            nix::unistd::setfsuid(SLOW_USER.into());
            (0..3).for_each(|_| assert!(File::open(&slow).is_ok()));
        }
        1 => pose_as_an_old_call(&folder),
        _ => {
            sleep(seconds(21));
            let error = fs::metadata(folder.join("contested")).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::NotFound);
        }
    });
}

/// The victim's calls are slow throughout, and none of them is near its own deadline.
fn a_poser_fails_no_call_of_another_user_who_is_in_a_jam(farm: &Farm) {
    // A census sees the threads of the other tests too, so none of them may have this user.
    const VICTIM: u32 = 54400;
    let (folder, slow) = (farm.path(0, "folder"), farm.path(0, "contested"));
    fs::write(&slow, "").unwrap();
    fs::create_dir(&folder).unwrap();
    together(3, |index| match index {
        0 => {
            nix::unistd::setfsuid(VICTIM.into());
            (0..3).for_each(|_| assert!(File::open(&slow).is_ok()));
        }
        1 => {
            nix::unistd::setfsuid((VICTIM + 1).into());
            pose_as_an_old_call(&folder);
        }
        _ => {
            nix::unistd::setfsuid(VICTIM.into());
            sleep(seconds(21));
            let error = fs::metadata(folder.join("contested")).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::NotFound);
        }
    });
}

fn pose_as_an_old_call(folder: &Path) {
    sleep(seconds(1));
    for (name, time) in [("first", seconds(21)), ("second", seconds(7))] {
        assert!(!folder.join(name).exists());
        // The other cases' nodes see this thread too, and must not take it for one call.
        (0..40).for_each(|_| sleep(Duration::from_micros(100)));
        sleep_uninterruptibly(time);
    }
}

/// In a real queue for one of the kernel's locks: that of a pipe, which a `splice` keeps while it waits.
fn sleep_uninterruptibly(time: Duration) {
    let ((_reader, mut pipe), (source, mut feeder)) =
        (io::pipe().unwrap(), UnixStream::pair().unwrap());
    let (sink, head_start) = (pipe.try_clone().unwrap(), Duration::from_millis(100));
    std::thread::scope(|scope| {
        scope.spawn(|| splice(&source, None, &sink, None, 1, SpliceFFlags::empty()).unwrap());
        scope.spawn(|| {
            sleep(time);
            feeder.write_all(b"!").unwrap();
        });
        sleep(head_start);
        pipe.write_all(b"!").unwrap();
    });
}

fn a_fault_ends_in_time_though_the_kernel_reads_again(farm: &Farm) {
    fs::write(farm.path(0, "file"), [UNREACHABLE, &[0; 64 * PAGE]].concat()).unwrap();
    let file = File::open(farm.path(0, "file")).unwrap();
    let mapping = memmap2::MmapOptions::new().map_raw_read_only(&file).unwrap();
    // Several threads queue for the page. This is a fault that gives an error in place of a signal.
    together(4, |index| {
        sleep(seconds(index as u64));
        fails_in_time(|| mapping.advise_range(memmap2::Advice::PopulateRead, 0, PAGE));
    });
}

fn the_time_for_which_the_supervisor_held_a_call_counts(farm: &Farm) {
    fs::write(farm.path(0, "file"), UNREACHABLE).unwrap();
    let file = File::open(farm.path(0, "file")).unwrap();
    farm.signal_all(Signal::SIGSTOP);
    together(2, |index| match index {
        0 => fails_in_time(|| file.read_at(&mut [0], 0)),
        _ => {
            sleep(seconds(15));
            farm.signal_all(Signal::SIGCONT);
        }
    });
}

/// The supervisor fails all calls when the oldest is out of time, so the write has time left.
fn a_write_that_the_supervisor_has_failed_does_not_land_later(farm: &Farm) {
    fs::write(farm.path(0, "awaited"), UNREACHABLE).unwrap();
    let awaited = File::open(farm.path(0, "awaited")).unwrap();
    let file = File::create(farm.path(0, "file")).unwrap();
    together(3, |index| match index {
        0 => fails_in_time(|| awaited.read_at(&mut [0], 0)),
        1 => {
            sleep(seconds(20));
            farm.signal_all(Signal::SIGSTOP);
        }
        _ => {
            sleep(seconds(18));
            let began = Instant::now();
            fails_in_time(|| file.write_at(b"contested", 0));
            farm.signal_all(Signal::SIGCONT);
            eventually("the mount works again", || file.write_at(b"confirmed", 0).is_ok());
            file.sync_all().unwrap();
            sleep((CONTESTED_WRITE + seconds(1)).saturating_sub(began.elapsed()));
        }
    });
    assert_eq!(fs::read_to_string(farm.path(0, "file")).unwrap(), "confirmed");
}
