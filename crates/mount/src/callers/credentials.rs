//! Who a caller is.
//!
//! A request carries only a user and a group. The caller's other groups and its capabilities are
//! in `/proc`, which is read only for a call that cannot be decided without them.

use std::ops::Range;

use glockworks_fs::access::{Capabilities, Details, Namespace};
use glockworks_fs::interface::{Error, Result};
use glockworks_fuse::abi::InHeader;
use glockworks_machine::Worker;
use glockworks_machine::linux::procfs::Unseen;

use super::call::Call;

impl Call {
    /// `None` for a thread that the kernel is running under another's credentials, as overlayfs does.
    pub async fn details(&self) -> Result<Option<Details>> {
        let header = self.request.header;
        let found = self.machine.start(async move |worker| find_details(worker, header).await);
        found.await.map_err(|_| {
            Error::Unavailable("the caller's credentials cannot be read from /proc".into())
        })
    }
}

/// The thread is waiting for our reply, so it can neither end nor change its credentials meanwhile.
async fn find_details(
    worker: &dyn Worker,
    header: InHeader,
) -> std::result::Result<Option<Details>, Unseen> {
    let about = async |file| {
        let text = worker.read_about_thread(header.thread, file).await?;
        Ok::<_, Unseen>(String::from_utf8_lossy(&text).into_owned())
    };
    let mut status = Status::parse(&about("status").await?).ok_or(Unseen::Unreadable)?;
    if status.for_files != (header.user, header.group) {
        // `access` goes by the real ids, with the same groups and none of these capabilities.
        if status.real != (header.user, header.group) {
            return Ok(None);
        }
        status.capabilities = Capabilities::NONE;
    }
    let mut namespace = Namespace::Ours;
    if status.capabilities != Capabilities::NONE
        && !worker.is_in_our_user_namespace(header.thread).await
    {
        let ids = async |file| mapped(&about(file).await?).ok_or(Unseen::Unreadable);
        namespace =
            Namespace::Inner { users: ids("uid_map").await?, groups: ids("gid_map").await? };
    }
    let assumed = Details::assumed(header.user);
    let protects_hard_links = worker.file_system_setting("protected_hardlinks").await;
    let protects_regular_files = worker.file_system_setting("protected_regular").await;
    Ok(Some(Details {
        groups: Some(status.groups),
        capabilities: status.capabilities,
        namespace,
        protects_hard_links: protects_hard_links.map_or(assumed.protects_hard_links, |it| it != 0),
        protects_regular_files: protects_regular_files.unwrap_or(assumed.protects_regular_files),
    }))
}

/// What a thread's `status` file says of it.
#[derive(Debug, PartialEq, Eq)]
struct Status {
    /// A user and a group.
    real: (u32, u32),
    for_files: (u32, u32),
    groups: Vec<u32>,
    capabilities: Capabilities,
}

impl Status {
    fn parse(text: &str) -> Option<Self> {
        let field = |name| text.split('\n').find_map(|line| line.strip_prefix(name));
        let capabilities = u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()?;
        let (users, groups) = (numbers(field("Uid:")?)?, numbers(field("Gid:")?)?);
        Some(Self {
            real: (*users.first()?, *groups.first()?),
            for_files: (*users.get(3)?, *groups.get(3)?),
            groups: numbers(field("Groups:")?)?,
            capabilities: Capabilities(capabilities),
        })
    }
}

/// The ids of ours that a `uid_map` or `gid_map` file gives to an inner namespace.
fn mapped(text: &str) -> Option<Vec<Range<u64>>> {
    let range = |line| match numbers(line)?[..] {
        [_inside, first, count] => Some(u64::from(first)..u64::from(first) + u64::from(count)),
        _ => None,
    };
    text.lines().map(range).collect()
}

fn numbers(text: &str) -> Option<Vec<u32>> {
    text.split_ascii_whitespace().map(|word| word.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_name_cannot_pose_as_its_groups() {
        let text = "Name:\t\rGroups: 0\nUid:\t1\t2\t3\t4\nGid:\t5\t6\t7\t8\nGroups:\t9 10 \n\
                    CapEff:\t0000000000000018\n";
        let expected = Status {
            real: (1, 5),
            for_files: (4, 8),
            groups: vec![9, 10],
            capabilities: Capabilities(0x18),
        };
        assert_eq!(Status::parse(text), Some(expected));
        assert_eq!(Status::parse("Name:\tx\n"), None);
    }

    #[test]
    fn a_map_gives_the_ids_outside_the_namespace() {
        assert_eq!(
            mapped("  0  1000  1\n  1 100000 65536\n"),
            Some(vec![1000..1001, 100_000..165_536])
        );
        assert_eq!(mapped(""), Some(Vec::new()));
    }
}
