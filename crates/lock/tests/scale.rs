//! Memory and message counts at full size. `examples/speed.rs` measures the times.

mod many_clients;

use glockworks_lock::{Epoch, Incarnation, MasterView, Mode, ShardId};

use many_clients::{Farm, lock};

/// Each size is just past, or just short of, a doubling of the shards' hash tables.
#[test]
fn a_lock_with_one_holder_costs_a_master_under_300_bytes() {
    for count in [240_000, 440_000, 500_000] {
        let mut farm = Farm::new(4);
        for object in 0..count {
            farm.touch(object as usize % 4, lock(object), Mode::Exclusive);
        }
        assert_eq!(farm.master.counters().locks, count);
        let freed = -allocation_counter::measure(|| drop(farm.master)).bytes_current;
        let bytes_per_lock = freed as u64 / count;
        println!("{count} locks: {bytes_per_lock} bytes each");
        assert!((1..=300).contains(&bytes_per_lock));
    }
}

#[test]
fn idle_locks_need_no_timers_and_survive_a_rebuild() {
    let mut farm = Farm::new(96);
    for object in 0..500_000 {
        farm.touch(object as usize % 96, lock(object), Mode::Exclusive);
    }
    farm.replace_master();
    assert_eq!(farm.master.counters().locks, 500_000);
    assert_eq!(farm.master.dump_lock(lock(97), farm.now).unwrap().holders[0].0, Incarnation(1));
    assert!(farm.clients.iter().all(|client| client.next_timeout().is_none()));
    farm.master.handle_timeout(farm.master.next_timeout().unwrap());
    assert_eq!(farm.master.next_timeout(), None);
}

#[test]
fn a_master_makes_room_for_new_shards_before_the_reports_come() {
    let mut farm = Farm::new(4);
    for object in 0..150_000 {
        farm.touch(object as usize % 4, lock(object), Mode::Exclusive);
    }
    let shards = ShardId::all().map(|shard| (shard, Epoch(1 + u64::from(shard.0 % 2)))).collect();
    let view = MasterView { live: (0..4).map(Incarnation).collect(), dead: Vec::new(), shards };
    farm.master.apply_view(&view, farm.now);
    farm.master.handle_timeout(farm.master.next_timeout().unwrap());
    let grown = allocation_counter::measure(|| farm.run(0)).bytes_current;
    assert_eq!(farm.master.counters().locks, 150_000);
    assert!(grown < 150_000, "the tables grew by {grown} bytes");
}

#[test]
fn a_thousand_readers_are_each_called_back_once() {
    let mut farm = Farm::new(1001);
    (0..1000).for_each(|reader| farm.touch(reader, lock(1), Mode::Shared));
    farm.touch(1000, lock(1), Mode::Exclusive);
    assert_eq!(farm.master.counters().callbacks, 1000);
}
