//! A path that carries small packets and drops large ones, as a tunnel with the wrong MTU does.

use std::fs;
use std::time::Instant;

use crate::farm::{Farm, Job, eventually, seconds, shell};

#[test]
fn a_master_that_one_node_cannot_send_long_messages_to_stands_by() {
    let farm = Farm::start("--nodes 2");
    let names = || (0..40).flat_map(|folder| (0..100).map(move |file| format!("{folder}/{file}")));
    (0..40).for_each(|folder| fs::create_dir(farm.on(0, &folder.to_string())).unwrap());
    names().for_each(|name| fs::write(farm.on(0, &name), "frame").unwrap());

    // On its next connection, the node must report all those locks. The limit lets TLS shake hands.
    let (node, master) = (farm.ip("node-0"), farm.ip("master-0"));
    let hole =
        farm.drop_packets(&format!("ip saddr {node} ip daddr {master} meta length > 3000 drop;"));
    Job::start(&mut shell(&format!("ss --kill src {node} dst {master}"))).succeeds();

    for name in names().step_by(100) {
        let began = Instant::now();
        assert_eq!(fs::read(farm.on(1, &name)).unwrap(), b"frame");
        assert!(began.elapsed() < seconds(10), "{name} took {:?}", began.elapsed());
    }
    drop(hole);
    eventually("the master serves again", seconds(10), || farm.is_healthy());
    assert!(!farm.log("node-0").contains("fenced"));
    farm.stop_and_check();
}
