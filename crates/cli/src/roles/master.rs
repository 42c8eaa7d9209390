//! `master`. Any signal is a safe way to stop it, and `SIGTERM` the smoothest.

use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result};
use glockworks_cluster::{FileNotebook, MasterSettings, run_master_until};
use glockworks_runtime::{block_on, spawn};
use tokio::signal::unix::{SignalKind, signal};

use crate::config::{ConfigArgument, HotPolicy};
use crate::wiring::Wiring;
use crate::{metrics, revoke};

/// What a master needs, at most, to remember that one node holds one lock.
const BYTES_PER_LOCK: u64 = 300;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Which of the configured masters this is, counting from 0 [default: this machine's]
    #[arg(long)]
    index: Option<usize>,
    /// Where it notes how new the disk and etcd must be [default: the configuration's folder]
    #[arg(long, value_name = "FOLDER", env = "STATE_DIRECTORY")]
    data: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    let addresses = &config.masters.addresses;
    let index = super::own_index("masters", addresses, arguments.index)?;
    let address = addresses[index];
    let locks = glockworks_lock::MasterSettings {
        policy: match config.masters.hot_policy {
            HotPolicy::Defer => glockworks_lock::HotPolicy::Defer,
            HotPolicy::Bounce => glockworks_lock::HotPolicy::Bounce,
        },
        max_locks: (config.masters.memory.0 / BYTES_PER_LOCK) as usize,
        ..Default::default()
    };
    let name = format!("master-{index}");
    let wiring = Wiring::new(&config, Some(address.ip()))?;
    super::check_free(address)?;
    let folder = arguments.data.as_ref().unwrap_or(&config.folder);
    let notes = folder.join(format!("{name}.notes"));
    // Every sync waits for the notebook's thread, which takes its priority from this one.
    crate::system::raise_priority();
    let notebook = FileNotebook::open(&notes, config.cluster_id).with_context(|| {
        format!(
            "cannot keep notes in {}; pass --data with a folder that this master can write in, or \
             give its systemd unit `StateDirectory=glockworks-master`",
            folder.display()
        )
    })?;
    super::become_daemon(&name);
    super::use_huge_pages_of(config.masters.memory.0);
    block_on(async {
        let store = wiring.view_store()?;
        let network = wiring.network();
        if let Some(revoked) = network.revoked() {
            revoked.expect_list();
            spawn(revoke::list::follow(wiring.revoked_in_etcd()?, revoked.clone(), None));
        }
        if config.metrics.enabled {
            let at = (address.ip(), config.metrics.master_port).into();
            let fill = async move |page: &mut _| metrics::master(page, &wiring, address).await;
            metrics::serve(at, "master", &name, fill);
        }
        let settings = MasterSettings { name, address, locks, timing: config.timing()? };
        let mut stop = signal(SignalKind::terminate())?;
        run_master_until(network, store, Rc::new(notebook), settings, stop.recv()).await?;
        Ok(())
    })
}
