//! Readers that stand still between a page and the file's size.

use std::time::Duration;

use futures::join;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::world;
use libc::{O_CREAT, O_RDONLY, O_WRONLY};

use crate::followers::{open, play};
use crate::late_replies::must;

const MOMENT: Duration = Duration::from_millis(100);
const ONES: u64 = u64::MAX;

/// Reads across the end of the first word, and returns whether zeros followed it.
async fn sees_zeros(stage: &Stage, reader: &Actor, delay: Duration) -> bool {
    reader.starve_with_a_page(delay);
    stage.call(reader, Call::Send(4)).await == Ok(Answer::Number(ONES >> 32))
}

#[test]
fn a_reader_that_64_others_have_followed_sees_no_zeros_in_place_of_an_append() {
    play(4, async |stage, _| {
        let writer = open(stage, 1, O_CREAT | O_WRONLY, Temper::PROMPT).await;
        must(stage, &writer, [Call::Write(0, ONES)]).await;
        let mut readers = Vec::new();
        for _ in 0..=64 {
            readers.push(open(stage, 0, O_RDONLY, Temper::PROMPT).await);
        }
        must(stage, &readers[64], [Call::Read(0)]).await;
        let append = async {
            world().sleep(MOMENT).await;
            must(stage, &writer, [Call::Write(8, ONES)]).await;
        };
        let (saw_zeros, ()) = join!(sees_zeros(stage, &readers[0], 10 * MOMENT), append);
        assert!(!saw_zeros, "the reader saw zeros");
        for actor in readers.iter().chain([&writer]) {
            must(stage, actor, [Call::Close]).await;
        }
    });
}
