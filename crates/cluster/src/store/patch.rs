//! A large view, written as its difference from an earlier one. Pure.
//!
//! etcd keeps its last 7,000 requests in memory, and the view changes every 5 s with the disk's serial.
//! That touches only the two ends of its encoding, and leaves the members between them as they were.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const LANDMARK_BYTES: usize = 32;
/// A patch that keeps less than this is not worth a second key.
const LEAST_KEPT_BYTES: usize = 2048;
/// Room for the history's stamps and steps. Past that, a new base is cheaper than repeating the patch.
const MOST_NEW_BYTES: usize = 3072;

#[derive(Serialize, Deserialize)]
struct Patch {
    base_checksum: u32,
    head: Bytes,
    kept: Range<usize>,
    tail: Bytes,
}

/// `None` if `value` should be written whole.
pub fn between(base: &[u8], value: &Bytes) -> Option<Vec<u8>> {
    let (before, after) = base.split_at(base.len() / 4);
    let landmark = after.get(..LANDMARK_BYTES)?;
    let place = value.windows(LANDMARK_BYTES).position(|window| window == landmark)?;
    let agree = |(one, other): &(&u8, &u8)| one == other;
    let back = before.iter().rev().zip(value[..place].iter().rev()).take_while(agree).count();
    let forth = after.iter().zip(&value[place..]).take_while(agree).count();
    let patch = Patch {
        base_checksum: crc32c::crc32c(base),
        head: value.slice(..place - back),
        kept: before.len() - back..before.len() + forth,
        tail: value.slice(place + forth..),
    };
    (patch.kept.len() >= LEAST_KEPT_BYTES && patch.head.len() + patch.tail.len() <= MOST_NEW_BYTES)
        .then(|| postcard::to_stdvec(&patch).expect("it is only bytes and numbers"))
}

/// `None` if the patch is of another base, as when an operator or an earlier release has replaced that.
pub fn apply(base: &[u8], patch: &[u8]) -> Option<Bytes> {
    let Patch { base_checksum, head, kept, tail } = postcard::from_bytes(patch).ok()?;
    let kept = base.get(kept).filter(|_| base_checksum == crc32c::crc32c(base))?;
    Some([&head, kept, &tail].concat().into())
}

#[cfg(test)]
mod tests {
    use glockworks_lock::Incarnation;

    use super::*;
    use crate::store::{dawn, encode};
    use crate::timing::LEASE;
    use crate::view::{Candidate, Change, Draft, View};

    fn after(view: &View, changes: impl IntoIterator<Item = Change>) -> View {
        let mut draft = Draft::after(view);
        changes.into_iter().for_each(|change| draft.push(change));
        draft.finish(u32::MAX - view.epoch as u32)
    }

    #[test]
    fn an_idle_farm_of_a_thousand_writes_a_thirtieth_of_its_views() {
        let admit = |number: u64| Change::Admit {
            member: Incarnation(u64::MAX / 1024 * number),
            candidate: Candidate {
                name: format!("render-{number}"),
                address: ([192, 0, 2, 1], 40_000).into(),
                build: glockworks_net::Build::this(),
                lease: LEASE,
                volume_slots: 4096,
                shunned_slots: Vec::new(),
                has_mount: true,
                sentry: Some(crate::Sentry { port: 40_000, question: !number, farewell: !number }),
                origin: None,
                predecessors: Vec::new(),
                heir_of: None,
            },
        };
        let mut view = after(&dawn(0), (0..1000).map(admit));
        let (mut base, mut written, mut whole) = (encode(&view), 0, 0);
        // As many as etcd keeps. The first eight go whole, while the joins pass through the history.
        for serial in 1..=7000 {
            view = after(&view, [Change::DiskSerial(serial)]);
            let value = encode(&view);
            whole += value.len();
            if let Some(patch) = between(&base, &value) {
                assert_eq!(apply(&value, &patch), None);
                assert_eq!(apply(&base, &patch), Some(value));
                written += patch.len();
            } else {
                assert!(serial <= 8, "view {serial} went whole");
                written += value.len();
                base = value;
            }
        }
        assert!(written * 30 < whole, "{written} of {whole} bytes");
    }
}
