//! Random calls, one at a time, with the daemon's notifications between them.

use std::rc::Rc;
use std::sync::LazyLock;

use glockworks_fuse::abi;
use glockworks_machine::Machine;
use glockworks_sim::kernel::{Answer, Call, Result};
use glockworks_sim::world::Dice;
use libc::{O_APPEND, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

use crate::USERS;
use crate::puppet::{DIRECTORIES, FILES, Puppet, SIZES};

const STEPS: u64 = 80;

/// The model assumes this setting. On a machine without it, the scripts make no links.
static PROTECTS_LINKS: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|value| value.starts_with(b"1"))
});

#[derive(Clone, Copy, Default)]
struct OpenFile {
    access: Option<i32>,
    is_mapped: bool,
}

/// Returns the transcript. `call` is given the index of a user.
pub async fn run(
    seed: u64,
    machine: Rc<dyn Machine>,
    call: impl AsyncFn(usize, Call) -> Result<Answer>,
) -> Vec<String> {
    let (puppet, dice) = (Puppet::new(seed, Rc::clone(&machine)), Dice::new(seed));
    let files_percent = dice.pick(&[10, 90, 100]);
    let play = async {
        let mut files = USERS.map(|_| OpenFile::default());
        for _ in 0..STEPS {
            puppet.begin_step();
            if dice.one_in(10) {
                notify(&dice, &puppet, &*machine).await;
            }
            let user = dice.index(USERS.len());
            let chosen = match dice.percent(files_percent) {
                true => choose_for_a_file(&dice, files[user]),
                false => choose_for_names(&dice, puppet.has_sticky_directories),
            };
            puppet.record(format!("user {user}: {chosen:?}"));
            let answer = call(user, chosen.clone()).await;
            puppet.record(format!("    = {answer:?}"));
            match (chosen, answer) {
                (Call::Open(_, flags, _), Ok(_)) => {
                    files[user] =
                        OpenFile { access: Some(flags & libc::O_ACCMODE), is_mapped: false };
                }
                (Call::Close, _) => files[user] = OpenFile::default(),
                (Call::Map, Ok(_)) => files[user].is_mapped = true,
                _ => {}
            }
        }
        for user in 0..USERS.len() {
            call(user, Call::Close).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        () = puppet.serve() => panic!("the mount has gone"),
        () = play => puppet.transcript.take(),
    }
}

async fn notify(dice: &Dice, puppet: &Puppet, machine: &(dyn Machine + 'static)) {
    let (kind, file, directory) = (dice.below(4), dice.pick(&FILES), dice.pick(&DIRECTORIES));
    let (page, size, name) = (dice.below(3), dice.pick(&SIZES[1..]), dice.pick(&["a", "x"]));
    let directory = dice.pick(&[directory, abi::ROOT_NODE]);
    puppet.record(format!(
        "notify {kind}: file {file}, page {page}, size {size}; {directory}/{name}"
    ));
    let notified = machine.start(async move |worker| match kind {
        0 => worker.invalidate_pages(file, page..page + 1).await,
        1 => worker.raise_size(file, size).await,
        2 => worker.invalidate_name(directory, name.as_bytes(), abi::ENTRY_EXPIRE_ONLY).await,
        _ => worker.invalidate_name(directory, name.as_bytes(), 0).await,
    });
    let _not_cached = notified.await;
}

fn choose_for_a_file(dice: &Dice, file: OpenFile) -> Call {
    let (path, size) = (dice.pick(&["/x", "/x", "/y"]).to_owned(), dice.pick(&SIZES));
    let (offset, value) = (dice.pick(&[0, 3992, 4088, 4096, 4104, 8192]), dice.below(1000));
    let flags =
        dice.pick(&[O_RDWR, O_RDWR, O_RDWR, O_RDONLY, O_WRONLY | O_APPEND, O_RDWR | O_TRUNC]);
    let Some(access) = file.access else { return Call::Open(path, flags, 0) };
    let (reads, writes) = (access != O_WRONLY, access != O_RDONLY);
    let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    match dice.below(28) {
        0 => Call::Close,
        1 => Call::OpenAndClose(path, flags, 0),
        2 => Call::Stat(path),
        3 => Call::SeekEnd,
        4 => Call::Sync,
        5 => Call::SetMode(path, 0o666),
        6 => Call::TruncatePath(path, size),
        7 if writes => Call::Truncate(size),
        8 if writes => Call::Allocate(dice.pick(&[0, punch]), offset, dice.pick(&[8, 4096])),
        9 | 10 if writes => Call::Write(offset, value),
        11..14 if reads => Call::Read(offset),
        14.. if reads && !file.is_mapped => Call::Map,
        14..20 if reads && writes => Call::Store(offset, value),
        14..26 if reads => Call::Load(offset),
        _ => Call::StatFile,
    }
}

/// No file in a sticky directory is opened with `O_CREAT` alone, which some machines forbid.
fn choose_for_names(dice: &Dice, is_sticky: bool) -> Call {
    let start = || dice.pick(&["/", "/", "", "/a/", "/a/", "/b/", "/a/b/", "/a/../"]);
    let [directory, other_directory] = [0; 2].map(|_| start().to_owned() + dice.pick(&["a", "b"]));
    let [file, other_file] = [0; 2].map(|_| start().to_owned() + dice.pick(&["x", "y"]));
    let any = dice.pick(&[&directory, &file]).clone();
    let flags = dice.pick(&[0, 0, libc::RENAME_NOREPLACE, libc::RENAME_EXCHANGE]);
    match dice.below(19) {
        0 => Call::ChangeDirectory(directory),
        1 => Call::List(directory),
        2 => Call::MakeDirectory(directory, 0o777),
        3 => Call::RemoveDirectory(any),
        4 => Call::Unlink(any),
        5 if *PROTECTS_LINKS => Call::Link(file, other_file),
        6 | 7 => Call::Rename(file, other_file, flags),
        8 => Call::Rename(directory, other_directory, flags),
        9 => Call::Rename(any, other_directory, 0),
        10 => Call::SetMode(any, 0o755),
        11 => Call::SetOwner(any, dice.pick(&USERS)),
        12 => Call::SetTimes(any, 1),
        13 => Call::OpenAndClose(file, O_CREAT | O_EXCL | O_WRONLY, 0o644),
        14 if !is_sticky => Call::OpenAndClose(file, O_CREAT | O_RDWR, 0o644),
        15 => Call::OpenAndClose(file, O_RDONLY, 0),
        16 => Call::Stat(dice.pick(&[".", "a/.."]).into()),
        17 => Call::SetList(any, 0o775, 1, 0),
        _ => Call::Stat(any),
    }
}
