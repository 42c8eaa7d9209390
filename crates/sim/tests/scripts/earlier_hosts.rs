//! A hot file whose host answers as release 0.6.0 does, which a farm has while it is being upgraded.

use std::cell::OnceCell;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_cluster::CallHandler;
use glockworks_fs::Filesystem;
use glockworks_fs::interface::Operations;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, tell};

/// The first byte of a call for a host.
const WORK: u8 = 0;

/// A verdict is the last byte of each answer to work.
fn leave_out_verdicts(node: &Node) {
    let (life, own) = (&node.mount.life, Rc::new(OnceCell::<CallHandler>::new()));
    let inner = Rc::clone(&own);
    let shortened = Rc::new(move |caller, request: Bytes| {
        let verdict_bytes = usize::from(request[0] == WORK);
        let answer = inner.get().unwrap()(caller, request);
        answer.map(move |it| it.slice(..it.len() - verdict_bytes)).boxed_local()
    });
    let replaced = world().within(life.process, || life.member().unwrap().serve(shortened));
    own.get_or_init(|| replaced.expect("the node was serving"));
}

/// A fault on a locked file counts the losses and fills again, until a fill leaves the counts at hand.
#[test]
fn a_fill_from_a_host_that_gives_no_verdicts_leaves_the_counts_of_losses_at_hand() {
    tell(ROOMY, async |_, [a, b, mapper]| {
        let file = a.make_file("file", bytes(1, 200_000)).await;
        heat(file, [&a, &b]).await;
        [&a, &b].into_iter().for_each(leave_out_verdicts);
        let fault = async move |files: &Filesystem| {
            let counts = files.count_losses(file).await.unwrap();
            files.fill(file, 20..21, false).await.unwrap();
            assert_eq!(files.losses_at_hand(file), Some(counts));
        };
        mapper.mount.beneath_kernel(fault).await;
    });
}
