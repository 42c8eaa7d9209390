//! Quotas, as an administrator sets them and as programs meet them.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::path::Path;

use nix::sys::statvfs::statvfs;
use serde_json::json;

use crate::farm::{Farm, Job, eventually, glockworks, seconds, shell};

const MEGABYTE: usize = 1 << 20;

fn quota(words: &str, path: &Path) -> Job {
    Job::start(glockworks(&format!("quota {words}")).arg(path))
}

#[track_caller]
fn assert_over<T>(outcome: std::io::Result<T>) {
    assert_eq!(outcome.err().map(|error| error.kind()), Some(ErrorKind::QuotaExceeded));
}

/// Stores to one page after another, up to the first that would give `SIGBUS`. Returns how many bytes.
fn paint(mapping: &mut memmap2::MmapMut, byte: u8) -> usize {
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    let store =
        |page: &&mut [u8]| memory.write_all_at(&[byte; 4096], page.as_ptr().addr() as u64).is_ok();
    mapping.chunks_mut(4096).take_while(store).count() * 4096
}

/// Returns how many megabytes it wrote, and synced, before it was refused.
fn fill(path: &Path) -> usize {
    let mut file = File::create(path).unwrap();
    for length in [MEGABYTE, 4096] {
        assert_over((0..1000).try_for_each(|_| file.write_all(&vec![7; length])));
    }
    file.sync_all().unwrap();
    file.metadata().unwrap().size() as usize / MEGABYTE
}

