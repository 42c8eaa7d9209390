//! Adding the nodes' samples up by folder.

use std::collections::{BTreeMap, BTreeSet};

use glockworks_cluster::observer::Activity;

/// Each folder below the root, with all that is beneath it and how many nodes have used that. One
/// that only leads to another is left out.
pub fn add_up<'a>(
    nodes: impl Iterator<Item = &'a Vec<(String, Activity)>>,
) -> Vec<(&'a str, Activity, usize)> {
    let mut sums = BTreeMap::<&str, (Activity, BTreeSet<usize>)>::new();
    let mut branches = BTreeMap::<&str, BTreeSet<&str>>::new();
    let parent = |path: &&'a str| Some(path.rsplit_once('/')?.0).filter(|it| !it.is_empty());
    for (node, paths) in nodes.enumerate() {
        for (path, activity) in paths {
            for path in std::iter::successors(Some(path.as_str()), parent) {
                let (sum, users) = sums.entry(path).or_default();
                sum.add(*activity);
                users.insert(node);
                parent(&path).map(|folder| branches.entry(folder).or_default().insert(path));
            }
        }
    }
    // A walk to the busy folder makes a few calls on those above it.
    let has_nearly_all = |inner: &str, folder: &str| {
        branches.contains_key(inner)
            && sums[inner].0.load.calls * 20 >= sums[folder].0.load.calls * 19
    };
    let shown = branches
        .iter()
        .filter(|(folder, inner)| !inner.iter().any(|it| has_nearly_all(it, folder)));
    shown.map(|(&folder, _)| (folder, sums[folder].0, sums[folder].1.len())).collect()
}

#[cfg(test)]
mod tests {
    use glockworks_cluster::observer::Load;

    use super::*;

    #[test]
    fn a_folder_has_all_beneath_it_and_one_that_only_leads_on_is_left_out() {
        let used = |path: &str, calls| {
            (
                path.to_owned(),
                Activity { load: Load { calls, ..Load::default() }, ..Activity::default() },
            )
        };
        let nodes = [
            vec![
                used("/", 9),
                used("/shows", 1),
                used("/shows/comet/a/1", 30),
                used("/shows/comet/a", 5),
            ],
            vec![used("/shows/comet/a/2", 20), used("/shows/comet/b/1", 40), used("/log", 7)],
        ];
        let rows = add_up(nodes.iter())
            .into_iter()
            .map(|(path, sum, nodes)| (path, sum.load.calls, nodes));
        let expected =
            [("/shows/comet", 95, 2), ("/shows/comet/a", 55, 2), ("/shows/comet/b", 40, 1)];
        assert_eq!(Vec::from_iter(rows), expected);
    }
}
