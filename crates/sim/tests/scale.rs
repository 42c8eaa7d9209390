//! A farm four times the size may not make each node send much more.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_sim::files::scale;
use glockworks_sim::world::{self, Detail};

fn messages_per_node(nodes: u16) -> u64 {
    let total = Rc::new(Cell::new(0));
    let count = Rc::clone(&total);
    let night = scale::simulate(nodes, move |act| count.set(count.get() + act.traffic.frames));
    world::run(0, format!("glockworks-sim scale --nodes {nodes}"), Detail::OnFailure, night);
    total.get() / u64::from(nodes)
}

#[test]
fn messages_do_not_grow_with_the_square_of_the_nodes() {
    let (small, large) = (messages_per_node(75), messages_per_node(300));
    assert!(large < 2 * small, "{small} for each of 75 nodes, and {large} for each of 300");
}