#[test]
// needs: kind=waits cores=2 seconds=15
fn a_shows_limit_holds_on_every_node_through_a_crash_and_a_restart() {
    let farm = Farm::start("--nodes 3 --size 4G");
    let show = |node, inside: &str| farm.on(node, &format!("show/{inside}"));
    fs::create_dir_all(show(0, "shot")).unwrap();
    fs::write(show(1, "shot/plate"), vec![1; 8 * MEGABYTE]).unwrap();
    let table = quota("set --bytes 32M --files 6", &show(2, "")).succeeds();
    assert!(table.contains("/show  8.01 MiB  32.00 MiB      3      6"), "{table}");

    assert_eq!(fill(&show(0, "first")), 23);
    let synced = fs::metadata(show(0, "first")).unwrap().len() as usize;
    farm.kill("node-0");
    assert!(fs::read(show(1, "first")).unwrap() == vec![7; synced]);
    assert_eq!(fill(&show(1, "second")), 0);
    let frame = File::create_new(show(2, "frame")).unwrap();
    assert_over(fs::create_dir(show(1, "one-too-many")));
    assert_eq!(nix::fcntl::posix_fallocate(&frame, 0, 4096), Err(nix::errno::Errno::EDQUOT));
    frame.set_len(MEGABYTE as u64).unwrap();
    #[expect(unsafe_code, reason = "mapping a file")]
    // SAFETY: nothing else uses the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&frame) }.unwrap();
    let read = fs::read(show(2, "frame")).unwrap();
    assert!(read == vec![0; MEGABYTE], "a full quota does not stop a reader");
    assert_eq!(paint(&mut mapping, 3), 0);
    mapping.flush().unwrap();
    drop((mapping, frame));
    let expected = json!({ "quotas": [{
        "tree": "/show", "user": null, "counting": false,
        "bytes": 32 * MEGABYTE, "bytes_limit": 32 * MEGABYTE, "files": 6, "files_limit": 6,
    }]});
    assert_eq!(quota("get --json", &show(1, "shot/plate")).json(), expected);

    let moved = fs::rename(show(1, "shot"), farm.on(1, "shot"));
    assert_eq!(moved.unwrap_err().kind(), ErrorKind::CrossesDevices);
    Job::start(shell("mv show/shot shot").current_dir(farm.on(1, ""))).succeeds();
    let has_room = || fs::write(show(2, "second"), vec![2; MEGABYTE]).is_ok();
    eventually("another node's delete makes room", seconds(10), has_room);

    farm.down();
    farm.up("").succeeds();
    assert!([6, 7].contains(&fill(&show(0, "third"))));
    quota("remove", &show(1, "")).succeeds();
    fs::write(show(0, "third"), vec![3; 40 * MEGABYTE]).unwrap();
    fs::rename(show(2, "third"), farm.on(2, "third")).unwrap();
    assert_eq!(xattr::list(farm.on(0, "")).unwrap().count(), 0);
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=5
fn a_user_is_limited_everywhere_and_bad_orders_change_nothing() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let (root, home, file) = (farm.on(0, ""), farm.on(0, "home"), farm.on(0, "file"));
    fs::create_dir(&home).unwrap();
    fs::write(&file, vec![1; 3 * MEGABYTE]).unwrap();
    [&home, &file].into_iter().for_each(|path| chown(path, Some(4321), None).unwrap());
    quota("set --user 4321 --bytes 5M", &root).succeeds();

    fs::set_permissions(farm.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    // The program's own folder may be closed to that user.
    let as_user = |script: &str| {
        let prefix = r#"exec 3<"$GLOCKWORKS"; setpriv --reuid 4321 --regid 4321 --clear-groups"#;
        Job::start(shell(&format!("{prefix} {script}")).current_dir(farm.on(1, "home")))
    };
    assert!(as_user("dd if=/dev/zero of=big bs=4k count=9000").fails().contains("quota exceeded"));
    let own = as_user("/proc/self/fd/3 quota get --user 4321 --json .").json();
    // The last block may have needed another for its sum.
    assert!(
        [5 * MEGABYTE - 4096, 5 * MEGABYTE]
            .map(|it| json!(it))
            .contains(&own["quotas"][0]["bytes"])
    );

    let before = quota("list --json", &root).json();
    for words in ["set --user 4321 --bytes 1T", "set", "remove --user 4321", "list", "get --user 1"]
    {
        assert!(as_user(&format!("/proc/self/fd/3 quota {words} .")).fails().contains("only root"));
    }
    for (words, path, advice) in [
        ("set --bytes 1G", &file, "not a directory"),
        ("set --bytes 1G", &farm.path("log"), "under a mount point"),
        ("set --bytes 1G", &farm.on(0, "missing"), "No such file"),
        ("set --bytes 500", &home, "add a unit"),
        ("set --bytes -1G", &home, "such as 256M"),
        ("set --files 1.5", &home, "whole number"),
        ("set --user no-such-user", &home, "the user's number"),
        ("remove", &home, "no such quota"),
        ("remove --user 1", &home, "no such quota"),
        ("remove", &root, "remove those first"),
    ] {
        let (code, output) = quota(words, path).ends();
        assert!(code != Some(0) && output.contains(advice), "{words}: {output}");
    }
    assert_eq!(quota("list --json", &root).json(), before);
    assert_eq!(before["quotas"].as_array().unwrap().len(), 2);
    farm.stop_and_check();
}

/// Megabytes in all and free, and then files.
fn df(path: &Path) -> [u64; 4] {
    let it = statvfs(path).unwrap();
    [it.blocks() / 256, it.blocks_available() / 256, it.files(), it.files_available()]
}

#[test]
// needs: kind=waits cores=2 seconds=10
fn df_and_status_show_a_quota_and_a_mapping_that_reads_takes_none_of_it() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let show = |node, inside: &str| farm.on(node, &format!("shows/comet/{inside}"));
    fs::create_dir_all(show(0, "shot")).unwrap();
    quota("set --bytes 8M --files 100", &show(0, "")).succeeds();
    quota("set", &show(0, "shot")).succeeds();
    let moved = Job::start(shell("mv shows/comet/shot shot").current_dir(farm.on(1, ""))).fails();
    assert!(moved.contains("not permitted"), "a copy would have no quota: {moved}");
    let frame = File::create_new(show(1, "shot/frame")).unwrap();
    frame.set_len(64 * MEGABYTE as u64).unwrap();
    #[expect(unsafe_code, reason = "mapping a file")]
    // SAFETY: nothing else uses the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&frame) }.unwrap();
    assert!(mapping.iter().all(|&byte| byte == 0));
    mapping.flush().unwrap();

    fs::write(show(0, "shot/plate"), vec![1; 11 * MEGABYTE / 2]).unwrap();
    assert_eq!(quota("get --json", &show(1, "shot")).json()["quotas"][0]["files"], 3);
    for path in [show(0, "shot"), show(1, "shot/plate")] {
        eventually("df shows the quota", seconds(20), || df(&path) == [8, 2, 100, 96]);
    }
    assert!(df(&farm.on(1, "shows"))[0] > 1000);
    let names_the_show = || {
        let (_, status) = farm.run("status").ends();
        status.contains("/shows/comet has 5.51 MiB of 8.00 MiB in 4 of 100 files")
            && status.contains("user root has 5.51 MiB in 4 files")
    };
    eventually("status says who has the most", seconds(20), names_the_show);

    let painted = paint(&mut mapping, 1);
    assert!((2 * MEGABYTE..=5 * MEGABYTE / 2).contains(&painted), "{painted} bytes found room");
    mapping.flush().unwrap();
    let kept = fs::read(show(0, "shot/frame")).unwrap();
    assert!(kept[..painted].iter().all(|&byte| byte == 1), "an accepted store is lost");
    drop((mapping, frame));
    // Loans that go back as the node leaves can still be on its list of blocks to free.
    let report = farm.stop_and_check();
    let [used, pending] = ["used_blocks", "pending_blocks"].map(|it| report[it].as_u64().unwrap());
    let used_blocks = used - pending;
    assert!(used_blocks < 9 * 256, "refused stores have kept their blocks: {used_blocks}");
}
