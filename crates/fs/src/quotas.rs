//! How `glockworks quota` speaks to a mount: through extended attributes that are never stored or listed.
//!
//! | Name | Read | Written |
//! |---|---|---|
//! | [`Subject::Tree`] | The quotas of the trees that the inode is in, from the inside out | A [`Change`] |
//! | [`Subject::User`] | That user's | A [`Change`] |
//! | [`Subject::All`] | As many as fit in an attribute | |

use std::fmt;

use bytes::Bytes;
pub use glockworks_format::counts::{Account, Amount};
pub use glockworks_format::quotas::{NO_LIMIT, QUOTAS_MAX};
use serde::{Deserialize, Serialize};

/// The number changes with the encoding of the values.
const PREFIX: &str = "system.glockworks.quota1.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Tree,
    User(u32),
    All { from: Account },
}

impl Subject {
    pub fn named(name: &[u8]) -> Option<Self> {
        let rest = str::from_utf8(name.strip_prefix(PREFIX.as_bytes())?).ok()?;
        match rest.split_once('.') {
            None if rest == "tree" => Some(Self::Tree),
            Some(("user", number)) => number.parse().ok().map(Self::User),
            Some(("from", number)) => Some(Self::All { from: Account(number.parse().ok()?) }),
            _ => None,
        }
    }
}

/// The attribute's name.
impl fmt::Display for Subject {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tree => write!(out, "{PREFIX}tree"),
            Self::User(user) => write!(out, "{PREFIX}user.{user}"),
            Self::All { from } => write!(out, "{PREFIX}from.{}", from.0),
        }
    }
}

/// It can be made any number of times, and gives `EINPROGRESS` until what is there has been counted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    /// A limit that is not given stays as it is.
    Set {
        blocks: Option<i64>,
        files: Option<i64>,
    },
    Remove,
}

impl Change {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a change can always be encoded")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub account: Account,
    /// A tree's, from the volume's root.
    pub path: Bytes,
    pub used: Amount,
    pub limit: Amount,
    /// It is a quota on the very directory or user that was asked about.
    pub is_subjects_own: bool,
    /// Not all of it may have been counted yet.
    pub is_partial: bool,
}

impl Standing {
    pub fn decode_all(value: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(value).ok()
    }
}
