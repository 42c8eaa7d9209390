//! The render benchmark's checks pass on a local file system, and notice each kind of damage.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::farm::{Job, eventually, glockworks, seconds};

fn render_while(meddle: impl Fn(&Path)) -> Job {
    let folder = tempfile::tempdir().unwrap();
    let mut command = glockworks("bench render --seed 1 --textures 4 --seconds 2 --rate 100");
    let mut job = Job::start(command.args([folder.path(); 2]));
    let run = folder.path().join("render-1");
    eventually("many tasks are done", seconds(60), || {
        fs::metadata(run.join("farm.log")).is_ok_and(|log| log.len() > 30 * 128)
    });
    meddle(&run);
    job.wait_for_line("  Its files");
    job
}

fn overwrite(path: &Path, offset: u64) {
    File::options().write(true).open(path).unwrap().write_all_at(b"damage", offset).unwrap();
}

#[track_caller]
fn assert_noticed(complaint: &str, meddle: impl Fn(&Path)) {
    let output = render_while(meddle).fails();
    assert!(output.contains(complaint), "{output}");
}

#[test]
fn a_local_file_system_passes() {
    render_while(|_| {}).succeeds();
}

#[test]
fn damaged_data_is_noticed() {
    assert_noticed("tile 0 differs", |run| overwrite(&run.join("frames/0.raw"), 50_000));
    assert_noticed("of texture 1 differs", |run| overwrite(&run.join("textures/1/1.tx"), 9));
}

#[test]
fn torn_lost_and_doubled_lines_are_noticed() {
    assert_noticed("torn", |run| overwrite(&run.join("frames/0.log"), 100));
    assert_noticed("lacks", |run| fs::remove_file(run.join("frames/0.log")).unwrap());
    assert_noticed("twice", |run| {
        let line = fs::read(run.join("farm.log")).unwrap()[..128].to_vec();
        File::options().append(true).open(run.join("farm.log")).unwrap().write_all(&line).unwrap();
    });
}

#[test]
fn a_name_that_should_be_gone_is_noticed() {
    assert_noticed("should be gone", |run| fs::write(run.join("outputs/0-x.part"), "").unwrap());
}
