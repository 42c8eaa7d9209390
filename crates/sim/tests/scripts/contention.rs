//! Nodes that take turns in a directory must not have to wait out each other's cached names.
//! Nor may a steady writer keep a load across a page's edge from ever having both pages.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use glockworks_fs::Filesystem;
use glockworks_fs::interface::Operations;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell};

async fn check_names_after_a_write(writer: &Node, reader: &Node, name: &str) {
    let directory = writer.make_directory(name).await;
    let missing = Name::new(directory, "missing");
    let is_kept = async || {
        reader.does(Call::Lookup(missing.clone())).await;
        reader.mount.has_cached(missing.clone()).await
    };
    is_kept().await;
    // So that the directory does not turn hot.
    seconds(3).await;
    writer.does(Call::create(Name::new(directory, "new"), libc::S_IFREG)).await;
    is_kept().await;
    world().sleep(Duration::from_millis(20)).await;
    assert!(!is_kept().await, "the directory was taken away only just now");
    seconds(1).await;
    assert!(is_kept().await, "the directory has been left alone since");
}

#[test]
fn a_directory_that_was_just_taken_away_has_its_names_cached_only_later() {
    tell(ROOMY, async |_, [a, b, _]| check_names_after_a_write(&a, &b, "out").await);
}

#[test]
fn clocks_that_disagree_do_not_make_a_busy_directory_look_quiet() {
    tell(ROOMY, async |_, [a, b, _]| {
        world().jump_wall_clock(a.mount.life.process);
        // One of the two finds the other's changes years old.
        check_names_after_a_write(&a, &b, "first").await;
        seconds(3).await;
        check_names_after_a_write(&b, &a, "second").await;
    });
}

#[test]
fn the_maker_of_a_directory_keeps_names_only_briefly_once_others_come_to_it() {
    tell(ROOMY, async |_, [a, b, _]| {
        let missing = Name::new(a.make_directory("frames").await, "missing");
        seconds(3).await;
        b.does(Call::Lookup(missing.clone())).await;
        a.does(Call::Lookup(missing.clone())).await;
        world().sleep(Duration::from_millis(200)).await;
        assert!(!a.mount.has_cached(missing).await);
    });
}

#[test]
fn a_slow_thread_soon_has_two_neighbouring_pages_with_no_write_between_them() {
    /// A starved thread takes this long to fault again, which is time enough for many writes.
    const BETWEEN_FAULTS: Duration = Duration::from_millis(100);
    const MOST_ROUNDS: usize = 5;
    tell(ROOMY, async |_, [writer, reader, _]| {
        let (file, is_over) = (writer.make_file("pair", bytes(0, 8192)).await, Cell::new(false));
        reader.does(Call::Open(file)).await;
        let rewrite = async {
            for version in (1_u64..).take_while(|_| !is_over.get()) {
                writer.write(file, 0, version.to_le_bytes().repeat(1024).into()).await;
                world().sleep(Duration::from_millis(5)).await;
            }
        };
        let fault = async |page: u64| {
            world().sleep(BETWEEN_FAULTS).await;
            let fill =
                async move |files: &Filesystem| files.fill(file, page..page + 1, false).await;
            reader.mount.beneath_kernel(fill).await.unwrap()
        };
        let load = async {
            let mut has_both = Vec::new();
            for _ in 0..MOST_ROUNDS {
                has_both.push(fault(0).await == fault(1).await);
            }
            is_over.set(true);
            has_both
        };
        let ((), has_both) = join(rewrite, load).await;
        reader.does(Call::Close(file)).await;
        assert!(!has_both[0], "the writer was no rival");
        assert!(has_both.contains(&true), "each page was taken back before the other came");
    });
}
