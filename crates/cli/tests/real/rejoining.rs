//! A node that is out of the cluster: how soon it is back, and what it leaves behind if it is not.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Instant;

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::unistd::Pid;

use crate::farm::{Farm, eventually, is_running, seconds};

/// Stops the threads that recall things from the kernel, until the calling thread ends.
fn hang_recalls(daemon: i32) {
    for thread in procfs::process::Process::new(daemon).unwrap().tasks().unwrap().flatten() {
        if thread.stat().is_ok_and(|stat| stat.comm == "notifier") {
            let id = Pid::from_raw(thread.tid);
            let _stopped_already = ptrace::seize(id, ptrace::Options::empty());
            let _ = ptrace::interrupt(id);
        }
    }
}

#[test]
fn a_node_that_was_fenced_for_hanging_is_back_soon_after_the_hang() {
    let farm = Farm::start("--nodes 2 --hot-policy bounce");
    fs::write(farm.on(1, "texture"), vec![1; 1 << 20]).unwrap();
    let writer = File::options().write(true).open(farm.on(1, "texture")).unwrap();
    let texture = File::open(farm.on(0, "texture")).unwrap();
    #[expect(unsafe_code, reason = "a page fault locks a page without asking for attributes first")]
    // SAFETY: nothing shortens the file, and the mapping is only passed to the kernel.
    let mapping = unsafe { memmap2::Mmap::map(&texture) }.unwrap();
    let fault = || _ = mapping.advise_range(memmap2::Advice::PopulateRead, 0, 4096);
    let is_out = || farm.log("node-0").contains("joining again");

    thread::scope(|scope| {
        scope.spawn(|| {
            eventually("a recall hangs", seconds(30), || {
                fault();
                writer.write_all_at(&[2], 0).unwrap();
                is_out()
            });
        });
        let hang = scope.spawn(|| {
            eventually("it stays out", seconds(30), || {
                hang_recalls(farm.pid("node-0"));
                is_out()
            });
            // This locks a page that the recall will want, and waits for the node to be back.
            scope.spawn(fault);
            thread::sleep(seconds(1) / 5);
        });
        hang.join().unwrap();
        let woke_at = Instant::now();
        eventually("it works", seconds(60), || fs::write(farm.on(0, "frame"), "done").is_ok());
        assert!(woke_at.elapsed() < seconds(5), "it took {:?}", woke_at.elapsed());
    });
    drop((mapping, texture, writer));
    farm.stop_and_check();
}

#[test]
fn a_node_that_is_stopped_while_it_waits_to_join_leaves_no_key() {
    let farm = Farm::start("--nodes 1 --trace");
    farm.stop_and_check();
    farm.up("--only etcd-0,store,node-0").succeeds();
    let joins =
        || fs::read_to_string(farm.path("trace/node-0.jsonl")).unwrap().matches("join").count();
    eventually("it waits for a master", seconds(30), || joins() == 2);
    let node = farm.pid("node-0");
    farm.signal("node-0", Signal::SIGTERM);
    eventually("it ends", seconds(10), || !is_running(node));
    // Keys count only while the store runs.
    assert_eq!(farm.run("fsck --json").json()["in_use_by"], 0);
    farm.stop_and_check();
}

#[test]
// needs: kind=waits seconds=12
fn a_node_that_was_fenced_learns_what_became_of_the_directories_in_use() {
    let farm = Farm::start("--nodes 2");
    let in_use = ["draft", "scratch"].map(|name| {
        fs::create_dir(farm.on(1, name)).unwrap();
        File::open(farm.on(0, name)).unwrap()
    });
    // This node has the root's lock, so a change there has to wait until it is fenced.
    fs::write(farm.on(0, "before"), "").unwrap();
    farm.signal("node-0", Signal::SIGSTOP);
    fs::rename(farm.on(1, "draft"), farm.on(1, "final")).unwrap();
    fs::remove_dir(farm.on(1, "scratch")).unwrap();
    farm.signal("node-0", Signal::SIGCONT);

    // Like `getcwd`, this asks the file system nothing.
    let path_of = |it: &File| fs::read_link(format!("/proc/self/fd/{}", it.as_raw_fd())).unwrap();
    let paths = ["final", "scratch (deleted)"].map(|name| farm.on(0, name));
    eventually("the paths are right", seconds(60), || in_use.each_ref().map(path_of) == paths);
    drop(in_use);
    farm.stop_and_check();
}
