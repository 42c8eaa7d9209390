//! Turns of phrase that several commands need.

use std::fmt::Display;

/// "node-1, node-2, node-3 and 5 more"
pub fn some_of(items: impl IntoIterator<Item: Display>) -> String {
    let mut items = items.into_iter();
    let first: Vec<_> = items.by_ref().take(3).map(|item| item.to_string()).collect();
    match items.count() {
        0 => first.join(", "),
        more => format!("{} and {more} more", first.join(", ")),
    }
}

/// As this machine knows the user, or else the number.
pub fn user_name(user: u32) -> String {
    let known = nix::unistd::User::from_uid(user.into()).ok().flatten();
    known.map_or(user.to_string(), |it| it.name)
}
