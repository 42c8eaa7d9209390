//! What a node keeps of a hot inode, only to save round trips, must never show in an answer.

use std::time::Duration;

use glockworks_fs::interface::PAGE_BYTES;
use glockworks_sim::devices::Host;
use glockworks_sim::files::Shape;
use glockworks_sim::files::call::{Call, Data, Name};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, tell};

const PAGES: u64 = 24;

#[test]
fn claimed_pages_show_later_writes_from_any_node() {
    tell(ROOMY, async |_, [a, b, _]| {
        for (name, writer) in [("here", &a), ("there", &b)] {
            let file = a.make_file(name, bytes(0, (PAGES * PAGE_BYTES) as usize)).await;
            heat(file, [&a, &b]).await;
            // With all the pages elsewhere, every window is refused and they are asked for singly.
            b.write(file, 0, bytes(0, (PAGES * PAGE_BYTES) as usize)).await;
            for page in 0..PAGES {
                let offset = page * PAGE_BYTES;
                // The last page read has brought this one's old bytes along.
                let value = page + 1;
                if page % 3 == 2 {
                    writer.write(file, offset, value.to_le_bytes().to_vec().into()).await;
                }
                let expected = if page % 3 == 2 { value } else { 0 };
                assert_eq!(a.word(file, offset).await, expected, "page {page}, written {name}");
                // Keeps the next window from being granted.
                if page + 2 < PAGES {
                    b.write(file, offset + 2 * PAGE_BYTES + 8, bytes(1, 1)).await;
                }
            }
        }
    });
}

#[test]
fn a_hole_that_is_filled_while_its_lock_is_on_the_way_does_not_read_as_zeros() {
    tell(ROOMY, async |_, [a, b, c]| {
        let file = a.make_file("sparse", bytes(0, 1)).await;
        a.does(Call::Truncate(file, 16 * PAGES * PAGE_BYTES)).await;
        heat(file, [&a, &b]).await;
        // Some of the nodes are far from the disk, and any of them may be the host.
        for (turn, pair) in [[&a, &b], [&b, &c], [&c, &a]].iter().cycle().take(9).enumerate() {
            let offset = (turn as u64 + 1) * PAGES * PAGE_BYTES;
            pair[0].does(Call::Open(file)).await;
            pair[0].does(Call::Store(file, offset, Data(bytes(7, 1)))).await;
            assert_eq!(pair[1].word(file, offset).await, 7);
            pair[0].does(Call::Close(file)).await;
        }
    });
}

/// A long write takes whole spans, and the pages that are then mapped have no locks of their own.
#[test]
fn a_span_that_is_split_keeps_its_stores_until_their_own_pages_are_wanted() {
    tell(ROOMY, async |_, [a, b, c]| {
        let file = a.make_file("frame", bytes(0, 1)).await;
        heat(file, [&a, &b]).await;
        let place = |page: u64| (64 + page) * PAGE_BYTES;
        a.write(file, place(0), bytes(0, 64 * PAGE_BYTES as usize)).await;
        for (node, page) in [(&a, 3), (&a, 40), (&b, 2), (&c, 63)] {
            node.does(Call::Open(file)).await;
            node.does(Call::Store(file, place(page), Data(bytes(page as u8, 1)))).await;
        }
        for (node, page) in [(&b, 3), (&c, 40), (&a, 2), (&a, 63)] {
            assert_eq!(node.word(file, place(page)).await, page);
        }
        for node in [&a, &a, &b, &c] {
            node.does(Call::Close(file)).await;
        }
    });
}

#[test]
fn a_write_past_the_end_does_not_wait_for_its_own_hold_on_the_last_page() {
    tell(ROOMY, async |_, [a, b, _]| {
        let file = a.make_file("growing", bytes(0, 1)).await;
        heat(file, [&a, &b]).await;
        a.write(file, 64 * PAGE_BYTES, bytes(1, 33 * PAGE_BYTES as usize + 1)).await;
        a.write(file, 100 * PAGE_BYTES, 7_u64.to_le_bytes().to_vec().into()).await;
        assert_eq!(b.word(file, 100 * PAGE_BYTES).await, 7);
    });
}

#[test]
fn a_crowded_directory_has_the_right_link_count_on_every_node() {
    const NODES: u16 = 10;
    tell(Shape { nodes: NODES, ..ROOMY }, async |simulation, [a, _, _]| {
        let mut nodes = Vec::new();
        for index in 0..NODES {
            nodes.push(Node::on(simulation, Host::Node(index)).await);
        }
        let directory = a.make_directory("crowded").await;
        let create = |name: String, file_type| Call::create(Name::new(directory, name), file_type);
        for round in 0..4 {
            for turn in 0..3 * nodes.len() {
                let node = &nodes[turn % nodes.len()];
                node.does(create(format!("{round}.{turn}"), libc::S_IFREG)).await;
                node.does(Call::Stat(directory)).await;
                world().sleep(Duration::from_millis(20)).await;
            }
            nodes[round].does(create(format!("{round}"), libc::S_IFDIR)).await;
            for node in &nodes {
                let links = node.does(Call::Stat(directory)).await.status().links;
                assert_eq!(links as usize, 3 + round);
            }
        }
    });
}

#[test]
fn an_inode_that_others_are_reading_comes_with_its_lock_and_is_never_an_old_one() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let mut files = Vec::new();
        for index in 0..50 {
            files.push(a.make_file(index, bytes(1, 10)).await);
        }
        let size = async |node: &Node, file| node.does(Call::Stat(file)).await.status().size;
        let reads_before = simulation.farm.disk.reads();
        for &file in &files {
            assert_eq!((size(&b, file).await, size(&c, file).await), (10, 10));
        }
        assert!(simulation.farm.disk.reads() - reads_before < 50);

        for &file in &files {
            a.does(Call::Truncate(file, 5)).await;
            assert_eq!((size(&b, file).await, size(&c, file).await), (5, 5));
        }
    });
}
