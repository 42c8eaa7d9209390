//! The rest is tested on real clusters, in `tests/real/seeing.rs`.

use std::path::Path;

use super::locks::in_volume;
use super::text::table;
use crate::local::mounts::Mount;

#[test]
fn a_path_is_taken_from_a_mount_or_else_from_the_volumes_root() {
    let mounts = [("/mnt/studio", "/"), ("/mnt/studio2", "/"), ("/mnt/studio2/bound", "/shows")]
        .map(|(point, root)| Mount {
            device: Vec::new(),
            root: root.into(),
            point: point.into(),
            kind: glockworks_mount::TYPES[0].into(),
            is_writable: true,
            is_of_a_snapshot: false,
        });
    for (path, here, expected) in [
        ("/mnt/studio/shots/a", "/root", "/shots/a"),
        ("/mnt/studio2/shots/", "/root", "/shots"),
        ("/mnt/studio", "/root", "/"),
        ("/mnt/studio2/bound/comet", "/root", "/shows/comet"),
        ("../b/./c", "/mnt/studio/shots/a", "/shots/b/c"),
        ("/shots/a", "/mnt/studio/other", "/shots/a"),
        ("shots/a", "/root", "/shots/a"),
    ] {
        assert_eq!(in_volume(Path::new(path), Path::new(here), &mounts), Path::new(expected));
    }
}

#[test]
fn a_table_aligns_by_characters_and_passes_on_no_escapes() {
    let rows = [["été".to_owned(), "7".to_owned()], ["\x1b[2J".to_owned(), "1234".to_owned()]];
    assert_eq!(table(["NAME", ">PID"], rows), ["NAME   PID", "été      7", "?[2J  1234"]);
}
