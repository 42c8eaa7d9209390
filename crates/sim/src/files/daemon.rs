//! A node's real mount and supervisor, over the model of the kernel.

use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use glockworks_cluster::Member;
use glockworks_fs::Filesystem;
use glockworks_fs::interface::UpperCache;
use glockworks_fuse::handshake::Terms;
use glockworks_mount::{Ended, Incarnation, Service};

use super::translator::Exposure;
use crate::farm::Life;
use crate::kernel::{Kernel, Temper};
use crate::world::{ProcessId, note, world};

/// Of the node's memory, for data that is read ahead.
const BUFFER_SHARE: u64 = 16;

/// Lasts from a mount to its unmount, through any number of incarnations.
pub struct Daemon {
    pub kernel: Rc<Kernel>,
    pub supervisor: ProcessId,
    service: Service,
    is_connected: bool,
    pub exposure: Rc<Exposure>,
}

impl Daemon {
    /// Call in the node's process.
    pub fn start(life: &Life, memory_bytes: u64, is_old: bool) -> Self {
        let world = world();
        let dice = &world.dice;
        let kernel = Kernel::mount(
            &format!("{}/k", life.host),
            life.process,
            dice.pick(&[1, 4, 32]),
            is_old,
        );
        let starved = dice.one_in(3).then_some((20, Duration::from_millis(5)));
        let temper = Temper { starved, computes: false };
        let supervisor = world.start_process_beside(format!("{}/s", life.host), life.process);
        let machines =
            [life.process, supervisor].map(|process| kernel.machine_for(process, temper));
        let (service, supervise) = Service::with_supervisor(machines, memory_bytes / BUFFER_SHARE);

        // A killed process drops its tasks, which closes the channel to its supervisor.
        let (alive, died) = oneshot::channel::<()>();
        world.spawn_in(life.process, async move {
            let _alive = alive;
            std::future::pending().await
        });
        let supervised = Rc::clone(&kernel);
        world.spawn_in(supervisor, async move {
            supervise(Box::pin(async { _ = died.await })).await;
            supervised.abort();
        });
        kernel.start_housekeeping(Duration::from_millis(dice.pick(&[50, 2000, 30_000])), temper);
        Self { kernel, supervisor, service, is_connected: false, exposure: Rc::default() }
    }

    pub fn upper_cache(&self) -> Rc<dyn UpperCache> {
        self.service.upper_cache()
    }

    /// Ends when a dirty page cannot be written back, whether or not the kernel is told so.
    pub fn stores_lost(&self) -> impl Future<Output = ()> + use<> {
        let (kernel, refused) = (Rc::clone(&self.kernel), self.service.stores_lost());
        async move {
            tokio::select! {
                biased;
                () = refused => {}
                () = kernel.stores_lost.notified() => {}
            }
        }
    }

    /// Serves one incarnation. Returns itself if that was fenced, and is still mounted.
    pub async fn serve(
        mut self,
        member: Rc<Member>,
        filesystem: Filesystem,
        stop: impl Future<Output = ()>,
    ) -> Option<Self> {
        let incarnation = Incarnation { member, filesystem: filesystem.clone() };
        if !std::mem::replace(&mut self.is_connected, true) {
            let agreed = self
                .service
                .shake_hands(self.kernel.writes_from_copies(), Terms::of(&filesystem))
                .await;
            agreed.expect("the model's handshake is valid");
            self.service.connect(&incarnation, "/".as_ref(), 0).await;
        }
        self.service.rely_on_the_purge();
        match self.service.serve(filesystem, &incarnation, stop, async {}).await {
            Ok(Ended::Fenced) => return Some(self),
            Ok(Ended::Stopped) => {}
            Err(error) => note(format_args!("did not stop cleanly: {error}")),
        }
        self.service.dismiss_supervisor().await;
        None
    }
}
