//! How fast both machines run together on one core, with no network and no encoding.
//!
//! `cargo run --release -p glockworks-lock --example speed`

#[path = "../tests/many_clients/mod.rs"]
mod many_clients;

use std::time::Instant;

use glockworks_lock::Mode;

use many_clients::{Farm, lock};

const CLIENTS: usize = 96;
const HELD: u64 = 500_000;

fn main() {
    let mut farm = Farm::new(CLIENTS);
    let client = |number: u64| number as usize % CLIENTS;
    time("first use of a lock", HELD, |number| {
        farm.touch(client(number), lock(number), Mode::Exclusive);
    });
    time("use of a cached lock", 10 * HELD, |number| {
        farm.touch(client(number % 1000), lock(number % 1000), Mode::Exclusive);
    });
    time("first use, then release", 2 * HELD, |number| {
        farm.touch(client(number), lock(HELD + number), Mode::Exclusive);
        farm.clients[client(number)].release(lock(HELD + number), farm.now);
        farm.run(client(number));
    });
    time("handoff between nodes", 2 * HELD, |number| {
        farm.touch(client(number + 1), lock(0), Mode::Exclusive);
    });
    time("rebuild of 500,000 locks", 5, |_| farm.replace_master());

    // The figures above include the cache misses of 96 nodes' tables on one core.
    let mut alone = Farm::new(1);
    time("use and release, one client", 2 * HELD, |number| {
        alone.touch(0, lock(number), Mode::Exclusive);
        alone.clients[0].release(lock(number), alone.now);
        alone.run(0);
    });

    for readers in [100, 1000, 4000] {
        let mut farm = Farm::new(readers + 1);
        time(&format!("{readers} readers, then a writer"), 100, |_| {
            (0..readers).for_each(|reader| farm.touch(reader, lock(0), Mode::Shared));
            farm.touch(readers, lock(0), Mode::Exclusive);
        });
    }
}

fn time(what: &str, repeats: u64, work: impl FnMut(u64)) {
    let start = Instant::now();
    (0..repeats).for_each(work);
    let each = start.elapsed() / repeats as u32;
    println!("{what:<30} {each:>10.1?} each {:>12.0} a second", 1.0 / each.as_secs_f64());
}
