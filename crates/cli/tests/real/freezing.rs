//! Publishing a version: the immutable flag, and times of birth.

use std::fs::{self, File};
use std::io::Write;
use std::time::SystemTime;

use crate::farm::{Farm, Job, seconds, shell};

#[test]
// needs: kind=waits cores=2 seconds=12
fn not_even_root_changes_an_immutable_file_or_folder_on_any_node_or_after_a_crash() {
    let farm = Farm::start("--nodes 3 --size 4G");
    let run = |node, script: &str| Job::start(shell(script).current_dir(farm.on(node, "")));
    run(0, "mkdir -p v1/empty; echo other >other; touch v1/loose; head -c 8K /dev/zero >v1/scene")
        .succeeds();
    let mut writer = File::options().append(true).open(farm.on(1, "v1/scene")).unwrap();
    let mapped = File::options().read(true).write(true).open(farm.on(2, "v1/scene")).unwrap();
    #[expect(unsafe_code, reason = "mapping a file")]
    // SAFETY: nothing else changes the file's size.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&mapped) }.unwrap();
    mapping[0] = b'a';
    run(0, "chattr +i v1 v1/scene").succeeds();
    farm.kill("node-0");

    assert_eq!(writer.write(b"late").unwrap_err().raw_os_error(), Some(libc::EPERM));
    mapping[1] = b'b';
    assert!(mapping.flush().is_err());
    drop((writer, mapping, mapped));
    assert!(xattr::set(farm.on(1, "v1/scene"), "user.a", b"b").is_err());
    for script in [
        "echo x >>v1/scene",
        "truncate -s 0 v1/scene",
        "chmod 600 v1/scene",
        "chown 7 v1/scene",
        "touch -c -d yesterday v1/scene",
        "setfacl -m u:7:r v1/scene",
        "ln v1/scene link",
        "rm -f v1/scene",
        "touch v1/new",
        "mkdir v1/new",
        "ln other v1/new",
        "mv other v1/new",
        "mv -f other v1/loose",
        "mv v1/loose out",
        "rm v1/loose",
        "rmdir v1/empty",
        "mv v1 v2",
    ] {
        let refusal = run(1, script).fails();
        assert!(refusal.contains("not permitted"), "{script}: {refusal}");
    }
    for node in [1, 2] {
        assert_eq!(fs::read(farm.on(node, "v1/scene")).unwrap()[..3], *b"a\0\0");
        let flags = run(node, "lsattr -ld v1 v1/scene v1/loose").succeeds();
        assert_eq!(flags.matches("Immutable").count(), 2, "{flags}");
    }
    assert!(run(1, "chattr +a other").fails().contains("not supported"));
    let as_owner = "chown 7 other; setpriv --reuid 7 chattr +i other";
    assert!(run(1, as_owner).fails().contains("not permitted"));
    run(2, "echo more >v1/loose && cp v1/scene copy && chattr -i v1").succeeds();
    run(1, "mv -f other v1/scene").fails();
    run(1, "chattr -i v1/scene && rm -r v1").succeeds();
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=5
fn every_node_shows_a_time_of_birth_that_no_change_moves() {
    let farm = Farm::start("--nodes 2");
    let before = SystemTime::now();
    fs::create_dir(farm.on(0, "shot")).unwrap();
    fs::write(farm.on(0, "shot/log"), "first").unwrap();
    let births = |node| {
        ["shot", "shot/log"].map(|it| fs::metadata(farm.on(node, it)).unwrap().created().unwrap())
    };
    let (first, after) = (births(0), SystemTime::now());
    assert!(before <= first[0] && first[0] < first[1] && first[1] <= after);
    for turn in 0..20 {
        let mut log = File::options().append(true).open(farm.on(turn % 2, "shot/log")).unwrap();
        log.write_all(b"more").unwrap();
        log.set_modified(before - seconds(1000)).unwrap();
        assert_eq!(log.metadata().unwrap().len(), 9 + 4 * turn as u64);
    }
    assert_eq!([births(0), births(1)], [first; 2]);
    farm.stop_and_check();
}
