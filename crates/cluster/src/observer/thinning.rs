//! Letting a few inodes stand for many, so that only a few paths need be looked up.

use super::{Activity, Load};

/// Keeps about `most`. A busy inode stands for itself. Of the others, one is picked in each equal share
/// of their events, and its figures are raised to that share.
pub(super) fn thin_out(inodes: Vec<(u64, Activity)>, most: usize) -> Vec<(u64, Activity)> {
    if inodes.len() <= most {
        return inodes;
    }
    let events = |it: &Activity| (it.load.calls + it.handoffs + it.waits).max(1);
    let share = inodes.iter().map(|(_, it)| events(it)).sum::<u64>().div_ceil(most as u64);
    let mut passed = share / 2;
    let pick = |(inode, activity): (u64, Activity)| {
        if events(&activity) >= share {
            return Some((inode, activity));
        }
        passed += events(&activity);
        passed = passed.checked_sub(share)?;
        Some((inode, scaled(activity, share as f64 / events(&activity) as f64)))
    };
    inodes.into_iter().filter_map(pick).collect()
}

fn scaled(it: Activity, factor: f64) -> Activity {
    let scale = |count: u64| (count as f64 * factor).round() as u64;
    let Load { calls, read_bytes, written_bytes } = it.load;
    let [calls, read_bytes, written_bytes] = [calls, read_bytes, written_bytes].map(scale);
    Activity {
        load: Load { calls, read_bytes, written_bytes },
        handoffs: scale(it.handoffs),
        waits: scale(it.waits),
        waited: it.waited.mul_f64(factor),
        longest_wait: it.longest_wait,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_quiet_inodes_keep_their_weight_beside_a_busy_one() {
        let calls =
            |calls| Activity { load: Load { calls, ..Load::default() }, ..Activity::default() };
        let quiet = (1..=10_000).map(|inode| (inode, calls(1 + inode % 5)));
        let kept = thin_out(quiet.chain([(0, calls(5000))]).collect(), 100);
        assert!(kept.len() <= 100);
        let sum = |of: std::ops::Range<u64>| -> u64 {
            kept.iter().filter(|it| of.contains(&it.0)).map(|it| it.1.load.calls).sum()
        };
        assert_eq!(sum(0..1), 5000);
        assert!(sum(1..2001).abs_diff(6000) <= 350 && sum(2001..10_001).abs_diff(24_000) <= 350);
    }
}
