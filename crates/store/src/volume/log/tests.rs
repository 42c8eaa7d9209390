//! What the log holds back, so that no checkpoint takes long.

use std::time::Duration;

use glockworks_runtime::timeout;

use super::{Lane, MOST_PUNCHES_OWED};
use crate::volume::tests::{MIB, new_disk, run, write};
use crate::volume::{Content, Route};

#[test]
fn discards_wait_once_a_checkpoint_owes_many_punches_and_leases_do_not() {
    let has_held_back = run(&new_disk(), async |volume| {
        let discard = || volume.change(0, Content::Zeros(MIB as u64), Lane::Bulk, Route::Direct);
        let mut has_held_back = true;
        for _ in 0..2 {
            for _ in 0..MOST_PUNCHES_OWED {
                timeout(Duration::from_secs(20), discard()).await.expect("too few pass").unwrap();
            }
            has_held_back &= timeout(Duration::from_millis(200), discard()).await.is_err();
            write(volume, 8 * MIB, 512, 2, Lane::Urgent).await;
            assert!(volume.log.is_checkpoint_due(&volume.log.state.lock()));
            assert!(volume.checkpoint(false).unwrap());
        }
        has_held_back
    });
    assert!(has_held_back);
}
