//! Setting and reading quotas as `glockworks quota` does, and counting a tree as `du` does.

use std::collections::BTreeMap;
use std::time::Duration;

use glockworks_format::BLOCK_BYTES;
use glockworks_fs::Filesystem;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Error, ExtendedAttributeMode, InodeId, Operations, Result};
use glockworks_fs::quotas::{Amount, Change, Standing, Subject};

use super::call::FIRST_OWNERSHIP;
use super::mount::Mount;
use super::{Shape, Simulation, Upper, work_under_faults};
use crate::world::world;

impl Mount {
    /// Fails with [`Error::Counting`] until the change is complete.
    pub async fn begin_quota(&self, at: InodeId, subject: Subject, change: Change) -> Result<()> {
        let (name, value, mode) =
            (subject.to_string(), change.encode(), ExtendedAttributeMode::Set);
        self.beneath_kernel(async move |files: &Filesystem| {
            files.set_extended_attribute(Credentials::ROOT, at, name.as_bytes(), &value, mode).await
        })
        .await
    }

    pub async fn change_quota(&self, at: InodeId, subject: Subject, change: Change) {
        let deadline = world().now() + Duration::from_secs(120);
        while let Err(error) = self.begin_quota(at, subject, change).await {
            assert!(error == Error::Counting && world().now() < deadline, "{error}");
            world().sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn quotas(&self, at: InodeId, subject: Subject) -> Vec<Standing> {
        let value = self.beneath_kernel(async move |files: &Filesystem| {
            files.extended_attribute(Credentials::ROOT, at, subject.to_string().as_bytes()).await
        });
        Standing::decode_all(&value.await.expect("nothing is wrong with the farm"))
            .expect("a report")
    }

    pub async fn measure_tree(&self, top: InodeId) -> Amount {
        let measure = async move |files: &Filesystem| {
            let (mut blocks, mut left) = (BTreeMap::new(), vec![top]);
            while let Some(inode) = left.pop() {
                let mut next = files.attributes(inode).await?.value.parent.map(|_| 0);
                while let Some(position) = next {
                    let listed = files.list(inode, position, 1000).await?;
                    next = listed.last().map(|last| last.next_position);
                    let below = listed.iter().filter(|it| !matches!(&it.name[..], b"." | b".."));
                    left.extend(below.map(|it| it.inode));
                }
                let bytes = files.attributes(inode).await?.value.allocated_bytes;
                blocks.insert(inode, (bytes / BLOCK_BYTES) as i64);
            }
            Result::Ok(Amount { blocks: blocks.values().sum(), files: blocks.len() as i64 })
        };
        self.beneath_kernel(measure).await.expect("nothing is wrong with the farm")
    }

    /// Once what was deleted has been freed, a tree's count must be just what is in it.
    pub async fn check_count(&self, top: InodeId) -> Amount {
        let deadline = world().now() + Duration::from_secs(60);
        loop {
            let found = self.measure_tree(top).await;
            let counted = self.quotas(top, Subject::Tree).await[0].used;
            if counted == found {
                return found;
            }
            assert!(world().now() < deadline, "counted {counted:?}, but found {found:?}");
            world().sleep(Duration::from_secs(2)).await;
        }
    }
}

/// The usual tenants, crowds and faults, with every inode counted, and limits that are never reached.
pub async fn simulate() {
    let simulation = Simulation::start_under(Upper::StandIn, Shape::draw()).await;
    let (empty, root) = (simulation.usage().await, simulation.root());
    let blocks = Some((2 * simulation.shape.volume.size_bytes / BLOCK_BYTES) as i64);
    for subject in [Subject::Tree, Subject::User(FIRST_OWNERSHIP.user)] {
        let change = Change::Set { blocks, files: blocks };
        simulation.any_mount().await.change_quota(root, subject, change).await;
    }
    let mut tenants = work_under_faults(&simulation).await;
    simulation.restart_and_take_stock(&mut tenants).await;
    simulation.any_mount().await.check_count(root).await;
    simulation.check_space_comes_back(empty).await;
}
