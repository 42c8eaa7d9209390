//! Which master has which shard.

use glockworks_lock::{Epoch, MasterId};

/// Gives the serving masters equal shares, moving as few shards as that allows: each move costs a
/// rebuild.
pub fn balance(shards: &mut [Option<(MasterId, Epoch)>], serving: &[MasterId], epoch: Epoch) {
    if serving.is_empty() {
        shards.fill(None);
        return;
    }
    let owned = |master: MasterId| shards.iter().flatten().filter(|(id, _)| *id == master).count();
    // Those that have most already get the shares that are larger by one.
    let mut richest_first = serving.to_vec();
    richest_first.sort_by_key(|&master| std::cmp::Reverse(owned(master)));
    let (share, extra) = (shards.len() / serving.len(), shards.len() % serving.len());
    let mut room: Vec<(MasterId, usize)> = (richest_first.into_iter().enumerate())
        .map(|(rank, master)| (master, share + usize::from(rank < extra)))
        .collect();

    for shard in shards.iter_mut() {
        let owner = shard.map(|(owner, _)| owner);
        match room.iter_mut().find(|(master, left)| Some(*master) == owner && *left > 0) {
            Some((_, left)) => *left -= 1,
            None => *shard = None,
        }
    }
    let takers = room.into_iter().flat_map(|(master, left)| std::iter::repeat_n(master, left));
    for (shard, master) in shards.iter_mut().filter(|shard| shard.is_none()).zip(takers) {
        *shard = Some((master, epoch));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved_by(shards: &mut [Option<(MasterId, Epoch)>], serving: &[u64], epoch: u64) -> usize {
        let serving: Vec<_> = serving.iter().copied().map(MasterId).collect();
        balance(shards, &serving, Epoch(epoch));
        for master in &serving {
            let count = shards.iter().flatten().filter(|(owner, _)| owner == master).count();
            assert!((64 / serving.len()..=64usize.div_ceil(serving.len())).contains(&count));
        }
        shards.iter().flatten().filter(|(_, since)| since.0 == epoch).count()
    }

    #[test]
    fn only_a_lost_or_new_share_moves() {
        let shards = &mut [None; 64];
        assert_eq!(moved_by(shards, &[1, 2, 3], 1), 64);
        assert_eq!(moved_by(shards, &[1, 2, 3], 2), 0);
        assert_eq!(moved_by(shards, &[1, 3], 3), 21);
        assert_eq!(moved_by(shards, &[0, 1, 3], 4), 21);
        assert_eq!(moved_by(shards, &[0, 1, 3, 4], 5), 16);
    }
}
